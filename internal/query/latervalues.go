package query

import (
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// A plan knows only the values of its own revision, and leaves out a row with a later one: see column/revision.go.
// NULL is such a value, in a column that has become nullable.

// HasMoreValues reports whether a column of a schema has more values in a later revision.
func HasMoreValues(planned, later *schema.Dataset) bool {
	return slices.ContainsFunc(planned.Tables, func(table *schema.Schema) bool {
		for i := range table.Columns {
			if later.Tables[table.Position].Columns[i].Groups() > table.Columns[i].Groups() {
				return true
			}
		}
		return false
	})
}

// MayMissRows reports whether a plan of a statement could leave out rows that it should count, or count rows that it should not, if they were loaded under a later revision.
func (p *Plan) MayMissRows(statement *Statement, planned, later *schema.Dataset, days day.Range, ask privacy.Ask) bool {
	grown := slices.DeleteFunc(slices.Clone(p.columns), func(at place) bool { return at.in(later).Groups() == at.in(planned).Groups() })
	if len(grown) == 0 {
		return false
	}
	withValues := *later
	withValues.Lookups = planned.Lookups
	knowing, err := Prepare(statement, &withValues, days, ask)
	return err != nil || slices.ContainsFunc(grown, func(at place) bool {
		// The plan that runs is p, which has no test for a condition that all of its own values pass.
		size := at.in(planned).Size()
		last, unknown := at.in(later).Size()-1, size+1
		if at.in(later).Nullable && !at.in(planned).Nullable {
			last, unknown = at.in(later).Null(), at.in(planned).Null()
		}
		return slices.ContainsFunc(knowing.Parts(), func(part *Plan) bool { return !part.rulesOut(at, size, last) }) ||
			slices.ContainsFunc(p.Parts(), func(part *Plan) bool { return !part.rulesOut(at, unknown, size+1) })
	})
}

// SameUnder returns the plan of p's statement under a later revision, if that has the same answer as p on any rows. Otherwise it returns nil.
// Only a plain scan can: its WHERE must rule out each value that was added to a column which it reads, and it must list no more groups.
func (p *Plan) SameUnder(statement *Statement, planned, later *schema.Dataset, ask privacy.Ask) *Plan {
	statement = statement.Under(p.rules.Sampler)
	knowing, err := Prepare(statement, later, p.Days, ask)
	if err != nil || p.Scan == nil || p.Program != nil || knowing.Scan == nil || knowing.Program != nil {
		return nil
	}
	sameWords := knowing.digest == p.digest && knowing.Fingerprint == p.Fingerprint // which cover the lookups and the days
	if !sameWords || knowing.Scan.Groups() != p.Scan.Groups() || knowing.Cells != p.Cells || p.MayMissRows(statement, planned, later, p.Days, ask) {
		return nil
	}
	return knowing
}

func (at place) in(dataset *schema.Dataset) *schema.Column {
	return &dataset.Tables[at.table].Columns[at.column]
}

// rulesOut reports whether one of the conditions of a plain scan fails for each of a column's codes from first to last.
func (p *Plan) rulesOut(at place, first, last uint32) bool {
	return p.Program == nil && p.table.Position == at.table && slices.ContainsFunc(p.conditions(), func(f *column.Filter) bool {
		return f.Op == column.OpIn && f.Column == at.column && len(intersection(f.Spans, []column.Span{{First: first, Last: last}})) == 0
	})
}
