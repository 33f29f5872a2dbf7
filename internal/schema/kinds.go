package schema

import (
	"errors"
	"fmt"
	"slices"

	"ration/internal/day"
)

// Most tables have events, each on its own day. Two kinds have no column for the day. A table of patients has one row for each patient, and is
// stored under day.Undated. A table of spans stores each row on 1 January of every year that it touches. See journal/patients-and-enrolment.md.

// Span names the two date columns of a table of spans. They may be the same.
type Span struct {
	Start string `json:"start"`
	End   string `json:"end"` // which is NULL while a span is open
	// Disjoint says that no two of a patient's spans have a day in common. No load enforces it, so no price may rest on it.
	Disjoint bool `json:"disjoint,omitempty"`
}

// HasEvents reports whether the table has a column for the day.
func (s *Schema) HasEvents() bool { return s.Day.Column != "" }

// HasSpans reports whether the table is one of spans.
func (s *Schema) HasSpans() bool { return s.Day.Span != Span{} }

// Ends returns the positions of the start and the end of a table of spans. ok is false if its rows last a single day, or are no spans.
func (s *Schema) Ends() (start, end int, ok bool) {
	if s.Day.Span.Start == s.Day.Span.End {
		return 0, 0, false
	}
	return s.Index(s.Day.Span.Start), s.Index(s.Day.Span.End), true
}

// IsUndated reports whether the table is one of patients.
func (s *Schema) IsUndated() bool { return !s.HasEvents() && !s.HasSpans() }

// HasKey reports whether a load can correct single rows. In a table of patients, the patient is the key.
func (s *Schema) HasKey() bool { return s.DeclaresKey() || s.IsUndated() }

// MostDays returns the most days of a range on which one patient can have rows in the table.
func (s *Schema) MostDays(days day.Range) int {
	if s.IsUndated() {
		return 1
	} else if s.HasSpans() {
		return days.NewYears()
	}
	return s.Unit.MostDays(days.Len())
}

// DescribeRows completes the sentence "The table keeps".
func (s *Schema) DescribeRows() string {
	switch {
	case s.IsUndated():
		return "one row of a patient, with no day"
	case s.HasSpans():
		return fmt.Sprintf("up to %d of a patient's spans in a year, each from %s to %s", s.Unit.RowsPerDay, s.Day.Span.Start, s.Day.Span.End)
	case s.Unit.RowsPerDay == 1:
		return "1 row of a patient a day"
	}
	return fmt.Sprintf("%d rows of a patient a day", s.Unit.RowsPerDay)
}

// What keeping each 1 January adds to the limit on the other days.
const newYearDays, newYearBurst = 2, 1

// withNewYears returns the limit that also has room for every 1 January, if there is one.
func (u Unit) withNewYears() Unit {
	if u.ProtectsPatient() && u.DaysPerYear+newYearDays <= YearDays {
		u.DaysPerYear, u.Burst, u.KeepsNewYears = u.DaysPerYear+newYearDays, u.Burst+newYearBurst, true
	}
	return u
}

// Stated returns the limit as the steward stated it. If KeepsNewYears is set, it is for the days other than 1 January.
func (u Unit) Stated() Unit {
	if u.KeepsNewYears {
		u.DaysPerYear, u.Burst, u.KeepsNewYears = u.DaysPerYear-newYearDays, u.Burst-newYearBurst, false
	}
	return u
}

func (s *Schema) validateKind() error {
	isDate := func(name string) bool {
		return slices.ContainsFunc(s.Columns, func(c Column) bool { return c.Name == name && c.Type == Date && !c.ReadsPatientFile() })
	}
	switch span := s.Day.Span; {
	case s.HasEvents() && s.HasSpans():
		return errors.New("it has both a day and a span; keep one")
	case s.HasEvents():
		return checkName("day.column", s.Day.Column)
	case !s.Unit.ProtectsPatient():
		return errors.New("a cap for one patient-day would not protect a table of patients or of spans; give the unit days_per_year")
	case s.IsUndated() && (s.Unit.RowsPerDay != 1 || s.DeclaresKey()):
		return errors.New("a table of patients has one row for each, and no other key")
	case s.HasSpans() && (!isDate(span.Start) || !isDate(span.End)):
		return fmt.Errorf("the span is from %q to %q; name columns of the table's own file that have type: date", span.Start, span.End)
	}
	return nil
}
