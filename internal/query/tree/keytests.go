package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// HavingWithTestsOfKeys returns the aggregate's HAVING, with each condition on its rows that is a test of its computed or boolean keys.
// A planner sees what a condition leaves of one column's values, but not of such a key's. It takes only the tests of keys that admits lets through.
func (a *Aggregate) HavingWithTestsOfKeys(rules *expr.Rules, admits func(key *Expr) bool) *Expr {
	having, keys := a.Select.Having, a.Select.GroupBy
	isComputed := func(key *Expr) bool {
		return ColumnOf(key) == nil && key.Kind != syntax.Column || ColumnOf(key) != nil && ColumnOf(key).Variable.Type == expr.Boolean
	}
	if !slices.ContainsFunc(keys, isComputed) {
		return having
	}
	names, byName := newPrinter(), map[string]*Expr{}
	names.relation(a.Input) // which numbers the tables
	for _, key := range keys {
		byName[names.expression(key)] = key
	}
	conditions := a.Input.conditionsOnEveryRow()
	if a.Select.Where != nil {
		conditions = append(conditions, conjuncts(a.Select.Where)...)
	}
	for _, condition := range conditions {
		var computed []*Expr
		var isOfKeys func(*Expr) bool
		isOfKeys = func(e *Expr) bool {
			if key := byName[names.expression(e)]; key != nil {
				if isComputed(key) {
					computed = append(computed, key)
				}
				return true
			}
			return e.Kind != syntax.Column && e.Text != "interval" && !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !isOfKeys(arg) })
		}
		if isOfKeys(condition) && computed != nil && !slices.ContainsFunc(computed, func(key *Expr) bool { return !admits(key) }) && rules.Mends(expr.Sampler050) {
			if having == nil {
				having = condition
			} else {
				having = operator("and", having, condition)
			}
		}
	}
	return having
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
