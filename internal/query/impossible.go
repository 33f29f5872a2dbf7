package query

import (
	"slices"
	"strings"

	"ration/internal/column"
	"ration/internal/query/syntax"
)

// refuseImpossible refuses a query that no row could add to, since it would pay for noise alone.
// It reads only the schema. A query that is too hard to judge is accepted.
func (p *planner) refuseImpossible() {
	const instead = "so the answer would be only noise: look for a value outside the schema, or an AND that should be OR or IN"
	p.search(maxSteps/4, func() {
		if p.tree.Where != nil && !p.mayPass(p.where) {
			message := "no row can pass WHERE, " + instead
			if len(p.notesOf) > 0 {
				message += ". " + strings.Join(p.Notes, " ")
			}
			syntax.Refuse(syntax.NoRows, p.tree.Where.Offset, "%s", message)
		}
		// An aggregate of a value that the schema lacks is answered, with a note that names the value.
		if len(p.notesOf) == 0 && !slices.ContainsFunc(p.aggregates, p.mayHaveRows) {
			syntax.Refuse(syntax.NoRows, p.aggregates[0].offset, "no row can pass the conditions of any aggregate, %s", instead)
		}
	})
}

// mayHaveRows reports whether some row could add to an aggregate, given that some row can pass WHERE.
func (p *planner) mayHaveRows(a aggregate) bool {
	if a.kind == summed && a.low == 0 && a.high == 0 { // as in SUM(CASE WHEN ... THEN 1 ELSE 0 END), if no row can take the 1
		return false
	}
	rows := p.rowsWithValue(&a, p.condition(a.filter))
	return rows == everyRow || p.mayPass(p.where, rows)
}

// mayPass reports whether some row could pass all of the filters. It tries each arm of each OR in turn.
func (p *planner) mayPass(filters ...*column.Filter) bool {
	f := p.all(filters...)
	tests := []*column.Filter{f}
	if f.Op == column.OpAnd {
		tests = f.Children
	}
	if i := slices.IndexFunc(tests, func(test *column.Filter) bool { return test.Op == column.OpOr }); i >= 0 {
		return slices.ContainsFunc(tests[i].Children, func(arm *column.Filter) bool {
			return p.mayPass(slices.Concat(tests[:i], tests[i+1:], []*column.Filter{arm})...)
		})
	}
	inequalities := slices.DeleteFunc(slices.Clone(tests), func(test *column.Filter) bool { return test.Op != column.OpAtMost })
	if len(inequalities) == 0 {
		return f != noRow
	}
	box := make([]column.Span, p.firstSlot())
	for _, inequality := range inequalities {
		for _, t := range inequality.Terms {
			codes := intersection(p.allowed(f, t.Column+1), complement(nil, p.size(t.Column+1))) // NULL passes no inequality
			if len(codes) == 0 {
				return false
			}
			box[t.Column+1] = column.Span{First: codes[0].First, Last: codes[len(codes)-1].Last}
		}
	}
	return p.mayHold(inequalities, box)
}

// mayHold reports whether inequalities hold together anywhere in a box, which has a span of codes for each variable.
// It halves the box until one of them fails all over it, or it is a single point.
func (p *planner) mayHold(inequalities []*column.Filter, box []column.Span) bool {
	widest := inequalities[0].Terms[0].Column + 1
	for _, inequality := range inequalities {
		p.spend(nowhere, len(inequality.Terms))
		least := int64(0)
		for _, t := range inequality.Terms {
			codes := box[t.Column+1]
			least += min(t.Factor*int64(codes.First), t.Factor*int64(codes.Last))
			if codes.Last-codes.First > box[widest].Last-box[widest].First {
				widest = t.Column + 1
			}
		}
		if least > inequality.Bound {
			return false
		}
	}
	whole := box[widest]
	defer func() { box[widest] = whole }()
	middle := whole.First + (whole.Last-whole.First)/2
	halves := []column.Span{{First: whole.First, Last: middle}, {First: middle + 1, Last: whole.Last}}
	return whole.First == whole.Last || slices.ContainsFunc(halves, func(half column.Span) bool {
		box[widest] = half
		return p.mayHold(inequalities, box)
	})
}
