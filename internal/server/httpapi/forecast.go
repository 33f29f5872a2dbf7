package httpapi

import (
	"cmp"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/day"
)

const (
	forecastDays = 3650
	// alikeRatio is how far apart the estimates of one run's days may be.
	alikeRatio = 1.25
)

func (h *datasetRoutes) getForecast(c *call, _ none) (apitypes.Forecast, error) {
	balances, err := h.getBudget(c, none{})
	if err != nil {
		return apitypes.Forecast{}, err
	}
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.Forecast{}, err
	}
	return forecast(balances.Blocks, dataset.FirstLoaded(), time.Now()), nil
}

func forecast(blocks []apitypes.Block, loaded map[day.Day]time.Time, now time.Time) apitypes.Forecast {
	runs := []apitypes.RunOut{}
	var latest float64 // the largest estimate in the last run
	for _, block := range blocks {
		if block.Spent == 0 {
			continue
		}
		// Less than a day's history says little about a daily rate.
		ageDays := max(1, now.Sub(loaded[block.Day]).Hours()/24)
		left := ageDays * float64(max(0, block.Cap-block.Spent)) / float64(block.Spent)
		spent := float64(block.Spent) / float64(block.Cap)
		if left > forecastDays {
			continue
		}
		if len(runs) > 0 {
			run := &runs[len(runs)-1]
			if run.To+1 == block.Day && max(latest, left) <= alikeRatio*min(run.DaysLeft, left) {
				run.To, run.Spent, run.DaysLeft, latest = block.Day, max(run.Spent, spent), min(run.DaysLeft, left), max(latest, left)
				continue
			}
		}
		runs, latest = append(runs, apitypes.RunOut{From: block.Day, To: block.Day, Spent: spent, DaysLeft: left}), left
	}
	slices.SortStableFunc(runs, func(a, b apitypes.RunOut) int { return cmp.Compare(a.DaysLeft, b.DaysLeft) })
	return apitypes.Forecast{Runs: runs}
}
