package query

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// Dashboards fill a filter's menu with SELECT DISTINCT sex FROM visits, or with its GROUP BY. Which values occur is private, so
// such a query lists the declared ones, as any GROUP BY does. It reads them as a lookup, and is free.

const declaredNote = "These are the declared values, whether or not any row has them."

// valueList is a query for the values of one category or boolean.
type valueList struct {
	table  *schema.Schema
	column *schema.Column
	// where has the conditions on that column. Those on the day are left out, since the list is the same on all days.
	where []*syntax.Expr
}

// asValueList returns nil for any other statement.
func (s *Statement) asValueList(dataset *schema.Dataset) *valueList {
	q := s.tree
	if q.From == nil || q.From.Table == "" || q.From.Columns != nil || len(q.Tables) != 1 || !q.Distinct && q.GroupBy == nil || q.Having != nil || q.Sets != nil || q.DistinctOn != nil {
		return nil
	}
	list := &valueList{table: dataset.Table(q.From.Table)}
	if list.table == nil {
		return nil
	}
	terms := slices.Concat(q.GroupBy, tree.SortKeys(q.OrderBy))
	terms = slices.DeleteFunc(terms, func(e *syntax.Expr) bool { return itemNamed(q, e) != nil && list.table.Index(e.Text) < 0 })
	for _, item := range q.Items {
		terms = append(terms, item.Expr)
	}
	name, isOne := onlyColumnOf(terms...)
	if at := list.table.Index(name); isOne && at >= 0 {
		list.column = &list.table.Columns[at]
	}
	if list.column == nil || list.column.Type != schema.Category && list.column.Type != schema.Boolean {
		return nil
	}
	for conditions := []*syntax.Expr{q.Where}; len(conditions) > 0 && q.Where != nil; conditions = conditions[1:] {
		switch read, isOne := onlyColumnOf(conditions[0]); {
		case isOne && (read == name || read == ""):
			list.where = append(list.where, conditions[0])
		case isOne && read == list.table.Day.Column:
		case conditions[0].Kind == syntax.Operator && conditions[0].Text == "and":
			conditions = append(conditions, conditions[0].Args...)
		default:
			return nil
		}
	}
	return list
}

// onlyColumnOf returns the column that some expressions read, if any. It fails if they read several, or more than one row.
func onlyColumnOf(terms ...*syntax.Expr) (name string, ok bool) {
	met := map[*syntax.Expr]bool{}
	for i := 0; i < len(terms); i++ {
		switch e := terms[i]; {
		case met[e]: // parts are shared
		case e.Kind == syntax.Star || e.Clauses != nil || tree.IsAggregate(e) || e.Kind == syntax.Column && name != "" && !strings.EqualFold(name, e.Text):
			return "", false
		case e.Kind == syntax.Column:
			name = strings.ToLower(e.Text)
		default:
			met[e], terms = true, append(terms, e.Args...)
		}
	}
	return name, true
}

// asLookup returns the query over a lookup of the values, with a dataset that has it.
func (l *valueList) asLookup(written *syntax.Select, dataset *schema.Dataset) (*syntax.Select, *schema.Dataset) {
	values := schema.LookupColumn{Name: l.column.Name, Type: schema.Text, Values: l.column.Values}
	if l.column.Type == schema.Boolean {
		values.Type, values.Values = schema.Boolean, []string{"false", "true"}
	}
	if l.column.Nullable {
		values.Values = append(slices.Clip(values.Values), "")
	}
	q, from, public := *written, *written.From, *dataset
	from.Table += " values" // which names nothing else
	q.From, q.Tables, q.Where = &from, []*syntax.FromItem{&from}, nil
	if l.where != nil {
		q.Where = tree.And(l.where...)
	}
	isPlain := func(e *syntax.Expr) bool { return e.Kind == syntax.Column || e.Kind == syntax.Number }
	if len(q.Items) == 1 && q.Items[0].Expr.Kind == syntax.Column && !slices.ContainsFunc(q.GroupBy, func(e *syntax.Expr) bool { return !isPlain(e) }) {
		q.Distinct, q.GroupBy = false, nil // the values differ already, and keep their order
	}
	public.Lookups = []*schema.Lookup{{Name: from.Table, Columns: []schema.LookupColumn{values}}}
	return &q, &public
}
