package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// builder makes the relations and columns of one query, within the limits on its size.
type builder struct {
	compiler
	query *Query

	relations, columns int  // made so far
	terms              int  // left
	showsPublic        bool // see BindPublic
}

func (b *builder) addTerms(offset, terms int) {
	if b.terms -= terms; b.terms < 0 {
		syntax.Refuse(syntax.TooComplex, offset, "the query has too many terms once its subqueries are written out: name fewer columns, or use each WITH query less often")
	}
	b.spent(terms)
}

// use counts one more place where an expression is written out.
func (b *builder) use(e *Expr) *Expr {
	b.addTerms(e.Offset, sizeOf(e))
	return e
}

func (b *builder) relation(op Op, offset int, inputs ...*Relation) *Relation {
	if b.relations++; b.relations > maxRelations {
		syntax.Refuse(syntax.TooComplex, offset, "the query has too many tables and joins once its subqueries are written out: use each WITH query less often")
	}
	return &Relation{Op: op, Offset: offset, Inputs: inputs}
}

// addColumn gives a relation one more column, with the type of a node.
func (b *builder) addColumn(r *Relation, name string, like *expr.Node) *Column {
	b.addTerms(r.Offset, 1)
	b.columns++
	return r.addColumn(name, like, b.columns-1)
}

// define gives a relation one more column, with a Value.
func (b *builder) define(r *Relation, name string, value *Expr) *Expr {
	column := b.addColumn(r, name, b.variableFor(value))
	column.Value, column.Role, column.timestamp = value, RoleOf(value), isTimestamp(value)
	return column.At(value.Offset)
}

// filter keeps the rows that pass some conditions. Until simplify pushes them down, conditions stand as high as they can,
// so that a join finds those that correlate its right input at the top of that input.
func (b *builder) filter(r *Relation, conditions ...*Expr) *Relation {
	if len(conditions) == 0 {
		return r
	}
	if r.Op != Filter {
		r = &Relation{Op: Filter, Offset: conditions[0].Offset, Inputs: []*Relation{r}}
	}
	r.Conditions = append(r.Conditions, conditions...)
	return r
}

// join completes a Join whose Kind and Conditions are set.
func (b *builder) join(join, left, right *Relation) *Relation {
	var above, own []*Expr
	if join.Kind != Full {
		left, above = unfiltered(left)
		right, own = unfiltered(right)
	}
	join.Inputs, join.Conditions = []*Relation{left, right}, slices.Concat(join.Conditions, own)
	refuseMixing(join)
	if join.Kind == Inner {
		above, join.Conditions = slices.Concat(above, join.Conditions), nil
	}
	return b.filter(join, above...)
}

// top sorts and cuts a relation. A sort alone matters only where it can reach the answer.
func (b *builder) top(r *Relation, partition []*Expr, order []syntax.Order, limit, skip int) *Relation {
	if partition == nil && limit == syntax.NoLimit && skip == 0 && (order == nil || !r.has(Noisy) && !b.showsPublic) {
		return r
	}
	top := b.relation(Top, r.Offset, r)
	top.Partition, top.Order, top.Limit, top.Skip = partition, order, limit, skip
	return top
}

// useAt is use for a name that stands at a place. A refusal of a plain column then points there.
func (b *builder) useAt(e *Expr, offset int) *Expr {
	own := *e
	if e.Kind == syntax.Column {
		own.Offset = offset
	}
	return b.use(&own)
}

// substitute puts values in place of a relation's own columns.
func (b *builder) substitute(e *Expr, r *Relation, values []*Expr) *Expr {
	return e.Rewrite(func(part *Expr) *Expr {
		if column := ColumnOf(part); column != nil && column.Of == r {
			return b.useAt(values[column.Position], part.Offset)
		}
		return nil
	})
}
