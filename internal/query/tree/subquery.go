package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// interest says what matters about a boolean. WHERE asks only whether it is true, so NULL and false need not be told apart there.
type interest int8

const (
	anyValue     interest = 0
	whetherTrue  interest = 1
	whetherFalse interest = -whetherTrue
)

type boundSubquery struct{ written, value *Expr }

// resolve returns a parsed expression with its columns resolved, and with the column of a join in place of each subquery.
func (k *selectBinder) resolve(e *Expr, wanted interest) *Expr {
	k.addTerms(e.Offset, 1)
	switch {
	case e.Kind == syntax.Column:
		return k.column(k.scope, e)
	case e.Kind == syntax.Star:
		syntax.Refuse(syntax.BadSyntax, e.Offset, "* can stand only on its own after SELECT, or in COUNT(*): name a column here, as in COUNT(t.patient_id)")
	case e.Kind == syntax.Nested:
		return k.nested(e.Map(func(operand *Expr) *Expr { return k.resolve(operand, anyValue) }), wanted)
	case isOperator(e, "not"):
		wanted = -wanted
	case !isOperator(e, "and", "or"):
		wanted = anyValue
	}
	position := -1
	e = e.Map(func(part *Expr) *Expr {
		if position++; e.Kind == syntax.Case && position%2 == 0 && position < len(e.Args)-1 || e.Clauses != nil && part == e.Filter {
			return k.resolve(part, whetherTrue)
		}
		return k.resolve(part, wanted)
	})
	if isOperator(e, "=", "in") && isOperator(e.Args[0], "row") {
		var options []*Expr
		for _, other := range e.Args[1:] {
			options = append(options, compareRows("=", fieldsOf(k.use(e.Args[0])), fieldsOf(other)))
		}
		return operator("or", options...)
	}
	return e
}

func fieldsOf(e *Expr) []*Expr {
	if isOperator(e, "row") {
		return e.Args
	}
	return []*Expr{e}
}

func compareRows(comparison string, left, right []*Expr) *Expr {
	if len(left) != len(right) || len(left) > 1 && comparison != "=" {
		syntax.Refuse(syntax.WrongType, left[0].Offset, "this compares %d columns with %d: give both sides the same number, and compare several only with = or IN", len(left), len(right))
	}
	tests := make([]*Expr, len(left))
	for i := range left {
		tests[i] = operator(comparison, left[i], right[i])
	}
	return And(tests...)
}

// nested returns the value of a subquery whose operand is resolved.
func (k *selectBinder) nested(e *Expr, wanted interest) *Expr {
	for _, known := range k.inKeys {
		if known.written.Query.Digest == e.Query.Digest && Same(known.written, e) {
			return known.value
		}
	}
	if k.bindingKeys {
		wanted = anyValue
	}
	var value *Expr
	switch e.Text {
	case "":
		value = k.scalar(e)
	case "exists":
		value = k.mark(e, k.selection(e.Query, k.scope).Input)
	default:
		value = k.any(e, wanted)
	}
	if k.bindingKeys {
		k.inKeys = append(k.inKeys, boundSubquery{e, value})
	}
	return value
}

func (k *selectBinder) addSubquery(kind JoinKind, offset int, rows *Relation) *Relation {
	join := k.relation(Join, offset, rows)
	join.Kind, k.subqueries = kind, append(k.subqueries, join)
	return join
}

// mark returns whether any row of a subquery passes some conditions.
func (k *selectBinder) mark(e *Expr, rows *Relation, conditions ...*Expr) *Expr {
	for conditions == nil && (rows.Op == Top && rows.Limit > 0 && rows.Skip == 0 || rows.Op == Group && rows.Keys > 0) {
		rows = rows.Inputs[0] // these have a row whenever their input does
	}
	join := k.addSubquery(Mark, e.Offset, rows)
	join.Conditions = conditions
	return k.addColumn(join, "exists", expr.NewVariable(0, expr.Boolean, 0, e.Offset)).At(e.Offset)
}

// any binds IN or ANY, which is true if a comparison is true, or else NULL if one is NULL, or else false.
func (k *selectBinder) any(e *Expr, wanted interest) *Expr {
	relations, terms := k.relations, k.terms
	operands, rows := fieldsOf(e.Args[0]), k.selection(e.Query, k.scope)
	test := compareRows(e.Text, operands, rows.expressions())
	switch {
	case e.Text == "=" && len(operands) == 1 && k.isPublic(rows):
		if k.query.Vocabulary != nil { // a concept set leaves only a test behind, however long its definition is
			k.spend(e.Offset, (terms-k.terms)/4)
			defer func() { k.relations, k.terms = relations, terms }()
		}
		return k.inPublic(operands[0], rows, wanted)
	case wanted == whetherTrue || !slices.ContainsFunc(slices.Concat(operands, rows.expressions()), k.mayBeNull):
		return k.mark(e, rows.Input, test)
	case wanted == whetherFalse:
		return k.mark(e, rows.Input, k.notFalse(test))
	}
	again := k.selection(e.Query, k.scope)
	doubtful := k.mark(e, again.Input, k.notFalse(compareRows(e.Text, operands, again.expressions())))
	return operator("or", k.mark(e, rows.Input, test), And(doubtful, null(e.Offset)))
}

// notFalse returns a condition that is true where no comparison of a row is false.
func (b *builder) notFalse(test *Expr) *Expr {
	comparisons := conjuncts(test)
	for i, comparison := range comparisons {
		for _, side := range comparison.Args {
			if b.mayBeNull(side) {
				comparisons[i] = operator("or", comparisons[i], operator("is null", b.use(side)))
			}
		}
	}
	return And(comparisons...)
}

// scalar binds a subquery that stands for its only value.
func (k *selectBinder) scalar(e *Expr) *Expr {
	rows := k.selection(e.Query, k.scope)
	if len(rows.Items) != 1 {
		syntax.Refuse(syntax.WrongType, e.Offset, "a subquery that stands for a value must select one column: remove the others")
	}
	if k.isPublic(rows) {
		values := k.eachRow(k.compute(rows))
		if len(values) > 1 {
			refuseManyRows(e.Offset)
		}
		return k.constantLike(rows.Items[0].Expr, append(values, expr.Null)[0])
	}
	if !rows.Input.isOneRow() {
		rows.Input = k.pad(rows.Input, &scope{columns: rows.Items})
	}
	k.addSubquery(Left, e.Offset, rows.Input).scalar = true
	return rows.Items[0].Expr
}

func refuseManyRows(offset int) {
	syntax.Refuse(syntax.Subquery, offset, "this subquery stands for one value, and can have several rows: select an aggregate such as MAX, or add ORDER BY and LIMIT 1")
}

// attach gives a subquery's join its left input.
func (b *builder) attach(subquery, left *Relation) *Relation {
	return b.join(subquery, left, subquery.Inputs[0])
}

func (k *selectBinder) attachSubqueries() {
	for _, subquery := range k.subqueries {
		for _, condition := range subquery.Conditions {
			refuseAggregates(condition, "a comparison with a subquery's rows")
		}
		k.Input = k.attach(subquery, k.Input)
	}
	k.subqueries = nil
}

// attachThoseRead attaches only the subqueries that some expressions need. The operand of one can be another, which was bound before it.
func (k *selectBinder) attachThoseRead(expressions []*Expr) {
	var read, others []*Relation
	for _, subquery := range slices.Backward(k.subqueries) {
		if slices.ContainsFunc(expressions, func(e *Expr) bool { return k.reads(e, subquery) }) ||
			slices.ContainsFunc(read, func(later *Relation) bool { return k.relationReads(later, subquery) }) {
			read = slices.Insert(read, 0, subquery)
		} else {
			others = slices.Insert(others, 0, subquery)
		}
	}
	k.subqueries = read
	k.attachSubqueries()
	k.subqueries = others
}
