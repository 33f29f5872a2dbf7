package tree

import (
	"slices"
	"strconv"

	"ration/internal/query/syntax"
)

// selectBinder is one SELECT while it is bound. Its expressions first read the rows of FROM. Each later
// step puts an operator on top of Input, and makes them read that operator's columns instead.
type selectBinder struct {
	*binder
	Result
	scope *scope

	keys, having, distinctOn []*Expr
	order                    []syntax.Order

	// subqueries are the joins that expressions need, and that lack their left input yet.
	subqueries []*Relation
	// choices are those that wait for GROUP BY. See deferChoices.
	choices []*Relation
	// inKeys has the value of each subquery in GROUP BY, so that it is the same where the query repeats it.
	inKeys      []boundSubquery
	bindingKeys bool
}

func (b *binder) plainSelect(s *syntax.Select, outer *scope) *Result {
	k := b.newBlock(s, outer)
	k.addWindowsOfGroups()
	if calls := k.aggregateCalls(); calls != nil || s.GroupBy != nil || s.Sets != nil || s.Having != nil {
		k.group(s, outer, calls)
	}
	k.subqueries = append(k.subqueries, k.choices...)
	k.attachSubqueries()
	k.Input = b.filter(k.Input, k.having...)
	k.addWindows()
	if s.Distinct {
		k.distinct()
	} else if s.DistinctOn != nil {
		k.keepFirst()
	}
	return &Result{b.top(k.Input, nil, k.order, s.Limit, s.Skip), k.Items}
}

// newBlock binds FROM and WHERE, and resolves the names in the other clauses.
func (b *binder) newBlock(s *syntax.Select, outer *scope) *selectBinder {
	k := &selectBinder{binder: b}
	k.Input, k.scope = b.source(s.From, outer, outer)
	if s.Sets != nil { // a set makes one name NULL, and not another that happens to have the same expression
		k.Input = b.materialize(k.Input, k.scope, func(*Expr) bool { return false })
	}
	where := k.deferChoices(k.conditions(s.Where, "WHERE"))
	k.attachSubqueries()
	k.Input = b.filter(k.Input, where...)

	if s.Sets != nil {
		k.scope.markInSets(true)
		defer k.scope.markInSets(false)
	}

	// The keys come before the items that they may name, so an item is resolved at its first use.
	var resolved []bool
	for _, item := range s.Items {
		if item.Expr.Kind != syntax.Star {
			k.Items, resolved = append(k.Items, item), append(resolved, false)
			continue
		}
		columns := k.scope.own(item.Expr)
		if columns == nil {
			syntax.Refuse(syntax.UnknownColumn, item.Expr.Offset, "FROM has no table for this *: name one that is there")
		}
		for _, column := range columns {
			k.Items, resolved = append(k.Items, syntax.Item{Expr: b.useAt(column.Expr, item.Expr.Offset), Name: column.Name}), append(resolved, true)
		}
	}
	item := func(i int) *Expr {
		if !resolved[i] {
			k.Items[i].Expr, resolved[i] = k.resolve(k.Items[i].Expr, anyValue), true
		}
		return k.Items[i].Expr
	}
	k.bindingKeys = true
	for _, e := range s.GroupBy {
		// Here, unlike in ORDER BY, a column hides an alias.
		isColumn := e.Kind == syntax.Column && slices.ContainsFunc(k.scope.columns, func(column syntax.Item) bool { return column.Name == e.Text })
		if i := k.itemNamed(e); i >= 0 && !isColumn {
			e = b.use(item(i))
		} else {
			e = k.resolve(e, anyValue)
		}
		refuseAggregates(e, "GROUP BY")
		k.keys = append(k.keys, e)
	}
	k.bindingKeys = false
	for i := range k.Items {
		item(i)
	}
	if s.Having != nil {
		k.having = []*Expr{k.resolve(s.Having, whetherTrue)}
		refuseWindows(k.having[0], "HAVING")
	}
	for _, e := range s.DistinctOn {
		k.distinctOn = append(k.distinctOn, k.term(e))
	}
	k.bindOrder(s)
	k.referToWindows(s)
	return k
}

// markInSets is for a scope all of whose names stand for columns.
func (s *scope) markInSets(inSets bool) {
	for _, table := range append([]namedTable{{columns: s.columns}}, s.tables...) {
		for _, item := range table.columns {
			ColumnOf(item.Expr).inSets = inSets
		}
	}
}

// itemNamed returns the index of the item that a term names by its position or alias, or -1.
func (k *selectBinder) itemNamed(e *Expr) int {
	k.spend(e.Offset, (len(k.Items)+len(k.scope.columns))/8)
	if e.Kind != syntax.Number {
		return slices.IndexFunc(k.Items, func(item syntax.Item) bool { return e.Kind == syntax.Column && e.Table == "" && item.Name == e.Text })
	}
	return ItemAt(e, len(k.Items))
}

// ItemAt returns the index of the item that a number in GROUP BY or ORDER BY stands for.
func ItemAt(number *Expr, items int) int {
	position, err := strconv.Atoi(number.Text)
	if err != nil || position < 1 || position > items {
		syntax.Refuse(syntax.UnknownColumn, number.Offset, "no column has this position: give one from 1 to %d", items)
	}
	return position - 1
}

// term resolves a term of ORDER BY or DISTINCT ON.
func (k *selectBinder) term(e *Expr) *Expr {
	switch i := k.itemNamed(e); {
	case i < 0:
		return k.resolve(e, anyValue)
	case e.Kind == syntax.Column:
		return k.use(k.named(k.Items, e.Text, e.Offset))
	default:
		return k.use(k.Items[i].Expr)
	}
}

func (k *selectBinder) bindOrder(s *syntax.Select) {
	for _, term := range s.OrderBy {
		term.Expr = k.term(term.Expr)
		k.order = append(k.order, term)
	}
}

// conditions resolves a clause that filters rows, which may be nil.
func (k *selectBinder) conditions(e *Expr, clause string) []*Expr {
	if e == nil {
		return nil
	}
	e = k.resolve(e, whetherTrue)
	refuseAggregates(e, clause)
	return conjuncts(e)
}

// rewrite changes each expression that is evaluated after GROUP BY.
func (k *selectBinder) rewrite(replace func(*Expr) *Expr) {
	for i := range k.Items {
		k.Items[i].Expr = k.Items[i].Expr.Rewrite(replace)
	}
	for i := range k.order {
		k.order[i].Expr = k.order[i].Expr.Rewrite(replace)
	}
	for _, list := range [][]*Expr{k.having, k.distinctOn} {
		for i := range list {
			list[i] = list[i].Rewrite(replace)
		}
	}
}

// addWindowsOfGroups applies the windows that stand inside aggregates: see syntax.Window.
func (k *selectBinder) addWindowsOfGroups() {
	k.rewrite(func(e *Expr) *Expr {
		if !isWindow(e) || !e.Over.OfGroup {
			return nil
		}
		for _, part := range e.Parts() {
			refuseAggregates(part, "another aggregate")
		}
		own, window := *e, *e.Over
		window.Partition, window.OfGroup, own.Clauses = k.keys, false, &syntax.Clauses{Over: &window}
		k.attachThoseRead([]*Expr{&own})
		k.Input = k.relation(Window, e.Offset, k.Input)
		return k.define(k.Input, e.Text, &own)
	})
}

func (k *selectBinder) addWindows() {
	var calls []*Expr
	k.rewrite(func(e *Expr) *Expr {
		if !isWindow(e) {
			return nil
		}
		if calls == nil {
			k.Input = k.relation(Window, e.Offset, k.Input)
		}
		if i := k.indexOf(calls, e); i >= 0 {
			return k.Input.Columns[i].At(e.Offset)
		}
		for _, part := range e.Parts() {
			refuseWindows(part, "another window")
		}
		calls = append(calls, e)
		return k.define(k.Input, e.Text, e)
	})
}

// distinct applies SELECT DISTINCT.
func (k *selectBinder) distinct() {
	selected := k.expressions()
	group := k.newGroup(k.Input, selected, nil)
	k.rewrite(k.reading(k.Input, selected, group.expressions(), "with SELECT DISTINCT, only selected columns can stand in ORDER BY: select this one too"))
	k.Input = group.Input
}

// keepFirst applies DISTINCT ON.
func (k *selectBinder) keepFirst() {
	var within []syntax.Order
	unsorted := slices.Clone(k.distinctOn)
	for _, term := range k.order {
		if k.indexOf(k.distinctOn, term.Expr) >= 0 {
			unsorted = slices.DeleteFunc(unsorted, func(e *Expr) bool { return Same(e, term.Expr) })
			continue
		}
		if within = append(within, term); len(unsorted) > 0 {
			syntax.Refuse(syntax.BadSyntax, term.Expr.Offset, "ORDER BY must start with the terms of DISTINCT ON: put those first")
		}
	}
	k.Input = k.top(k.Input, k.distinctOn, within, 1, 0)
}

func (r *Result) expressions() (list []*Expr) {
	for _, item := range r.Items {
		list = append(list, item.Expr)
	}
	return list
}
