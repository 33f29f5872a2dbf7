package tree

import (
	"cmp"
	"slices"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A KeyTest is a condition on an aggregate's rows that reads nothing but its keys. No row is in a group that fails it.
type KeyTest struct {
	Condition *Expr
	// Keys has each part of the condition that is a key, with that key's position.
	Keys map[*Expr]int
}

// KeyTests lists those of the aggregate.
func (a *Aggregate) KeyTests() (tests []KeyTest) {
	conditions := a.Conditions()
	if len(conditions) == 0 || len(a.Select.GroupBy) == 0 {
		return nil
	}
	names, positions, uncast := newPrinter(), map[string]int{}, map[string]*Expr{}
	names.relation(a.Input) // which numbers the tables
	for position, key := range a.Select.GroupBy {
		positions[names.expression(key)] = position
		if key.Kind == syntax.Cast && strings.HasPrefix(key.Text, "int") && key.Args[0].Kind == syntax.Call && key.Args[0].Text == "extract" { // which loses nothing
			uncast[names.expression(key.Args[0])] = &Expr{Kind: syntax.Cast, Offset: key.Offset, Text: "numeric", Args: []*Expr{key}}
		}
	}
	for _, condition := range conditions {
		if len(uncast) > 0 {
			condition = condition.Rewrite(func(e *Expr) *Expr { return uncast[names.expression(e)] })
		}
		test := KeyTest{condition, map[*Expr]int{}}
		var readsMore func(*Expr) bool
		readsMore = func(e *Expr) bool {
			if position, isKey := positions[names.expression(e)]; isKey && !isConstant(e) {
				test.Keys[e] = position
				return false
			}
			return e.Kind == syntax.Column || slices.ContainsFunc(e.Args, readsMore)
		}
		if !readsMore(condition) && len(test.Keys) > 0 {
			tests = append(tests, test)
		}
	}
	return tests
}

// Excluding returns the test that a key has none of some values. They ascend, and NULL comes last.
func Excluding(key *Expr, position int, values []expr.Value) KeyTest {
	hasNull := values[len(values)-1].IsNull()
	among := expr.ComputedSet(slices.DeleteFunc(values, expr.Value.IsNull)).Of(key.Offset, key)
	return KeyTest{operator("not", call("coalesce", among, boolean(hasNull, key.Offset))), map[*Expr]int{key: position}}
}

// ReadsOneColumn reports whether a planner can see by itself what the test leaves of a column's values.
func (t KeyTest) ReadsOneColumn() bool {
	var first *Column
	return t.Condition.Find(func(part *Expr) bool {
		first = cmp.Or(first, ColumnOf(part))
		return ColumnOf(part) != nil && ColumnOf(part) != first
	}) == nil
}

// Conditions lists some that each of the aggregate's rows passes.
func (a *Aggregate) Conditions() []*Expr {
	return append(a.Input.conditionsOnEveryRow(), a.ownConditions()...)
}

func (a *Aggregate) ownConditions() []*Expr {
	if a.Select.Where == nil {
		return nil
	}
	return conjuncts(a.Select.Where)
}

func (r *Relation) conditionsOnEveryRow() (conditions []*Expr) {
	inputs := r.Inputs
	switch {
	case r.Op == Group || r.Op == Union || r.Op == Join && r.Kind == Full:
		return nil
	case r.Op == Join && r.Kind != Inner:
		inputs = inputs[:1]
	default:
		conditions = slices.Clone(r.Conditions)
	}
	for _, input := range inputs {
		conditions = append(conditions, input.conditionsOnEveryRow()...)
	}
	return conditions
}

// CountsGroups reports whether an empty group of an aggregate can change what the outer query makes of the others.
// It can't if that only takes their SUM or MAX, as a share of the total does.
func (q *Query) CountsGroups() bool {
	ignoresEmpty := func(c *Column) bool {
		if c.Value.Text != "sum" && c.Value.Text != "max" {
			return false
		}
		total := ColumnOf(c.Value.Args[0])
		return total != nil && total.Of.Op == Noisy && total.Position >= total.Of.Keys
	}
	combines, counts := false, false
	for r := range q.Outer.Input.Walk {
		isAcrossRows := r.Op == Group || r.Op == Window
		combines = combines || isAcrossRows
		counts = counts || r.Op == Top && (r.Limit != syntax.NoLimit || r.Skip > 0) || isAcrossRows && slices.ContainsFunc(r.Columns[r.Keys:], func(c *Column) bool { return !ignoresEmpty(c) })
	}
	return combines && counts
}
