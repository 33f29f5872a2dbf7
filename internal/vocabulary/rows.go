package vocabulary

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// record is a row while the file is built. A concept's second ID is its place in Rows.texts.
type record struct {
	ids    [2]uint32
	traits uint32
}

// Rows collects some rows of one table. It is for one goroutine, and a table may come in several.
type Rows struct {
	table   Table
	records [][]record // in blocks, so that growing copies nothing
	texts   []string   // each concept's name, a separator and its code
	// numbers finds traits as a file writes them. spelled has them as File.Traits does, and counts their rows.
	numbers map[string]uint32
	spelled []string
	counts  []int
	widths  []int // by column
	written []byte
}

// NewRows returns none yet.
func NewRows(t Table) *Rows {
	return &Rows{table: t, numbers: map[string]uint32{}, widths: make([]int, len(t.Columns()))}
}

// Add takes a value for each of the table's columns, as a steward's file has it. The empty text is NULL.
func (r *Rows) Add(values [][]byte) error {
	const blockRecords = 1 << 16
	var row record
	r.written = r.written[:0]
	for position, value := range values {
		if position < r.table.IDs() {
			id, err := parseInteger(value)
			if err != nil || id < 0 {
				return fmt.Errorf("%s is %.40q, and must be a whole number from 0 to %d", r.table.Columns()[position].Name, value, MaxID)
			}
			row.ids[position] = uint32(id)
		} else if r.table.IsTrait(position) {
			r.written = append(append(r.written, value...), separator...)
		} else if err := r.checkText(position, value); err != nil {
			return err
		}
	}
	var found bool
	if row.traits, found = r.numbers[string(r.written)]; !found {
		spelled, err := r.spellTraits(values)
		if err != nil {
			return err
		}
		row.traits, r.spelled, r.counts = uint32(len(r.spelled)), append(r.spelled, spelled), append(r.counts, 0)
		r.numbers[string(r.written)] = row.traits
	}
	if r.counts[row.traits]++; r.table == Concept {
		row.ids[1], r.texts = uint32(len(r.texts)), append(r.texts, string(values[NameColumn])+separator+string(values[CodeColumn]))
	}
	if len(r.records) == 0 || len(r.records[len(r.records)-1]) == blockRecords {
		r.records = append(r.records, make([]record, 0, blockRecords))
	}
	r.records[len(r.records)-1] = append(r.records[len(r.records)-1], row)
	return nil
}

// parseInteger also takes 12.0, as data frames write a column that has a NULL.
func parseInteger(value []byte) (int64, error) {
	if whole, fraction, found := bytes.Cut(value, []byte(".")); found && len(fraction) != 3 && len(bytes.Trim(fraction, "0")) == 0 {
		value = whole
	}
	return strconv.ParseInt(string(value), 10, 32)
}

func (r *Rows) checkText(position int, value []byte) error {
	if len(value) > MaxTextBytes || !utf8.Valid(value) || bytes.IndexByte(value, 0) >= 0 {
		return fmt.Errorf("%s is %.40q, and must be text in UTF-8, of at most %d bytes", r.table.Columns()[position].Name, value, MaxTextBytes)
	}
	width := len(value)
	for _, b := range value {
		if b < ' ' || b == '"' || b == '\\' {
			width += len(`\u0000`) - 1
		}
	}
	r.widths[position] = max(r.widths[position], width)
	return nil
}

func (r *Rows) spellTraits(values [][]byte) (string, error) {
	var traits []string
	for position, column := range r.table.Columns() {
		switch value := values[position]; {
		case !r.table.IsTrait(position):
		case len(value) == 0 || column.Kind == Text:
			if err := r.checkText(position, value); err != nil {
				return "", err
			}
			traits = append(traits, string(value))
		case column.Kind == Integer:
			number, err := parseInteger(value)
			if err != nil {
				return "", fmt.Errorf("%s is %.40q, and must be a whole number", column.Name, value)
			}
			traits = append(traits, strconv.FormatInt(number, 10))
		default:
			date, err := parseDate(string(value))
			if err != nil || date.Year() < 1 {
				return "", fmt.Errorf("%s is %.40q, and must be a date such as 20261231 or 2026-12-31", column.Name, value)
			}
			traits = append(traits, date.Format(time.DateOnly))
		}
	}
	return strings.Join(traits, separator), nil
}

// parseDate ignores any time of day.
func parseDate(text string) (time.Time, error) {
	if end := strings.IndexAny(text, " T."); end >= 0 {
		text = text[:end]
	}
	if strings.Contains(text, "-") {
		return time.Parse(time.DateOnly, text)
	}
	return time.Parse("20060102", text)
}
