package pgcatalog

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A scope has the names that an expression can read.
type scope struct {
	parent *scope
	names  []name
	// stages is nil where no aggregate, window or set of rows may stand.
	stages *stages
}

// stages are what a SELECT computes between its FROM and its items.
type stages struct {
	aggregates []aggregate
	windows    []window
	sets       []set
}

// A set is a call among the items that gives several rows.
type set struct {
	slot   int
	values func() []expr.Value
}

// at returns an expression that needs no resolving.
func (n *name) at(offset int) *syntax.Expr {
	return &syntax.Expr{Kind: syntax.Column, Offset: offset, Text: n.Name, Bound: *n}
}

func findIn(names []name, table, column string, offset int) (found *name) {
	for i, n := range names {
		if n.Name != column || table != n.table && (table != "" || n.needsTable) {
			continue
		} else if found != nil {
			syntax.Refuse(syntax.AmbiguousName, offset, "several tables have a column %.80q: write its table before it", column)
		}
		found = &names[i]
	}
	return found
}

// find returns nil for an unknown column.
func (s *scope) find(e *syntax.Expr) *name {
	if bound, ok := e.Bound.(name); ok {
		return &bound
	}
	for ; s != nil; s = s.parent {
		if found := findIn(s.names, e.Table, e.Text, e.Offset); found != nil {
			return found
		}
	}
	return nil
}

func (m *machine) query(q *syntax.Select, outer *scope) relation {
	if q.Items != nil {
		return m.selection(q, outer)
	}
	var arms []relation
	if c := q.Combination; c != nil {
		arms = []relation{m.query(c.Left, outer), m.query(c.Right, outer)}
	}
	for _, row := range q.Values {
		arm := &syntax.Select{Limit: syntax.NoLimit}
		for i, e := range row {
			arm.Items = append(arm.Items, syntax.Item{Expr: e, Name: "column" + strconv.Itoa(i+1)})
		}
		arms = append(arms, m.selection(arm, outer))
	}
	// The rest is a SELECT * of the combined rows.
	combined, in, all := m.combine(arms, q.Combination), &scope{parent: outer}, *q
	rows := &source{rows: combined.rows}
	for _, c := range combined.columns {
		rows.slots = append(rows.slots, m.newSlot())
		in.names = append(in.names, name{Column: c, slot: len(m.slots) - 1})
	}
	all.Items = []syntax.Item{{Expr: &syntax.Expr{Kind: syntax.Star}}}
	return m.selectFrom(&all, &from{sources: []*source{rows}}, in)
}

// combine takes a nil Combination for UNION ALL.
func (m *machine) combine(arms []relation, c *syntax.Combination) relation {
	columns := slices.Clone(arms[0].columns)
	for _, arm := range arms[1:] {
		if len(arm.columns) != len(columns) {
			syntax.Refuse(syntax.BadSyntax, syntax.Nowhere, "the parts of a UNION or of VALUES need the same number of columns")
		}
		for i, other := range arm.columns {
			if common := expr.Common(variable(0, columns[i].Type), variable(0, other.Type)).Type; columns[i].Type == untyped || common != classOf(columns[i].Type) {
				columns[i].Type = other.Type
			}
		}
	}
	return relation{columns, func() (rows [][]expr.Value) {
		inRight := map[string]bool{}
		for i, arm := range arms {
			for _, row := range arm.rows() {
				row = m.keep(slices.Clone(row))
				for j, v := range row {
					if arm.columns[j].Type == untyped && !v.IsNull() {
						row[j] = m.read(v.Text(), columns[j].Type)
					}
				}
				if i == 0 || c == nil || c.Operator == "union" {
					rows = append(rows, row)
				} else if inRight[keyOf(row)] = true; c.All {
					syntax.Refuse(syntax.Unsupported, c.Offset, "only UNION takes ALL: leave it out")
				}
			}
		}
		if c == nil || c.All {
			return rows
		}
		return slices.DeleteFunc(distinct(rows, 0, len(columns)), func(row []expr.Value) bool { return inRight[keyOf(row)] != (c.Operator == "intersect") })
	}}
}

// distinct keeps the first of the rows that agree in a run of columns.
func distinct(rows [][]expr.Value, first, end int) [][]expr.Value {
	met := map[string]bool{}
	return slices.DeleteFunc(rows, func(row []expr.Value) bool {
		key := keyOf(row[first:end])
		isRepeat := met[key]
		met[key] = true
		return isRepeat
	})
}

func (m *machine) selection(q *syntax.Select, outer *scope) relation {
	f, in := new(from), &scope{parent: outer}
	if q.From != nil {
		m.addTo(f, q.From, in)
	}
	f.conditions = append(f.conditions, m.conditions(q.Where, in)...)
	return m.selectFrom(q, f, in)
}

// selectFrom compiles all of a SELECT but its FROM and WHERE.
func (m *machine) selectFrom(q *syntax.Select, f *from, in *scope) (r relation) {
	if q.Sets != nil {
		syntax.Refuse(syntax.Unsupported, q.GroupBy[0].Offset, "the catalog takes no grouping sets: write a UNION ALL")
	}
	items, firstRead, later := expandStars(q.Items, in), len(m.reads), &scope{in.parent, in.names, new(stages)}
	var shown, keys, having []formula // shown has the items, and then the terms of ORDER BY and of DISTINCT ON
	for _, item := range items {
		shown = append(shown, m.compile(item.Expr, later))
		r.columns = append(r.columns, Column{Name: item.Name, Type: shown[len(shown)-1].kind})
	}
	terms := slices.Clone(q.DistinctOn)
	for i, order := range q.OrderBy {
		terms = slices.Insert(terms, i, order.Expr)
	}
	for _, e := range terms {
		if at := itemMeant(e, items); at >= 0 {
			shown = append(shown, m.ordered(shown[at]))
		} else {
			shown = append(shown, m.ordered(m.compile(e, later)))
		}
	}
	for _, e := range q.GroupBy {
		if at := itemMeant(e, items); at >= 0 && (e.Kind != syntax.Column || findIn(in.names, "", e.Text, e.Offset) == nil) {
			e = items[at].Expr
		}
		keys = append(keys, m.compile(e, in))
	}
	if q.Having != nil {
		having = append(having, m.compileAs(q.Having, later, pgtype.BoolOID))
	}
	read, stages := slices.Compact(slices.Sorted(slices.Values(m.reads[firstRead:]))), later.stages
	slots := append(slices.DeleteFunc(f.slots(), func(slot int) bool { _, found := slices.BinarySearch(read, slot); return !found }), stages.slots()...)
	each := m.loops(f)
	r.rows = func() (result [][]expr.Value) {
		var rows [][]expr.Value
		if each(func() { rows = append(rows, m.save(slots)) }); keys != nil || having != nil || stages.aggregates != nil {
			rows = m.grouped(rows, slots, keys, stages.aggregates, having)
		}
		for _, w := range stages.windows {
			m.number(rows, slots, w)
		}
		for _, row := range rows {
			m.restore(slots, row)
			m.forEachOfSets(stages.sets, func() { result = append(result, m.keep(m.values(shown))) })
		}
		return m.arranged(result, q, len(items))
	}
	return r
}

func (s *stages) slots() (slots []int) {
	for _, a := range s.aggregates {
		slots = append(slots, a.slot)
	}
	for _, w := range s.windows {
		slots = append(slots, w.slot)
	}
	return slots
}

func expandStars(written []syntax.Item, in *scope) (items []syntax.Item) {
	for _, item := range written {
		if item.Expr.Kind != syntax.Star {
			items = append(items, item)
			continue
		}
		before, table := len(items), item.Expr.Table
		for _, n := range in.names {
			if table == "" && !n.isHidden || table != "" && table == n.table && (!n.isHidden || n.needsTable) {
				items = append(items, syntax.Item{Expr: n.at(item.Expr.Offset), Name: n.Name})
			}
		}
		if len(items) == before {
			syntax.Refuse(syntax.UnknownColumn, item.Expr.Offset, "this stands for no column: name its table in FROM")
		}
	}
	return items
}

// itemMeant returns the item that a term names by its heading or its position, or -1.
func itemMeant(e *syntax.Expr, items []syntax.Item) int {
	if position, err := strconv.Atoi(e.Text); e.Kind == syntax.Number && err == nil {
		if position < 1 || position > len(items) {
			syntax.Refuse(syntax.UnknownColumn, e.Offset, "give a position from 1 to %d", len(items))
		}
		return position - 1
	}
	return slices.IndexFunc(items, func(item syntax.Item) bool { return e.Kind == syntax.Column && e.Table == "" && e.Text == item.Name })
}

// forEachOfSets steps through some sets side by side, until the longest ends. With none, it visits once.
func (m *machine) forEachOfSets(sets []set, visit func()) {
	lists, longest := make([][]expr.Value, len(sets)), 1-min(len(sets), 1)
	for i, s := range sets {
		lists[i] = s.values()
		longest = max(longest, len(lists[i]))
	}
	for at := range longest {
		for i, s := range sets {
			if m.slots[s.slot] = expr.Null; at < len(lists[i]) {
				m.slots[s.slot] = lists[i][at]
			}
		}
		visit()
	}
}

// arranged sorts and cuts rows that have the terms of ORDER BY and of DISTINCT ON after their items.
func (m *machine) arranged(rows [][]expr.Value, q *syntax.Select, items int) [][]expr.Value {
	m.sort(rows, items, q.OrderBy)
	if first := items + len(q.OrderBy); q.DistinctOn != nil {
		rows = distinct(rows, first, first+len(q.DistinctOn))
	} else if q.Distinct {
		rows = distinct(rows, 0, items)
	}
	rows = rows[min(q.Skip, len(rows)):]
	rows = rows[:min(q.Limit, len(rows))]
	for i := range rows {
		rows[i] = rows[i][:items]
	}
	return rows
}

// sort orders rows by their columns from the first on.
func (m *machine) sort(rows [][]expr.Value, first int, order []syntax.Order) {
	slices.SortStableFunc(rows, func(a, b []expr.Value) int {
		for i, term := range order {
			m.spend(2)
			if sign := expr.CompareInOrder(a[first+i], b[first+i], term.Descending, term.NullsFirst); sign != 0 {
				return sign
			}
		}
		return 0
	})
}
