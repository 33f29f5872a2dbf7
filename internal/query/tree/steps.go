package tree

import (
	"slices"

	"ration/internal/query/syntax"
)

// steps names the operators, functions and casts whose result the last digit of a number can change by a whole step.
var steps = []string{
	"=", "<>", "<", "<=", ">", ">=", "in", "is distinct from", "%",
	"floor", "ceil", "ceiling", "round", "trunc", "sign", "mod", "nullif", "width_bucket", "int2", "int4", "int8",
}

// FindStep returns a test or a rounding among some expressions that reads a rounded number, or nil.
// Any may be nil. Two columns may be equated, since equal numbers are rounded alike.
func FindStep(isRounded func(*Expr) bool, exprs ...*Expr) *Expr {
	known := map[*Expr]bool{}
	var reads func(e *Expr) bool
	reads = func(e *Expr) bool {
		if _, isKnown := known[e]; !isKnown {
			isTotal := e.Kind == syntax.Call && slices.Contains([]string{"count", "sum", "avg"}, e.Text)
			known[e] = isRounded(e) || !isTotal && slices.ContainsFunc(sourcesOf(e), reads)
		}
		return known[e]
	}
	isStep := func(e *Expr) bool {
		equatesColumns := isOperator(e, "=") && ColumnOf(e.Args[0]) != nil && ColumnOf(e.Args[1]) != nil && reads(e.Args[0]) && reads(e.Args[1])
		return e.Kind != syntax.Column && slices.Contains(steps, e.Text) && !equatesColumns && !isRounded(e) && slices.ContainsFunc(e.Args, reads)
	}
	for _, e := range exprs {
		if step := e.Find(isStep); step != nil {
			return step
		}
	}
	return nil
}

// sourcesOf returns the expressions from which a value is computed.
func sourcesOf(e *Expr) (sources []*Expr) {
	column := ColumnOf(e)
	switch {
	case column == nil:
		return e.Args
	case column.Value != nil:
		return []*Expr{column.Value}
	}
	for _, arm := range column.Of.Arms {
		sources = append(sources, arm[column.Position])
	}
	return sources
}

// FindOuterStep is FindStep for the outer query, if there is one. isRounded is asked about the aggregate's items, by their positions.
func (a *Aggregate) FindOuterStep(isRounded func(position int) bool) *Expr {
	if a.query == nil || a.query.Outer == nil {
		return nil
	}
	exprs := a.query.Outer.expressions()
	for field := range a.query.Outer.Input.expressionFields() {
		exprs = append(exprs, *field)
	}
	return FindStep(func(e *Expr) bool {
		column := ColumnOf(e)
		return column != nil && column.Of.Aggregate == a && isRounded(column.Position)
	}, exprs...)
}
