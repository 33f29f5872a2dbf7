package tree

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
)

// combination binds UNION, INTERSECT or EXCEPT. The last two become the same joins as EXISTS and NOT EXISTS.
func (b *binder) combination(c *syntax.Combination, outer *scope) *Result {
	left, right, name := b.selection(c.Left, outer), b.selection(c.Right, outer), strings.ToUpper(c.Operator)
	switch {
	case len(left.Items) != len(right.Items):
		syntax.Refuse(syntax.WrongType, c.Offset, "the sides of this %s have %d and %d columns: select the same number", name, len(left.Items), len(right.Items))
	case c.Operator == "union":
		left = b.union(c.Offset, left, right)
	case c.All:
		syntax.Refuse(syntax.Unsupported, c.Offset, "%s ALL is not supported: leave out ALL, or use EXISTS", name)
	default:
		join := b.relation(Join, c.Offset)
		if join.Kind = Semi; c.Operator == "except" {
			join.Kind = Anti
		}
		for i := range left.Items {
			both := b.unified(left.Items[i].Expr, right.Items[i].Expr)
			left.Items[i].Expr, join.Conditions = b.use(both[0]), append(join.Conditions, b.notDistinct(both[0], both[1]))
		}
		left.Input = b.join(join, left.Input, right.Input)
	}
	k := &selectBinder{binder: b, Result: *left}
	if !c.All {
		k.distinct()
	}
	return &k.Result
}

func (b *builder) notDistinct(left, right *Expr) *Expr {
	if b.mayBeNull(left) && b.mayBeNull(right) {
		return operator("not", operator("is distinct from", left, right))
	}
	return operator("=", left, right)
}

// union returns the rows of all results, under the names of the first.
func (b *builder) union(offset int, results ...*Result) *Result {
	union := b.relation(Union, offset)
	for _, result := range results {
		if inner := result.Input; inner.Op == Union && slices.EqualFunc(result.expressions(), inner.all().expressions(), Same) {
			union.Inputs, union.Arms = append(union.Inputs, inner.Inputs...), append(union.Arms, inner.Arms...)
		} else {
			union.Inputs, union.Arms = append(union.Inputs, inner), append(union.Arms, result.expressions())
		}
	}
	refuseMixing(union)
	for i, item := range results[0].Items {
		b.addCommonColumn(union, item.Name, union.Arms, i)
	}
	return union.all()
}

// addCommonColumn gives a relation a column that can hold one field of some rows, and casts that field to its type.
func (b *builder) addCommonColumn(r *Relation, name string, rows [][]*Expr, field int) {
	values := make([]*Expr, len(rows))
	for i, row := range rows {
		values[i] = row[field]
	}
	for i, value := range b.unified(values...) {
		rows[i][field] = value
	}
	column := b.addColumn(r, name, b.variableFor(values...))
	column.timestamp = slices.ContainsFunc(values, isTimestamp)
	for i, value := range slices.DeleteFunc(values, b.isNull) {
		role, canMix := RoleOf(value).With(column.Role)
		if i > 0 && !canMix {
			syntax.Refuse(syntax.ProtectedColumn, value.Offset, "a column of a UNION cannot mix patients, IDs and other values: select the same columns in the same order")
		}
		column.Role = role
	}
}
