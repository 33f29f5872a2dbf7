package catalog

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/day"
)

// The store takes a load of a table of patients for one of day.Undated. A job on any day may read those rows, so to the
// ledger it is an append to all days that exist. journal/patients-and-enrolment.md has the argument.

// IsUndated reports whether a load is of a table of patients.
func (l *Load) IsUndated() bool { return l.Days == day.UndatedRange }

// CreatesNoDay reports whether a load only gives a new version to days that are loaded.
func (l *Load) CreatesNoDay() bool { return l.Kind.Withdraws() || l.IsUndated() }

// Changed returns the days whose answers a committed load may change.
func (l *Load) Changed() day.Range {
	if l.IsUndated() {
		return l.covered
	}
	return l.Days
}

// OpenDays returns the days that a job could still read. A change to all of them must name a day, so if there is none it returns the next.
func (d *dayIndex) OpenDays() day.Range {
	if days := d.UnretiredDays(); days.Len() > 0 {
		return days
	}
	return day.Range{First: d.Newest + 1, Last: d.Newest + 1}
}

// Stored is Loaded, after day.Undated if a table of patients has been loaded.
func (d *dayIndex) Stored() []apitypes.Span {
	if slices.ContainsFunc(d.feeds, (*feed).isUndated) {
		return append([]apitypes.Span{{From: day.Undated, To: day.Undated}}, d.Loaded()...)
	}
	return d.Loaded()
}

// HasPatients reports whether a table is one of patients that has been loaded.
func (d *dayIndex) HasPatients(table int) bool {
	return slices.ContainsFunc(d.feeds, func(f *feed) bool { return f.table == table && f.isUndated() })
}

func (f *feed) isUndated() bool { return f.days.page(pageOf(day.Undated)) != nil }
