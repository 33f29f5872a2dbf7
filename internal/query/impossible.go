package query

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
)

// refuseImpossible refuses a query that no row could add to, since it would pay for noise alone.
// It reads only the schema. A query that is too hard to judge is accepted.
func (p *planner) refuseImpossible() {
	const instead = "so the answer would be only noise: look for a value outside the schema, or an AND that should be OR or IN"
	p.search(maxSteps/4, func() {
		if p.tree.Where != nil && !p.mayPass(p.where) {
			message := "no row can pass WHERE, " + instead
			if len(p.notesOf) > 0 {
				message += ". " + strings.Join(p.Notes, " ")
			}
			syntax.Refuse(syntax.NoRows, p.tree.Where.Offset, "%s", message)
		}
		// An aggregate of a value that the schema lacks is answered, with a note that names the value.
		if len(p.notesOf) == 0 && !slices.ContainsFunc(p.aggregates, p.mayHaveRows) {
			syntax.Refuse(syntax.NoRows, p.aggregates[0].offset, "no row can pass the conditions of any aggregate, %s", instead)
		}
	})
}

// mayHaveRows reports whether some row could add to an aggregate, given that some row can pass WHERE.
func (p *planner) mayHaveRows(a aggregate) bool {
	if a.kind == summed && a.low == 0 && a.high == 0 { // as in SUM(CASE WHEN ... THEN 1 ELSE 0 END), if no row can take the 1
		return false
	}
	rows := p.rowsWithValue(&a, p.condition(a.filter))
	return rows == everyRow || p.mayPass(p.where, rows)
}
