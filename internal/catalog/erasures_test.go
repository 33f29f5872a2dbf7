package catalog

import (
	"testing"
	"time"
)

func TestTotalsOutliveAHundredthOfThePatientsWhoAreSurelyLeft(t *testing.T) {
	var e Erasures
	for version, step := range []struct {
		departs               bool
		counted, listed, most int
	}{
		{false, 10_000, 50, 100},
		{false, 10_000, 4_950, 50},
		{true, 12_000, 0, 0},
		{false, 15_000, 100, 29},
	} {
		if step.departs {
			e.noteDepartures()
		}
		listing := Listing{SparesTotals: true, Listed: step.listed, MostListed: step.counted / 100}
		if e = e.With(listing, uint64(version+1), time.Time{}); e.MostListed(listing) != step.most {
			t.Errorf("after %+v, totals may outlive %d", step, e.MostListed(listing))
		}
	}
}
