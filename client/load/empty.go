package load

import (
	"fmt"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/day"
)

const (
	// mostEmptyDays is over three years, which a sparse file may well leave empty.
	mostEmptyDays = 1200
	// sparseRows are so few that long gaps between them say nothing about the range.
	sparseRows = 200
)

// checkEmptyDays stops a load that would create years of days before the file's first row, since a loaded day can't be taken back.
func (l *loader) checkEmptyDays(ticket apitypes.LoadTicket) error {
	if l.options.AllowEmptyDays || l.sumOfFiles(l.rows.Report()).Rows <= sparseRows {
		return nil
	}
	created := 0
	for of := l.days.First; of <= l.days.Last && l.dayBytes(of) == 0; of++ {
		if !anyLoaded(ticket, day.Range{First: of, Last: of}) {
			created++
		}
	}
	if created > mostEmptyDays {
		return fmt.Errorf("the load would start with %d new days that have no rows, and a loaded day can't be taken back; "+
			"check the year in --from, or give --allow-empty-days", created)
	}
	return nil
}

// anyLoaded reports whether the dataset already has one of the days.
func anyLoaded(ticket apitypes.LoadTicket, days day.Range) bool {
	return slices.ContainsFunc(ticket.Loaded, func(span apitypes.Span) bool { return span.Days().Intersect(days).Len() > 0 })
}
