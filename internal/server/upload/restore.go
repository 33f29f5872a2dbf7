package upload

import (
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// Lost days have no record of who was kept. But a restore that stores as many rows on each day as that day had
// has kept the same days again, and needs no record. See journal/bugs/restore-from-a-whole-file-drops-rows.md.

// mayRepeatChoice reports whether all that was kept on the load's days is of its table, and the catalog counts no more rows there than were stored.
func (c *candidate) mayRepeatChoice(dataset *catalog.Dataset) bool {
	if table := c.table(dataset); c.load.Restore != bucket.RestoreAll || c.load.Rules == 0 || !table.HasEvents() || !table.Unit.ProtectsPatient() {
		return false
	}
	if len(slices.Collect(dataset.CommittedIDs)) > len(dataset.Loads) { // the oldest loads are forgotten
		return false
	}
	for i := range dataset.Loads {
		switch earlier := &dataset.Loads[i]; {
		case earlier.Kind > bucket.ReplaceAll || earlier.Restore != "" || earlier.Digests != "":
			return false
		case earlier.Days.Intersect(c.Days).Len() > 0 && (earlier.Table != c.load.Table || mayRepeatAnothers(dataset, earlier)):
			return false
		}
	}
	return true
}

// mayRepeatAnothers reports whether a load may have repeated another feed's rows, which the totals of both then count.
// Only rows with no source are compared with a source's.
func mayRepeatAnothers(dataset *catalog.Dataset, load *catalog.Load) bool {
	return load.Counts.Repeated > 0 && slices.ContainsFunc(dataset.Loads, func(other catalog.Load) bool {
		return (other.Source == 0) != (load.Source == 0) && other.Days.Intersect(load.Days).Len() > 0
	})
}

// repeatsCounts reports whether the load stores as many rows on each day as that day had.
func (t *trial) repeatsCounts() bool {
	for i, tally := range t.tallies {
		if tally.Stored != t.dataset.StoredRows(t.load.Table, t.Days.First+day.Day(i)) {
			return false
		}
	}
	return true
}
