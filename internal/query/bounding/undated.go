package bounding

import (
	"slices"

	"ration/internal/cohort"
)

// NeedsNoDay reports whether a node could yield a row for a patient who has rows only in tables of patients. The executor
// leaves such a patient out, so the result would not be SQL's. No price rests on this.
func (a *Analysis) NeedsNoDay(node *cohort.Node) bool {
	_, possible := a.withoutDays(node)
	return possible
}

// withoutDays returns the domains of a node's rows for such a patient, or false if they can have none.
func (a *Analysis) withoutDays(node *cohort.Node) (row []Domain, possible bool) {
	a.spend(len(a.Columns(node)))
	if node.Op == cohort.Read {
		return a.Columns(node), a.dataset.Tables[node.Table].IsUndated()
	}
	first, hasFirst := a.withoutDays(node.Inputs[0])
	if node.Op == cohort.Union || node.Op == cohort.FullJoin {
		return a.Columns(node), hasFirst || slices.ContainsFunc(node.Inputs[1:], a.NeedsNoDay)
	} else if !hasFirst {
		return nil, false
	}
	row = slices.Clone(a.Columns(node))
	switch lacksRight := len(node.Inputs) > 1 && !a.NeedsNoDay(node.Inputs[1]); {
	case node.Op == cohort.Filter:
		_, possible = a.Given(node.Where, first)
		values := a.Of(node.Where, first)
		return first, possible && values.Has(1)
	case node.Op == cohort.Project || node.Op == cohort.Group:
		copy(row, a.ofAll(node.Values, first))
		return row, true
	case lacksRight && (node.Op == cohort.Join || node.Op == cohort.Semi):
		return nil, false
	case lacksRight:
		for i := len(first); i < len(row); i++ {
			row[i] = Domain{Null: DeclaredNull}
			if node.Op == cohort.Attach && node.Aggregates[i-len(first)].Function <= cohort.CountDistinct {
				row[i] = Between(0, 0)
			}
		}
	}
	copy(row, first)
	return row, true
}
