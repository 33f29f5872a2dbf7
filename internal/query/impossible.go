package query

import (
	"slices"
	"strconv"
	"strings"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// refuseImpossible refuses a query that no row could add to, since it would pay for noise alone.
// It reads only the schema. A query that is too hard to judge is accepted.
func (p *planner) refuseImpossible() {
	const instead = "so the answer would be only noise: look for a value outside the schema, or an AND that should be OR or IN"
	misspelt := p.undeclared.Notes
	if p.Program == nil {
		misspelt = p.Notes
	}
	refuseAggregate := func(offset int) {
		syntax.Refuse(syntax.NoRows, offset, "no row can pass the conditions of this aggregate, so it would be only noise: mend it, or leave it out. %s", strings.Join(misspelt, " "))
	}
	if p.undeclared.FindEmpty != nil {
		if call := p.undeclared.FindEmpty(); call != nil {
			refuseAggregate(call.Offset)
		}
	}
	p.search(maxSteps/4, func() {
		if p.tree.Where != nil && !p.mayPass(p.where) {
			message := "no row can pass WHERE, " + instead
			if len(p.notesOf) > 0 {
				message += ". " + strings.Join(p.Notes, " ")
			}
			syntax.Refuse(syntax.NoRows, p.tree.Where.Offset, "%s", message)
		}
		for _, a := range p.binding.aggregates {
			if p.mayBeMisspelt(a) && (a.Kind == answer.Mean && a.Low == 0 && a.High == 0 || !p.mayHaveRows(a)) {
				refuseAggregate(a.offset)
			}
		}
		if !slices.ContainsFunc(p.binding.aggregates, p.mayHaveRows) {
			syntax.Refuse(syntax.NoRows, p.binding.aggregates[0].offset, "no row can pass the conditions of any aggregate, %s", instead)
		}
	})
}

// mayBeMisspelt reports whether an aggregate reads a category for which the query has a value that the schema lacks.
func (p *planner) mayBeMisspelt(a aggregate) bool {
	isNoted := func(n *expr.Node) bool {
		return n.Op == expr.Variable && n.Reads < p.FirstSlot() && p.IsCategory(n.Reads) && p.notesOf[&p.table.Columns[n.Reads-1]] > 0
	}
	if p.Program != nil {
		return p.undeclared.Notes != nil
	}
	return a.filter != nil && a.filter.Find(isNoted) != nil || a.argument != nil && a.argument.Find(isNoted) != nil
}

// mayHaveRows reports whether some row could add to an aggregate, given that some row can pass WHERE.
func (p *planner) mayHaveRows(a aggregate) bool {
	if a.Kind == answer.Sum && a.Low == 0 && a.High == 0 { // as in SUM(CASE WHEN ... THEN 1 ELSE 0 END), if no row can take the 1
		return false
	}
	rows := p.rowsWithValue(&a, p.condition(a.filter))
	return rows == everyRow || p.mayPass(p.where, rows)
}

// DropsEveryRow recognises the queries by which tools learn another query's columns, such as SELECT * FROM (...) q WHERE 0 = 1.
func DropsEveryRow(q *syntax.Select) bool {
	if q.Having != nil && isNeverTrue(q.Having) {
		return true
	}
	if q.From == nil || q.From.Query == nil && q.From.Common == nil || q.Having != nil || q.Sets != nil {
		return false
	}
	met := map[*syntax.Expr]bool{}
	var mayAggregate func(e *syntax.Expr) bool
	mayAggregate = func(e *syntax.Expr) bool {
		isNew := !met[e] // parts are shared
		met[e] = true
		return isNew && (tree.IsAggregate(e) || e.Kind == syntax.Nested || slices.ContainsFunc(e.Parts(), mayAggregate))
	}
	afterGrouping := slices.Concat(q.DistinctOn, tree.SortKeys(q.OrderBy))
	for _, item := range q.Items {
		afterGrouping = append(afterGrouping, item.Expr)
	}
	source := q.From.Query
	if source == nil {
		source = q.From.Common.Query
	}
	return (q.Where != nil && isNeverTrue(q.Where) || source.Limit == 0 || DropsEveryRow(source)) && !slices.ContainsFunc(afterGrouping, mayAggregate)
}

// isNeverTrue knows FALSE, NULL, and comparisons of whole numbers such as 0 = 1.
func isNeverTrue(condition *syntax.Expr) bool {
	if condition.Kind != syntax.Operator || len(condition.Args) < 2 {
		return condition.Kind == syntax.Null || condition.Kind == syntax.Boolean && condition.Text == "false"
	}
	if condition.Text == "and" {
		return slices.ContainsFunc(condition.Args, isNeverTrue)
	}
	var sides [2]int
	for i, side := range condition.Args[:2] {
		var err error
		if sides[i], err = strconv.Atoi(side.Text); err != nil || side.Kind != syntax.Number {
			return false
		}
	}
	a, b := sides[0], sides[1]
	return map[string]bool{"=": a != b, "<>": a == b, "<": a >= b, "<=": a > b, ">": a <= b, ">=": a < b}[condition.Text]
}

// ShowsNoRow is DropsEveryRow for any query, also one that selects from a table.
func ShowsNoRow(q *syntax.Select) bool {
	if q.From != nil && q.From.Query == nil && q.From.Common == nil {
		wrapped := *q
		wrapped.From = &syntax.FromItem{Query: &syntax.Select{Limit: syntax.NoLimit}}
		q = &wrapped
	}
	return q.Limit == 0 || DropsEveryRow(q)
}
