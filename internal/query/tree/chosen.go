package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A condition such as code IN (the ten most common codes) cannot be tested on a patient's rows, since it reads other patients.
// But it can be tested afterwards, on a noisy result that has the code as one more key. The trend of the top codes is answered so.

// deferChoices takes from WHERE each IN or EXISTS that tests patients' rows against a noisy result, and returns the other conditions.
func (k *selectBinder) deferChoices(where []*Expr) []*Expr {
	return slices.DeleteFunc(where, func(e *Expr) bool {
		i := slices.IndexFunc(k.subqueries, func(join *Relation) bool { return slices.Contains(join.Columns, ColumnOf(e)) })
		if i < 0 || !k.subqueries[i].has(Noisy) || !k.Input.has(Table) {
			return false
		}
		join := k.subqueries[i]
		rows, conditions := unfiltered(join.Inputs[0])
		join.Inputs[0], join.Conditions, join.Kind, join.Columns = rows, conjuncts(slices.Concat(join.Conditions, conditions)...), Semi, nil
		k.choices, k.subqueries = append(k.choices, join), slices.Delete(k.subqueries, i, i+1)
		return true
	})
}

// chosenGroups is newGroup for the rows that pass the SELECT's choices, if it has any.
func (k *selectBinder) chosenGroups(keys, calls []*Expr) *Result {
	finer := slices.Clone(keys)
	for _, choice := range k.choices {
		equal, _ := k.equalities(choice.Conditions, k.Input)
		for _, e := range equal {
			if k.indexOf(finer, e.own) < 0 {
				finer = append(finer, e.own)
			}
		}
	}
	groups := k.newGroup(k.Input, finer, calls)
	values := groups.expressions()
	replace := k.reading(k.Input, finer, values, "rows can be compared with a result of all patients only by a key: add this column to GROUP BY")
	for _, choice := range k.choices {
		choice.rewrite(func(e *Expr) *Expr { return e.Rewrite(replace) })
		groups.Input = k.attach(choice, groups.Input)
	}
	// With no key there is a row even if no choice holds, which it takes another Group to give.
	needsRow := len(finer) == 0 && len(k.choices) > 0 && k.rules.Mends(expr.Sampler050)
	if k.choices = nil; len(finer) == len(keys) && !needsRow {
		return groups
	}
	adds := func(e *Expr) bool { return e.Text == "count" || e.Text == "sum" }
	var sums []*Expr
	for i, e := range calls {
		if sums = append(sums, call("sum", values[len(finer)+i])); needsRow && !adds(e) {
			sums[i].Text = "max" // of at most one row
		} else if !needsRow && (!adds(e) || formOf(e).distinct) {
			syntax.Refuse(syntax.Subquery, e.Offset, "this does not add up over the values that the subquery chooses: add their column to GROUP BY, or ask for them first and list them")
		}
	}
	groups = k.newGroup(groups.Input, values[:len(keys)], sums)
	for i, e := range calls {
		if total := &groups.Items[len(keys)+i]; adds(e) {
			total.Expr = cast(orZero(total.Expr), k.typeOf(e).Type)
		}
	}
	return groups
}
