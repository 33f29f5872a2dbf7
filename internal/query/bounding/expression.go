package bounding

import (
	"slices"

	"ration/internal/cohort"
)

// spansPerStep are walked in about the time that the planner counts as one step.
const spansPerStep = 8

var anyNumber = Between(-beyond, beyond)

// Of returns the domain of an expression, on rows whose columns have the given domains.
func (a *Analysis) Of(e *cohort.Expr, row []Domain) Domain {
	domain := a.of(e, row)
	a.spend(1 + (len(domain.Spans)+len(e.Spans))/spansPerStep)
	return domain
}

func (a *Analysis) of(e *cohort.Expr, row []Domain) Domain {
	switch {
	case e.Kind == cohort.Constant && e.Value == cohort.Null:
		return Domain{Null: DeclaredNull}
	case e.Kind == cohort.Constant:
		return Between(e.Value, e.Value)
	case e.Kind == cohort.Field:
		return row[e.Value]
	case e.Kind == cohort.Case:
		return remembered(a, a.bounds, e, isTrue, row, func() Domain { return a.ofCase(e.Args, row) })
	}
	if stored, top, isOpenEnd := asOpenEnd(e); isOpenEnd {
		return a.ofOpenEnd(a.Of(stored, row), top)
	}
	args, anyNull, allNull := a.ofAll(e.Args, row), NeverNull, DeclaredNull
	for _, arg := range args {
		anyNull, allNull = max(anyNull, arg.Null), min(allNull, arg.Null)
	}
	switch e.Kind {
	case cohort.Add:
		return args[0].plus(args[1])
	case cohort.Subtract:
		return args[0].plus(args[1].negated())
	case cohort.Multiply:
		products := func(factor Domain) Domain { return factor.times(args[1]) }
		return bySpans(args[0], products).endless(args[0].Endless.scaled(args[1]) | args[1].Endless.scaled(args[0]))
	case cohort.Divide, cohort.FloorDivide:
		quotients := func(dividend Domain) Domain { return ofDivision(e.Kind, dividend, args[1]) }
		return bySpans(args[0], quotients).orNull(anyNull).endless(args[0].Endless.scaled(args[1]))
	case cohort.Remainder:
		return ofDivision(e.Kind, args[0], args[1]).orNull(anyNull)
	case cohort.Same, cohort.IsNull:
		return a.ofTest(e, args)
	case cohort.Equal, cohort.NotEqual, cohort.Less, cohort.AtMost, cohort.Not, cohort.And, cohort.Or, cohort.In:
		return a.ofTest(e, args).orNull(anyNull)
	case cohort.Coalesce, cohort.Least, cohort.Greatest:
		return ofChoice(e.Kind, args).withNull(allNull)
	case cohort.Map:
		return ofMap(e.Spans, args[0]).endless(endlessOfMap(e.Spans, args[0]))
	}
	return anyNumber.orNull(DeclaredNull)
}

func (a *Analysis) ofAll(exprs []*cohort.Expr, row []Domain) []Domain {
	domains := make([]Domain, len(exprs))
	for i, e := range exprs {
		domains[i] = a.Of(e, row)
	}
	return domains
}

// ofCase bounds each arm on the rows that reach it, so CASE WHEN n > 20 THEN 20 ELSE n END is at most 20.
func (a *Analysis) ofCase(arms []*cohort.Expr, row []Domain) (result Domain) {
	for ; len(arms) > 1; arms = arms[2:] {
		if passing, possible := a.assuming(arms[0], isTrue, row); possible && (!a.FindsEmpty || a.Of(arms[0], row).HasNonZero()) {
			result = result.union(a.Of(arms[1], passing))
		}
		var possible bool
		if row, possible = a.assuming(arms[0], isNotTrue, row); !possible {
			return result
		}
	}
	if len(arms) == 0 {
		return result.orNull(DeclaredNull)
	}
	return result.union(a.Of(arms[0], row))
}

func ofDivision(kind cohort.Kind, dividend, divisor Domain) (result Domain) {
	positive, negative := divisor.Within(Between(1, beyond)), divisor.Within(Between(-beyond, -1))
	divide := func(a, b int64) int64 {
		if kind == cohort.FloorDivide && a%b != 0 && (a < 0) != (b < 0) {
			return a/b - 1
		}
		return a / b
	}
	if result = corners(dividend, positive, divide).union(corners(dividend, negative, divide)); kind == cohort.Remainder {
		low, high := dividend.Ends()
		least, greatest := divisor.Ends()
		most := max(-least, greatest, 1) - 1
		result = Between(max(-most, min(low, 0)), min(most, max(high, 0)))
	}
	if divisor.Has(0) {
		result.Null = DeclaredNull
	}
	return result
}

// ofChoice bounds an expression that gives one of its arguments.
func ofChoice(kind cohort.Kind, args []Domain) (result Domain) {
	for _, arg := range args {
		result = result.union(arg)
	}
	for _, arg := range args {
		if low, high := arg.Ends(); arg.Null == NeverNull && kind == cohort.Least {
			result = result.Within(Between(-beyond, high))
		} else if arg.Null == NeverNull && kind == cohort.Greatest {
			result = result.Within(Between(low, beyond))
		}
	}
	return result
}

func ofMap(steps []cohort.Span, argument Domain) Domain {
	var values []cohort.Span
	null := argument.Null
	for _, step := range overlaps(steps, argument.Spans) {
		if step.Value == cohort.Null {
			null = DeclaredNull
		} else {
			values = append(values, cohort.Span{First: step.Value, Last: step.Value})
		}
	}
	if argument.Within(Outside(steps)).HasValues() {
		null = max(null, UndeclaredNull)
	}
	return Listing(values).orNull(null)
}

// fieldsOf returns the columns that some expressions read, in a row of so many.
func fieldsOf(width int, exprs ...*cohort.Expr) set {
	fields := noColumns(width)
	for _, e := range exprs {
		if e == nil {
			continue
		}
		if fields = fields.union(fieldsOf(width, e.Args...)); e.Kind == cohort.Field {
			fields = fields.with(int(e.Value))
		}
	}
	return fields
}

// renumbered returns the column that an expression only renumbers, so that rows which agree on the expression agree on the column.
func (a *Analysis) renumbered(e *cohort.Expr, row []Domain) (position int, found bool) {
	switch e.Kind {
	case cohort.Field:
		return int(e.Value), true
	case cohort.Add, cohort.Subtract:
		found = e.Args[1].Kind == cohort.Constant && e.Args[1].Value != cohort.Null
	case cohort.Map: // which is one to one if it has as many results as arguments
		found = a.Of(e, row).withNull(NeverNull).Size() == a.Of(e.Args[0], row).withNull(NeverNull).Size()
	}
	if !found {
		return 0, false
	}
	return a.renumbered(e.Args[0], row)
}

// equalities returns the pairs of expressions that are equal wherever a condition is true, each in both orders.
func equalities(condition *cohort.Expr) (pairs [][2]*cohort.Expr) {
	switch {
	case condition == nil:
	case condition.Kind == cohort.Equal || condition.Kind == cohort.Same:
		return [][2]*cohort.Expr{{condition.Args[0], condition.Args[1]}, {condition.Args[1], condition.Args[0]}}
	case condition.Kind == cohort.And:
		for _, term := range condition.Args {
			pairs = slices.Concat(pairs, equalities(term))
		}
	}
	return pairs
}
