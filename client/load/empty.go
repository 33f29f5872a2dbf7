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
	if l.options.AllowEmptyDays || l.isInFolder || l.sumOfFiles(l.rows.Report()).Rows <= sparseRows {
		return nil
	}
	if created := l.newDaysBeforeRows(ticket); created > mostEmptyDays {
		return errEmptyDays(created)
	}
	return nil
}

// checkEmptyDays is the same for a folder. One of its tables may well begin years after the others, and a whole
// database's first years may be empty, so it stops only if most of the range comes before every table's first row.
func (f *folderLoad) checkEmptyDays() error {
	days := day.Range{First: f.options.From, Last: f.options.To}.Len()
	created, rows := days, int64(0)
	for _, t := range f.tables {
		if !t.options.Undated {
			created, rows = min(created, t.newDaysBeforeRows(t.ticket)), rows+t.rows.Report().Rows
		}
	}
	if f.options.AllowEmptyDays || rows <= sparseRows || created <= max(mostEmptyDays, days/2) {
		return nil
	}
	return errEmptyDays(created)
}

func (l *loader) newDaysBeforeRows(ticket apitypes.LoadTicket) (created int) {
	for of := l.days.First; of <= l.days.Last && l.dayBytes(of) == 0; of++ {
		if !anyLoaded(ticket, day.Range{First: of, Last: of}) {
			created++
		}
	}
	return created
}

func errEmptyDays(created int) error {
	return fmt.Errorf("the load would start with %d new days that have no rows, and a loaded day can't be taken back; "+
		"check the year in --from, or give --allow-empty-days", created)
}

// anyLoaded reports whether the dataset already has one of the days.
func anyLoaded(ticket apitypes.LoadTicket, days day.Range) bool {
	return slices.ContainsFunc(ticket.Loaded, func(span apitypes.Span) bool { return span.Days().Intersect(days).Len() > 0 })
}
