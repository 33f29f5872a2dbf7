package scheduler

import (
	"testing"

	"ration/internal/budget"
)

func TestSampleIsBoundedAndKeepsProportions(t *testing.T) {
	var home, merged Demand
	for i := range 1_000_000 {
		home.Observe(claim(budget.Analyst(i%4), 0, 6, 1))
	}
	merged.Merge(home.Export())
	merged.Merge(home.Export())
	merged.Merge(nil)
	var jobs [4]uint32
	for _, ask := range merged.asks {
		jobs[ask.Analyst] += ask.Weight
	}
	for analyst, count := range jobs {
		if count < 220_000 || count > 280_000 || len(merged.asks) > maxAsks {
			t.Errorf("%d asks stand for %d of analyst %d's 250,000 jobs", len(merged.asks), count, analyst)
		}
	}
}
