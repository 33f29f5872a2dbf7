package main

import (
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

func TestLoadingThreeYearsDoesNotRaiseTheLossThatWasStatedForThem(t *testing.T) {
	declared := schema.Of(&schema.Schema{Cap: privacy.Cap{Rho: 1e12}, Unit: schema.Unit{DaysPerYear: 104, Burst: 14, PatientShare: 0.5}})
	stated := describeWorstLoss(declared, nil)
	for _, days := range []day.Day{1, 1095, 1096} {
		const first = 19723 // 2024-01-01, so the three years have a leap day
		if got := describeWorstLoss(declared, []client.Span{{From: first, To: first + days - 1}}); got != stated {
			t.Errorf("after %d days: %s\nbefore: %s", days, got, stated)
		}
	}
}

func TestExampleCountsAreOfEventsIfThereAreAny(t *testing.T) {
	tables := []*schema.Schema{
		{Name: "people"},
		{Name: "periods", Day: schema.Day{Span: schema.Span{Start: "first", End: "last"}}},
		{Name: "visits", Day: schema.Day{Column: "date"}},
	}
	for i, want := range tables {
		if got := exampleTable(&schema.Dataset{Tables: tables[:i+1]}); got != want {
			t.Errorf("got %s, want %s", got.Name, want.Name)
		}
	}
}
