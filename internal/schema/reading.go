package schema

import (
	"cmp"
	"slices"
)

// A stored row is known by its key. With no key, it is known by its patient, its day and its values. An update can change how
// a file gives those, and a stored row that is sent again would then count twice. Only the steward knows whether it would.

// Moves is what is known of the rows that a table got before its last such update.
type Moves string

// With neither, there was no such update, or only one by a release before 0.6.0, which didn't ask.
const (
	MayMoveRows Moves = "maybe"
	MovesNoRows Moves = "none" // on the steward's word
)

// KnowsRowsAs reports whether two revisions of a table read a row's key in the same way, or with no key its patient and its day.
func (s *Schema) KnowsRowsAs(other *Schema) bool {
	samePatient, sameDay := s.patientHeader() == other.patientHeader(), s.dayReading() == other.dayReading()
	if !s.DeclaresKey() {
		return s.IsUndated() || samePatient && sameDay
	}
	return !slices.ContainsFunc(s.KeyNames(), func(name string) bool {
		switch at := s.Index(name); {
		case name == s.Unit.Column:
			return !samePatient
		case at < 0:
			return !sameDay
		default:
			own, others := &s.Columns[at], &other.Columns[at]
			return !own.IsReadAs(others) || own.Type == Date && own.Format == "" && s.Day.Format != other.Day.Format
		}
	})
}

func (s *Schema) patientHeader() string { return Identifier(cmp.Or(s.Unit.Source, s.Unit.Column)) }

// dayReading returns the header and the format that give each row its day, or each span its start.
func (s *Schema) dayReading() [2]string {
	if s.HasSpans() {
		start := &s.Columns[s.Index(s.Day.Span.Start)]
		return [2]string{Identifier(start.Sources()[0]), cmp.Or(start.Format, s.Day.Format)}
	}
	return [2]string{Identifier(cmp.Or(s.Day.Source, s.Day.Column)), s.Day.Format}
}

// IsReadAs reports whether a later revision of the table makes the same rows of any file that this one takes.
// withBadValues includes the files whose undeclared codes become NULL.
func (s *Schema) IsReadAs(later *Schema, withBadValues bool) bool {
	return s.Day == later.Day && s.Unit.Source == later.Unit.Source && s.PatientKey == later.PatientKey &&
		slices.EqualFunc(s.Columns, later.Columns, func(a, b Column) bool {
			return a.IsReadAs(&b) && (a.Other == nil && !withBadValues || len(a.Values) == len(b.Values))
		})
}
