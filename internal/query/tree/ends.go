package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// ComputesWithAnEnd reports whether an aggregate does more with the end of a span than to test it for NULL, compare it with
// another date, or cap it with a constant. In each of those, COALESCE may give the end a constant default.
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
	isTest := e.Kind == syntax.Operator && slices.Contains([]string{"is null", "<", "<=", ">", ">="}, e.Text)
	isCap := isLeast(e) && len(others) == 1 && readsNoColumn(others[0])
	ends := len(e.Parts()) - len(others)
	return ends > 1 || ends == 1 && !isTest && !isCap || slices.ContainsFunc(others, computesWithAnEnd)
}

func isEnd(e *Expr) bool {
	c := ColumnOf(e)
	if c == nil || c.Of.Op != Table {
		return false
	}
	_, end, lasts := c.Of.Table.Ends()
	return lasts && c.Position == FirstDeclared+end
}

func isEndOrDefault(e *Expr) bool {
	if e.Kind != syntax.Call || e.Text != "coalesce" || len(e.Args) != 2 {
		return isEnd(e)
	}
	return isEnd(e.Args[0]) && readsNoColumn(e.Args[1])
}

func readsNoColumn(e *Expr) bool {
	return e.Find(func(part *Expr) bool { return ColumnOf(part) != nil }) == nil
}
