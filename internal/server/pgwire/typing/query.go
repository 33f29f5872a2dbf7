package typing

import (
	"slices"
	"strconv"
	"strings"

	"ration/internal/query/syntax"
)

// mostColumns is PostgreSQL's limit on a result. It bounds the work, since each star can double a list.
const mostColumns = 1664

// scope holds what names can mean.
type scope struct {
	columns []Column // as a star lists them
	tables  []table
	outer   *scope
}

type table struct {
	alias   string
	columns []Column
}

// of returns the columns of the table that has an alias, or all of them for an empty one.
func (s *scope) of(alias string) []Column {
	if alias == "" {
		return s.columns
	}
	if i := slices.IndexFunc(s.tables, func(t table) bool { return strings.EqualFold(t.alias, alias) }); i >= 0 {
		return s.tables[i].columns
	}
	return nil
}

func (s *scope) find(name *syntax.Expr) Column {
	for ; s != nil; s = s.outer {
		for _, c := range s.of(name.Table) {
			if strings.EqualFold(c.Name, name.Text) {
				return c
			}
		}
	}
	return Column{}
}

// query returns a query's columns. One that is a bare parameter has no type yet.
func (t *typer) query(q *syntax.Select, outer *scope) (columns []Column) {
	for _, common := range q.With {
		t.commons[common] = renamed(t.subquery(common.Query, outer), common.Columns)
	}
	in := &scope{outer: outer}
	switch {
	case q.Combination != nil:
		columns = t.stacked(t.query(q.Combination.Left, outer), t.query(q.Combination.Right, outer))
	case q.Values != nil:
		rows := make([][]Column, len(q.Values))
		for i, row := range q.Values {
			for _, v := range t.values(row, in) {
				rows[i] = append(rows[i], Column{"column" + strconv.Itoa(len(rows[i])+1), v.kind, t.datesOf(v.Expr), v.Expr})
			}
		}
		columns = t.stacked(rows...)
	case q.From != nil:
		in = t.from(q.From, outer)
	}
	for _, item := range q.Items {
		if item.Expr.Kind != syntax.Star {
			columns = append(columns, Column{item.Name, t.value(item.Expr, in).kind, t.datesOf(item.Expr), item.Expr})
		} else if len(columns) < mostColumns {
			columns = append(columns, in.of(item.Expr.Table)...)
		}
	}
	t.condition(q.Where, in)
	t.condition(q.Having, in)
	in.columns = slices.Concat(in.columns, columns)
	for _, order := range q.OrderBy {
		t.value(order.Expr, in)
	}
	t.values(slices.Concat(q.GroupBy, q.DistinctOn), in)
	return columns
}

// subquery is query, for one whose columns are read by another.
func (t *typer) subquery(q *syntax.Select, outer *scope) []Column {
	return t.stacked(t.query(q, outer))
}

// stacked returns the columns of several rows or queries that stand below each other.
func (t *typer) stacked(rows ...[]Column) (columns []Column) {
	for i, first := range rows[0] {
		var values []value
		var dates Dates
		for _, row := range rows {
			if i >= len(row) {
				break
			}
			values, dates = append(values, value{row[i].value, row[i].Type}), dates.Or(row[i].Dates)
		}
		columns = append(columns, Column{Name: first.Name, Type: t.unify(values...), Dates: dates})
	}
	return columns
}

func renamed(columns []Column, names []string) []Column {
	columns = slices.Clone(columns)
	for i := range min(len(columns), len(names)) {
		columns[i].Name = names[i]
	}
	return columns
}

func (t *typer) from(source *syntax.FromItem, outer *scope) *scope {
	in := &scope{outer: outer}
	switch {
	case source.Join != "":
		in = t.join(source, outer)
	case source.Common != nil:
		in.columns = t.commons[source.Common]
	case source.Query != nil:
		in.columns = t.subquery(source.Query, outer)
	case source.Call != nil:
		in.columns = []Column{{Name: source.Alias, Type: t.value(source.Call, in).kind}}
	default:
		in.columns = t.columnsOf(source.Table)
	}
	if source.Alias != "" {
		in.columns = renamed(in.columns, source.Columns)
		in.tables = []table{{source.Alias, in.columns}}
	}
	return in
}

func (t *typer) join(source *syntax.FromItem, outer *scope) *scope {
	left, seen := t.from(source.Left, outer), outer
	if source.Right.Lateral || source.Right.Call != nil {
		seen = left
	}
	right := t.from(source.Right, seen)
	merged, shared := map[string]Column{}, slices.Clone(source.Using)
	for _, c := range right.columns {
		merged[c.Name] = c
	}
	for _, c := range left.columns {
		if other, ok := merged[c.Name]; ok {
			merged[c.Name] = Column{Name: c.Name, Type: widest(text, value{kind: c.Type}, value{kind: other.Type}), Dates: c.Dates.Or(other.Dates)}
			if source.Natural {
				shared = append(shared, c.Name)
			}
		}
	}
	in, isShared := &scope{tables: append(left.tables, right.tables...), outer: outer}, map[string]bool{}
	for _, name := range shared {
		in.columns, isShared[name] = append(in.columns, merged[name]), true
	}
	for _, c := range slices.Concat(left.columns, right.columns) {
		if !isShared[c.Name] && len(in.columns) < mostColumns {
			in.columns = append(in.columns, c)
		}
	}
	t.condition(source.On, in)
	return in
}
