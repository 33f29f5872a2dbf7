package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// finish completes the Query from a simplified result over noisy ones.
func (sim *simplifier) finish(outer *Result, statement *syntax.Select) {
	readers := &pruner{simplifier: sim, read: map[*Column]bool{}}
	readers.note(outer.expressions()...)
	for field := range outer.Input.expressionFields() {
		readers.note(*field)
	}
	// An aggregate that stands in the query twice is paid for once, with the calls that either place reads.
	q, known, read := sim.query, map[string]*Aggregate{}, map[*syntax.Item]bool{}
	for r := range outer.Input.Walk {
		if r.Op != Noisy {
			continue
		}
		text := newPrinter().aggregate(r.Aggregate, false)
		if known[text] == nil {
			known[text], q.Aggregates = r.Aggregate, append(q.Aggregates, r.Aggregate)
		}
		r.Aggregate = known[text]
		for i, column := range r.Columns {
			if i < r.Keys || readers.read[column] {
				read[&r.Aggregate.Select.Items[i]] = true
			}
		}
	}
	if q.Aggregates == nil {
		syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "the answer would not depend on any aggregate: select one")
	}
	for _, a := range q.Aggregates {
		offset := a.Select.Items[0].Expr.Offset
		for i := range a.Select.Items {
			if item := &a.Select.Items[i]; !read[item] {
				item.Expr = null(offset)
			}
		}
		if !slices.ContainsFunc(a.Select.Items, func(item syntax.Item) bool { return IsAggregate(item.Expr) }) {
			refuseOccurring(offset)
		}
		a.Select.SQL, a.Select.Digest, a.Select.Statistic = statement.SQL, statement.Digest, statement.Statistic
		sim.simplifyAggregate(a)
	}
	if !sim.absorb(outer) {
		q.Outer = outer
	}
}

func refuseOccurring(offset int) {
	syntax.Refuse(syntax.RawRows, offset, "this would show which values occur in any patient's rows: add the patient to its columns, or use GROUP BY and test COUNT(*)")
}

// simplifyAggregate takes an Aggregate that has only its keys and calls, as its Items, to the form that its type describes.
func (sim *simplifier) simplifyAggregate(a *Aggregate) {
	rows := &Result{a.Input, a.Select.Items}
	if sim.simplify(rows); sim.countPatients(rows, a.keys) || sim.countDistinctRows(rows, a.keys) {
		sim.simplify(rows)
	}
	sim.listConcepts(rows, a)
	if group := rows.Input.Find(func(r *Relation) bool { return r.Op == Group && sim.crossesPatients(r) }); group != nil {
		refuseOccurring(group.Offset)
	}
	if !rows.Input.has(Table) {
		refuseOnlyPublic(rows.Items[0].Expr.Offset)
	}
	input, conditions := unfiltered(rows.Input)
	a.Input, a.Select.Where = input, And(conditions...)
	a.Select.GroupBy = slices.DeleteFunc(rows.expressions()[:a.keys], isConstant)
}

// countPatients turns counts of a Group that has one row for each patient and key, as in
// SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM ...), into counts of distinct patients. Pruning then removes the Group.
func (sim *simplifier) countPatients(rows *Result, keys int) bool {
	group, values := rows.Input, rows.expressions()
	for group.Op == Filter || group.Op == Join && group.Kind >= Semi {
		group = group.Inputs[0]
	}
	if group.Op != Group || len(group.Columns) > group.Keys {
		return false
	}
	others := slices.DeleteFunc(group.all().expressions(), func(e *Expr) bool { return sim.indexOf(values[:keys], e) >= 0 })
	if len(others) != 1 || RoleOf(others[0]) != Patient || sim.mayBeNull(others[0]) || slices.ContainsFunc(values, func(e *Expr) bool {
		return IsAggregate(e) && (e.Text != "count" || len(e.Args) > 0 && !Same(e.Args[0], others[0]))
	}) {
		return false
	}
	recount(rows, syntax.Clauses{Distinct: true}, others)
	return true
}

// countDistinctRows turns such as COUNT(DISTINCT (patient_id, day)) into COUNT(*) of a Group, if it is the only aggregate.
func (sim *simplifier) countDistinctRows(rows *Result, keys int) bool {
	values := rows.expressions()
	count := values[keys]
	if len(values) > keys+1 || formOf(count) != (form{distinct: true, args: 1}) || count.Text != "count" || !isOperator(count.Args[0], "row") {
		return false
	}
	group := sim.newGroup(rows.Input, append(values[:keys], count.Args[0].Args...), nil)
	for i := range keys {
		rows.Items[i].Expr = group.Items[i].Expr
	}
	rows.Input = group.Input
	recount(rows, syntax.Clauses{Star: true}, nil)
	return true
}

// recount gives each count among the items other arguments, and keeps its FILTER.
func recount(rows *Result, clauses syntax.Clauses, args []*Expr) {
	for i, item := range rows.Items {
		if count := *item.Expr; IsAggregate(&count) {
			if count.Args, count.Clauses = args, new(clauses); item.Expr.Clauses != nil {
				count.Filter = item.Expr.Filter
			}
			rows.Items[i].Expr = &count
		}
	}
}

// absorb moves an outer query that only filters, computes, sorts and cuts one noisy result into that result's own SELECT.
func (sim *simplifier) absorb(outer *Result) bool {
	top := &Relation{Limit: syntax.NoLimit, Inputs: []*Relation{outer.Input}}
	if outer.Input.Op == Top && outer.Input.Partition == nil {
		top = outer.Input
	}
	noisy, conditions := unfiltered(top.Inputs[0])
	if noisy.Op != Noisy {
		return false
	}
	s := noisy.Aggregate.Select
	values := (&Result{Items: s.Items}).expressions()
	s.Items, s.Having, s.Limit, s.Skip = outer.Items, sim.substitute(And(conditions...), noisy, values), top.Limit, top.Skip
	for i, item := range s.Items {
		s.Items[i].Expr = sim.substitute(item.Expr, noisy, values)
	}
	for _, term := range top.Order {
		if term.Expr = sim.substitute(term.Expr, noisy, values); term.Expr.Kind != syntax.Number {
			s.OrderBy = append(s.OrderBy, term)
		}
	}
	return true
}

// Expressions returns all the expressions of an Aggregate's Select.
func (a *Aggregate) Expressions() []*Expr {
	s := a.Select
	all := slices.Concat((&Result{Items: s.Items}).expressions(), []*Expr{s.Where, s.Having}, s.GroupBy, SortKeys(s.OrderBy))
	return slices.DeleteFunc(all, func(e *Expr) bool { return e == nil })
}

// IsPlain reports whether a scan of one stored table can answer the aggregate, with no operator that works patient by patient.
// Such a scan cannot read an ID, count distinct values other than patients, or compute with two of a row's dates.
func (a *Aggregate) IsPlain() bool {
	if a.Input.Op == Table && !a.Input.Table.HasEvents() {
		return false
	}
	if a.Input.Op != Table || a.Select.Flat {
		return a.Select.Flat
	}
	has := func(e *Expr, matches func(*Column) bool) bool {
		return e.Find(func(part *Expr) bool { return part.Kind == syntax.Column && matches(ColumnOf(part)) }) != nil
	}
	isDate := func(c *Column) bool { return c.Variable.Type == expr.Date }
	all := operator("and", a.Expressions()...)
	if has(all, func(c *Column) bool { return c.Role.IsOtherID() }) ||
		all.Find(func(e *Expr) bool { return e.Clauses != nil && e.Distinct && RoleOf(e.Args[0]) != Patient }) != nil {
		return false
	}
	mixesDates := false
	all.Rewrite(func(e *Expr) *Expr {
		if isOperator(e, "and", "or", "not") {
			return nil
		}
		var first *Column
		mixesDates = mixesDates || has(e, func(c *Column) bool {
			if first == nil && isDate(c) {
				first = c
			}
			return isDate(c) && c != first
		})
		return e
	})
	return !mixesDates
}
