package ingest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A plan says where each of the schema's columns comes from.
type plan struct {
	schema  *schema.Schema
	options Options
	hashKey [2]uint64

	visits   layout // its first field is the day
	patients layout
	inputs   [][]input // for each column one input, or its two dates
}

// A layout lists what is read from one file.
type layout struct {
	key    string // the header of the patient ID
	fields []field
}

// A field is one of a file's columns, read as codes or as dates.
type field struct {
	header string

	column *schema.Column
	// A category's codes by their values, and by those in lower case. The
	// second holds NULL where values differ only in case.
	values, lowered map[string]uint32

	dates     *dates.Parser
	yearAlone bool // a bare year stands for its 1 January
}

// An input names a field.
type input struct {
	ofPatient bool
	field     int
}

func newPlan(s *schema.Schema, hashKey []byte, options Options) (*plan, error) {
	switch {
	case len(hashKey) < 16:
		return nil, errors.New("the dataset's hash key is shorter than 16 bytes")
	case s.PatientKey != "" && options.PatientFile == "":
		return nil, fmt.Errorf("%s takes columns from a patient file; name it with --patients", s.Name)
	case s.PatientKey == "" && options.PatientFile != "":
		return nil, fmt.Errorf("%s takes nothing from a patient file; leave out --patients, or create a dataset whose schema has patients", s.Name)
	}
	p := &plan{
		schema:   s,
		options:  options,
		hashKey:  [2]uint64{binary.LittleEndian.Uint64(hashKey), binary.LittleEndian.Uint64(hashKey[8:])},
		visits:   layout{key: cmp.Or(s.Unit.Source, s.Unit.Column)},
		patients: layout{key: s.PatientKey},
		inputs:   make([][]input, len(s.Columns)),
	}
	dayHeader := cmp.Or(s.Day.Source, s.Day.Column)
	dayDates, err := s.Day.Parser(options.DateFormat)
	if err != nil {
		return nil, err
	}
	p.add(dayHeader, field{dates: dayDates})
	for i := range s.Columns {
		column := &s.Columns[i]
		for position, source := range column.Sources() {
			from := input{}
			switch {
			case !column.Derived():
				from = p.add(source, codedField(column))
			case table.Identifier(source) != table.Identifier(dayHeader) && source != s.Day.Column:
				parser, err := s.Day.Parser(cmp.Or(column.Format, options.DateFormat))
				if err != nil {
					return nil, err
				}
				from = p.add(source, field{dates: parser, yearAlone: position == 0 && len(column.YearsBetween) > 0})
			}
			p.inputs[i] = append(p.inputs[i], from)
		}
	}
	return p, nil
}

func (p *plan) add(source string, f field) (added input) {
	layout := &p.visits
	if f.header, added.ofPatient = schema.PatientHeader(source); added.ofPatient {
		layout = &p.patients
	}
	added.field = len(layout.fields)
	layout.fields = append(layout.fields, f)
	return added
}

func codedField(column *schema.Column) field {
	f := field{column: column, values: map[string]uint32{}, lowered: map[string]uint32{}}
	for code, value := range column.Values {
		lower := strings.ToLower(value)
		_, taken := f.lowered[lower]
		if f.values[value], f.lowered[lower] = uint32(code), uint32(code); taken {
			f.lowered[lower] = column.Null()
		}
	}
	return f
}

// open opens a file whose batches hold the fields in order, and then the key.
func (l *layout) open(path string, decimalMark byte) (*table.File, error) {
	var headers []string
	for _, field := range l.fields {
		headers = append(headers, field.header)
	}
	file, err := table.Open(path, append(headers, l.key))
	if err == nil && file.Delimiter == 0 && decimalMark == ',' {
		file.Close()
		return nil, errors.New("numbers in Parquet have no decimal comma; leave out --decimal-mark")
	}
	return file, err
}
