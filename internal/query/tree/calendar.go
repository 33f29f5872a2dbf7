package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A query such as FROM months LEFT JOIN visits ... GROUP BY month has a row for a month if no patient has a visit in it, and that row belongs to no patient.
// Where the aggregates ignore such rows, the same answer comes from aggregating the inner join, and joining the months to its noisy result.

// publicSide returns the left input of the SELECT's FROM, with its conditions, if the SELECT is such a query. Otherwise it returns nil.
func (k *selectBinder) publicSide(calls []*Expr) (*Relation, []*Expr) {
	join, conditions := unfiltered(k.Input)
	if join.Op != Join || join.Kind != Left || len(k.keys) == 0 || len(k.subqueries)+len(k.choices) > 0 || len(calls) == 0 {
		return nil, nil
	}
	left, right := join.Inputs[0], join.Inputs[1]
	countsPadding := func(call *Expr) bool {
		return subjectOf(call) == nil || !needs(subjectOf(call), func(c *Column) bool { return right.contains(c.Of) })
	}
	if left.has(Table) || !right.has(Table) || k.isCorrelated(k.Input) || slices.ContainsFunc(calls, countsPadding) ||
		!k.readsOnly(And(slices.Concat(k.keys, conditions)...), left) {
		return nil, nil
	}
	return left, conditions
}

// withPublicGroups completes the groups of the inner join. again is the same SELECT, bound once more.
func (k *selectBinder) withPublicGroups(groups *Result, again *selectBinder, calls []*Expr) *Result {
	public, conditions := again.publicSide(again.aggregateCalls())
	all, join := k.newGroup(k.filter(public, conditions...), again.keys, nil), k.relation(Join, public.Offset)
	rows, _ := k.compute(all)
	for i, key := range all.expressions() {
		// The first form can be looked up, and the second pairs all rows.
		same := operator("=", key, groups.Items[i].Expr)
		if slices.Contains(k.eachRow(rows, key), expr.Null) {
			same = k.notDistinct(key, groups.Items[i].Expr)
		}
		join.Conditions = append(join.Conditions, same)
	}
	for i, item := range groups.Items[len(k.keys):] {
		if calls[i].Text == "count" {
			item.Expr = orZero(item.Expr)
		}
		all.Items = append(all.Items, item)
	}
	join.Kind = Left
	all.Input = k.join(join, all.Input, groups.Input)
	return all
}

func orZero(e *Expr) *Expr {
	return call("coalesce", e, &Expr{Kind: syntax.Number, Offset: e.Offset, Text: "0"})
}
