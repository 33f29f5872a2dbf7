package tree

import (
	"slices"

	"ration/internal/query/expr"
)

// A subquery such as (SELECT SUM(n) FROM steps later WHERE later.step >= own.step) totals some rows of a noisy result for each row of another.
// It is a lateral join to a Group with no key, which runs as a loop over the pairs of rows.

// pushUnderTotal is push for r's input. Under a total of noisy rows, the conditions that read an outer query stay on top.
func (sim *simplifier) pushUnderTotal(r *Relation, conditions []*Expr, padded bool) *Relation {
	input, own := unfiltered(r.Inputs[0])
	isCorrelated := func(e *Expr) bool { return !sim.readsOnly(e, input) }
	if r.Op != Group || r.Keys > 0 || !r.has(Noisy) || !sim.rules.Has(expr.Sampler060) || !slices.ContainsFunc(own, isCorrelated) {
		return sim.push(r.Inputs[0], conditions, padded)
	}
	own = slices.Clone(sim.currentConditions(own))
	correlated := slices.DeleteFunc(slices.Clone(own), func(e *Expr) bool { return !isCorrelated(e) })
	return sim.filter(sim.push(input, append(slices.DeleteFunc(own, isCorrelated), conditions...), padded), sim.currentConditions(correlated)...)
}

// isLateralTotal reports whether r is such a join.
func (r *Relation) isLateralTotal() bool {
	return r.Op == Join && r.Lateral && (r.Kind == Inner || r.Kind == Left && r.Conditions == nil) && r.Inputs[1].Op == Group && r.Inputs[1].Keys == 0 && r.has(Noisy)
}

func (cc *stepCompiler) lateralStep(r *Relation, rows func(*Aggregate) int) *step {
	totalled, conditions := unfiltered(r.Inputs[1].Inputs[0])
	left, right := cc.stepOf(r.Inputs[0], rows), cc.stepOf(totalled, rows)
	pair := layout{slices.Concat(left.columns, right.columns), slices.Concat(left.noises, right.noises), true, right.doubtful, left.joint || right.joint, nil}
	test := cc.compileCondition(&pair, r.Offset, conditions...)
	pair.choosesBy(test)

	s := &step{layout: layout{columns: r.Visible(), noises: slices.Clone(left.noises), paid: true, doubtful: left.doubtful}, rows: left.rows}
	var aggregators []*aggregator
	stepsOfPair := test.Size + len(pair.columns)
	for _, call := range r.Inputs[1].definitions() {
		a := cc.newAggregator(&pair, call)
		aggregators, s.noises, stepsOfPair = append(aggregators, a), append(s.noises, a.noise), stepsOfPair+a.steps()
	}
	s.joint, s.work, s.cells = pair.joint, left.work+right.work+left.rows*right.rows*stepsOfPair, left.cells+right.cells+left.rows*len(s.columns)+right.rows*len(pair.columns)
	if s.work > maxOuterSteps || left.rows*len(s.columns) > maxCells {
		refuseLarge(r.Offset)
	}
	s.run = func(results Results) (rows []Row) {
		others := right.run(results)
		for _, row := range left.run(results) {
			var passing []*keyedRow
			for _, other := range others {
				if both := row.beside(other); test.passes(both) {
					passing = append(passing, &keyedRow{Row: both})
				}
			}
			own := row
			for _, a := range aggregators {
				row = row.beside(a.of(passing))
			}
			row.Occupied = own.Occupied // other groups' patients say nothing of this one
			rows = append(rows, row)
		}
		return rows
	}
	if r.Conditions != nil {
		cc.filterStep(r, s, new(*s))
	}
	return s
}
