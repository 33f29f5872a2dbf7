package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
)

// publicKey is a condition that equates a column of a public table with an expression of a patient's row.
type publicKey struct {
	condition, lookedUp *tree.Expr
	column              *tree.Column
}

func keysOf(public *tree.Relation, conditions []*tree.Expr) (keys []publicKey) {
	isPublic := func(column *tree.Column) bool { return slices.Contains(public.Columns, column) }
	for _, condition := range conditions {
		for side := 0; side < 2 && isOperator(condition, "="); side++ {
			column, other := tree.ColumnOf(condition.Args[side]), condition.Args[1-side]
			if read := columnsOf(other); isPublic(column) && len(read) > 0 && !slices.ContainsFunc(read, isPublic) {
				keys = append(keys, publicKey{condition, other, column})
			}
		}
	}
	return keys
}

func lookedUp(keys []publicKey) (exprs []*tree.Expr) {
	for _, key := range keys {
		exprs = append(exprs, key.lookedUp)
	}
	return exprs
}

func conditionsOf(keys []publicKey) (conditions []*tree.Expr) {
	for _, key := range keys {
		conditions = append(conditions, key.condition)
	}
	return conditions
}

// expand joins rows to a public table. The program gets only the public rows that some row could match, and only the columns that are needed.
func (l *lowering) expand(op cohort.Operator, r rows, public *tree.Relation, conditions []*tree.Expr, above need) rows {
	c, keys := l.on(r), keysOf(public, conditions)
	keys = slices.DeleteFunc(keys, func(key publicKey) bool { return c.compile(key.lookedUp).cut && c.needsPrecise() }) // each is then tested as any other condition
	rest := slices.DeleteFunc(slices.Clone(conditions), func(condition *tree.Expr) bool { return slices.Contains(conditionsOf(keys), condition) })
	columns := above.reading(rest...).among(public.Columns)
	l.spend(3 * len(public.Rows) * (len(keys) + len(columns)))

	// Each public row starts with 1, and so does each key. That leaves a way to write a table with no row that matches.
	node := &cohort.Node{Op: op, Values: []*cohort.Expr{always}}
	kept := l.series.rowsOf(public)
	var encodings []encoding
	var positions []int
	for _, key := range keys {
		l.bind(key.condition) // which refuses sides of different types
		v, position := c.compile(key.lookedUp), slices.Index(public.Columns, key.column)
		if v.role != tree.Plain {
			refuseIdentifier(key.lookedUp.Offset)
		}
		domain := c.domainOf(v)
		kept = slices.DeleteFunc(kept, func(row []expr.Value) bool {
			number, exact := v.encode(row[position])
			return !exact || !domain.Has(number)
		})
		node.Values, encodings, positions = append(node.Values, v.number), append(encodings, v.encoding), append(positions, position)
	}
	expanded, isNumbered := r.under(node), false // each row may end with its place
	for _, column := range columns {
		position, values := slices.Index(public.Columns, column), make([]expr.Value, len(kept))
		for i, row := range kept {
			values[i] = row[position]
		}
		encodings, positions = append(encodings, encodingFor(column.Variable.Type, values)), append(positions, position)
		expanded.values[column] = refiner{c}.keep(value{cohort.At(l.width(r) + len(positions)), encodings[len(encodings)-1]}, func() *precise {
			isNumbered = true
			return refiner{c}.ofPublic(cohort.At(l.width(r)+1+len(keys)+len(columns)), values)
		})
	}
	for place, row := range kept {
		numbers := []int64{1}
		for i, position := range positions {
			number, _ := encodings[i].encode(row[position])
			numbers = append(numbers, number)
		}
		if isNumbered {
			numbers = append(numbers, int64(place))
		}
		node.Public = append(node.Public, numbers)
	}
	if len(kept) == 0 {
		node.Public = [][]int64{slices.Repeat([]int64{cohort.Null}, 1+len(positions))}
	}
	for _, column := range columns {
		l.series.noteField(node, column, expanded.values[column].number)
	}
	return filtered(expanded, l.on(expanded).test(rest...))
}
