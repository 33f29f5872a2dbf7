package query

import (
	"slices"

	"ration/internal/query/expr"
)

// undeclaredSearch tries patterns and lists on all the declared values of a category.
type undeclaredSearch struct {
	*evaluator
	sideSearch
}

// noteUndeclared writes a note for each value or pattern that no row of its category can match,
// wherever in the query it stands.
func (p *planner) noteUndeclared() {
	if !p.rules.Has(expr.Sampler030) {
		return
	}
	before := len(p.Notes)
	s := undeclaredSearch{p.evaluator, sideSearch{stepsFor(p.table), &p.pauser}}
	for _, whole := range p.binding.expressions {
		whole.Find(func(n *expr.Node) bool {
			if len(n.Args) == 0 || n.Args[0].Type != expr.Text || n.Reads < 0 || n.Reads >= p.FirstSlot() || !p.IsCategory(n.Reads) {
				return false
			}
			switch {
			case n.Op == expr.In && n.Args[0].Op == expr.Variable:
				p.listed(n)
			case n.Op == expr.In:
				s.noteUnreached(n)
			case n.Function == expr.Like:
				s.noteUnmatched(n)
			}
			return false
		})
	}
	if len(p.Notes) > before {
		p.rules.ChangedIn(expr.Sampler030)
	}
}

func (s *undeclaredSearch) noteUnmatched(like *expr.Node) {
	c, pattern := &s.Schema.Columns[like.Reads-1], like.Args[1].Value.Text()
	if like.Args[0].Op == expr.Variable && isPrefixPattern(pattern) {
		if s.maySearch(s.prefixSteps(like)) {
			s.prefixed(like)
		}
		return
	}
	for code := range c.Size() + 1 {
		if !s.maySearch(like.Size) || s.evalAt(like, code).IsTrue() {
			return
		}
	}
	s.noteOf(c, "No declared value of %s is like %.40q.", c.Name, pattern)
}

// noteUnreached is for a list that is compared with an expression of a category.
func (s *undeclaredSearch) noteUnreached(in *expr.Node) {
	set := slices.Compact(slices.Clone(in.Set))
	c, reached := &s.Schema.Columns[in.Reads-1], make([]bool, len(set))
	for code, left := uint32(0), len(set); code <= c.Size() && left > 0; code++ {
		if !s.maySearch(in.Args[0].Size) {
			return
		}
		if i, found := slices.BinarySearchFunc(set, s.evalAt(in.Args[0], code), expr.Compare); found && !reached[i] {
			reached[i], left = true, left-1
		}
	}
	for i, value := range set {
		if !reached[i] {
			s.noteOf(c, "No declared value of %s comes to %.40q, so no row does.", c.Name, value.Text())
		}
	}
}
