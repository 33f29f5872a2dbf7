package upload

import (
	"math"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// Lost days have no record of who was kept. But the limits choose alike from the same rows in the same order, so a restore
// that is known to have just those needs no record. See journal/bugs/restore-from-a-whole-file-drops-rows.md.

// mayRepeatChoice reports whether the load restores days that were each loaded once, the oldest first, and under the limit that holds now.
func (c *candidate) mayRepeatChoice(dataset *catalog.Dataset) bool {
	if table := c.table(dataset); c.load.Restore != bucket.RestoreAll || c.load.Rules == 0 || !table.HasEvents() || !table.Unit.ProtectsPatient() {
		return false
	}
	if len(slices.Collect(dataset.CommittedIDs)) > len(dataset.Loads) { // the oldest loads are forgotten
		return false
	}
	begins, next := day.Day(math.MaxInt32), c.Days.First
	for i := range dataset.Loads {
		earlier := &dataset.Loads[i]
		common := earlier.Days.Intersect(c.Days)
		switch {
		case earlier.Kind > bucket.ReplaceAll || earlier.Restore != "" || earlier.Digests != "":
			return false
		case earlier.IsUndated():
			continue
		case earlier.Days.First < begins && begins != math.MaxInt32: // which moves the day from which each patient earns days back
			return false
		case common.Len() == 0:
		case earlier.Table != c.load.Table || common.First != next:
			return false
		default:
			next = common.Last + 1
		}
		begins = min(begins, earlier.Days.First)
	}
	return next > c.Days.Last
}

// repeatsCounts reports whether the load stores and drops, on each day, as many rows as that day's only load did.
// The steward has said that the file has all of that load's rows, so it then has no other.
func (t *trial) repeatsCounts() bool {
	for source := range uint32(len(t.dataset.Sources) + 1) {
		for of, stored := range t.dataset.FeedDays(t.load.Table, source, t.Days) {
			if now := t.tallies[of-t.Days.First]; now.Stored != stored.Total.Stored() || now.Dropped != stored.Total.Dropped() {
				return false
			}
		}
	}
	return true
}
