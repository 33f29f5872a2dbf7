package catalog

import (
	"testing"

	"ration/internal/bucket"
	"ration/internal/day"
)

func TestOnlyAReclaimOfAllItsDaysEndsARemoval(t *testing.T) {
	removal := Load{Days: day.Range{First: 1, Last: 7}}
	removal.Counts.Removed = 1
	for first, want := range map[day.Day]int{1: 0, 7: 1} {
		d := &Dataset{Loads: []Load{removal, {Days: day.Range{First: first, Last: 8}, Delivery: Delivery{Kind: bucket.Reclaim}}}}
		if got := len(d.UnreclaimedRemovals(removal.Days)); got != want {
			t.Errorf("a reclaim from day %d leaves %d removals, want %d", first, got, want)
		}
	}
}
