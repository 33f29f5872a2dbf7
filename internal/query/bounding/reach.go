package bounding

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/scan"
)

// Reach bounds what one patient can put into the groups of a program's scan.
type Reach struct {
	Rows   Count // whose PerDay is the r of docs/privacy.md
	Groups Count // that the patient has a row in
	// InGroup is the most rows in any one group, which docs/privacy.md calls c.
	InGroup float64
}

// Reach bounds a whole program. daysInGroup is the most kept days of one patient that the scan's keys can put in one group.
func (a *Analysis) Reach(program *cohort.Program, daysInGroup int) Reach {
	row := a.Columns(program.Root)
	// The derived table is a projection, whose last column is the day.
	values, dayPosition, isKeptDay := a.derivedValues(program), len(program.Columns), program.Day != nil && a.Of(program.Day, row).KeptDay
	none := noColumns(len(values))
	read, fixed := none, none
	for _, key := range program.Scan.Keys {
		position := key.Column
		if position == scan.DayColumn {
			position = dayPosition
		}
		if key.Cases != nil {
			read = allColumns(len(values))
		} else if read = read.with(position); keepsCodesApart(key) {
			fixed = fixed.with(position)
		}
	}
	ask := func(q question) Count { return a.project(program.Root, values, q) }
	reach := Reach{ask(rowsGiven(none)), ask(question{wanted: read, fixed: none}).capped(float64(program.Scan.Groups())), ask(rowsGiven(fixed)).Total}

	// The executor applies the limits to the very rows that it aggregates. A limit on each Day bounds the rows
	// for each kept day only if Day is a kept day.
	if limits := program.Limits; isKeptDay {
		onDay, inGroupOnDay := ask(rowsGiven(none.with(dayPosition))).Total, ask(rowsGiven(fixed.with(dayPosition))).Total
		onDay = lowered(onDay, limits.RowsPerDay)
		days := lowered(float64(a.dataset.Unit.MostDays(program.Scan.Days.Len())), limits.Days)
		reach.Rows = reach.Rows.and(Count{Total: onDay * days, PerDay: onDay})
		reach.InGroup = min(reach.InGroup, min(onDay, inGroupOnDay)*min(days, float64(daysInGroup)))
	}
	// Each group that a patient reaches has at least one of their rows, and at most InGroup.
	reach.InGroup = min(reach.InGroup, reach.Rows.Total)
	reach.Groups = reach.Groups.and(reach.Rows).capped(lowered(reach.Groups.Total, program.Limits.Groups))
	reach.Rows = reach.Rows.and(reach.Groups.times(reach.InGroup))
	return reach
}

// derivedValues returns what the scan sees of each of Root's rows. Clamping can make different values equal, so it is written out where it can happen.
func (a *Analysis) derivedValues(program *cohort.Program) (values []*cohort.Expr) {
	for _, c := range program.Columns {
		value := c.Value
		if low, high := a.Of(value, a.Columns(program.Root)).Ends(); !c.Listed && (low < 0 || high >= int64(c.Size)) {
			value = cohort.Apply(cohort.Least, cohort.Apply(cohort.Greatest, value, cohort.Number(0)), cohort.Number(int64(c.Size)-1))
		}
		values = append(values, value)
	}
	if program.Day == nil {
		return append(values, cohort.Number(0))
	}
	return append(values, program.Day)
}

// keepsCodesApart reports whether a key gives each code of its column a group of its own.
func keepsCodesApart(key scan.Key) bool {
	if slices.ContainsFunc(key.Bands, func(band scan.Band) bool { return band.First != band.Last && band.Width != 1 }) {
		return false
	}
	groups, codes := make([]cohort.Span, len(key.Bands)), 0.0
	for i, band := range key.Bands {
		groups[i] = cohort.Span{First: int64(band.Group), Last: int64(band.GroupOf(band.Last))}
		codes += float64(band.Last-band.First) + 1
	}
	return Listing(groups).Size() == codes
}

// lowered applies a limit, where 0 means none.
func lowered(bound float64, limit int) float64 {
	if limit == 0 {
		return bound
	}
	return min(bound, float64(limit))
}
