package ingest

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// headerOnLine returns the header that a steward named.
func headerOnLine(top []table.Row, line int64) ([]string, error) {
	at := slices.IndexFunc(top, func(row table.Row) bool { return row.Line == line })
	if at < 0 {
		return nil, fmt.Errorf("no row starts on line %d, or that is too far down for a header", line)
	}
	return top[at].Fields, nil
}

// findHeader picks the header among the first rows of CSV, where no schema gives its names. A
// title or a record may hold a patient's name, which must not get into a public schema. So a
// header must name the patient or the day, have no value in it, and have a dated row right below.
// Titles come first, so the last such row wins, unless the table has begun above it.
func findHeader(top []table.Row) ([]string, error) {
	parser, err := dates.NewParser("", time.UTC)
	if err != nil {
		return nil, err
	}
	isDate := func(text string) bool {
		_, err := parser.Parse([]byte(text))
		return text != "" && !errors.Is(err, dates.ErrUnreadable)
	}
	isValue := func(text string) bool {
		_, isNumber := new(numberReader).read([]byte(text), &field{column: &schema.Column{}}, 1)
		return isNumber || isDate(text)
	}
	for i, row := range slices.Backward(top) {
		names := row.Fields
		hasUnit, hasDay := anyFits(names, unitPatterns), anyFits(names, dayPatterns) || anyFits(names, timePatterns)
		if !hasUnit && !hasDay || slices.ContainsFunc(names, isValue) {
			continue
		}
		// A record without a date may have the word "patient" in a note.
		if slices.ContainsFunc(top[:i], func(above table.Row) bool {
			filled := slices.DeleteFunc(slices.Clone(above.Fields), func(text string) bool { return text == "" })
			isRecord := slices.ContainsFunc(filled, isDate) && 2*len(filled) > len(names)
			isSurer := hasUnit != hasDay && anyFits(filled, unitPatterns) && anyFits(filled, dayPatterns)
			return len(above.Fields) == len(names) && (isRecord || isSurer)
		}) {
			continue
		}
		if i == len(top)-1 {
			if hasUnit && hasDay && !slices.ContainsFunc(top, func(row table.Row) bool { return slices.ContainsFunc(row.Fields, isDate) }) {
				return names, nil // a header alone
			}
			continue
		}
		below := top[i+1].Fields
		isData := slices.ContainsFunc(below, isDate) || hasUnit && hasDay && slices.ContainsFunc(below, isValue)
		if len(below) == len(names) && isData && !resembles(names, below) {
			return names, nil
		}
	}
	return nil, errors.New("no row is surely the header, and a record or a title must not get into a schema, which is public; " +
		"give --header-line, or put a row that names the columns above the data")
}

var runOfDigits = regexp.MustCompile(`\d+`)

// resembles reports whether a field of one row differs from the one below in its digits at most, as P17 and P2041 do.
func resembles(row, below []string) bool {
	for i, text := range row {
		if text != "" && runOfDigits.ReplaceAllString(text, "0") == runOfDigits.ReplaceAllString(below[i], "0") {
			return true
		}
	}
	return false
}
