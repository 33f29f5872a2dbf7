package pipeline

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
)

// A shared table that is declared for the newest days of an empty dataset has no first day. It follows the newest day while the
// history is loaded, perhaps in many parts, and gets its first day from the first load that is no part of that.

const (
	// leastPartOfHistory is the fewest new days that a part of the history is taken to bring.
	leastPartOfHistory = 28
	// Once the newest day is within upToDateDays of today, the history is in.
	upToDateDays = 92
)

// endsHistory reports whether a load that moves the newest day comes after the history.
func endsHistory(before, after, today day.Day) bool {
	return after > before && (after-before < leastPartOfHistory || today-before <= upToDateDays)
}

// startOrders gives a first day to the declared orders that lack one, if the history has ended since an earlier version of the dataset.
func (r *round) startOrders(ctx context.Context, earlier *catalog.Dataset) error {
	now := r.dataset
	if earlier == nil || !earlier.HasDays() || !endsHistory(earlier.Newest, now.Newest, day.Date(time.Now().UTC().Date())) {
		return nil
	}
	follows := func(order *budget.Order) bool { return order.Days > 0 && order.FirstDay == nil }
	if !slices.ContainsFunc(now.Settings.GetSharing().GetDeclared(), follows) || !r.Catalog.View().Allows(catalog.Release050) {
		return nil
	}
	_, err := r.Catalog.Configure(ctx, catalog.Buyer.Name, now.Schema.Name, func(settings *budget.Settings) error {
		if !proto.Equal(settings, now.Settings) {
			return errSettingsChanged
		}
		for _, order := range settings.Sharing.Declared {
			if follows(order) {
				order.FirstDay = new(int32(min(earlier.Newest, now.Newest-day.Day(order.Days))) + 1)
			}
		}
		return nil
	})
	return err
}
