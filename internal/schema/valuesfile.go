package schema

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
)

// parseValueList reads a list with one value on each line, as a person writes it or a spreadsheet saves it.
// A declared value can never be taken back, so it refuses a list that looks like a table of several columns.
func parseValueList(text string) (values []string, err error) {
	var bare []string // the values that had no quotation marks
	for _, line := range strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		value := strings.TrimSpace(line)
		if isQuoted(value) {
			if value, err = unquoted(value); err != nil {
				return nil, err
			}
		} else if value != "" {
			bare = append(bare, value)
		}
		if value != "" {
			values = append(values, value)
		}
	}
	for _, separator := range separators {
		// In prose a space follows a comma, as in "Pneumonia, viral".
		isOneField := func(value string) bool {
			return strings.Count(value, string(separator)) == strings.Count(value, string(separator)+" ")
		}
		if len(bare) > 1 && len(bare) == len(values) && !slices.ContainsFunc(bare, isOneField) {
			return nil, severalColumns(bare[0])
		}
	}
	return values, nil
}

const separators = ",;\t"

// isQuoted reports whether a line starts as a quoted field of a CSV file does. A value such as "Big" toe does not.
func isQuoted(line string) bool {
	rest, opens := strings.CutPrefix(line, `"`)
	_, after, _ := strings.Cut(strings.ReplaceAll(rest, `""`, ""), `"`)
	return opens && (after == "" || strings.ContainsAny(after[:1], separators))
}

func unquoted(line string) (string, error) {
	fields, err := csv.NewReader(strings.NewReader(line)).Read()
	switch {
	case strings.Count(line, `"`)%2 == 1:
		return "", fmt.Errorf("the line %.60q opens a quotation mark that it does not close; keep each value on one line", line)
	case err != nil || len(fields) > 1:
		return "", severalColumns(line)
	}
	return strings.TrimSpace(fields[0]), nil
}

func severalColumns(line string) error {
	return fmt.Errorf("the line %.60q seems to have several columns; save only the column of values, or put each whole value in quotation marks", line)
}
