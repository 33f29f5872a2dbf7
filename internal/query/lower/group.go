package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

func (l *lowering) group(relation *tree.Relation, above need) rows {
	if relation.Keys == 0 {
		return l.attachOneRow(l.outer.lists, relation, above)
	}
	keys, calls := relation.Columns[:relation.Keys], above.among(relation.Columns[relation.Keys:])
	input := l.input(relation.Inputs[0], need{distinct: ignoreRepeats(calls)}, definitions(slices.Concat(keys, calls))...)
	input = l.partitioned(relation, input, definitions(keys))
	keyed := l.computed(input, keys)
	for _, key := range keys {
		l.on(keyed).told(keyed.values[key])
	}
	grouped := l.reshaped(cohort.Group, keyed, keys, nil)
	return l.aggregated(grouped, len(grouped.node.Values), l.on(input), calls, cohort.Frame{})
}

// isOneRow recognises a subquery of aggregates with no GROUP BY, which has a row even if its input has none.
func isOneRow(relation *tree.Relation) bool {
	return relation.Op == tree.Group && relation.Keys == 0 || relation.Op == tree.Compute && isOneRow(relation.Inputs[0])
}

// attachOneRow gives each row the columns of such a subquery.
func (l *lowering) attachOneRow(r rows, relation *tree.Relation, above need) rows {
	columns := above.among(relation.Columns)
	if relation.Op == tree.Compute {
		return l.computed(l.attachOneRow(r, relation.Inputs[0], above.reading(definitions(columns)...)), columns)
	}
	if len(columns) == 0 {
		return r
	}
	m := l.match(r, relation.Inputs[0], nil, need{distinct: ignoreRepeats(columns)}.reading(definitions(columns)...))
	return l.aggregated(r.under(m.node(cohort.Attach)), l.width(r), m.both, columns, cohort.Frame{})
}

var functions = map[string]cohort.Function{
	"count": cohort.Count, "sum": cohort.Sum, "avg": cohort.Sum, "min": cohort.Min, "max": cohort.Max,
	"bool_or": cohort.Max, "bool_and": cohort.Min, "every": cohort.Min,
	"first_value": cohort.First, "last_value": cohort.Last, "lag": cohort.First, "lead": cohort.First,
	"row_number": cohort.RowNumber, "rank": cohort.Rank, "dense_rank": cohort.DenseRank,
}

func clausesOf(call *tree.Expr) syntax.Clauses {
	if call.Clauses == nil {
		return syntax.Clauses{}
	}
	return *call.Clauses
}

// ignoreRepeats reports whether none of some aggregates changes if a row is repeated.
func ignoreRepeats(calls []*tree.Column) bool {
	return !slices.ContainsFunc(definitions(calls), func(call *tree.Expr) bool {
		return !clausesOf(call).Distinct && functions[call.Text] != cohort.Min && functions[call.Text] != cohort.Max
	})
}

// aggregated completes a new Group, Attach or Window with the aggregates of some columns. Its own fields start at position first, and
// inside compiles expressions of the rows that it aggregates.
func (l *lowering) aggregated(r rows, first int, inside compiler, calls []*tree.Column, frame cohort.Frame) rows {
	add := func(function cohort.Function, argument *cohort.Expr) *cohort.Expr {
		r.node.Aggregates = append(r.node.Aggregates, cohort.Aggregate{Function: function, Value: argument, Frame: frame})
		return cohort.At(first + len(r.node.Aggregates) - 1)
	}
	// A mean needs the domain of its sum, and a sum that of its count. Those are known only once the node is complete.
	var totals []func()
	for _, column := range calls {
		function, argument := inside.argumentOf(column.Value)
		if function == cohort.CountDistinct && r.node.Op == cohort.Window {
			syntax.Refuse(syntax.Unsupported, column.Value.Offset, "a window cannot count DISTINCT values: count them in a subquery with GROUP BY the patient, and join that")
		}
		alike := func(e *cohort.Expr) *cohort.Expr { return add(function, e) }
		v := value{alike(argument.number), argument.encoding}
		switch function {
		case cohort.Count, cohort.CountDistinct, cohort.RowNumber, cohort.Rank, cohort.DenseRank:
			v.encoding = encoding{scale: 1, grows: true}
		case cohort.Sum:
			v.grows, v.vanished.isFixed, v.vanished.shrinks = true, false, false
		case cohort.Min, cohort.Max:
			inside.carryExtreme(argument, v, alike)
			refiner{inside}.keep(v, func() *precise { return refiner{inside}.extremeOf(argument, alike) })
		default:
			l.carry(argument, v, alike)
		}
		isMean, drifts := column.Value.Text == "avg", function == cohort.Sum && argument.cut && l.rules.Mends(expr.Sampler050)
		count := value{encoding: whole}
		if isMean || drifts {
			count.number = add(cohort.Count, argument.number)
		}
		if drifts {
			v = snapped(v, count.number)
		}
		var total func(count limb) *precise
		if (isMean || drifts) && l.places > 0 {
			total = refiner{inside}.totalOf(argument, isMean, alike)
		}
		if r.values[column] = v; isMean {
			totals = append(totals, func() {
				mean := asMeanOf(argument, inside.amongValuesOf(argument, l.on(r).quotientOf(v, count)))
				r.values[column] = l.on(r).exactMean(mean, v, count, inside, argument)
			})
		} else if drifts {
			totals = append(totals, func() { r.values[column] = asSumOf(argument, v, l.on(r).size(count)) })
		}
		if total != nil {
			totals = append(totals, func() {
				refiner{inside}.keep(r.values[column], func() *precise { return total(limb{count.number, 0, l.on(r).size(count)}) })
			})
		}
	}
	for _, finish := range totals {
		finish()
	}
	return r
}

// amongValuesOf writes out that a mean lies between the ends of its argument. Its domain would otherwise be that of the sum.
func (c compiler) amongValuesOf(argument, mean value) value {
	domain := c.domainOf(argument)
	if domain.Endless != 0 { // and so is the sum, which a cap would hide
		return mean
	}
	low, high := domain.Ends()
	low, _ = mean.encode(argument.decode(low))
	high, _ = mean.encode(argument.decode(high))
	mean.number, mean.grows = choose(isNull(mean.number), null, clamped(mean.number, low, high)), argument.grows
	return mean
}

// argumentOf returns a call's function, and its argument, which is NULL on the rows that FILTER leaves out.
func (c compiler) argumentOf(call *tree.Expr) (cohort.Function, value) {
	function, known := functions[call.Text]
	clauses, argument := clausesOf(call), value{always, whole}
	switch {
	case !known || clauses.Distinct && function == cohort.Sum:
		syntax.Refuse(syntax.Unsupported, call.Offset, "this cannot be taken of one patient's rows: use COUNT, COUNT(DISTINCT ...), SUM, AVG, MIN, MAX, BOOL_OR or BOOL_AND, "+
			"or over a window also ROW_NUMBER, RANK, DENSE_RANK, LAG, LEAD, FIRST_VALUE or LAST_VALUE")
	case len(call.Args) == 0:
	case function == cohort.Min || function == cohort.Max:
		argument = c.ordered(call.Args[0])
	default:
		argument = c.kept(call.Args[0])
	}
	if clauses.Distinct && function == cohort.Count {
		function, argument = cohort.CountDistinct, c.told(argument)
	}
	c.noteUndeclared(call)
	passes := c.test(clauses.Filter)
	filter := func(e *cohort.Expr) *cohort.Expr { return choose(passes, e, null) }
	passing := value{filter(argument.number), argument.encoding}
	c.carry(argument, passing, filter)
	return function, passing
}
