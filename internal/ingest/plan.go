package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/dchest/siphash"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
	"ration/internal/schema/zones"
)

// A plan says where each of the schema's columns comes from.
type plan struct {
	schema  *schema.Schema
	options Options
	hashKey [2]uint64
	ids     IDForm // as of this load; its Form is empty if the load has to settle it
	guess   formGuess
	forms   []form // ids.Form, parsed
	signs   idSigns
	// withExponent holds, by their hashes, the IDs that may have been rounded: see noteExponent.
	withExponent sync.Map

	midnightZone *time.Location // if Options.Midnight names one

	visits   layout // its first field is the day
	patients layout
	formers  []formerReading // once visits is open
	inputs   [][]input       // for each column one input, or its two dates, or none if it is not read
}

// A layout lists what is read from one file.
type layout struct {
	key    string // the header of the patient ID
	fields []field

	standIns map[string]string // see table.Options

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
	vocabulary
	nullable bool // of the column, or of the one that is derived from the date
	optional bool // a file may lack it

	dateVocabulary
	dates     *dates.Parser
	ownDates  *dates.Parser // in the column's format, where a flag gives another
	latest    *day.Day      // of a span's end. Any later date, such as 9999-12-31, stands for it.
	yearAlone bool          // a bare year stands for its 1 January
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
	case s.Unit.IDRules > schema.OneFormIDRules:
		return nil, fmt.Errorf("%s was created by a newer release, with other rules for IDs; load it with that", s.Name)
	case options.INT96 != "" && options.INT96 != table.UTC && options.INT96 != table.Local:
		return nil, fmt.Errorf("--int96 is utc or local, not %q", options.INT96)
	case options.Quoting != "" && options.Quoting != table.BackslashQuotes && options.Quoting != table.NoQuotes:
		return nil, fmt.Errorf("--quotes is backslash or none, not %q", options.Quoting)
	case s.PatientKey != "" && options.PatientFile == "" && !options.OnlyKeys:
		return nil, fmt.Errorf("%s takes columns from a patient file; name it with --patients", s.Name)
	case s.PatientKey == "" && options.PatientFile != "":
		return nil, fmt.Errorf("%s takes nothing from a patient file; leave out --patients, or create a dataset whose schema has patients", s.Name)
	}
	if s.Files.Midnight != schema.MidnightAsks {
		options.Midnight = cmp.Or(options.Midnight, Midnight(s.Files.Midnight))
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
	var err error
	if p.ids, err = p.declareIDs(options.IDForm); err != nil {
		return nil, err
	}
	if given := options.Midnight; given != "" && given != MidnightIsDate && given != MidnightIsInstant {
		if p.midnightZone, err = zones.Load(string(given)); err != nil {
			return nil, fmt.Errorf("--midnight is date, instant or a zone such as Europe/Berlin, not %q", given)
		}
	}
	p.forms = parseForms(p.ids.Form)
	if p.visits.encoding, err = findEncoding(options.Encoding); err != nil {
		return nil, err
	}
	if p.patients.encoding, err = findEncoding(cmp.Or(options.PatientsEncoding, options.Encoding)); err != nil {
		return nil, err
	}
	dayHeader, err := p.addDay()
	if err != nil {
		return nil, err
	}
	isDay := func(source string) bool { return s.HasEvents() && s.IsDayHeader(source) }
	// The day's name in SQL stands for the day in a file without such a header, unless that would make two dates one.
	if s.HasEvents() && !isDay(s.Day.Column) && !slices.ContainsFunc(s.Columns, func(c schema.Column) bool {
		return slices.Contains(c.Sources(), s.Day.Column) && (!c.Derived() || slices.ContainsFunc(c.Sources(), isDay))
	}) {
		p.visits.standIns = map[string]string{s.Day.Column: dayHeader}
	}
	for i := range s.Columns {
		column := &s.Columns[i]
		if options.OnlyKeys && !s.IsInKey(column.Name) && column.Name != s.Day.Span.End {
			continue
		}
		ignoreCase := column.IgnoresCase(s.Unit.IDRules)
		for position, source := range column.Sources() {
			from := input{}
			switch {
			case !column.Derived() && column.Type != schema.Date:
				from = p.add(source, field{column: column, vocabulary: newVocabulary(column, ignoreCase), nullable: column.Nullable, optional: column.Optional})
			case !isDay(source):
				date := field{nullable: column.Nullable || options.OnlyKeys, optional: column.Optional, yearAlone: position == 0 && len(column.YearsBetween) > 0}
				if column.Name == s.Day.Span.End && column.Name != s.Day.Span.Start {
					date.latest = new(day.Day(column.Max))
					date.optional = date.optional || options.OnlyKeys // a key is deleted from all years
				}
				if date.dates, date.ownDates, err = p.dateParsers(column, source); err != nil {
					return nil, err
				}
				date.nameDates(column)
				from = p.add(source, date)
			}
			if from.ofPatient && s.IsInKey(column.Name) {
				return nil, fmt.Errorf("the key of %s is in the patient file, so it can't tell one of a patient's rows from another", s.Name)
			}
			p.inputs[i] = append(p.inputs[i], from)
		}
	}
	return p, nil
}

// dateParsers returns the parser of one of a column's dates, in which a flag replaces the schema's format.
// The flag may be meant for other dates, so a column that has a format of its own keeps that too.
func (p *plan) dateParsers(column *schema.Column, source string) (parser, own *dates.Parser, err error) {
	given := p.options.DateFormat
	if _, ofPatient := schema.PatientHeader(source); ofPatient {
		given = p.options.PatientsDateFormat
	}
	if given != "" && column.Format != "" {
		if own, err = p.schema.Day.Parser(column.Format); err != nil {
			return nil, nil, err
		}
	}
	parser, err = p.schema.Day.Parser(cmp.Or(given, column.Format))
	return parser, own, err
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

func (p *plan) hash(id []byte) uint64 { return siphash.Hash(p.hashKey[0], p.hashKey[1], id) }

// findEncoding returns nil for UTF-8, which is read as it is.
func findEncoding(name string) (encoding.Encoding, error) {
	named, err := htmlindex.Get(cmp.Or(name, "utf-8"))
	if err != nil {
		named, err = ianaindex.IANA.Encoding(name) // the web's list lacks the code pages of DOS
	}
	if err != nil || named == nil {
		return nil, fmt.Errorf("%q is not a known encoding; give one such as windows-1252, shift_jis or utf-16le", name)
	}
	if named == unicode.UTF8 {
		return nil, nil
	}
	return named, nil
}

// open opens a layout's file, whose batches hold the fields in order, and then the key.
func (p *plan) open(l *layout, path string) (err error) {
	options := table.Options{
		Encoding: l.encoding, INT96: p.options.INT96, Quoting: p.options.Quoting, Multiline: p.options.Multiline, Key: l.key, HeaderLine: p.options.HeaderLine,
		StandIns: l.standIns, IsRecord: func(values [][]byte) bool { return p.isRecord(l, values) },
	}
	if !l.ofPatients && !p.schema.IsUndated() && !p.options.AllowBadValues {
		options.IsDate = l.fields[0].canRead
	}
	options.EndsWithNewline = p.schema.Files.EndWithNewline && !l.ofPatients && !p.options.OnlyKeys
	if !p.options.AllowBadValues {
		options.IsSurelyRecord = l.isSurelyRecord
		options.HoldsRecord = func(fields, ids []string) bool { return p.holdsRecord(l, fields, ids) }
	}
	if p.schema.Unit.IDRules == schema.OneFormIDRules {
		options.ID = l.key // earlier rules hash the bytes
	}
	for _, field := range l.fields {
		options.Wanted = append(options.Wanted, field.header)
		options.Optional = append(options.Optional, field.optional)
	}
	options.Wanted = append(options.Wanted, l.key)
	if !l.ofPatients {
		if err := p.wantFormers(&options); err != nil {
			return err
		}
	}
	if p.schema.Day.Zone == "UTC" {
		options.INT96 = table.UTC // both clocks give the same days
	}
	if l.file, err = table.Open(path, options); err != nil {
		return err
	}
	for i := range l.fields {
		f := &l.fields[i]
		if l.file.StandsIn(i) {
			f.dates, f.ownDates = l.fields[0].dates, nil // it is the day
		}
	}
	return nil
}

// flag returns the name of the command's flag that sets something for this file.
func (l *layout) flag(name string) string {
	if l.ofPatients {
		return "--patients-" + name
	}
	return "--" + name
}

// isRecord tells a row of data from a title that is as wide. A row has a readable value, and an ID
// with a digit in it or else no empty field. Several words are an ID only if they have the dataset's form.
func (p *plan) isRecord(l *layout, values [][]byte) bool {
	id, speller := values[len(l.fields)], p.speller(l)
	if !bytes.ContainsAny(id, "0123456789") && slices.ContainsFunc(values, isBlank) || words.Match(id) && !speller.fits(p.forms, id, id) {
		return false
	}
	for i := range l.fields {
		if l.fields[i].canRead(values[i]) {
			return true
		}
	}
	return false
}

var words = regexp.MustCompile(`\p{Ll}{2}.* | .*\p{Ll}{2}|\pL{5}.* `)

// isSurelyRecord reports whether values have an ID, and nothing that can't be read.
func (l *layout) isSurelyRecord(values [][]byte) bool {
	for i := range l.fields {
		if !isBlank(values[i]) && !l.fields[i].canRead(values[i]) {
			return false
		}
	}
	return !isBlank(values[len(l.fields)])
}

var errTwoFormats = errors.New("the flag and the column's format in the schema read it as two dates; export that column as YYYY-MM-DD")

func (f *field) readDate(text []byte) (dates.Reading, error) {
	reading, err := f.dates.Read(text)
	if f.ownDates == nil {
		return reading, err
	}
	switch own, ownErr := f.ownDates.Read(text); {
	case ownErr != nil:
		return reading, err
	case err == nil && own != reading:
		return reading, errTwoFormats
	default:
		return own, nil
	}
}

func (f *field) canRead(text []byte) bool {
	var problem Problem
	switch {
	case f.column == nil:
		_, err := f.readDate(text)
		return !errors.Is(err, dates.ErrUnreadable) // a date that stops the load is still a date
	case f.column.Type == schema.Category:
		_, problem = f.category(text)
	case f.column.Type == schema.ID:
		return bytes.ContainsAny(text, "0123456789") // or else a title would pass for a row
	case f.column.Type == schema.Boolean:
		_, problem = boolean(text)
	default:
		_, problem = new(numberReader).code(f, text, 1)
	}
	return !problem.MakesNull()
}
