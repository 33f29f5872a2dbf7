package upload

import (
	"cmp"

	"ration/internal/apitypes"
	"ration/internal/trim"
)

func (t *trial) checkLosses() error {
	if t.excess != nil {
		return stop(apitypes.CodeTooMuchLoss, "the limits or the bounds of %s would take more from a year of this source's rows than max_loss allows; "+
			"a steward's --dry-run shows why", t.table(t.dataset).Name)
	}
	return nil
}

const (
	// mostFilePercent of a file may be dropped, unless the bound on a year's losses is higher.
	mostFilePercent = 20
	// fewRows is the least that shows a pattern.
	fewRows = 5
)

// checkOwnLosses refuses a file that loses much of itself, though its year stays within the bound. A steward who states a bound accepts that.
func (t *trial) checkOwnLosses() error {
	if t.request.MaxLoss != 0 || t.request.Restore != "" {
		return nil
	}
	var sent, dropped int64
	for _, tally := range t.tallies {
		sent, dropped = sent+tally.Stored+tally.Repeated+tally.Dropped, dropped+tally.Dropped
	}
	table, bound := t.table(t.dataset), cmp.Or(t.dataset.NewestLossBound(), trim.Default)
	passes := func(rows int64, percent trim.Bound) bool { return rows >= fewRows && 100*rows > int64(percent)*sent }
	const accept = "To accept the loss, a steward can give --max-loss %d%%, which is the bound already"
	switch {
	case table.HasSpans() && passes(dropped, bound):
		return stop(apitypes.CodeFewerRows, "the limits on a patient would drop %d of the file's spans, counting each once for every year, and their members would not be covered then; "+
			"a steward's --dry-run lists them. "+accept, dropped, bound)
	case passes(t.crowdedOut, bound) && passes((t.load.Counts.Removed+t.removedNearby())*int64(table.Unit.RowsPerDay), bound):
		return stop(apitypes.CodeFewerRows, "days_per_year would drop %d of the file's rows, and days whose rows were removed still count against their patients; "+
			`if those rows were misdated, first run "ration dataset reclaim". `+accept, t.crowdedOut, bound)
	case dropped > trim.FreeRows && passes(dropped, max(bound, mostFilePercent)):
		return stop(apitypes.CodeFewerRows, "the limits on a patient would drop %d of the file's rows, which is over %d%% of them; a steward's --dry-run lists them. "+accept,
			dropped, max(bound, mostFilePercent), bound)
	}
	return nil
}

// removedNearby counts the rows that recent loads took from days which may limit this load's, and that were not reclaimed.
func (t *trial) removedNearby() (rows int64) {
	nearby := t.Days
	nearby.First, nearby.Last = nearby.First-trim.YearDays, nearby.Last+trim.YearDays
	for _, load := range t.dataset.UnreclaimedRemovals(nearby) {
		rows += load.Counts.Removed
	}
	return rows
}
