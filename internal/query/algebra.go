package query

import (
	"slices"

	"ration/internal/query/domain"
	"ration/internal/scan"
)

// filterAlgebra builds, combines and compares the filters of a plan's table. It knows codes, and no SQL.
type filterAlgebra struct {
	*domain.Variables
	allowance
}

// The planner's filters have no NOT, no constant below the root, and at most
// one test of a column's codes in each AND or OR.
var (
	everyRow = &scan.Filter{Op: scan.OpTrue}
	noRow    = &scan.Filter{Op: scan.OpFalse}
)

func orNil(f *scan.Filter) *scan.Filter {
	if f == everyRow {
		return nil
	}
	return f
}

func (x *filterAlgebra) in(variable int, set []scan.Span) *scan.Filter {
	switch {
	case len(set) == 0:
		return noRow
	case set[0] == scan.Span{First: 0, Last: x.LastCode(variable)}:
		return everyRow
	}
	return scan.In(variable-1, set...)
}

func (x *filterAlgebra) all(filters ...*scan.Filter) *scan.Filter {
	return x.join(scan.OpAnd, everyRow, noRow, intersection, filters)
}

func (x *filterAlgebra) any(filters ...*scan.Filter) *scan.Filter {
	return x.join(scan.OpOr, noRow, everyRow, union, filters)
}

// not returns exactly the rows that f leaves out. It looks at nothing but f.
func (x *filterAlgebra) not(f *scan.Filter) *scan.Filter {
	x.spend(nowhere, 1+len(f.Spans))
	switch f.Op {
	case scan.OpIn:
		return x.in(f.Column+1, complement(f.Spans, x.LastCode(f.Column+1)+1))
	case scan.OpAtMost:
		above := scan.AtMost(-f.Bound - 1)
		for _, t := range f.Terms {
			above.Terms = append(above.Terms, scan.Term{Column: t.Column, Factor: -t.Factor})
		}
		return x.orNull(above)
	}
	children := make([]*scan.Filter, len(f.Children))
	for i, child := range f.Children {
		children[i] = x.not(child)
	}
	if f.Op == scan.OpAnd || f.Op == scan.OpTrue {
		return x.any(children...)
	}
	return x.all(children...)
}

func (x *filterAlgebra) join(op scan.Op, neutral, decisive *scan.Filter, merge func(a, b []scan.Span) []scan.Span, filters []*scan.Filter) *scan.Filter {
	children := make([]*scan.Filter, 0, len(filters))
	for _, f := range filters {
		terms := []*scan.Filter{f}
		if f.Op == op {
			terms = f.Children
		}
		for _, term := range terms {
			if x.steps--; term.Op == scan.OpIn {
				x.steps -= len(children) / 8
				if i := slices.IndexFunc(children, func(c *scan.Filter) bool { return c.Op == scan.OpIn && c.Column == term.Column }); i >= 0 {
					x.steps -= len(children[i].Spans) + len(term.Spans)
					term = x.in(term.Column+1, merge(children[i].Spans, term.Spans))
					children = slices.Delete(children, i, i+1)
				}
			}
			if term == decisive {
				return decisive
			} else if term != neutral {
				children = append(children, term)
			}
		}
		x.spend(nowhere, 1)
	}
	switch len(children) {
	case 0:
		return neutral
	case 1:
		return children[0]
	}
	return &scan.Filter{Op: op, Children: children}
}

// allowed returns a set that holds a variable's code in every row that passes f.
func (x *filterAlgebra) allowed(f *scan.Filter, variable int) []scan.Span {
	x.spend(nowhere, 1+len(f.Spans))
	if f.Op == scan.OpIn && f.Column == variable-1 {
		return f.Spans
	}
	set, merge := complement(nil, x.LastCode(variable)+1), intersection
	if f.Op == scan.OpOr || f.Op == scan.OpFalse {
		set, merge = nil, union
	}
	for _, child := range f.Children {
		set = merge(set, x.allowed(child, variable))
	}
	return set
}

// implies reports whether the shapes of two filters show that every row that passes f passes g.
func (x *filterAlgebra) implies(f, g *scan.Filter) bool {
	every := func(filters []*scan.Filter, holds func(*scan.Filter) bool) bool {
		return !slices.ContainsFunc(filters, func(child *scan.Filter) bool { return !holds(child) })
	}
	fromChild := func(child *scan.Filter) bool { return x.implies(child, g) }
	toChild := func(child *scan.Filter) bool { return x.implies(f, child) }
	switch {
	case f == noRow || g == everyRow || x.isReordered(f, g):
		return true
	case g.Op == scan.OpIn:
		passing := x.allowed(f, g.Column+1)
		return slices.Equal(intersection(passing, g.Spans), passing)
	case g.Op == scan.OpAnd:
		return every(g.Children, toChild)
	case f.Op == scan.OpOr:
		return every(f.Children, fromChild)
	}
	return slices.ContainsFunc(f.Children, fromChild) || slices.ContainsFunc(g.Children, toChild)
}

// sameFilter reports whether two filters, which may be nil, are built alike.
func (x *filterAlgebra) sameFilter(a, b *scan.Filter) bool {
	x.spend(nowhere, 1)
	return a == b || a != nil && b != nil && a.Op == b.Op && a.Column == b.Column && a.Bound == b.Bound &&
		slices.Equal(a.Spans, b.Spans) && slices.Equal(a.Terms, b.Terms) && slices.EqualFunc(a.Children, b.Children, x.sameFilter)
}

// isReordered reports whether two filters differ at most in the order of their terms and children.
func (x *filterAlgebra) isReordered(a, b *scan.Filter) bool {
	x.spend(nowhere, 1)
	return a == b || a.Op == b.Op && a.Column == b.Column && a.Bound == b.Bound && slices.Equal(a.Spans, b.Spans) &&
		isPermutation(a.Terms, b.Terms, func(x, y scan.Term) bool { return x == y }) && isPermutation(a.Children, b.Children, x.isReordered)
}

// orNull adds to a comparison the rows in which any of its columns is NULL.
func (x *filterAlgebra) orNull(comparison *scan.Filter) *scan.Filter {
	options := []*scan.Filter{comparison}
	for _, t := range comparison.Terms {
		null := x.Size(t.Column + 1)
		options = append(options, x.in(t.Column+1, []scan.Span{{First: null, Last: null}}))
	}
	return x.any(options...)
}

// passesWith reports whether a row might pass f, if only some variables are NULL.
func (x *filterAlgebra) passesWith(mayBeNull func(variable int) bool, f *scan.Filter) bool {
	x.spend(nowhere, 1)
	passes := func(child *scan.Filter) bool { return x.passesWith(mayBeNull, child) }
	switch f.Op {
	case scan.OpIn:
		return f.Spans[0].First < x.Size(f.Column+1) || mayBeNull(f.Column+1)
	case scan.OpOr:
		return slices.ContainsFunc(f.Children, passes)
	}
	return !slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return !passes(child) })
}

// mayPass reports whether some row could pass all of the filters. It tries each arm of each OR in turn.
func (x *filterAlgebra) mayPass(filters ...*scan.Filter) bool {
	f := x.all(filters...)
	tests := []*scan.Filter{f}
	if f.Op == scan.OpAnd {
		tests = f.Children
	}
	if i := slices.IndexFunc(tests, func(test *scan.Filter) bool { return test.Op == scan.OpOr }); i >= 0 {
		return slices.ContainsFunc(tests[i].Children, func(arm *scan.Filter) bool {
			return x.mayPass(slices.Concat(tests[:i], tests[i+1:], []*scan.Filter{arm})...)
		})
	}
	inequalities := slices.DeleteFunc(slices.Clone(tests), func(test *scan.Filter) bool { return test.Op != scan.OpAtMost })
	if len(inequalities) == 0 {
		return f != noRow
	}
	box := make([]scan.Span, x.FirstSlot())
	for _, inequality := range inequalities {
		for _, t := range inequality.Terms {
			codes := intersection(x.allowed(f, t.Column+1), complement(nil, x.Size(t.Column+1))) // NULL passes no inequality
			if len(codes) == 0 {
				return false
			}
			box[t.Column+1] = scan.Span{First: codes[0].First, Last: codes[len(codes)-1].Last}
		}
	}
	return x.mayHold(inequalities, box)
}

// mayHold reports whether inequalities hold together anywhere in a box, which has a span of codes for each variable.
// It halves the box until one of them fails all over it, or it is a single point.
func (x *filterAlgebra) mayHold(inequalities []*scan.Filter, box []scan.Span) bool {
	widest := inequalities[0].Terms[0].Column + 1
	for _, inequality := range inequalities {
		x.spend(nowhere, len(inequality.Terms))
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
	halves := []scan.Span{{First: whole.First, Last: middle}, {First: middle + 1, Last: whole.Last}}
	return whole.First == whole.Last || slices.ContainsFunc(halves, func(half scan.Span) bool {
		box[widest] = half
		return x.mayHold(inequalities, box)
	})
}

func isPermutation[T any](a, b []T, same func(x, y T) bool) bool {
	if len(a) != len(b) {
		return false
	}
	unmatched := slices.Clone(b)
	for _, x := range a {
		i := slices.IndexFunc(unmatched, func(y T) bool { return same(x, y) })
		if i < 0 {
			return false
		}
		unmatched = slices.Delete(unmatched, i, i+1)
	}
	return true
}

// settled simplifies the rest of a conjunction by its tests of single columns.
func (x *filterAlgebra) settled(f *scan.Filter) *scan.Filter {
	if f.Op != scan.OpAnd {
		return f
	}
	children := slices.Clone(f.Children)
	for i, child := range children {
		if child.Op == scan.OpOr {
			children[i] = x.given(child, f.Children)
		}
	}
	return x.all(children...)
}

// given returns a filter that is the same as f on the rows that pass some facts.
func (x *filterAlgebra) given(f *scan.Filter, facts []*scan.Filter) *scan.Filter {
	x.spend(nowhere, 1)
	switch f.Op {
	case scan.OpIn:
		for _, fact := range facts {
			if fact.Op == scan.OpIn && fact.Column == f.Column {
				return x.in(f.Column+1, intersection(f.Spans, fact.Spans))
			}
		}
	case scan.OpAnd, scan.OpOr:
		children := make([]*scan.Filter, len(f.Children))
		for i, child := range f.Children {
			children[i] = x.given(child, facts)
		}
		if f.Op == scan.OpAnd {
			return x.all(children...)
		}
		return x.any(children...)
	}
	return f
}

func (x *filterAlgebra) sameKey(a, b *scan.Key) bool {
	return a == b || a != nil && b != nil && a.Groups == b.Groups && a.Column == b.Column && slices.Equal(a.Bands, b.Bands) &&
		slices.EqualFunc(a.Cases, b.Cases, func(c, d scan.Case) bool { return c.Group == d.Group && x.sameFilter(c.When, d.When) })
}
