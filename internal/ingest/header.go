package ingest

import (
	"errors"
	"regexp"
	"slices"
	"time"

	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// checkIsHeader refuses a first row of CSV that may be a patient's record, whose
// values must not get into a public schema as names. It wants a sign that the
// row is a header, and none that it is a record.
func checkIsHeader(names []string, below [][]string) error {
	parser, err := dates.NewParser("", time.UTC)
	if err != nil {
		return err
	}
	isDate := func(text string) bool {
		_, err := parser.Parse([]byte(text))
		return text != "" && !errors.Is(err, dates.ErrUnreadable)
	}
	isNumber := func(text string) bool {
		_, ok := new(numberReader).read([]byte(text), &field{column: &schema.Column{}}, 1)
		return ok
	}
	errNoHeader := errors.New("the first row may be a record and not a header, and a schema is public; " +
		"put a row that names the columns above it, with patient_id and visit_date among them")
	isHeader := likeliest(names, unitPatterns) != "" && likeliest(names, dayPatterns) != ""
	for column, name := range names {
		if name == "" {
			continue
		}
		if isDate(name) || isNumber(name) || isBlank([]byte(name)) {
			return errNoHeader
		}
		for _, row := range below {
			// Files that were joined end to end repeat their header.
			if column >= len(row) || slices.Equal(row, names) {
				continue
			}
			if shapeOf(row[column]) == shapeOf(name) {
				return errNoHeader
			}
			isHeader = isHeader || isDate(row[column])
		}
	}
	if !isHeader {
		return errNoHeader
	}
	return nil
}

var runOfDigits = regexp.MustCompile(`[0-9a-fA-F]*\d[0-9a-fA-F]*`)

// shapeOf is the same for P17 and P2041, and for any two UUIDs.
func shapeOf(text string) string { return runOfDigits.ReplaceAllString(text, "0") }
