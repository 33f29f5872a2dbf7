package ingest

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/dchest/siphash"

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
	plan    *plan
	layout  *layout
	numbers numberReader

	// findings has an entry for each field, then each of the schema's columns
	// (used by the derived ones), and last for whole rows.
	findings []findings

	batch    *table.Batch
	selected []int32    // the batch's rows that are still wanted
	hashes   []uint64   // of the selected rows' patients
	vectors  [][]uint32 // for each field, the selected rows' values
}

func newCoder(plan *plan, layout *layout) *coder {
	c := &coder{plan: plan, layout: layout, numbers: numberReader{mark: plan.options.DecimalMark}, vectors: make([][]uint32, len(layout.fields))}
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
	ids, kept := c.batch.Columns[len(c.layout.fields)], c.selected[:0]
	c.hashes = c.hashes[:0]
	var uuid [36]byte
	for _, row := range c.selected {
		id := ids[row]
		if isBlank(id) {
			c.ofRows().note(NoPatient, c.batch.Lines[row], nil)
			continue
		}
		if bytes.IndexByte(id, '.') >= 0 {
			if roundedID.Match(id) {
				return fmt.Errorf("line %d: %s is %s, an ID that a spreadsheet has rounded, so patients can't be told apart; export the column as text", c.batch.Lines[row], c.layout.key, id)
			}
			id = cutZeroFraction(id)
		}
		// A UUID is the same in either case. Its digits and hyphens already have the bit of lower case.
		if len(id) == len(uuid) && id[8] == '-' && id[23] == '-' {
			for i := range uuid {
				uuid[i] = id[i] | 0x20
			}
			id = uuid[:]
		}
		kept, c.hashes = append(kept, row), append(c.hashes, siphash.Hash(c.plan.hashKey[0], c.plan.hashKey[1], id))
	}
	c.selected = kept
	return nil
}

var roundedID = regexp.MustCompile(`^-?\d\.\d+[eE]\+\d+$`)

// cutZeroFraction turns 17.0 into 17. Data frames write whole numbers in that
// way once a column has a gap.
func cutZeroFraction(text []byte) []byte {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(whole) > 0 && allDigits(bytes.TrimPrefix(whole, []byte("-"))) && len(bytes.TrimRight(fraction, "0")) == 0 {
		return whole
	}
	return text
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
		for i, row := range c.selected {
			var problem Problem
			var err error
			switch text := texts[row]; {
			case field.column == nil:
				vector[i], problem, err = field.date(text)
			case field.column.Type == schema.Category:
				vector[i], problem, err = field.category(text)
			case field.column.Type == schema.Boolean:
				vector[i], problem = boolean(text)
			default:
				vector[i], problem = c.number(field, text, c.batch.Lines[row])
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", c.batch.Lines[row], err)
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

func (f *field) category(text []byte) (uint32, Problem, error) {
	if code, ok := f.values[string(text)]; ok {
		return code, 0, nil
	}
	if !utf8.Valid(text) {
		return 0, 0, fmt.Errorf("%s is %q, which is not UTF-8; save the file as UTF-8", f.header, text)
	}
	if isBlank(text) {
		return f.column.Null(), Empty, nil
	}
	if code, ok := f.lowered[string(bytes.ToLower(cutZeroFraction(text)))]; ok && code != f.column.Null() {
		return code, Respelled, nil
	}
	return f.column.Null(), Undeclared, nil
}

func boolean(text []byte) (uint32, Problem) {
	switch string(text) {
	case "false", "False", "FALSE", "f", "F", "no", "No", "NO", "n", "N", "0", "0.0":
		return 0, 0
	case "true", "True", "TRUE", "t", "T", "yes", "Yes", "YES", "y", "Y", "1", "1.0":
		return 1, 0
	}
	return 2, whyNull(text)
}

func (c *coder) number(f *field, text []byte, line int64) (uint32, Problem) {
	value, ok := c.numbers.read(text, f, line)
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
