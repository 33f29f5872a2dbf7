package catalog

import (
	"testing"
	"time"

	"ration/internal/budget"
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

func TestDemandBuysNothingWhileTotalsAreSuspended(t *testing.T) {
	sharing := &budget.Sharing{Percent: 80, SurvivesErasures: true, Declared: []*budget.Order{{Name: "count"}}, Chosen: []*budget.Order{{Name: "count by code"}}}
	d := &Dataset{Settings: &budget.Settings{Reuse: budget.Reuse_REUSE_ANYONE, Sharing: sharing}}
	d.Erasures = d.Erasures.With(Listing{SparesTotals: true, Listed: 1, MostListed: 10}, 5, time.Time{})
	if !d.HasEndedTotals(4) || len(d.Orders()) != 1 {
		t.Errorf("before a choice, it buys %v", d.Orders())
	}
	if sharing.KeepsTotals = true; d.HasEndedTotals(4) || len(d.Orders()) != 2 {
		t.Errorf("under keep, it buys %v", d.Orders())
	}
}
