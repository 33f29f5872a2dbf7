package schema

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"ration/internal/privacy"
)

// Limits on the values of all of a dataset's categories and lookups together.
const (
	maxPackedBytes   = 8 << 20  // with each list counted once, which is all that a request may have
	maxUnpackedBytes = 64 << 20 // with a list counted for each of its columns, as replies have them
)

// Packed is the JSON form of a Dataset. Like a schema file, it has either Day and Columns, or Tables.
//
// In a large one that is sent to the cluster or stored there, columns that have the same code list, such
// as a claim's 25 diagnoses, name the first of them in ValuesOf and have no Values.
type Packed struct {
	Name       string        `json:"name"`
	Cap        privacy.Cap   `json:"cap"`
	Unlock     Unlock        `json:"unlock"`
	Unit       Unit          `json:"unit"`
	Day        Day           `json:"day,omitzero"`
	Columns    []Column      `json:"columns,omitzero"`
	PatientKey string        `json:"patient_key,omitempty"`
	Key        string        `json:"key,omitempty"`
	KeyColumns []string      `json:"key_columns,omitempty"`
	Moves      Moves         `json:"moves,omitempty"`
	Tables     []PackedTable `json:"tables,omitempty"`
	Lookups    []*Lookup     `json:"lookups,omitempty"`
	Vocabulary *Vocabulary   `json:"vocabulary,omitempty"`
	Size       Size          `json:"size,omitzero"`
	RowLimits
	Files Files `json:"files,omitzero"`

	MovesNoRows []string `json:"moves_no_rows,omitempty" doc:"Only in an update: the tables whose stored rows would get the same days, patients and keys from this schema."`
}

// PackedTable is what a Schema does not share with its dataset's other tables.
type PackedTable struct {
	Name       string   `json:"name"`
	RowsPerDay int      `json:"rows_per_day"`
	UnitSource string   `json:"unit_source,omitempty"`
	Day        Day      `json:"day"`
	Columns    []Column `json:"columns"`
	PatientKey string   `json:"patient_key,omitempty"`
	Key        string   `json:"key,omitempty"`
	KeyColumns []string `json:"key_columns,omitempty"`
	Moves      Moves    `json:"moves,omitempty"`
	RowLimits
	Files Files `json:"files,omitzero"`
}

// Pack leaves a small schema of one table as every release can read it.
func (d *Dataset) Pack() *Packed {
	if d.ValueBytes() > maxPackedBytes {
		d = d.withListsShared()
	}
	return d.InFull()
}

// InFull returns the form that has every code list in each column that uses it.
func (d *Dataset) InFull() *Packed {
	packed := &Packed{Name: d.Name, Cap: d.Cap, Unlock: d.Unlock, Unit: d.Unit, Lookups: d.Lookups, Vocabulary: d.Vocabulary, Size: d.Size, MovesNoRows: d.MovesNoRows}
	if only := d.Tables[0]; len(d.Tables) == 1 && only.Name == d.Name {
		packed.Unit, packed.Day, packed.Columns, packed.PatientKey = only.Unit, only.Day, only.Columns, only.PatientKey
		packed.Key, packed.KeyColumns, packed.Moves, packed.RowLimits = only.Key, only.KeyColumns, only.Moves, only.RowLimits
		packed.Files = only.Files
		return packed
	}
	for _, t := range d.Tables {
		packed.Tables = append(packed.Tables, PackedTable{t.Name, t.Unit.RowsPerDay, t.Unit.Source, t.Day, t.Columns, t.PatientKey, t.Key, t.KeyColumns, t.Moves, t.RowLimits, t.Files})
	}
	return packed
}

// withListsShared returns a copy in which each code list is written once.
func (d *Dataset) withListsShared() *Dataset {
	shared := d.clone()
	for table, column := range shared.Columns() {
		for firstTable, first := range shared.Columns() {
			if first == column || len(column.Values) == 0 {
				break
			}
			if slices.Equal(first.Values, column.Values) {
				column.Values, column.ValuesOf = nil, strings.TrimPrefix(firstTable.Name+"."+first.Name, table.Name+".")
			}
		}
	}
	return shared
}

// Unpack gives each column its values. One whose ValuesOf names no earlier column gets none, and so is invalid.
func (p *Packed) Unpack() *Dataset {
	d := &Dataset{Name: p.Name, Cap: p.Cap, Unlock: p.Unlock, Unit: p.Unit, Lookups: p.Lookups, Vocabulary: p.Vocabulary, Size: p.Size, MovesNoRows: p.MovesNoRows}
	tables := p.Tables
	if len(tables) == 0 || p.Day != (Day{}) || p.Columns != nil {
		tables = slices.Concat([]PackedTable{{p.Name, p.Unit.RowsPerDay, "", p.Day, p.Columns, p.PatientKey, p.Key, p.KeyColumns, p.Moves, p.RowLimits, p.Files}}, tables)
	}
	d.Unit.RowsPerDay = 0
	for _, t := range tables {
		table := Schema{Name: t.Name, Day: t.Day, Columns: slices.Clone(t.Columns), PatientKey: t.PatientKey, Key: t.Key, KeyColumns: t.KeyColumns, Moves: t.Moves, RowLimits: t.RowLimits}
		table.Unit.RowsPerDay, table.Unit.Source, table.Files = t.RowsPerDay, cmp.Or(t.UnitSource, p.Unit.Source), t.Files
		d.add(table)
	}
	lists := map[string][]string{}
	for table, column := range d.Columns() {
		if list, found := lists[table.Name+"."+column.ValuesOf]; found {
			column.Values = list
		} else if column.ValuesOf != "" {
			column.Values = lists[column.ValuesOf]
		}
		column.ValuesOf, lists[table.Name+"."+column.Name] = "", column.Values
	}
	return d
}

// MarshalJSON writes every code list in full.
func (d *Dataset) MarshalJSON() ([]byte, error) { return json.Marshal(d.InFull()) }

// UnmarshalJSON reads a dataset whether or not its lists are shared.
func (d *Dataset) UnmarshalJSON(text []byte) error {
	var packed Packed
	err := json.Unmarshal(text, &packed)
	*d = *packed.Unpack()
	return err
}

// CheckSize refuses code lists that are too long to send or to serve.
func (d *Dataset) CheckSize() error {
	if d.ValueBytes() > maxUnpackedBytes || d.ValueBytes() > maxPackedBytes && d.withListsShared().ValueBytes() > maxPackedBytes {
		return fmt.Errorf("the categories' values are too long: the different code lists and the lookups may take %d MiB together, and %d MiB "+
			"if each list is counted for every column that has it; leave out some columns, or use shorter lists", maxPackedBytes>>20, maxUnpackedBytes>>20)
	}
	return nil
}

// ValueBytes returns what the code lists and the lookups take in JSON.
func (d *Dataset) ValueBytes() (size int) {
	add := func(values []string) {
		for _, value := range values {
			size += len(value) + len(`"",`)
		}
	}
	for _, column := range d.Columns() {
		add(column.Values)
	}
	for _, lookup := range d.Lookups {
		for _, column := range lookup.Columns {
			add(column.Values)
		}
	}
	return size
}
