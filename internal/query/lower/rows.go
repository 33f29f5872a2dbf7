package lower

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/tree"
)

// rows is a relation that has been lowered: a node, and how to compute the relation's columns from that node's rows.
type rows struct {
	node   *cohort.Node
	values map[*tree.Column]value // only of the columns that were needed
	// correlated is set if the rows also hold the columns of the enclosing query. See outerQuery.
	correlated bool
}

// need is what the operators above a relation want of it.
type need struct {
	columns []*tree.Column // in the order of their numbers. Some may belong to other relations.
	// distinct says that it makes no difference how often a row is repeated, as under EXISTS or COUNT(DISTINCT ...).
	distinct bool
}

// reading adds the columns that some expressions read. An expression may be nil.
func (n need) reading(exprs ...*tree.Expr) need { return n.with(columnsOf(exprs...)...) }

func (n need) with(columns ...*tree.Column) need {
	n.columns = inOrder(slices.Concat(n.columns, columns))
	return n
}

func (n need) has(column *tree.Column) bool {
	_, found := slices.BinarySearchFunc(n.columns, column, byNumber)
	return found
}

// among returns those of some columns that are needed.
func (n need) among(columns []*tree.Column) []*tree.Column {
	return slices.DeleteFunc(slices.Clone(columns), func(column *tree.Column) bool { return !n.has(column) })
}

func byNumber(a, b *tree.Column) int { return cmp.Compare(a.Number, b.Number) }

func inOrder(columns []*tree.Column) []*tree.Column {
	slices.SortFunc(columns, byNumber)
	return slices.Compact(columns)
}

func columnsOf(exprs ...*tree.Expr) (columns []*tree.Column) {
	forEachPart(exprs, func(part *tree.Expr) {
		if column := tree.ColumnOf(part); column != nil {
			columns = append(columns, column)
		}
	})
	return inOrder(columns)
}

// forEachPart visits each part of some expressions once, however often it is shared.
func forEachPart(exprs []*tree.Expr, visit func(*tree.Expr)) {
	seen := map[*tree.Expr]bool{nil: true}
	for queue := slices.Clone(exprs); len(queue) > 0; queue = queue[1:] {
		if part := queue[0]; !seen[part] {
			seen[part], queue = true, append(queue, part.Parts()...)
			visit(part)
		}
	}
}

// definitions returns the expressions of some computed columns.
func definitions(columns []*tree.Column) (exprs []*tree.Expr) {
	for _, column := range columns {
		exprs = append(exprs, column.Value)
	}
	return exprs
}

// under returns the same columns, from a node that passes on those of r.
func (r rows) under(node *cohort.Node) rows {
	node.Inputs = slices.Insert(node.Inputs, 0, r.node)
	return rows{node, maps.Clone(r.values), r.correlated}
}

func (l *lowering) width(r rows) int { return len(l.analysis.Columns(r.node)) }

// filtered keeps the rows that pass a test. A join takes the test as its own, so that it never makes the other pairs.
func filtered(r rows, test *cohort.Expr) rows {
	switch {
	case asWhere(test) == nil:
	case r.node.Op == cohort.Join || r.node.Op == cohort.Filter:
		merged := *r.node
		merged.Where, r.node = all(cmp.Or(merged.Where, always), test), &merged
	default:
		r = r.under(&cohort.Node{Op: cohort.Filter, Where: test})
	}
	return r
}

// reshaped returns a Project or a Group that has a field for each of some columns, and for those of the enclosing query.
// A constant takes no field, unless the rows are padded: an outer join must then be able to make it NULL.
func (l *lowering) reshaped(op cohort.Operator, r rows, columns, padded []*tree.Column) rows {
	if r.correlated {
		columns = slices.Concat(columns, l.outer.columns)
	}
	c, result := l.on(r), rows{&cohort.Node{Op: op, Inputs: []*cohort.Node{r.node}}, map[*tree.Column]value{}, r.correlated}
	field := func(e *cohort.Expr) *cohort.Expr {
		result.node.Values = append(result.node.Values, e)
		return cohort.At(len(result.node.Values) - 1)
	}
	for _, column := range inOrder(slices.Concat(columns, padded)) {
		v := c.column(column)
		if v.number.Kind != cohort.Constant || slices.Contains(padded, column) {
			if v.number = field(v.number); op == cohort.Project { // a Group would tell 1/2 from 2/4
				l.carry(c.column(column), v, field)
			}
		}
		result.values[column] = v
	}
	for _, column := range inOrder(slices.Clone(columns)) {
		if v := result.values[column]; op == cohort.Group && v.number.Kind == cohort.Field {
			refiner{c}.keep(v, func() *precise { return refiner{c}.ofKey(c.column(column), result.node) })
		}
	}
	return result
}

// beside returns the values of two inputs, as an operator that has both sees them.
func (l *lowering) beside(left, right rows) map[*tree.Column]value {
	values := map[*tree.Column]value{}
	move := func(e *cohort.Expr) *cohort.Expr { return shifted(e, l.width(left)) }
	for column, v := range right.values {
		values[column] = value{move(v.number), v.encoding}
		l.carry(v, values[column], move)
	}
	maps.Copy(values, left.values)
	return values
}

// outerQuery is the query around a subquery that reads its columns.
//
// A program has no loop over outer rows. So where a subquery reads an outer column under a GROUP BY, a window or a LIMIT, its rows are first paired
// with each list of values that the patient has in those columns. The operators above keep the lists apart, and in the end they are matched with the outer rows.
// This is the method of Neumann and Kemper, "Unnesting Arbitrary Queries".
type outerQuery struct {
	columns []*tree.Column
	lists   rows
}

// correlate pairs rows with the enclosing query's lists of values, if they lack any of some columns that it has.
func (l *lowering) correlate(r rows, columns []*tree.Column) rows {
	if r.correlated || !slices.ContainsFunc(columns, func(column *tree.Column) bool { return slices.Contains(l.outer.columns, column) }) {
		return r
	}
	return rows{&cohort.Node{Op: cohort.Join, Inputs: []*cohort.Node{l.outer.lists.node, r.node}}, l.beside(l.outer.lists, r), true}
}

// input lowers a relation for an operator that reads some expressions of its rows.
func (l *lowering) input(relation *tree.Relation, above need, exprs ...*tree.Expr) rows {
	return l.correlate(l.lower(relation, above.reading(exprs...)), columnsOf(exprs...))
}

// outerColumns returns the columns that a relation reads, and that no operator in it adds.
func outerColumns(relation *tree.Relation) []*tree.Column {
	inside := slices.Collect(relation.Walk)
	return slices.DeleteFunc(columnsOf(exprsOf(relation, nil)...), func(column *tree.Column) bool { return slices.Contains(inside, column.Of) })
}

// exprsOf returns the expressions of a relation and all those under it, leaving out one branch.
func exprsOf(r, except *tree.Relation) []*tree.Expr {
	if r == except {
		return nil
	}
	exprs := slices.Concat(r.Conditions, r.Partition, tree.SortKeys(r.Order), definitions(r.Columns), slices.Concat(r.Arms...))
	for _, input := range r.Inputs {
		exprs = append(exprsOf(input, except), exprs...)
	}
	return exprs
}
