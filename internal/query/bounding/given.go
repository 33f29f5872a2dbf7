package bounding

import (
	"slices"

	"ration/internal/cohort"
)

// This file reasons backwards, from what an expression came to, to what its columns can then be.
// From b BETWEEN a AND a + 30, with a in January, it finds that b lies before 3 March.

// outcome is what is known of a test.
type outcome uint8

const (
	isTrue outcome = iota
	isFalse
	isNotTrue // false or NULL
)

// Given returns the domains of the rows on which a condition is true, or false if there can be none. A nil condition is true.
func (a *Analysis) Given(condition *cohort.Expr, row []Domain) (passing []Domain, possible bool) {
	if condition == nil {
		return row, true
	}
	// What a later term finds can tell an earlier one more.
	passing, _ = a.assuming(condition, isTrue, row)
	return a.assuming(condition, isTrue, passing)
}

// Requiring returns the domains of the rows on which an expression has one of some values, none of which is NULL.
func (a *Analysis) Requiring(e *cohort.Expr, values Domain, row []Domain) []Domain {
	row = slices.Clone(row)
	a.require(e, values.withNull(NeverNull), row)
	return row
}

func (a *Analysis) assuming(test *cohort.Expr, known outcome, row []Domain) ([]Domain, bool) {
	a.spend(len(row) / spansPerStep)
	found := remembered(a, a.narrowings, test, known, row, func() narrowing {
		row := slices.Clone(row)
		return narrowing{row, a.assume(test, known, row) && !slices.ContainsFunc(row, Domain.isEmpty)}
	})
	if a.narrowings != nil {
		return slices.Clone(found.row), found.possible
	}
	return found.row, found.possible
}

// assume narrows a row's domains in place. It returns false if no row can have the outcome.
func (a *Analysis) assume(test *cohort.Expr, known outcome, row []Domain) bool {
	a.spend(1)
	// An operand is NULL only if the test may be.
	null := NeverNull
	if known == isNotTrue {
		null = DeclaredNull
	}
	switch test.Kind {
	case cohort.Constant:
		return (test.Value != 0 && test.Value != cohort.Null) == (known == isTrue)
	case cohort.And, cohort.Or:
		if (test.Kind == cohort.And) != (known == isTrue) {
			return a.assumeAny(test.Args, known, row)
		}
		return !slices.ContainsFunc(test.Args, func(term *cohort.Expr) bool { return !a.assume(term, known, row) })
	case cohort.Not:
		if a.SplitsNulls && known == isNotTrue && test.Args[0].Kind == cohort.IsNull {
			known = isFalse
		}
		return known == isNotTrue || a.assume(test.Args[0], isTrue+isFalse-known, row)
	case cohort.IsNull:
		if known != isTrue {
			a.require(test.Args[0], anyNumber, row)
		} else if (a.SplitsNulls || a.dataset.Vocabulary != nil) && test.Args[0].Kind == cohort.Field { // a concept's groups are some IDs OR NULL
			row[test.Args[0].Value].Spans = nil
		}
		return known != isTrue || a.Of(test.Args[0], row).Null != NeverNull
	case cohort.Field:
		if a.HasOpenEnds && known == isTrue {
			row[test.Value] = row[test.Value].Within(Outside(Between(0, 0).Spans))
		}
	case cohort.In:
		values := Domain{Spans: test.Spans}
		if known != isTrue {
			values = Outside(test.Spans)
		}
		a.require(test.Args[0], values.orNull(null), row)
	case cohort.Equal:
		if known == isTrue {
			a.require(test.Args[0], a.Of(test.Args[1], row).withNull(NeverNull), row)
			a.require(test.Args[1], a.Of(test.Args[0], row).withNull(NeverNull), row)
		}
	case cohort.Less, cohort.AtMost:
		a.assumeOrder(test, known == isTrue, null, row)
	}
	return true
}

// assumeAny is assume, where at least one of the tests has the outcome.
func (a *Analysis) assumeAny(tests []*cohort.Expr, known outcome, row []Domain) (possible bool) {
	either := make([]Domain, len(row))
	for _, test := range tests {
		if own, ok := a.assuming(test, known, row); ok {
			possible = true
			for i := range either {
				a.spend(1 + len(own[i].Spans)/spansPerStep)
				either[i] = either[i].union(own[i])
			}
		}
	}
	copy(row, either)
	return possible
}

func (a *Analysis) assumeOrder(test *cohort.Expr, holds bool, null Nullness, row []Domain) {
	smaller, larger, gap := test.Args[0], test.Args[1], int64(0)
	if !holds {
		smaller, larger = larger, smaller
	}
	if (test.Kind == cohort.Less) == holds {
		gap = 1
	}
	// A side that is NULL says nothing of the other.
	below, above := a.Of(smaller, row), a.Of(larger, row)
	if _, high := above.Ends(); min(null, above.Null) == NeverNull {
		a.require(smaller, Between(-beyond, high-gap).orNull(null), row)
	}
	if low, _ := below.Ends(); min(null, below.Null) == NeverNull {
		a.require(larger, Between(low+gap, beyond).orNull(null), row)
	}
}

// require narrows a row's domains in place, given that an expression has one of some values.
func (a *Analysis) require(e *cohort.Expr, values Domain, row []Domain) {
	a.spend(1 + (len(values.Spans)+len(e.Spans))/spansPerStep)
	if e.Kind == cohort.Field {
		row[e.Value] = row[e.Value].Within(values)
	}
	if stored, top, isOpenEnd := asOpenEnd(e); isOpenEnd {
		if !a.KeepsTop {
			values = values.without(top)
		}
		if values.Has(Infinity) {
			values = values.union(top)
		}
		a.require(stored, values, row)
		return
	}
	if a.HasOpenEnds {
		a.requireOfOpenEnds(e, values, row)
	}
	if values.Null != NeverNull || a.HasOpenEnds && e.Kind == cohort.Case { // NULL may be another argument's, or the expression's own
		if a.HasOpenEnds {
			a.requireOrNull(e, values, row)
		}
		return
	}
	valuesOf := func(arg *cohort.Expr) Domain { return a.Of(arg, row).withNull(NeverNull) }
	switch e.Kind {
	case cohort.Add:
		a.require(e.Args[0], values.plus(valuesOf(e.Args[1]).negated()), row)
		a.require(e.Args[1], values.plus(valuesOf(e.Args[0]).negated()), row)
	case cohort.Subtract:
		a.require(e.Args[0], values.plus(valuesOf(e.Args[1])), row)
		a.require(e.Args[1], valuesOf(e.Args[0]).plus(values.negated()), row)
	case cohort.Greatest:
		for _, arg := range e.Args {
			if _, high := values.Ends(); a.Of(arg, row).Null == NeverNull {
				a.require(arg, Between(-beyond, high), row)
			}
		}
	case cohort.Case:
		if a.SplitsNulls && len(e.Args) == 3 { // as COALESCE makes it
			first, _ := a.assuming(e.Args[0], isTrue, row)
			second, _ := a.assuming(e.Args[0], isNotTrue, row)
			a.require(e.Args[1], values, first)
			for i := range row {
				row[i] = first[i].union(second[i])
			}
		}
	case cohort.Map:
		misses := func(step cohort.Span) bool { return !values.Has(step.Value) }
		a.require(e.Args[0], Listing(slices.DeleteFunc(slices.Clone(e.Spans), misses)), row)
	}
}
