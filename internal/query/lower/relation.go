package lower

import (
	"maps"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/tree"
)

// lower translates a relation that checkPatients has accepted.
func (l *lowering) lower(relation *tree.Relation, above need) rows {
	l.spend(20 + len(above.columns))
	switch relation.Op {
	case tree.Table:
		return l.read(relation, nil, above)
	case tree.Public: // which stands alone only in a subquery
		return l.expand(cohort.Expand, l.outer.lists, relation, nil, above)
	case tree.Filter:
		return l.filter(relation.Inputs[0], relation.Conditions, above)
	case tree.Compute:
		columns := above.among(relation.Columns)
		return l.computed(l.input(relation.Inputs[0], above, definitions(columns)...), columns)
	case tree.Join:
		return l.join(relation, above)
	case tree.Group:
		return l.group(relation, above)
	case tree.Window:
		return l.window(relation, above)
	case tree.Top:
		return l.top(relation, above)
	case tree.Union:
		return l.union(relation, above)
	}
	panic("a noisy result is under an aggregate")
}

func (l *lowering) filter(input *tree.Relation, conditions []*tree.Expr, above need) rows {
	if input.Op == tree.Table {
		return l.read(input, conditions, above)
	}
	r := l.input(input, above, conditions...)
	return filtered(r, l.on(r).test(conditions...))
}

// computed adds columns that are expressions of a row. That takes no node.
func (l *lowering) computed(r rows, columns []*tree.Column) rows {
	c := l.on(r)
	r.values = maps.Clone(r.values)
	for _, column := range columns {
		r.values[column] = c.kept(column.Value)
	}
	return r
}

func (l *lowering) union(relation *tree.Relation, above need) rows {
	columns := above.among(relation.Columns)
	arms := make([]rows, len(relation.Inputs))
	result := rows{node: &cohort.Node{Op: cohort.Union}, values: map[*tree.Column]value{}}
	for i, input := range relation.Inputs {
		var exprs []*tree.Expr
		for _, column := range columns {
			exprs = append(exprs, relation.Arms[i][column.Position])
		}
		arms[i] = l.input(input, need{distinct: above.distinct}, exprs...)
		result.correlated = result.correlated || arms[i].correlated
	}
	if result.correlated {
		columns = append(columns, l.outer.columns...)
	}
	for i := range arms {
		arms[i] = l.correlate(arms[i], columns)
		result.node.Inputs = append(result.node.Inputs, &cohort.Node{Op: cohort.Project, Inputs: []*cohort.Node{arms[i].node}})
	}
	field := func(numbers []*cohort.Expr) *cohort.Expr {
		for i, arm := range result.node.Inputs {
			arm.Values = append(arm.Values, numbers[i])
		}
		return cohort.At(len(result.node.Inputs[0].Values) - 1)
	}
	for _, column := range columns {
		values := make([]value, len(arms))
		for i, arm := range arms {
			if values[i] = arm.values[column]; column.Of == relation {
				values[i] = l.on(arm).kept(relation.Arms[i][column.Position])
			}
		}
		if !slices.ContainsFunc(values, func(v value) bool { return v != thePatient }) {
			continue
		}
		end := inOneOrder(values, func(i int) compiler { return l.on(arms[i]) })
		given := slices.Clone(values)
		common := l.unify(values, false, func(i int) bounding.Domain { return l.on(arms[i]).domainOf(values[i]) }, relation.Offset)
		common.end = end
		result.values[column] = value{field(numbersOf(values)), common}
		l.carryUnion(arms, given, result.values[column], field)
		refiner{l.on(arms[0])}.keep(result.values[column], func() *precise { return l.preciseOfUnion(arms, given, field) })
	}
	return result
}
