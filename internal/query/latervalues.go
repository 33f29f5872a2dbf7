package query

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/bounding"
	"ration/internal/scan"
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
	return slices.ContainsFunc(planned.Tables, func(table *schema.Schema) bool {
		return p.MayMissRowsOf(table.Position, statement, planned, later, days, ask)
	})
}

// MayMissRowsOf is MayMissRows for the rows of the table at one position.
func (p *Plan) MayMissRowsOf(table int, statement *Statement, planned, later *schema.Dataset, days day.Range, ask privacy.Ask) bool {
	grown := slices.DeleteFunc(slices.Clone(p.columns), func(at storedColumn) bool {
		return at.table != table || at.in(later).Groups() == at.in(planned).Groups()
	})
	if len(grown) == 0 {
		return false
	}
	withValues := *later
	withValues.Lookups, withValues.Vocabulary = planned.Lookups, planned.Vocabulary
	knowing, err := Prepare(statement, &withValues, days, ask)
	return err != nil || slices.ContainsFunc(grown, func(at storedColumn) bool {
		// The plan that runs is p, which has no test for a condition that all of its own values pass.
		size := at.in(planned).Size()
		last, unknown := at.in(later).Size()-1, size+1
		if at.in(later).Nullable && !at.in(planned).Nullable {
			last, unknown = at.in(later).Null(), at.in(planned).Null()
		}
		return !slices.EqualFunc(knowing.Parts(), p.Parts(), func(knowing, running *Plan) bool {
			handlings := knowing.handlings(at, scan.Span{First: size, Last: last})
			return !slices.Contains(handlings, usesCodes) && slices.Equal(handlings, running.handlings(at, scan.Span{First: unknown, Last: size + 1}))
		})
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

func (at storedColumn) in(dataset *schema.Dataset) *schema.Column {
	return &dataset.Tables[at.table].Columns[at.column]
}

// A handling is what one reading of a table does with the rows that have some codes in a column.
type handling uint8

const (
	ignoresColumn handling = iota
	dropsRows
	usesCodes
)

// handlings returns that of a plain scan, or those of all of a program's Reads.
func (p *Plan) handlings(at storedColumn, codes scan.Span) (handlings []handling) {
	if p.Program == nil {
		if p.table.Position == at.table && rulesOut(p.Conditions(), at.column, codes) {
			return []handling{dropsRows}
		}
		return []handling{usesCodes}
	}
	for _, parent := range bounding.Nodes(&cohort.Node{Op: cohort.Project, Inputs: []*cohort.Node{p.Program.Root}}) {
		for _, read := range parent.Inputs {
			if read.Op != cohort.Read || read.Table != at.table {
				continue
			}
			field, isUndated := slices.Index(read.Columns, at.column), read.Days == day.UndatedRange
			switch {
			case read.Stored != nil && rulesOut([]*scan.Filter{read.Stored}, at.column, codes), isUndated && parent.Op == cohort.Filter && failsFor(parent.Where, field, codes):
				handlings = append(handlings, dropsRows)
			case isUndated: // a patient's row is left out of every Read, if any meets a code that it lacks
				handlings = append(handlings, usesCodes)
			case field >= 0 || read.Stored != nil && testsColumn(read.Stored, at.column):
				handlings = append(handlings, usesCodes)
			default:
				handlings = append(handlings, ignoresColumn)
			}
		}
	}
	return handlings
}

// rulesOut reports whether one of some conditions fails for each of a column's codes in a span.
func rulesOut(conditions []*scan.Filter, position int, codes scan.Span) bool {
	return slices.ContainsFunc(conditions, func(f *scan.Filter) bool {
		return f.Op == scan.OpAnd && rulesOut(f.Children, position, codes) ||
			f.Op == scan.OpIn && f.Column == position && len(intersection(f.Spans, []scan.Span{codes})) == 0
	})
}

// failsFor is rulesOut for a program's test, which is all that a table of patients has.
func failsFor(test *cohort.Expr, field int, codes scan.Span) bool {
	if test.Kind == cohort.And {
		return slices.ContainsFunc(test.Args, func(term *cohort.Expr) bool { return failsFor(term, field, codes) })
	}
	return test.Kind == cohort.In && test.Args[0].Kind == cohort.Field && test.Args[0].Value == int64(field) &&
		!bounding.Between(int64(codes.First), int64(codes.Last)).Within(bounding.Domain{Spans: test.Spans}).HasValues()
}

func testsColumn(f *scan.Filter, position int) bool {
	return f.Op == scan.OpIn && f.Column == position || slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return testsColumn(child, position) })
}
