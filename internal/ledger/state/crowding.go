package state

import "ration/internal/budget"

// DueCrowding returns how full the counters of all datasets make so much memory, and whether that should be logged.
// Replicas of earlier releases could not read it.
func (s *Shard) DueCrowding(mostBytes int64) (crowding budget.Crowding, isDue bool) {
	var bytes int64
	for _, d := range s.datasets {
		bytes += d.book.CounterBytes()
	}
	at := func(bytes int64) budget.Crowding {
		return budget.Crowding(min(bytes/max(1, mostBytes/2), int64(budget.Crowding_CROWDING_FULL)))
	}
	// It falls only with an eighth to spare, or each refund could change it.
	crowding = max(at(bytes), min(s.crowding, at(bytes+bytes/8)))
	return crowding, crowding != s.crowding && s.knowsMeanings()
}

// setCrowding must also follow each change of the datasets. One that keeps analysts' interests from each other
// has no room for slices, since whether a job fits on one shows whether others have asked about its values.
func (s *Shard) setCrowding(crowding budget.Crowding) {
	s.crowding = crowding
	for _, d := range s.datasets {
		if d.book.Settings().GetReuse() != budget.Reuse_REUSE_ANYONE && s.knowsMeanings() {
			d.book.SetCrowding(budget.Crowding_CROWDING_FULL)
		} else {
			d.book.SetCrowding(crowding)
		}
	}
}
