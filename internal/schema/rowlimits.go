package schema

import (
	"errors"
	"fmt"

	"go.yaml.in/yaml/v3"

	"ration/internal/day"
)

// RowLimits are the settings of a table of events that keep its slabs short. Each is 0 if it isn't given, and none may change.
// journal/rows-per-year.md says why they leave every bound of the privacy argument as it is.
type RowLimits struct {
	RowsPerYear    int `json:"rows_per_year,omitempty" doc:"The most rows that are stored of one patient in any 365 days."`
	RowsPerPatient int `json:"rows_per_patient,omitempty" doc:"The most rows that are stored of one patient in all."`
	SlotsPerDay    int `json:"slots_per_day,omitempty" doc:"The table's share of a slab's height. It drops no row."`
}

const rowLimitSettings = "rows_per_year rows_per_patient slots_per_day"

// mostRowLimit catches a slip of some digits.
const mostRowLimit = 1_000_000

func (p *parser) rowLimits(fields map[string]*yaml.Node) RowLimits {
	positive := func(name string) int {
		value := p.integer(fields[name])
		if fields[name] != nil && value < 1 {
			p.fail(fields[name], "%s is %d; give at least 1, or leave it out", name, value)
		}
		return value
	}
	return RowLimits{RowsPerYear: positive("rows_per_year"), RowsPerPatient: positive("rows_per_patient"), SlotsPerDay: positive("slots_per_day")}
}

// SpanDays reports whether a patient's rows of one day can take the places of those on another.
func (l RowLimits) SpanDays() bool { return l.RowsPerYear > 0 || l.RowsPerPatient > 0 }

// MostRows returns the most rows that one patient can have in the table on a range of days.
func (s *Schema) MostRows(days day.Range) int {
	return s.MostRowsWithin(s.Unit.RowsPerDay*s.MostDays(days), days.Len())
}

// MostRowsWithin lowers a bound on one patient's rows among so many days in a row to what the limits allow.
func (l RowLimits) MostRowsWithin(rows, days int) int {
	if l.RowsPerYear > 0 {
		rows = min(rows, l.RowsPerYear*((days+YearDays-1)/YearDays))
	}
	if l.RowsPerPatient > 0 {
		rows = min(rows, l.RowsPerPatient)
	}
	return rows
}

// DescribeRowLimits continues Unit.String with a sentence for each table that has a limit over several days. Answers hold this text.
func DescribeRowLimits(tables ...*Schema) (text string) {
	for _, table := range tables {
		switch {
		case table.RowsPerYear > 0 && table.RowsPerPatient > 0:
			text += fmt.Sprintf(". Of %s, at most %d in any 365 days and %d in all", table.Name, table.RowsPerYear, table.RowsPerPatient)
		case table.RowsPerYear > 0:
			text += fmt.Sprintf(". Of %s, at most %d in any 365 days", table.Name, table.RowsPerYear)
		case table.RowsPerPatient > 0:
			text += fmt.Sprintf(". Of %s, at most %d in all", table.Name, table.RowsPerPatient)
		}
	}
	return text
}

func (s *Schema) validateRowLimits() error {
	switch l, perDay := s.RowLimits, s.Unit.RowsPerDay; {
	case l == RowLimits{}:
	case !s.HasEvents():
		return errors.New("only a table with a day takes these limits on rows")
	case min(l.RowsPerYear, l.RowsPerPatient, l.SlotsPerDay) < 0 || max(l.RowsPerYear, l.RowsPerPatient, l.SlotsPerDay) > mostRowLimit:
		return fmt.Errorf("rows_per_year, rows_per_patient and slots_per_day are from 1 to %d", mostRowLimit)
	case l.SpanDays() && !s.Unit.ProtectsPatient():
		return errors.New("with rows_per_year or rows_per_patient, one day's rows can push out another's, which a cap for one patient-day " +
			"doesn't pay for; give the unit days_per_year, or leave them out")
	case l.SlotsPerDay != 0 && l.SlotsPerDay < perDay:
		return fmt.Errorf("slots_per_day is %d; give at least rows_per_day, which is %d", l.SlotsPerDay, perDay)
	}
	return nil
}
