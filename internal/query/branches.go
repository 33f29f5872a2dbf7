package query

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// branch is what an expression comes to on the rows that pass a filter. The
// branches of a split are disjoint and cover every row.
type branch struct {
	when  *scan.Filter
	value *expr.Node
}

// maxBranches bounds the values of the column that an expression is split on.
const maxBranches = 1200

// split breaks an expression of several columns into simpler ones: along a
// CASE if it has one, and otherwise along the part with the fewest values.
func (x *evaluator) split(n *expr.Node) []branch {
	if choice := n.Find(func(part *expr.Node) bool { return part.IsChoice() && part.Reads == expr.ManyVariables }); choice != nil {
		return x.splitChoice(n, choice, false)
	}
	var pivot *expr.Node
	n.Find(func(part *expr.Node) bool {
		for _, arg := range part.Args {
			if part.Reads == expr.ManyVariables && arg.Reads >= 0 && (pivot == nil || x.breadth(arg) < x.breadth(pivot)) {
				pivot = arg
			}
		}
		return false
	})
	return x.splitOn(n, pivot)
}

// breadth bounds the number of values of an expression of one variable.
func (x *evaluator) breadth(n *expr.Node) uint32 {
	if n.Type == expr.Boolean {
		return 2
	}
	return x.Size(n.Reads)
}

// splitChoice has a branch for each arm. With negate set, the later arms are left the negation of
// the very filter that an arm got, so no row is in two however the condition was evaluated. A sum's
// sensitivity rests on that.
func (x *evaluator) splitChoice(n, choice *expr.Node, negate bool) (branches []branch) {
	remaining, arms := everyRow, choice.Arms()
	for ; len(arms) > 1; arms = arms[2:] {
		passing := x.filter(arms[0], expr.True)
		branches = x.appendBranch(branches, x.all(remaining, passing), n, choice, arms[1])
		// Other aggregates have the other rows in this form, and share a total only if it is kept.
		others := x.filter(arms[0], expr.False|expr.Unknown)
		if negate {
			if negation := x.not(passing); !x.isReordered(negation, others) {
				x.rules.ChangedIn(expr.Sampler030)
				if x.rules.Has(expr.Sampler030) {
					others = negation
				}
			}
		}
		remaining = x.all(remaining, others)
	}
	return x.appendBranch(branches, remaining, n, choice, arms[0])
}

// splitOn has a branch for each value of a part of n that reads one variable.
func (x *evaluator) splitOn(n, pivot *expr.Node) (branches []branch) {
	pieces := x.tabulate(pivot, maxBranches)
	if pieces == nil {
		syntax.Refuse(syntax.TooComplex, n.Offset, "this combines columns in too many ways: only add and subtract wide columns, or band one of them with FLOOR or CASE")
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return expr.Compare(a.value, b.value) })
	for len(pieces) > 0 {
		value, set, truth := pieces[0].value, []scan.Span(nil), expr.Range{}
		for ; len(pieces) > 0 && expr.Compare(pieces[0].value, value) == 0; pieces = pieces[1:] {
			set, truth = extend(set, pieces[0].Span), truth.Union(pieces[0].bounds())
		}
		branches = x.appendBranch(branches, x.in(pivot.Reads, set), n, pivot, pivot.Fixed(value, truth))
	}
	return branches
}

// appendBranch adds n, with one part replaced, for the rows that pass when.
func (x *evaluator) appendBranch(branches []branch, when *scan.Filter, n, part, replacement *expr.Node) []branch {
	if when == noRow {
		return branches
	}
	x.spend(n, 4*n.Size)
	value := n.Rewrite(func(candidate *expr.Node) *expr.Node {
		if expr.Equal(candidate, part) {
			x.recheckSame(candidate, part)
			return replacement
		}
		return nil
	})
	x.refuseRounded(n, value.Folded)
	return append(branches, branch{when, value})
}
