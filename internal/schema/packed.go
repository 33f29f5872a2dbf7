package schema

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Limits on the values of all of a schema's categories together.
const (
	maxPackedBytes   = 8 << 20  // with each list counted once, which is all that a request may have
	maxUnpackedBytes = 64 << 20 // with a list counted for each of its columns, as replies have them
)

// Packed is a Schema as it is sent to the cluster and stored there. In a large one, columns that have the same
// code list, such as a claim's 25 diagnoses, name the first of them in ValuesOf and have no Values.
type Packed Schema

// Pack leaves a small schema as it is, which every release can read.
func (s *Schema) Pack() *Packed {
	packed := Packed(*s)
	if valueBytes(s.Columns) <= maxPackedBytes {
		return &packed
	}
	packed.Columns = slices.Clone(s.Columns)
	for i, column := range s.Columns {
		first := slices.IndexFunc(s.Columns, func(other Column) bool { return slices.Equal(other.Values, column.Values) })
		if first < i && len(column.Values) > 0 {
			packed.Columns[i].Values, packed.Columns[i].ValuesOf = nil, s.Columns[first].Name
		}
	}
	return &packed
}

// Unpack gives each column its values. One whose ValuesOf names no earlier column gets none, and so is invalid.
func (p *Packed) Unpack() Schema {
	s := Schema(*p)
	s.Columns = slices.Clone(s.Columns)
	for i := range s.Columns {
		if first := s.Index(s.Columns[i].ValuesOf); first >= 0 && first < i {
			s.Columns[i].Values = s.Columns[first].Values
		}
		s.Columns[i].ValuesOf = ""
	}
	return s
}

// UnmarshalJSON reads a schema whether or not it is packed.
func (s *Schema) UnmarshalJSON(text []byte) error {
	var packed Packed
	err := json.Unmarshal(text, &packed)
	*s = packed.Unpack()
	return err
}

// CheckSize refuses code lists that are too long to send or to serve.
func (s *Schema) CheckSize() error {
	if valueBytes(s.Columns) > maxUnpackedBytes || valueBytes(s.Pack().Columns) > maxPackedBytes {
		return fmt.Errorf("the categories' values are too long: the different code lists may take %d MiB together, and %d MiB if each is "+
			"counted for every column that has it; leave out some columns, or use shorter lists", maxPackedBytes>>20, maxUnpackedBytes>>20)
	}
	return nil
}

func valueBytes(columns []Column) (size int) {
	for i := range columns {
		for _, value := range columns[i].Values {
			size += len(value) + len(`"",`)
		}
	}
	return size
}
