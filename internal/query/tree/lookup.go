package tree

import (
	"slices"
	"sync"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// index finds the rows of a Public relation by the value of one expression. A NULL finds none.
type index struct {
	// rows is made when it is first needed. It takes three times the memory of the rest, and a set of concepts never needs it.
	rows    func() map[expr.Value][]int32
	count   int // of the values
	most    int // rows of any one value
	hasNull bool
	set     *expr.Computed // of the values

	respelt map[reading]func() map[string]string // see respeltAmong
}

func newIndex(values []expr.Value) *index {
	sorted := make([]int32, 0, len(values))
	for row, value := range values {
		if !value.IsNull() {
			sorted = append(sorted, int32(row))
		}
	}
	slices.SortFunc(sorted, func(a, b int32) int { return expr.Compare(values[a], values[b]) })
	alike, count := runs(sorted, func(a, b int32) bool { return values[a] == values[b] }), 0
	for range alike {
		count++
	}
	x, distinct := &index{count: count, hasNull: len(sorted) < len(values)}, slices.Grow([]expr.Value(nil), count)
	starts := append(make([]int32, 0, count+1), 0) // of each value's rows in sorted
	for run := range alike {
		starts = append(starts, starts[len(distinct)]+int32(len(run)))
		x.most, distinct = max(x.most, len(run)), append(distinct, values[run[0]])
	}
	x.rows = sync.OnceValue(func() map[expr.Value][]int32 {
		rows := make(map[expr.Value][]int32, count)
		for i, value := range distinct {
			rows[value] = slices.Clip(sorted[starts[i]:starts[i+1]])
		}
		return rows
	})
	x.set, x.respelt = expr.ComputedSet(distinct), map[reading]func() map[string]string{}
	for _, how := range []reading{{false, false}, {false, true}, {true, false}, {true, true}} {
		x.respelt[how] = sync.OnceValue(func() map[string]string { return respeltAmong(distinct, how) })
	}
	return x
}

const stepsPerIndexedRow = 10

func (cc *compiler) indexBy(r *Relation, key *Expr) *index {
	if column := ColumnOf(key); column != nil && r.lookup != nil {
		return r.lookup.indexes[column.Position]()
	}
	cc.spend(key.Offset, stepsPerIndexedRow*len(r.Rows))
	return newIndex(cc.eachRow(r, key))
}

// inPublic returns the test for being among the values of a public subquery.
func (sim *simplifier) inPublic(operand *Expr, rows *Result, wanted interest) *Expr {
	both := sim.unified(operand, rows.Items[0].Expr)
	rows.Items[0].Expr = both[1]
	x := sim.indexOfResult(rows)
	sim.checkingSpelling(func(cc *spellingCheck) { cc.refuseRespelt(both[0], func() *index { return x }) })
	switch test := x.set.Of(operand.Offset, both[0]); {
	case x.count == 0 && !x.hasNull: // not even a NULL is among none
		return call("coalesce", test, boolean(false, operand.Offset))
	case x.hasNull && wanted != whetherTrue:
		return operator("or", test, null(operand.Offset))
	default:
		return test
	}
}

// dissolve turns a join whose right input is Public into functions of its left input's columns, if each left row can match at most
// one row or only matching matters. It replaces the join's other columns, and returns the conditions that take its place.
//
// JOIN codes c ON c.code = v.diagnosis becomes the test that v.diagnosis is in a set, and c.chapter a function of v.diagnosis.
func (sim *simplifier) dissolve(join *Relation, padded bool) (conditions []*Expr, ok bool) {
	right := join.Inputs[1]
	equal, rest := sim.equalities(join.Conditions, right)
	var values []*Expr // of the right row that can match
	matches := boolean(true, join.Offset)
	mayGoOn := func(c *Column) bool { return len(c.Later) > 0 && sim.rules.Mends(expr.Sampler050) }
	if right.isOneRow() && (!padded || right.Columns == nil) && !slices.ContainsFunc(right.Columns, mayGoOn) {
		values, equal, rest, ok = sim.constantsOf(right, right.Rows[0]), nil, join.Conditions, true
	}
	for _, e := range equal {
		both := sim.unified(e.own, e.other)
		x := sim.indexBy(right, both[0])
		onlyMatches := join.Kind >= Semi && len(equal) == 1 && !slices.ContainsFunc(rest, func(e *Expr) bool { return sim.reads(e, right) })
		// Where an outer join pads the left row with NULLs, a function of it must be NULL too.
		isFunction := x.most <= 1 && (!padded || needs(e.other, func(c *Column) bool { return join.contains(c.Of) }))
		if ok || !onlyMatches && !isFunction {
			rest = append(rest, operator("=", both...))
			continue
		}
		if matches, ok = x.set.Of(join.Offset, both[1]), true; !onlyMatches {
			values = sim.functionsOf(right, x, both[0], both[1])
			if key := ColumnOf(both[0]); key != nil && join.Kind == Inner && key.Variable.Type == expr.Text && RoleOf(both[1]) == Plain {
				values[key.Position] = both[1]
			}
		}
	}
	if !ok {
		if matches, values = sim.bands(join); matches == nil {
			return nil, false
		}
		rest = nil
	}
	rest = slices.Clone(rest)
	for i := range rest {
		rest[i] = sim.substitute(rest[i], right, values)
	}
	matched := call("coalesce", And(append(rest, matches)...), boolean(false, join.Offset))
	for i, value := range values {
		if join.Kind == Left && len(rest) > 0 {
			value = &Expr{Kind: syntax.Case, Offset: join.Offset, Args: []*Expr{And(rest...), value, null(join.Offset)}}
		}
		sim.replaced[right.Columns[i]] = value
	}
	switch join.Kind {
	case Mark:
		sim.replaced[join.Columns[0]] = matched
	case Anti:
		conditions = []*Expr{operator("not", matched)}
	case Inner, Semi:
		conditions = []*Expr{matched}
	}
	return conditions, true
}

// functionsOf returns each column of a Public relation as a function of the value that its unique key is to have.
func (b *builder) functionsOf(r *Relation, x *index, key, argument *Expr) (values []*Expr) {
	rows, names := r.Rows, newPrinter()
	table := names.relation(r) + names.expression(key)
	for position, column := range r.Columns {
		function := expr.ComputedFunction(table+names.expression(column.At(0)), column.Variable, func(v expr.Value) expr.Value {
			if found := x.rows()[v]; found != nil {
				return rows[found[0]][position]
			}
			return expr.Null
		})
		function.Spanning(func() expr.Range {
			span := expr.Only(expr.Null)
			for _, row := range rows {
				span = span.Union(expr.Only(row[position]))
			}
			return span
		})
		function.OnlyOn(x.set)
		function.Timestamp = column.timestamp
		values = append(values, function.Of(argument.Offset, argument))
	}
	return values
}
