package tree

import (
	"slices"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// A series of a row's own months, as in generate_series(date_trunc('month', start_date), end_date, '1 month'), is
// a join to the series of all months that the schema allows there, on the month's being between the row's two ends.

// rowSeries binds such a series, and returns the conditions of that join. It returns no relation for any other source.
func (b *binder) rowSeries(s *syntax.FromItem, outer, beside *scope) (_ *Relation, _ *scope, conditions []*Expr) {
	if s.Call == nil || s.Call.Text != "generate_series" || len(s.Call.Args) != 3 || !startsOnItsStep(s.Call.Args[0], s.Call.Args[2]) {
		return nil, nil, nil
	}
	k := &selectBinder{binder: b, scope: beside}
	first, last := k.resolve(s.Call.Args[0], anyValue), k.resolve(s.Call.Args[1], anyValue)
	if last.Kind == syntax.String {
		last = &Expr{Kind: syntax.Cast, Offset: last.Offset, Text: "date", Args: []*Expr{last}}
	}
	earliest, latest := b.declaredRange(first).Low, b.declaredRange(last).High
	if isConstant(first) && isConstant(last) || k.subqueries != nil || earliest.IsNull() || latest.IsNull() {
		return nil, nil, nil
	}
	whole, call := *s, *s.Call
	whole.Call, call.Args = &call, []*Expr{b.constantLike(first, earliest), b.constantLike(last, latest), call.Args[2]}
	r, names := b.source(&whole, outer, beside)
	each := names.columns[0].Expr
	if len(r.Rows) > 0 {
		r.Columns[0].Until, r.Columns[0].Latest = last, latest
	}
	return r, names, []*Expr{operator(">=", each, first), operator("<=", each, last)}
}

// Beyond returns some dates after a row's series' Latest that pass its filters: the next day, and the months of a hundred years.
func (c *Column) Beyond() []expr.Value {
	if c.Later != nil {
		return c.Later
	}
	return append([]expr.Value{expr.Whole(c.Latest.Int() + 1)}, monthsAfter(c.Latest)...)
}

func monthsAfter(date expr.Value) (starts []expr.Value) {
	const months = 1200
	year, month, _ := date.Day().Time().Date()
	for later := range time.Month(months) {
		starts = append(starts, expr.Whole(int64(day.Date(year, month+1+later, 1))))
	}
	return starts
}

// filterLater tries a filter of a row's series on the months after its Latest.
func (cc *compiler) filterLater(series *Column, conditions []*Expr) {
	if series.Later == nil {
		series.Later = monthsAfter(series.Latest)
	}
	apart := *cc // so that a job of an earlier sampler keeps all of its steps
	apart.steps = maxSteps
	for _, test := range apart.compile(layoutOf([]*Column{series}), conditions...) {
		series.Later = slices.DeleteFunc(series.Later, func(date expr.Value) bool { return !test.on([]expr.Value{date}).IsTrue() })
	}
}

// startsOnItsStep reports whether every row's series is a part of the same one.
func startsOnItsStep(first, step *Expr) bool {
	for first.Kind == syntax.Cast && (first.Text == "date" || first.Text == "timestamp") {
		first = first.Args[0]
	}
	if step.Kind == syntax.Cast && len(step.Args) == 1 {
		step = step.Args[0]
	}
	unit, isOne := strings.CutPrefix(strings.TrimSuffix(strings.ToLower(step.Text), "s"), "1 ")
	isTruncated := first.Kind == syntax.Call && first.Text == "date_trunc" && len(first.Args) == 2 && first.Args[0].Kind == syntax.String && strings.EqualFold(first.Args[0].Text, unit)
	return step.Kind == syntax.String && isOne && isTruncated
}

// declaredRange bounds a date that is computed from stored columns of type date. Its ends are NULL for any other expression.
func (cc *compiler) declaredRange(e *Expr) expr.Range {
	var columns []*Column
	var ranges []expr.Range
	isOther := func(part *Expr) bool {
		c := ColumnOf(part)
		if c == nil || slices.Contains(columns, c) {
			return false
		} else if c.Of.Op != Table || c.Position < FirstDeclared {
			return true
		}
		declared := &c.Of.Table.Columns[c.Position-FirstDeclared]
		bounds := expr.Between(expr.Whole(declared.Min), expr.Whole(declared.Max))
		bounds.HasNull = true
		columns, ranges = append(columns, c), append(ranges, bounds)
		return declared.Type != schema.Date
	}
	if e.Find(isOther) != nil || e.Find(IsAggregate) != nil || cc.typeOf(e).Type != expr.Date {
		return expr.Only(expr.Null)
	}
	return cc.compile(layoutOf(columns), e)[0].Bound(ranges)
}
