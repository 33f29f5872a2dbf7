package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dchest/siphash"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A plan says where each of the schema's columns comes from.
type plan struct {
	schema  *schema.Schema
	options Options
	hashKey [2]uint64
	twins   twins

	visits   layout // its first field is the day
	patients layout
	inputs   [][]input // for each column one input, or its two dates
}

// A layout lists what is read from one file.
type layout struct {
	key    string // the header of the patient ID
	fields []field

	ofPatients  bool
	encoding    encoding.Encoding // nil for UTF-8
	decimalMark byte
	file        *table.File // once it is open
}

// A field is one of a file's columns, read as codes or as dates.
type field struct {
	header   string
	encoding encoding.Encoding // of its file

	column *schema.Column
	// A category's codes by their values, and by the looseKey of those. The
	// second holds NULL where several values have one key.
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
	case s.Unit.IDRules > schema.WideIDRules:
		return nil, fmt.Errorf("%s was created by a newer release, with other rules for IDs; load it with that", s.Name)
	case options.INT96 != "" && options.INT96 != table.UTC && options.INT96 != table.Local:
		return nil, fmt.Errorf("--int96 is utc or local, not %q", options.INT96)
	case s.PatientKey != "" && options.PatientFile == "":
		return nil, fmt.Errorf("%s takes columns from a patient file; name it with --patients", s.Name)
	case s.PatientKey == "" && options.PatientFile != "":
		return nil, fmt.Errorf("%s takes nothing from a patient file; leave out --patients, or create a dataset whose schema has patients", s.Name)
	}
	p := &plan{
		schema:  s,
		options: options,
		hashKey: [2]uint64{binary.LittleEndian.Uint64(hashKey), binary.LittleEndian.Uint64(hashKey[8:])},
		visits:  layout{key: cmp.Or(s.Unit.Source, s.Unit.Column), decimalMark: options.DecimalMark},
		patients: layout{
			key: s.PatientKey, ofPatients: true, decimalMark: cmp.Or(options.PatientsDecimalMark, options.DecimalMark),
		},
		inputs: make([][]input, len(s.Columns)),
	}
	p.twins.hash = p.hash
	var err error
	if p.visits.encoding, err = findEncoding(options.Encoding); err != nil {
		return nil, err
	}
	if p.patients.encoding, err = findEncoding(cmp.Or(options.PatientsEncoding, options.Encoding)); err != nil {
		return nil, err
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
	f.encoding = layout.encoding
	added.field = len(layout.fields)
	layout.fields = append(layout.fields, f)
	return added
}

func codedField(column *schema.Column) field {
	f := field{column: column, values: map[string]uint32{}, lowered: map[string]uint32{}}
	for code, value := range column.Values {
		plain := string(plainText([]byte(value)))
		if _, declared := f.values[plain]; !declared {
			f.values[plain] = uint32(code)
		}
		lower := looseKey([]byte(value))
		_, taken := f.lowered[lower]
		f.values[value], f.lowered[lower] = uint32(code), uint32(code)
		if taken {
			f.lowered[lower] = column.Null()
		}
	}
	return f
}

func (p *plan) hash(id []byte) uint64 { return siphash.Hash(p.hashKey[0], p.hashKey[1], id) }

// findEncoding returns nil for UTF-8, which is read as it is.
func findEncoding(name string) (encoding.Encoding, error) {
	named, err := htmlindex.Get(cmp.Or(name, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("%q is not a known encoding; give one such as windows-1252, shift_jis or utf-16le", name)
	}
	if named == unicode.UTF8 {
		return nil, nil
	}
	return named, nil
}

// open opens a layout's file, whose batches hold the fields in order, and then the key.
func (p *plan) open(l *layout, path string) (err error) {
	options := table.Options{Encoding: l.encoding, INT96: p.options.INT96, IsRecord: l.isRecord}
	for _, field := range l.fields {
		options.Wanted = append(options.Wanted, field.header)
	}
	options.Wanted = append(options.Wanted, l.key)
	if p.schema.Day.Zone == "UTC" {
		options.INT96 = table.UTC // both clocks give the same days
	}
	l.file, err = table.Open(path, options)
	return err
}

// flag returns the name of the command's flag that sets something for this file.
func (l *layout) flag(name string) string {
	if l.ofPatients {
		return "--patients-" + name
	}
	return "--" + name
}

// isRecord reports whether values look like a visit, which has a date, or like
// a patient, who has an ID of one word and some readable value.
func (l *layout) isRecord(values [][]byte) bool {
	if !l.ofPatients {
		return l.fields[0].canRead(values[0])
	}
	if id := values[len(l.fields)]; isBlank(id) || bytes.ContainsRune(id, ' ') {
		return false
	}
	for i := range l.fields {
		if l.fields[i].canRead(values[i]) {
			return true
		}
	}
	return false
}

func (f *field) canRead(text []byte) bool {
	var problem Problem
	switch {
	case f.column == nil:
		_, problem, _ = f.date(text) // a date that stops the load is still a date
	case f.column.Type == schema.Category:
		_, problem = f.category(text)
	case f.column.Type == schema.Boolean:
		_, problem = boolean(text)
	default:
		_, problem = new(numberReader).code(f, text, 1)
	}
	return !problem.MakesNull()
}
