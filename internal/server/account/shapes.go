package account

import (
	"context"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

// PriceOfLanes returns what a stored dataset's days must pay for shapes. If the dataset is closed, no restore or job can change the result.
func (s *Service) PriceOfLanes(ctx context.Context, user *catalog.User, view *catalog.View, dataset *catalog.Dataset) (price apitypes.LanesPrice, err error) {
	price = apitypes.LanesPrice{Share: float64(dataset.ShapesFee()) / 1e6, DayCap: dataset.Schema.DayCap(), FullDays: []apitypes.Span{}}
	if !dataset.HasDays() {
		return price, nil
	}
	days := schema.WideDays(dataset.LoadedDays(), true)
	if dataset.Closed != 0 {
		if err = s.AwaitLoad(ctx, dataset, days, dataset.Closed); err == nil && view.Vault != nil {
			_, err = s.ShippedPin(ctx, dataset, days)
		}
		if err != nil {
			return price, apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, `nothing was paid, since a ledger shard or the vault is silent: see "ration status"`)
		}
	}
	book, err := s.Settled(ctx, user, dataset, days)
	if err != nil {
		return price, err
	}
	if dataset.Retired != nil {
		days.First = *dataset.Retired + 1
	}
	for fee := range book.Fees(days.First, dataset.ShapesFee()) {
		if fee.IsHeld && dataset.Closed != 0 {
			return price, apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, `nothing was paid, since a job still holds budget on %s: try again`, fee.Day)
		}
		if price.Days, price.MostOfADay = price.Days+1, max(price.MostOfADay, fee.Amount); !fee.Fits {
			price.FullDays = withDay(price.FullDays, fee.Day)
		}
	}
	return price, nil
}

func withDay(spans []apitypes.Span, later day.Day) []apitypes.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].To == later-1 {
		spans[last].To = later
		return spans
	}
	return append(spans, apitypes.Span{From: later, To: later})
}
