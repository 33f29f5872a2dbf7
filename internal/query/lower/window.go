package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// sorted returns a Window or a Top over r. Constants, such as the patient, divide and sort nothing.
func (l *lowering) sorted(op cohort.Operator, r rows, partition []*tree.Expr, order []syntax.Order) rows {
	c, node := l.on(r), &cohort.Node{Op: op}
	if r.correlated {
		for _, column := range l.outer.columns {
			partition = append(slices.Clip(partition), column.At(0))
		}
	}
	for _, key := range partition {
		if number := c.told(c.kept(key)).number; number.Kind != cohort.Constant {
			node.Values = append(node.Values, number)
		}
	}
	for _, term := range order {
		// DISTINCT ON (visit_id) must start its ORDER BY with that ID, which then sorts nothing either.
		if slices.ContainsFunc(partition, func(key *tree.Expr) bool { return expr.Equal(l.bind(key), l.bind(term.Expr)) }) {
			continue
		}
		if number := c.told(c.ordered(term.Expr)).number; number.Kind != cohort.Constant {
			node.Order = append(node.Order, cohort.Sort{Value: number, Descending: term.Descending, NullsLast: !term.NullsFirst})
		}
	}
	return r.under(node)
}

func (l *lowering) top(relation *tree.Relation, above need) rows {
	above.distinct = relation.Limit == 1 && relation.Skip == 0
	r := l.input(relation.Inputs[0], above, slices.Concat(relation.Partition, tree.SortKeys(relation.Order))...)
	r = l.partitioned(relation, r, relation.Partition)
	skip, limit := min(relation.Skip, cohort.Unbounded), min(relation.Limit, cohort.Unbounded)
	if skip == 0 && limit > 0 {
		r = l.sorted(cohort.Top, r, relation.Partition, relation.Order)
		r.node.Count = limit
		return r
	}
	numbered := l.sorted(cohort.Window, r, relation.Partition, relation.Order)
	numbered.node.Aggregates = []cohort.Aggregate{{Function: cohort.RowNumber}}
	place := minus(cohort.At(l.width(r)), cohort.Number(int64(skip)))
	return filtered(numbered, all(cohort.Apply(cohort.Less, never, place), cohort.Apply(cohort.AtMost, place, cohort.Number(int64(limit)))))
}

func (l *lowering) window(relation *tree.Relation, above need) rows {
	calls := above.among(relation.Columns)
	above.distinct = false
	r := l.input(relation.Inputs[0], above, definitions(calls)...)
	// Each call sorts anew, and breaks ties by all fields, the results of earlier calls too. A row number comes before those, so all see one order.
	if sensitive := slices.DeleteFunc(definitions(calls), func(call *tree.Expr) bool { return !tree.DependsOnTies(call) }); len(sensitive) > 1 && l.rules.Mends(expr.Sampler050) {
		r = l.sorted(cohort.Window, r, sensitive[0].Over.Partition, sensitive[0].Over.Order)
		r.node.Aggregates = []cohort.Aggregate{{Function: cohort.RowNumber}}
	}
	for _, column := range calls {
		call, over := column.Value, column.Value.Over
		r = l.partitioned(relation, r, over.Partition)
		place := func(n int) int { return min(max(n, -cohort.Unbounded), cohort.Unbounded) }
		frame := cohort.Frame{From: place(over.From), To: place(over.To), Peers: !over.Rows}
		from, to := l.distances(call)
		switch {
		case call.Text == "lag" || call.Text == "lead":
			r = l.neighbour(r, column)
		case frame.Peers && (from%syntax.Unbounded != 0 || to%syntax.Unbounded != 0) && functions[call.Text] < cohort.RowNumber:
			r = l.withinDistance(r, column, from, to)
		default:
			r = l.aggregated(l.sorted(cohort.Window, r, over.Partition, over.Order), l.width(r), l.on(r), []*tree.Column{column}, frame)
		}
	}
	return r
}

// distances returns the ends of a RANGE frame. Sampler 5 took a long one for unbounded, which holds only of a number of rows.
func (l *lowering) distances(call *tree.Expr) (from, to int) {
	end := func(place int) int {
		distance := max(place, -place)
		switch {
		case call.Over.Rows || distance < cohort.Unbounded || distance == syntax.Unbounded:
		case !l.rules.Mends(expr.Sampler070):
			return place / distance * syntax.Unbounded
		case distance == syntax.Unbounded-1: // to which the parser has cut it
			syntax.Refuse(syntax.Unsupported, call.Offset, "a RANGE reaches at most %d: divide the value in ORDER BY, or write UNBOUNDED", distance-1)
		}
		return place
	}
	return end(call.Over.From), end(call.Over.To)
}

// neighbour lowers LAG or LEAD, as the value in a frame of one row.
func (l *lowering) neighbour(r rows, column *tree.Column) rows {
	call, distance := column.Value, 1
	if len(call.Args) > 1 {
		const farthest = 1_000_000
		n := expr.Coerce(l.bind(call.Args[1]), expr.Integer)
		if n.Op != expr.Constant || n.Value.IsNull() {
			syntax.Refuse(syntax.Unsupported, n.Offset, "%s takes a constant number of rows, as in %[1]s(day, 2)", call.Text)
		}
		distance = int(min(max(n.Value.Int(), -farthest), farthest))
	}
	if call.Text == "lag" {
		distance = -distance
	}
	frame, first := cohort.Frame{From: distance, To: distance}, l.width(r)
	window := l.sorted(cohort.Window, r, call.Over.Partition, call.Over.Order)
	if len(call.Args) < 3 {
		return l.aggregated(window, first, l.on(r), []*tree.Column{column}, frame)
	}
	// The default is for a row with no neighbour, and not for a neighbour whose value is NULL.
	window.node.Aggregates = []cohort.Aggregate{{Function: cohort.Exists, Frame: frame}}
	window = l.aggregated(window, first, l.on(r), []*tree.Column{column}, frame)
	results := []value{window.values[column], l.on(window).compileAs(call.Args[2], column.Variable.Type)}
	if c := l.on(r); l.widensEnds && c.domainOf(c.kept(call.Args[0])).Null != bounding.DeclaredNull { // so it can cap an end
		results[0].number = cohort.Apply(cohort.Coalesce, results[0].number, undeclaredNull)
	}
	if l.bind(call.Args[0]).Type == expr.Untyped {
		results[0] = l.on(window).compileAs(call.Args[0], column.Variable.Type)
	}
	window.values[column] = l.on(window).oneOf(results, func(int) *cohort.Expr { return cohort.At(first) }, call.Offset)
	return window
}

// withinDistance lowers a frame such as RANGE BETWEEN 30 PRECEDING AND CURRENT ROW, by matching the rows with themselves.
func (l *lowering) withinDistance(r rows, column *tree.Column, from, to int) rows {
	call, over := column.Value, column.Value.Over
	if len(over.Order) != 1 || functions[call.Text] >= cohort.First || l.on(r).ordered(over.Order[0].Expr).texts != nil {
		syntax.Refuse(syntax.Unsupported, call.Offset, "a RANGE with a distance needs one date or number in ORDER BY, and COUNT, SUM, AVG, MIN or MAX")
	}
	width, row := l.width(r), l.analysis.Columns(r.node)
	other := compiler{l, l.beside(rows{node: r.node}, r), slices.Concat(row, row)}
	var tests []*cohort.Expr
	for _, number := range l.sorted(cohort.Window, r, over.Partition, nil).node.Values {
		tests = append(tests, cohort.Apply(cohort.Same, number, shifted(number, width)))
	}
	key := l.on(r).widened(l.on(r).ordered(over.Order[0].Expr))
	if over.Order[0].Descending {
		key.number = times(key.number, -1)
	}
	hasNull, absent := l.on(r).domainOf(key).Null != 0, isNull(key.number)
	if hasNull { // rows with NULL tie, farther from any value than a frame can reach
		far := int64(cohort.MaxValue / 2)
		if over.Order[0].NullsFirst {
			far = -far
		}
		key.number = cohort.Apply(cohort.Coalesce, key.number, cohort.Number(far))
	}
	at := func(distance int) *cohort.Expr {
		end := plus(key.number, cohort.Number(product(int64(distance), key.scale)))
		if hasNull && (from > 0 || to < 0) && l.rules.Mends(expr.Sampler050) { // no distance leads away from NULL
			return choose(absent, key.number, end)
		}
		return end
	}
	if from > -syntax.Unbounded {
		tests = append(tests, cohort.Apply(cohort.AtMost, at(from), shifted(key.number, width)))
	}
	if to < syntax.Unbounded {
		tests = append(tests, cohort.Apply(cohort.AtMost, shifted(key.number, width), at(to)))
	}
	attached := r.under(matching{right: r, test: all(tests...)}.node(cohort.Attach))
	return l.aggregated(attached, width, other, []*tree.Column{column}, cohort.Frame{})
}
