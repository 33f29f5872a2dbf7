package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// noDate stands for a missing date among days held as uint32.
const noDate = 1 << 31

// A coder turns the text of one file's fields into codes and days, and notes
// what it could not take as written. Each goroutine has its own.
type coder struct {
	plan     *plan
	layout   *layout
	numbers  numberReader // for text
	typed    numberReader // for Parquet's numbers, which no decimal mark concerns
	ids      idSpeller
	usualID  []byte // a buffer
	rounding roundingCheck
	recent   []recentCodes // for each field

	// findings has an entry for each field, then each of the schema's columns
	// (used by the derived ones), and last for whole rows.
	findings []findings

	batch    *table.Batch
	selected []int32    // the batch's rows that are still wanted
	hashes   []uint64   // of the selected rows' patients
	vectors  [][]uint32 // for each field, the selected rows' values
}

func newCoder(plan *plan, layout *layout) *coder {
	c := &coder{
		plan:    plan,
		layout:  layout,
		numbers: numberReader{mark: layout.decimalMark},
		typed:   numberReader{mark: '.'},
		ids:     newIDSpeller(plan.schema, plan.options.ExactIDs, layout.encoding != nil),
		recent:  make([]recentCodes, len(layout.fields)),
		vectors: make([][]uint32, len(layout.fields)),
	}
	for _, field := range layout.fields {
		c.findings = append(c.findings, findings{column: field.header})
	}
	for _, column := range plan.schema.Columns {
		c.findings = append(c.findings, findings{column: column.Name})
	}
	c.findings = append(c.findings, findings{})
	return c
}

func (c *coder) ofRows() *findings { return &c.findings[len(c.findings)-1] }

// start selects all the rows of a batch.
func (c *coder) start(batch *table.Batch) {
	for _, line := range batch.Short {
		c.ofRows().note(ShortRow, line, nil)
	}
	for _, line := range batch.Long {
		c.ofRows().note(LongRow, line, nil)
	}
	c.batch, c.selected = batch, c.selected[:0]
	for row := range batch.Lines {
		c.selected = append(c.selected, int32(row))
	}
}

// hashPatients fills in hashes, and drops the rows that name no patient.
func (c *coder) hashPatients() error {
	key := len(c.layout.fields)
	ids, kind, kept := c.batch.Columns[key], c.batch.Kinds[key], c.selected[:0]
	c.hashes = c.hashes[:0]
	for _, row := range c.selected {
		line := c.batch.Lines[row]
		if isBlank(ids[row]) {
			c.ofRows().note(NoPatient, line, nil)
			continue
		}
		id, keepsCase, err := c.ids.spell(ids[row], kind)
		if err != nil {
			return fmt.Errorf("%s: %s is %q, %w", c.layout.file.Where(line), c.layout.key, ids[row], c.explain(err))
		}
		hash := c.plan.hash(id)
		kept, c.hashes = append(kept, row), append(c.hashes, hash)
		if c.ids.exact {
			continue
		}
		if len(id) > spreadsheetDigits && len(id) != uuidBytes {
			c.rounding.note(id, line)
		}
		usual := id
		if bare := undecorated(id); bare != nil {
			speller := idSpeller{wide: c.ids.wide, exact: true} // c.ids has id in its buffer
			if spelled, cased, err := speller.spell(bare, kind); err == nil {
				usual, keepsCase = spelled, cased
			}
		} else if c.ids.wide && !keepsCase {
			continue // it has no other spelling
		}
		if !c.ids.wide && charsetOf(usual)&(numberMarks|unusualBytes) != 0 {
			usual = plainSpelling(plainText(usual))
		}
		if keepsCase {
			usual = c.plan.twins.usual(usual, &c.usualID)
		}
		if !bytes.Equal(usual, id) {
			if err := c.plan.twins.remember(usual, oddID{hash, line, c.layout}); err != nil {
				return err
			}
		}
	}
	c.selected = kept
	return nil
}

// These complete a sentence that starts with a value.
var (
	errNotUTF8 = errors.New("which is not UTF-8")
	errGarbled = errors.New("which shows that the file is not in the encoding that was named")
)

// explain adds the remedy to an error about the file's encoding.
func (c *coder) explain(err error) error {
	if errors.Is(err, errNotUTF8) || errors.Is(err, errGarbled) {
		return fmt.Errorf("%w; name its encoding, as in %s windows-1252 for Excel's CSV, or save the file as UTF-8",
			err, c.layout.flag("encoding"))
	}
	return err
}

// isBlank reports whether text is empty, or one of the words that databases
// and statistics packages write for a missing value.
func isBlank(text []byte) bool {
	switch string(text) {
	case "", ".", `\N`, "NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "NaN", "nan", "NaT", "None":
		return true
	}
	return false
}

// codeFields fills in the vectors from the given field on.
func (c *coder) codeFields(first int) error {
	for f := first; f < len(c.layout.fields); f++ {
		field, texts := &c.layout.fields[f], c.batch.Columns[f]
		vector := slices.Grow(c.vectors[f][:0], len(c.selected))[:len(c.selected)]
		c.vectors[f] = vector
		numbers := &c.numbers
		if c.batch.Kinds[f] != table.Text {
			numbers = &c.typed
		}
		for i, row := range c.selected {
			var problem Problem
			var err error
			switch text := texts[row]; {
			case field.column == nil:
				vector[i], problem, err = field.date(text)
			case field.column.Type == schema.Category:
				vector[i], problem = c.recent[f].category(field, text)
			case field.column.Type == schema.Boolean:
				vector[i], problem = boolean(text)
			default:
				vector[i], problem = numbers.code(field, text, c.batch.Lines[row])
			}
			if problem == Unreadable || problem == Undeclared {
				err = field.checkEncoding(texts[row])
			}
			if err != nil {
				return fmt.Errorf("%s: %w", c.layout.file.Where(c.batch.Lines[row]), c.explain(err))
			}
			if problem != 0 {
				c.findings[f].note(problem, c.batch.Lines[row], texts[row])
			}
		}
	}
	return nil
}

// whyNull names the problem of a text that could not be read.
func whyNull(text []byte) Problem {
	if isBlank(text) {
		return Empty
	}
	return Unreadable
}

func (f *field) date(text []byte) (uint32, Problem, error) {
	date, err := f.dates.Parse(text)
	if err != nil {
		date, err = f.dates.Parse(plainText(text))
	}
	switch err {
	case nil:
		return uint32(date), 0, nil
	case dates.ErrUnreadable:
		if year, err := strconv.Atoi(string(cutZeroFraction(text))); f.yearAlone && err == nil && year >= 1000 && year <= 9999 {
			return uint32(day.Date(year, 1, 1)), 0, nil
		}
		return noDate, whyNull(text), nil
	case dates.ErrAmbiguous, dates.ErrSwapped:
		return 0, 0, fmt.Errorf("%s is %q, and %w; give --date-format MM/DD/YYYY or DD/MM/YYYY, or put that format in the schema", f.header, text, err)
	}
	return 0, 0, fmt.Errorf("%s is %q, and %w", f.header, text, err)
}

func (f *field) category(text []byte) (uint32, Problem) {
	if code, ok := f.values[string(text)]; ok {
		return code, 0
	}
	if isBlank(text) {
		return f.column.Null(), Empty
	}
	text = plainText(text)
	if code, ok := f.values[string(text)]; ok {
		return code, 0
	}
	if code, ok := f.lowered[looseKey(plainCode(text))]; ok && code != f.column.Null() {
		return code, Respelled
	}
	return f.column.Null(), Undeclared
}

// checkEncoding returns an error if a value may be unreadable only because of the file's encoding.
func (f *field) checkEncoding(text []byte) error {
	switch {
	case !utf8.Valid(text):
		return fmt.Errorf("%s is %q, %w", f.header, text, errNotUTF8)
	case f.encoding == nil || charsetOf(text)&unusualBytes == 0:
		return nil
	}
	// Text in another encoding is hardly ever UTF-8 by chance.
	original, err := f.encoding.NewEncoder().Bytes(text)
	if err != nil || utf8.Valid(original) && utf8.RuneCount(original) < len(original) {
		return fmt.Errorf("%s is %q, %w", f.header, text, errGarbled)
	}
	return nil
}

func boolean(text []byte) (uint32, Problem) {
	switch string(text) {
	case "false", "False", "FALSE", "f", "F", "no", "No", "NO", "n", "N", "0", "0.0", "0,0":
		return 0, 0
	case "true", "True", "TRUE", "t", "T", "yes", "Yes", "YES", "y", "Y", "1", "1.0", "1,0":
		return 1, 0
	}
	if plain := plainText(text); !bytes.Equal(plain, text) {
		return boolean(plain)
	}
	return 2, whyNull(text)
}

func (r *numberReader) code(f *field, text []byte, line int64) (uint32, Problem) {
	value, ok := r.read(text, f, line)
	if !ok {
		value, ok = r.read(plainText(text), f, line)
	}
	if !ok {
		return f.column.Null(), whyNull(text)
	}
	return clamp(f.column, value)
}

func clamp(column *schema.Column, value int64) (uint32, Problem) {
	switch {
	case value < column.Min:
		return 0, BelowMin
	case value > column.Max:
		return uint32(column.Max - column.Min), AboveMax
	}
	return uint32(value - column.Min), 0
}
