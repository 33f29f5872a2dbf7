package pgwire

import (
	"slices"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/query"
	"ration/internal/query/expr"
	"ration/internal/schema"
	"ration/internal/server/door"
	"ration/internal/server/pgwire/typing"
)

// Where clocks go forward at midnight, that day starts at 01:00, and PostgreSQL keeps the hour when it adds an interval. The planner
// knows only starts of days. So a query is refused if it can add an interval to the start of such a day, and then see that hour.

// moves is what a query does with days that may start late.
type moves struct {
	from []typing.Move  // the instants to which it adds an interval
	zone *time.Location // nil if no day that the query moves can start late
}

// movesIn lets through a zone that is given as an offset. Any other must be known.
func movesIn(name string, found typing.Types) (moves, error) {
	if len(found.Moved) == 0 && len(found.Ages) == 0 {
		return moves{}, nil
	}
	zone, err := zoneOf(name)
	if err != nil && !strings.Contains(name, "/") {
		return moves{}, nil
	} else if err != nil {
		return moves{}, err
	}
	return moves{found.Moved, zone}, nil
}

func (s *session) checkMoves(m moves, request apitypes.JobRequest) error {
	var days day.Range
	if plan, err := s.Jobs.Plan(s.request.ctx, s.user, request); err == nil {
		days = day.Range{First: plan.Days.First - 1, Last: plan.Days.Last + 1} // the planner's meaning can leave out a day that PostgreSQL's has
	} else if !door.IsForBrowsing(err) {
		return err
	}
	for _, start := range skippedMidnights(m.zone) {
		skipped := day.Of(start)
		if slices.ContainsFunc(m.from, func(move typing.Move) bool { return move.Shows(skipped, days) }) {
			return refuse(stateUnsupported, "in the time zone %q, %v has no midnight, and adding an interval to its start gives a time of day: "+
				"cast to date before you add, give generate_series a timestamp at each end, or SET timezone = 'UTC'", m.zone, skipped)
		}
	}
	return nil
}

// skippedMidnights lists the starts of the days that start late in a zone, from 1900 to 2200.
func skippedMidnights(zone *time.Location) (starts []time.Time) {
	for moment := time.Date(1900, 1, 1, 0, 0, 0, 0, zone); moment.Year() <= 2200; {
		_, change := moment.ZoneBounds()
		if change.IsZero() {
			break
		}
		if day.Of(change.Add(-time.Second)) < day.Of(change) && change.Format(time.TimeOnly) != "00:00:00" {
			starts = append(starts, change)
		}
		moment = change.Add(24 * time.Hour) // Go ends a rule's span a day early in a leap year
	}
	return starts
}

// datesOf returns the dates that a column of a table or a lookup can have.
func datesOf(dataset *schema.Dataset, name string, column query.Column) (dates typing.Dates) {
	table := dataset.Table(name)
	switch {
	case column.Type != expr.Date:
	case dataset.IsVocabularyTable(name):
		dates = typing.Between(day.Date(1, 1, 1), day.Date(9999, 12, 31))
	case table == nil:
		columns := dataset.Lookup(name).Columns
		for _, text := range columns[slices.IndexFunc(columns, func(c schema.LookupColumn) bool { return c.Name == column.Name })].Values {
			if of, err := day.Parse(text); err == nil {
				dates = dates.Or(typing.Between(of, of))
			}
		}
	case table.HasEvents() && column.Name == table.Day.Column:
		dates.OfJob = true
	default:
		declared := &table.Columns[table.Index(column.Name)]
		dates = typing.Between(day.Day(declared.Min), day.Day(declared.Max))
	}
	return dates
}
