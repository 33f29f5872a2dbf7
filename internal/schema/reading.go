package schema

import (
	"cmp"
	"slices"
)

// A DayReading is a way in which a table's files give each row its day, or each span its start. An update can change it.
type DayReading struct {
	Header string `json:"header"`
	Format string `json:"format,omitempty"`
	// Releases before 0.4.0 took the rules from the loading machine.
	OldZoneRules bool `json:"old_zone_rules,omitempty" doc:"The zone's rules may have been a year out of date."`
}

// DayReading returns the way in which the table is read now.
func (s *Schema) DayReading() DayReading {
	if s.HasSpans() {
		start := &s.Columns[s.Index(s.Day.Span.Start)]
		return DayReading{Header: start.Sources()[0], Format: cmp.Or(start.Format, s.Day.Format)}
	}
	return DayReading{Header: cmp.Or(s.Day.Source, s.Day.Column), Format: s.Day.Format}
}

// IsReadAs reports whether a later revision of the table makes the same rows of any file that this one takes.
// withBadValues includes the files whose undeclared codes become NULL.
func (s *Schema) IsReadAs(later *Schema, withBadValues bool) bool {
	return s.Day == later.Day && s.Unit.Source == later.Unit.Source && s.PatientKey == later.PatientKey &&
		slices.EqualFunc(s.Columns, later.Columns, func(a, b Column) bool {
			return a.IsReadAs(&b) && (a.Other == nil && !withBadValues || len(a.Values) == len(b.Values))
		})
}
