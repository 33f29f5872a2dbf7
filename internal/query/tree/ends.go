package tree

import (
	"slices"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// ComputesWithAnEnd reports whether an aggregate does more with the end of a span than to test it for NULL, compare it with
// a stored or constant date, or cap it with a date before its max. In each of those, COALESCE may give the end a constant default.
func (a *Aggregate) ComputesWithAnEnd() bool {
	hasDateOfEnd := func(r *Relation) bool { return slices.ContainsFunc(r.Columns, isDateOfEnd) }
	return slices.ContainsFunc(a.Expressions(), computesWithAnEnd) || a.Input.hasExpression(computesWithAnEnd) || a.Input.Find(hasDateOfEnd) != nil
}

// isDateOfEnd reports whether a column is a date that follows from an end, with no cap. A test of the end is enough, if it chooses the date.
func isDateOfEnd(c *Column) bool {
	if c.Until != nil {
		return computesWithAnEnd(c.Until)
	}
	return c.Variable.Type == expr.Date && c.Value.Find(isEnd) != nil && c.Value.Find(isLeast) == nil
}

func isLeast(e *Expr) bool { return e.Kind == syntax.Call && e.Text == "least" }

func computesWithAnEnd(e *Expr) bool {
	if isEnd(e) {
		return true
	}
	others := slices.DeleteFunc(slices.Clone(e.Parts()), isEndOrDefault)
	isTest := e.Kind == syntax.Operator && slices.Contains([]string{"is null", "<", "<=", ">", ">="}, e.Text) && !slices.ContainsFunc(others, isComputed)
	ends := len(e.Parts()) - len(others)
	isCap := isLeast(e) && ends == 1 && len(others) == 1 && isDateBefore(others[0], endIn(e.Find(isEnd)).Max)
	return ends > 1 || ends == 1 && !isTest && !isCap || slices.ContainsFunc(others, computesWithAnEnd)
}

// endIn returns the declared column if an expression is the end of a table's spans, or else nil.
func endIn(e *Expr) *schema.Column {
	if c := ColumnOf(e); c != nil && c.Of.Op == Table {
		if _, end, lasts := c.Of.Table.Ends(); lasts && c.Position == FirstDeclared+end {
			return &c.Of.Table.Columns[end]
		}
	}
	return nil
}

func isEnd(e *Expr) bool { return endIn(e) != nil }

// isDateBefore reports whether an expression is a date that is written out, and lies before some day.
func isDateBefore(e *Expr, limit int64) bool {
	if e.Kind == syntax.Cast && e.Text == "date" {
		e = e.Args[0]
	}
	date, err := day.Parse(e.Text)
	return e.Kind == syntax.String && err == nil && int64(date) < limit
}

func isEndOrDefault(e *Expr) bool {
	if e.Kind != syntax.Call || e.Text != "coalesce" || len(e.Args) != 2 {
		return isEnd(e)
	}
	return isEnd(e.Args[0]) && readsNoColumn(e.Args[1])
}

// isComputed is false for a stored column and for a constant.
func isComputed(e *Expr) bool {
	c := ColumnOf(e)
	return (c == nil || c.Of.Op != Table) && !readsNoColumn(e)
}

func readsNoColumn(e *Expr) bool {
	return e.Find(func(part *Expr) bool { return ColumnOf(part) != nil }) == nil
}
