package state

import "ration/internal/budget"

// DueCrowding returns how full the counters of all datasets make so much memory, and whether that should be logged.
// Replicas of earlier releases could not read it.
func (c *catalogCopy) DueCrowding(mostBytes int64) (crowding budget.Crowding, isDue bool) {
	var bytes int64
	for _, d := range c.datasets {
		bytes += d.book.CounterBytes()
	}
	at := func(bytes int64) budget.Crowding {
		return budget.Crowding(min(bytes/max(1, mostBytes/2), int64(budget.Crowding_CROWDING_FULL)))
	}
	// It falls only with an eighth to spare, or each refund could change it.
	crowding = max(at(bytes), min(c.crowding, at(bytes+bytes/8)))
	return crowding, crowding != c.crowding && c.knowsMeanings()
}

// setCrowding must also follow each change of the datasets. One that keeps analysts' interests from each other
// has no room for slices, since whether a job fits on one shows whether others have asked about its values.
func (c *catalogCopy) setCrowding(crowding budget.Crowding) {
	c.crowding = crowding
	for _, d := range c.datasets {
		if d.book.Settings().GetReuse() != budget.Reuse_REUSE_ANYONE && c.knowsMeanings() {
			d.book.SetCrowding(budget.Crowding_CROWDING_FULL)
		} else {
			d.book.SetCrowding(crowding)
		}
	}
}
