package load

import (
	"fmt"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/day"
)

const (
	// mostEmptyDays is less than a mistyped year adds to a range.
	mostEmptyDays = 300
	// sparseRows are so few that long gaps between them say nothing about the range.
	sparseRows = 200
)

// checkEmptyDays stops a load that would create a long run of days without rows, since a loaded day can't be taken back.
func (l *loader) checkEmptyDays(ticket apitypes.LoadTicket) error {
	if l.options.AllowEmptyDays || l.rows.Report().Rows <= sparseRows {
		return nil
	}
	first := l.days.First
	for of := first; of <= l.days.Last+1; of++ {
		if of <= l.days.Last && l.rows.Bytes(of) == 0 && !anyLoaded(ticket, day.Range{First: of, Last: of}) {
			continue
		}
		if empty := (day.Range{First: first, Last: of - 1}); empty.Len() > mostEmptyDays {
			return fmt.Errorf("the file has no rows on the %d days of %s, and a loaded day can't be taken back; "+
				"check the years in --from and --to, or give --allow-empty-days", empty.Len(), empty)
		}
		first = of + 1
	}
	return nil
}

// anyLoaded reports whether the dataset already has one of the days.
func anyLoaded(ticket apitypes.LoadTicket, days day.Range) bool {
	return slices.ContainsFunc(ticket.Loaded, func(span apitypes.Span) bool { return span.Days().Intersect(days).Len() > 0 })
}
