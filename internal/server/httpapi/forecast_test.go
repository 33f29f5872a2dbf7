package httpapi

import (
	"slices"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/privacy"
)

func TestForecast(t *testing.T) {
	now := time.Now()
	loaded := map[day.Day]time.Time{6: now}
	for of := range day.Day(6) {
		loaded[of] = now.Add(-10 * 24 * time.Hour)
	}
	var blocks []apitypes.Block
	for d, spent := range []privacy.Rho{500, 480, 0, 1000, 200, 1, 250} {
		blocks = append(blocks, apitypes.Block{Day: day.Day(d), Cap: 1000, Spent: spent})
	}
	want := []apitypes.RunOut{
		{From: 3, To: 3, Spent: 1, DaysLeft: 0},
		{From: 6, To: 6, Spent: 0.25, DaysLeft: 3},
		{From: 0, To: 1, Spent: 0.5, DaysLeft: 10},
		{From: 4, To: 4, Spent: 0.2, DaysLeft: 40},
	}
	if got := forecast(blocks, loaded, now).Runs; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
