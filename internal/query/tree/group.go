package tree

import (
	"slices"
	"strconv"

	"ration/internal/query/syntax"
)

// aggregateCalls returns the SELECT's distinct calls of aggregates.
func (k *selectBinder) aggregateCalls() (calls []*Expr) {
	k.rewrite(func(e *Expr) *Expr {
		if !IsAggregate(e) {
			return nil
		}
		for _, part := range e.Parts() {
			refuseAggregates(part, "another aggregate")
		}
		isOwn := func(r *Relation) bool { return k.reads(e, r) }
		if !isConstant(e) && !isOwn(k.Input) && !slices.ContainsFunc(k.subqueries, isOwn) {
			syntax.Refuse(syntax.Misplaced, e.Offset, "this aggregate reads only columns of an outer query: move it to that query")
		}
		if k.indexOf(calls, e) < 0 {
			calls = append(calls, e)
		}
		return e
	})
	return calls
}

// group applies GROUP BY. Grouping sets become a Union, each of whose inputs reads FROM anew.
func (k *selectBinder) group(s *syntax.Select, outer *scope, calls []*Expr) {
	sets := s.Sets
	if sets == nil {
		sets = make([][]int, 1)
		for i := range k.keys {
			sets[0] = append(sets[0], i)
		}
	}
	public, _ := k.publicSide(calls)
	grouped := k.groupBy(sets[0], calls)
	if public != nil && s.Sets == nil {
		join, _ := unfiltered(k.Input)
		join.Kind, grouped = Inner, k.withPublicGroups(grouped, k.newBlock(s, outer), calls)
	} else if len(sets) > 1 {
		levels := []*Result{grouped}
		for _, set := range sets[1:] {
			again := k.newBlock(s, outer)
			levels = append(levels, again.groupBy(set, again.aggregateCalls()))
		}
		grouped = k.union(k.Input.Offset, levels...)
	}
	replace := k.reading(k.Input, slices.Concat(k.keys, calls), grouped.expressions(), Ungrouped)
	k.rewrite(replace)
	for _, subquery := range k.subqueries {
		subquery.rewrite(func(e *Expr) *Expr { return e.Rewrite(replace) })
	}
	k.Input = grouped.Input
}

// Ungrouped is the refusal of a column that is neither a key nor inside an aggregate.
const Ungrouped = "this column has many values in a group: add it to GROUP BY, or put it inside an aggregate"

// reading returns a replacement of some expressions of rows by their values in a group. It refuses any other column of the rows.
func (b *builder) reading(rows *Relation, expressions, values []*Expr, refusal string) func(*Expr) *Expr {
	return func(e *Expr) *Expr {
		if i := b.indexOf(expressions, e); i >= 0 && (e == expressions[i] || !isConstant(e) || IsAggregate(e)) {
			return b.useAt(values[i], e.Offset)
		}
		if column := ColumnOf(e); column != nil && rows.contains(column.Of) {
			syntax.Refuse(syntax.Ungrouped, e.Offset, "%s", refusal)
		}
		return nil
	}
}

// groupBy groups the SELECT's rows by some of its keys. The items of its result are all of the keys, and then the calls.
func (k *selectBinder) groupBy(set []int, calls []*Expr) *Result {
	k.attachThoseRead(slices.Concat(k.keys, calls))
	var keys []*Expr
	for i, key := range k.keys {
		if slices.Contains(set, i) && k.indexOf(keys, key) < 0 {
			keys = append(keys, key)
		}
	}
	aggregates := slices.DeleteFunc(slices.Clone(calls), func(e *Expr) bool { return e.Text == "grouping" })
	group, computed := k.chosenGroups(keys, aggregates), slices.Concat(keys, aggregates)
	result := &Result{Input: group.Input}
	for position, e := range slices.Concat(k.keys, calls) {
		if i := k.indexOf(computed, e); i >= 0 {
			e = group.Items[i].Expr
		} else if position < len(k.keys) {
			e = k.nullLike(e)
		} else {
			e = k.grouping(e, keys)
		}
		result.Items = append(result.Items, syntax.Item{Expr: e, Name: e.Text})
	}
	return result
}

// grouping returns the value of GROUPING(...), which has a bit for each argument that is not among the keys at hand.
func (k *selectBinder) grouping(call *Expr, keys []*Expr) *Expr {
	bits := 0
	for _, arg := range call.Args {
		if k.indexOf(k.keys, arg) < 0 || len(call.Args) > 31 {
			syntax.Refuse(syntax.Ungrouped, arg.Offset, "GROUPING takes up to 31 terms of GROUP BY: repeat those here")
		}
		if bits *= 2; k.indexOf(keys, arg) < 0 {
			bits++
		}
	}
	return &Expr{Kind: syntax.Number, Offset: call.Offset, Text: strconv.Itoa(bits)}
}

// newGroup returns a Group, or the result of an Aggregate if the group can have the rows of several patients.
// With no call it is always a Group, since simplifying may yet remove it.
func (b *builder) newGroup(input *Relation, keys, calls []*Expr) *Result {
	values := slices.Concat(keys, calls)
	group := b.relation(Group, input.Offset, input)
	if group.Keys = len(keys); values != nil {
		group.Offset = values[0].Offset
	}
	for _, value := range values {
		b.define(group, value.Text, value)
	}
	if len(calls) > 0 && b.crossesPatients(group) {
		group.Aggregate = &Aggregate{Input: input, Select: &syntax.Select{Limit: syntax.NoLimit}, keys: len(keys), query: b.query}
		for _, column := range group.Columns {
			group.Aggregate.Select.Items = append(group.Aggregate.Select.Items, syntax.Item{Expr: column.Value, Name: column.Name})
			column.Value = nil
		}
		group.Op, group.Inputs = Noisy, nil
	}
	return group.all()
}

// crossesPatients reports whether a Group of patients' rows has no key that belongs to one patient, and is not correlated.
func (cc *compiler) crossesPatients(group *Relation) bool {
	return group.has(Table) && !cc.isCorrelated(group) && !slices.ContainsFunc(group.Columns[:group.Keys], func(key *Column) bool { return key.Role.NamesPatient() })
}
