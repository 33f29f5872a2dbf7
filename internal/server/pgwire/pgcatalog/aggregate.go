package pgcatalog

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

type aggregate struct {
	slot int
	// inputs are its arguments, and then the terms of its order.
	inputs     []formula
	order      []syntax.Order
	filter     []formula
	isDistinct bool
	of         func(rows [][]expr.Value) expr.Value
}

// A window numbers rows. The terms of its order follow those of its partition.
type window struct {
	slot, partition int
	function        string
	terms           []formula
	order           []syntax.Order
}

var aggregateNames = []string{"count", "sum", "min", "max", "bool_and", "every", "bool_or", "array_agg", "string_agg"}

// stage returns the column that holds the result of an aggregate or a window.
func (m *machine) stage(call *syntax.Expr, in *scope) *name {
	clauses := new(syntax.Clauses)
	if call.Clauses != nil {
		clauses = call.Clauses
	}
	if in.stages == nil {
		syntax.Refuse(syntax.Misplaced, call.Offset, "%s cannot stand here: put it in a subquery", call.Text)
	}
	if clauses.Over != nil && !clauses.Over.OfGroup {
		return m.window(call, in)
	}
	ofRows, a := &scope{parent: in.parent, names: in.names}, aggregate{slot: m.newSlot(), isDistinct: clauses.Distinct}
	if clauses.Star {
		a.inputs = []formula{{node: variable(anySlot, pgtype.Int4OID)}}
	}
	a.inputs = append(a.inputs, m.compileAll(call.Args, ofRows)...)
	if !slices.Contains(aggregateNames, call.Text) || len(a.inputs) != 1+strings.Count(call.Text, "string_agg") {
		refuseCall(call)
	}
	if first := a.inputs[0]; isOpaque(first.kind) && call.Text != "count" && (call.Text != "array_agg" || elementOf(first.kind) != 0 || a.isDistinct) {
		a.inputs[0].node = m.bind(m.refusing(first, first.kind, call.Offset)).node
	}
	if clauses.Filter != nil {
		a.filter = []formula{m.compileAs(clauses.Filter, ofRows, pgtype.BoolOID)}
	}
	if clauses.Over != nil {
		a.order = clauses.Over.Order
	}
	for _, term := range a.order {
		a.inputs = append(a.inputs, m.ordered(m.compile(term.Expr, ofRows)))
	}
	result := &name{slot: a.slot}
	result.Type, a.of = m.fold(call.Text, a.inputs[0])
	in.stages.aggregates = append(in.stages.aggregates, a)
	return result
}

// fold returns the type of an aggregate of a formula, and what computes it from its arguments.
func (m *machine) fold(function string, argument formula) (uint32, func([][]expr.Value) expr.Value) {
	kind := known(argument.kind)
	if function == "array_agg" {
		return arrayOf(kind), func(rows [][]expr.Value) expr.Value {
			if len(rows) == 0 {
				return expr.Null
			}
			return m.array(firstColumn(rows), kind)
		}
	}
	none, add := expr.Null, func(so expr.Value, row []expr.Value) expr.Value {
		if (expr.Compare(row[0], so) > 0) == (function == "max" || function == "bool_or") {
			return row[0]
		}
		return so
	}
	switch function {
	case "count":
		kind, none, add = pgtype.Int8OID, expr.Whole(0), func(so expr.Value, _ []expr.Value) expr.Value { return expr.Whole(so.Int() + 1) }
	case "sum":
		if expr.Number(argument.node).Type == expr.Integer {
			kind = pgtype.Int8OID
		}
		add = func(so expr.Value, row []expr.Value) expr.Value { return expr.Add(so, row[0]) }
	case "string_agg":
		expr.Coerce(argument.node, expr.Text)
		kind, add = pgtype.TextOID, func(so expr.Value, row []expr.Value) expr.Value {
			return m.join([]string{so.Text(), row[0].Text()}, row[1].Text())
		}
	}
	return kind, func(rows [][]expr.Value) expr.Value {
		result := none
		for _, row := range rows {
			if result.IsNull() {
				result = row[0]
			} else if !row[0].IsNull() {
				result = add(result, row)
			}
		}
		return result
	}
}

func firstColumn(rows [][]expr.Value) (values []expr.Value) {
	for _, row := range rows {
		values = append(values, row[0])
	}
	return values
}

// grouped returns the first row of each group that passes HAVING, with the group's aggregates. Rows hold the values of some slots.
func (m *machine) grouped(rows [][]expr.Value, slots []int, keys []formula, aggregates []aggregate, having []formula) (result [][]expr.Value) {
	var groups [][][]expr.Value
	positions := map[string]int{}
	if keys == nil {
		groups, positions[""] = append(groups, nil), 0
	}
	for _, row := range rows {
		m.restore(slots, row)
		key := keyOf(m.keep(m.values(keys)))
		if _, isKnown := positions[key]; !isKnown {
			positions[key], groups = len(groups), append(groups, nil)
		}
		groups[positions[key]] = append(groups[positions[key]], row)
	}
	for _, group := range groups {
		totals := make([]expr.Value, len(aggregates))
		for i, a := range aggregates {
			totals[i] = m.total(a, group, slots)
		}
		m.restore(slots, append(group, make([]expr.Value, len(slots)))[0])
		for i, a := range aggregates {
			m.slots[a.slot] = totals[i]
		}
		if m.allHold(having) {
			result = append(result, m.save(slots))
		}
	}
	return result
}

func (m *machine) total(a aggregate, group [][]expr.Value, slots []int) expr.Value {
	var inputs [][]expr.Value
	for _, row := range group {
		if m.restore(slots, row); m.allHold(a.filter) {
			inputs = append(inputs, m.keep(m.values(a.inputs)))
		}
	}
	arguments := len(a.inputs) - len(a.order)
	if a.isDistinct {
		inputs = distinct(inputs, 0, arguments)
		m.sort(inputs, 0, []syntax.Order{{}})
	}
	m.sort(inputs, arguments, a.order)
	return a.of(inputs)
}

func (m *machine) window(call *syntax.Expr, in *scope) *name {
	if !slices.Contains([]string{"row_number", "rank", "dense_rank"}, call.Text) {
		syntax.Refuse(syntax.Unsupported, call.Offset, "the window functions of the catalog are row_number, rank and dense_rank: use one, or a subquery")
	}
	w := window{slot: m.newSlot(), partition: len(call.Over.Partition), function: call.Text, terms: m.compileAll(call.Over.Partition, in)}
	w.order = append(make([]syntax.Order, w.partition), call.Over.Order...)
	for _, term := range call.Over.Order {
		w.terms = append(w.terms, m.ordered(m.compile(term.Expr, in)))
	}
	in.stages.windows = append(in.stages.windows, w)
	return &name{Column: Column{Type: pgtype.Int8OID}, slot: w.slot}
}

// number writes a window's results into rows that hold the values of some slots.
func (m *machine) number(rows [][]expr.Value, slots []int, w window) {
	sorted := make([][]expr.Value, len(rows)) // the place of a row, and its terms
	for i, row := range rows {
		m.restore(slots, row)
		sorted[i] = m.keep(append([]expr.Value{expr.Whole(int64(i))}, m.values(w.terms)...))
	}
	m.sort(sorted, 1, w.order)
	column, first, number := slices.Index(slots, w.slot), 0, 0
	for i, row := range sorted {
		switch {
		case i == 0 || !slices.Equal(row[1:1+w.partition], sorted[i-1][1:1+w.partition]):
			first, number = i, 1
		case w.function != "row_number" && slices.Equal(row[1:], sorted[i-1][1:]):
		case w.function == "dense_rank":
			number++
		default:
			number = i - first + 1
		}
		rows[row[0].Int()][column] = expr.Whole(int64(number))
	}
}
