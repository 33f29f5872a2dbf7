package policysim

import (
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A meter adds up claims by the ledger's rule, under no cap: a day's total is its base plus the
// largest counter of each column. Claims must come in the order of time.
type meter struct {
	columns map[uint32]*slicing.Counters
	newest  int // the block that was newest at the last sliced claim
}

// add counts a claim that is made at some time of a workload, and reports how it raises each day's total.
func (m *meter) add(w *Workload, claim budget.Claim, at float64, report func(day.Range, privacy.Rho)) {
	report(claim.Days, claim.Cost-claim.Sliced.Cost-claim.Wide.Cost)
	if claim.IsWide() {
		report(claim.Wide.Days.Intersect(day.Range{Last: day.Day(w.blocks() - 1)}), claim.Wide.Cost)
	}
	column := claim.Sliced.Slice.Column()
	if column == 0 {
		return
	}
	if newest := w.Header.Newest(at); newest > m.newest && w.replacedDays > 0 {
		for _, counters := range m.columns {
			counters.Clear(w.folded(m.newest, newest))
		}
		m.newest = newest
	}
	if m.columns == nil {
		m.columns = map[uint32]*slicing.Counters{}
	}
	if m.columns[column] == nil {
		m.columns[column] = new(slicing.Counters)
	}
	for days, rise := range m.columns[column].Add(claim.Sliced.Slice, claim.Days, claim.Sliced.Cost).Stretches() {
		report(days, rise)
	}
}

// folded returns the days that are replaced by the loads after one block's, up to a later block's.
func (w *Workload) folded(after, newest int) day.Range {
	return day.Range{First: day.Day(after + 1 - w.replacedDays), Last: day.Day(newest - 1)}
}
