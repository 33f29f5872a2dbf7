package schema

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Identifier spells a header as a schema would: "Visit Date" is visit_date.
func Identifier(name string) string {
	words := strings.FieldsFunc(strings.ToLower(norm.NFC.String(name)), func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r)
	})
	return strings.Join(words, "_")
}

// IsDayHeader reports whether a source names the column that decides a row's day.
func (s *Schema) IsDayHeader(source string) bool {
	return Identifier(source) == Identifier(cmp.Or(s.Day.Source, s.Day.Column))
}

// IsOfPatientAndDay reports whether a column has nothing from a visit but its day, as an age or a sex has.
func (s *Schema) IsOfPatientAndDay(c *Column) bool {
	return !slices.ContainsFunc(c.Sources(), func(source string) bool {
		return !isInPatientFile(source) && (!c.Derived() || !s.IsDayHeader(source))
	})
}

// ReadsPatientFile reports whether any of the column's sources is in the patient file.
func (c *Column) ReadsPatientFile() bool { return slices.ContainsFunc(c.Sources(), isInPatientFile) }

func isInPatientFile(source string) bool {
	_, found := PatientHeader(source)
	return found
}
