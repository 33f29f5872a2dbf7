package tree

import (
	"ration/internal/schema"
)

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
