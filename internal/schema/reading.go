package schema

import (
	"cmp"
	"slices"
)

// A stored row is known by its key. With no key, it is known by its patient, its day and its values. An update can change how
// a file gives those, and a stored row that is sent again would then count twice. Only the steward knows whether it would.

// Moves is what the steward has said about a table's last such update.
type Moves string

const (
	// Unasked says that there was no such update, or only one by a release before 0.6.0.
	Unasked     Moves = ""
	MayMoveRows Moves = "maybe"
	// MovesNoRows is the steward's word on the update with which it came. It says nothing of earlier ones.
	MovesNoRows Moves = "not_this"
	// NeverMovedRows is that word in an update which reads rows as before. It is about all updates so far.
	NeverMovedRows Moves = "none"
)

// Doubts takes a table's revisions, the newest first. It returns those whose rows the newest may not know if they come again.
// Each has MayMoveRows if some update since has that, or else Unasked.
func Doubts(revisions []*Schema) map[*Schema]Moves {
	doubts := map[*Schema]Moves{}
	var since []Moves   // of the changes after a revision, for which nobody has vouched
	var known []*Schema // one revision for each way of reading that is in no doubt
	isVouchedFor := false
	for i, then := range revisions {
		switch {
		case slices.ContainsFunc(known, then.KnowsRowsAs): // the changes since have been taken back
			since = nil
		case len(since) == 0:
			known = append(known, then)
		default:
			doubts[then] = slices.Max(since)
		}
		isVouchedFor = isVouchedFor || then.Moves == NeverMovedRows
		if i+1 < len(revisions) && !then.KnowsRowsAs(revisions[i+1]) && !isVouchedFor && then.Moves != MovesNoRows {
			since = append(since, then.Moves)
		}
	}
	return doubts
}

// KnowsRowsAs reports whether two revisions of a table read a row's key in the same way, or with no key its patient and any day.
func (s *Schema) KnowsRowsAs(other *Schema) bool {
	samePatient, sameDay := s.patientHeader() == other.patientHeader(), s.IsUndated() || s.DayReading().is(other.DayReading())
	if !s.DeclaresKey() {
		return samePatient && sameDay
	}
	return !slices.ContainsFunc(s.KeyNames(), func(name string) bool {
		switch at := s.Index(name); {
		case name == s.Unit.Column:
			return !samePatient
		case at < 0:
			return !sameDay
		default:
			own, others := s.Columns[at], other.Columns[at]
			if own.Type == Category { // an undeclared code is in the key as it is written, wherever it is stored
				own.Other, others.Other = nil, nil
			}
			return !own.IsReadAs(&others) || own.Type == Date && own.Format == "" && s.Day.Format != other.Day.Format
		}
	})
}

func (s *Schema) patientHeader() string { return Identifier(cmp.Or(s.Unit.Source, s.Unit.Column)) }

// A DayReading is a way in which a table's files give each row its day, or each span its start.
type DayReading struct {
	Header string `json:"header"`
	Format string `json:"format,omitempty"`
}

// DayReading returns the way in which this revision of the table is read.
func (s *Schema) DayReading() DayReading {
	if s.HasSpans() {
		start := &s.Columns[s.Index(s.Day.Span.Start)]
		return DayReading{Header: start.Sources()[0], Format: cmp.Or(start.Format, s.Day.Format)}
	}
	return DayReading{Header: cmp.Or(s.Day.Source, s.Day.Column), Format: s.Day.Format}
}

func (r DayReading) is(other DayReading) bool {
	return Identifier(r.Header) == Identifier(other.Header) && r.Format == other.Format
}

// IsReadAs reports whether a later revision of the table makes the same rows of any file that this one takes.
// withBadValues includes the files whose undeclared codes become NULL.
func (s *Schema) IsReadAs(later *Schema, withBadValues bool) bool {
	return s.Day == later.Day && s.Unit.Source == later.Unit.Source && s.PatientKey == later.PatientKey && s.Files.areReadAs(later.Files) &&
		slices.EqualFunc(s.Columns, later.Columns, func(a, b Column) bool {
			return a.IsReadAs(&b) && (a.Other == nil && !withBadValues || len(a.Values) == len(b.Values))
		})
}
