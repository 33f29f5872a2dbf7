package query

import (
	"slices"

	"ration/internal/column"
)

// filterAlgebra builds, combines and compares the filters of a plan's table. It knows codes, and no SQL.
type filterAlgebra struct {
	*Plan
	allowance
}

// The planner's filters have no NOT, no constant below the root, and at most
// one test of a column's codes in each AND or OR.
var (
	everyRow = &column.Filter{Op: column.OpTrue}
	noRow    = &column.Filter{Op: column.OpFalse}
)

func orNil(f *column.Filter) *column.Filter {
	if f == everyRow {
		return nil
	}
	return f
}

func (x *filterAlgebra) in(variable int, set []column.Span) *column.Filter {
	switch {
	case len(set) == 0:
		return noRow
	case set[0] == column.Span{First: 0, Last: x.lastCode(variable)}:
		return everyRow
	}
	return column.In(variable-1, set...)
}

func (x *filterAlgebra) all(filters ...*column.Filter) *column.Filter {
	return x.join(column.OpAnd, everyRow, noRow, intersection, filters)
}

func (x *filterAlgebra) any(filters ...*column.Filter) *column.Filter {
	return x.join(column.OpOr, noRow, everyRow, union, filters)
}

// not returns exactly the rows that f leaves out. It looks at nothing but f.
func (x *filterAlgebra) not(f *column.Filter) *column.Filter {
	x.spend(nowhere, 1+len(f.Spans))
	switch f.Op {
	case column.OpIn:
		return x.in(f.Column+1, complement(f.Spans, x.lastCode(f.Column+1)+1))
	case column.OpAtMost:
		above := column.AtMost(-f.Bound - 1)
		for _, t := range f.Terms {
			above.Terms = append(above.Terms, column.Term{Column: t.Column, Factor: -t.Factor})
		}
		return x.orNull(above)
	}
	children := make([]*column.Filter, len(f.Children))
	for i, child := range f.Children {
		children[i] = x.not(child)
	}
	if f.Op == column.OpAnd || f.Op == column.OpTrue {
		return x.any(children...)
	}
	return x.all(children...)
}

func (x *filterAlgebra) join(op column.Op, neutral, decisive *column.Filter, merge func(a, b []column.Span) []column.Span, filters []*column.Filter) *column.Filter {
	children := make([]*column.Filter, 0, len(filters))
	for _, f := range filters {
		terms := []*column.Filter{f}
		if f.Op == op {
			terms = f.Children
		}
		for _, term := range terms {
			if x.steps--; term.Op == column.OpIn {
				x.steps -= len(children) / 8
				if i := slices.IndexFunc(children, func(c *column.Filter) bool { return c.Op == column.OpIn && c.Column == term.Column }); i >= 0 {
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
	return &column.Filter{Op: op, Children: children}
}

// allowed returns a set that holds a variable's code in every row that passes f.
func (x *filterAlgebra) allowed(f *column.Filter, variable int) []column.Span {
	x.spend(nowhere, 1+len(f.Spans))
	if f.Op == column.OpIn && f.Column == variable-1 {
		return f.Spans
	}
	set, merge := complement(nil, x.lastCode(variable)+1), intersection
	if f.Op == column.OpOr || f.Op == column.OpFalse {
		set, merge = nil, union
	}
	for _, child := range f.Children {
		set = merge(set, x.allowed(child, variable))
	}
	return set
}

// implies reports whether the shapes of two filters show that every row that passes f passes g.
func (x *filterAlgebra) implies(f, g *column.Filter) bool {
	every := func(filters []*column.Filter, holds func(*column.Filter) bool) bool {
		return !slices.ContainsFunc(filters, func(child *column.Filter) bool { return !holds(child) })
	}
	fromChild := func(child *column.Filter) bool { return x.implies(child, g) }
	toChild := func(child *column.Filter) bool { return x.implies(f, child) }
	switch {
	case f == noRow || g == everyRow || x.isReordered(f, g):
		return true
	case g.Op == column.OpIn:
		passing := x.allowed(f, g.Column+1)
		return slices.Equal(intersection(passing, g.Spans), passing)
	case g.Op == column.OpAnd:
		return every(g.Children, toChild)
	case f.Op == column.OpOr:
		return every(f.Children, fromChild)
	}
	return slices.ContainsFunc(f.Children, fromChild) || slices.ContainsFunc(g.Children, toChild)
}

// sameFilter reports whether two filters, which may be nil, are built alike.
func (x *filterAlgebra) sameFilter(a, b *column.Filter) bool {
	x.spend(nowhere, 1)
	return a == b || a != nil && b != nil && a.Op == b.Op && a.Column == b.Column && a.Bound == b.Bound &&
		slices.Equal(a.Spans, b.Spans) && slices.Equal(a.Terms, b.Terms) && slices.EqualFunc(a.Children, b.Children, x.sameFilter)
}

// isReordered reports whether two filters differ at most in the order of their terms and children.
func (x *filterAlgebra) isReordered(a, b *column.Filter) bool {
	x.spend(nowhere, 1)
	return a == b || a.Op == b.Op && a.Column == b.Column && a.Bound == b.Bound && slices.Equal(a.Spans, b.Spans) &&
		isPermutation(a.Terms, b.Terms, func(x, y column.Term) bool { return x == y }) && isPermutation(a.Children, b.Children, x.isReordered)
}

// orNull adds to a comparison the rows in which any of its columns is NULL.
func (x *filterAlgebra) orNull(comparison *column.Filter) *column.Filter {
	options := []*column.Filter{comparison}
	for _, t := range comparison.Terms {
		null := x.size(t.Column + 1)
		options = append(options, x.in(t.Column+1, []column.Span{{First: null, Last: null}}))
	}
	return x.any(options...)
}

// declared reports whether a row might pass f without a NULL in a column that is not nullable.
func (x *filterAlgebra) declared(f *column.Filter) bool {
	x.spend(nowhere, 1)
	switch f.Op {
	case column.OpIn:
		return f.Spans[0].First < x.size(f.Column+1) || x.isNullable(f.Column+1)
	case column.OpOr:
		return slices.ContainsFunc(f.Children, x.declared)
	}
	return !slices.ContainsFunc(f.Children, func(child *column.Filter) bool { return !x.declared(child) })
}

// mayPass reports whether some row could pass all of the filters. It tries each arm of each OR in turn.
func (x *filterAlgebra) mayPass(filters ...*column.Filter) bool {
	f := x.all(filters...)
	tests := []*column.Filter{f}
	if f.Op == column.OpAnd {
		tests = f.Children
	}
	if i := slices.IndexFunc(tests, func(test *column.Filter) bool { return test.Op == column.OpOr }); i >= 0 {
		return slices.ContainsFunc(tests[i].Children, func(arm *column.Filter) bool {
			return x.mayPass(slices.Concat(tests[:i], tests[i+1:], []*column.Filter{arm})...)
		})
	}
	inequalities := slices.DeleteFunc(slices.Clone(tests), func(test *column.Filter) bool { return test.Op != column.OpAtMost })
	if len(inequalities) == 0 {
		return f != noRow
	}
	box := make([]column.Span, x.firstSlot())
	for _, inequality := range inequalities {
		for _, t := range inequality.Terms {
			codes := intersection(x.allowed(f, t.Column+1), complement(nil, x.size(t.Column+1))) // NULL passes no inequality
			if len(codes) == 0 {
				return false
			}
			box[t.Column+1] = column.Span{First: codes[0].First, Last: codes[len(codes)-1].Last}
		}
	}
	return x.mayHold(inequalities, box)
}

// mayHold reports whether inequalities hold together anywhere in a box, which has a span of codes for each variable.
// It halves the box until one of them fails all over it, or it is a single point.
func (x *filterAlgebra) mayHold(inequalities []*column.Filter, box []column.Span) bool {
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
	halves := []column.Span{{First: whole.First, Last: middle}, {First: middle + 1, Last: whole.Last}}
	return whole.First == whole.Last || slices.ContainsFunc(halves, func(half column.Span) bool {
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
