package pipeline

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
)

// A shared table that is declared for the newest days of an empty dataset has no first day. It follows the newest day while the
// history is loaded, perhaps in many parts, and gets its first day from the first load that is no part of that.

// Once the newest day is within upToDateDays of today, the history is in.
const upToDateDays = 92

// endsHistory reports whether a load that moves the newest day comes after the history. waited is the time between the two days' first loads, in days.
// A backfill brings days far faster than they pass, in parts of any size, and a feed that runs months behind does not.
func endsHistory(before, after, today day.Day, waited float64) bool {
	return after > before && (today-before <= upToDateDays || 2*waited >= float64(after-before))
}

// NewestDayOf returns the last day on which a table is loaded, or false if it has none.
func NewestDayOf(dataset *catalog.Dataset, table int) (day.Day, bool) {
	if !dataset.HasDays() {
		return 0, false
	}
	runs := dataset.TableDays(table, dataset.LoadedDays())
	if len(runs) == 0 {
		return 0, false
	}
	return runs[len(runs)-1].Last, true
}

// firstDayOf returns the first day for an order that lacks one, if its table's history has ended since an earlier version of the dataset. Otherwise it returns nil.
func (r *round) firstDayOf(order *budget.Order, earlier *catalog.Dataset) *int32 {
	shared := r.shared.stock.Parse(r.dataset.Schema, order.Name)
	if order.Days == 0 || order.FirstDay != nil || shared == nil {
		return nil
	}
	before, hadDays := NewestDayOf(earlier, shared.Position())
	after, _ := NewestDayOf(r.dataset, shared.Position())
	earlierAt := earlier.FirstLoadOf(shared.Position(), before)
	_, loadedAt := r.dataset.LastLoadOf(shared.Position(), after)
	waited := float64(loadedAt.Sub(earlierAt)) / float64(r.dataset.DayLength())
	if !hadDays || !endsHistory(before, after, day.Date(time.Now().UTC().Date()), waited) {
		return nil
	}
	return new(int32(before) - int32(order.Days) + 1)
}

// startOrders gives each declared order its firstDayOf.
func (r *round) startOrders(ctx context.Context, earlier *catalog.Dataset) error {
	firstDays := map[int]*int32{}
	for i, order := range r.dataset.Settings.GetSharing().GetDeclared() {
		if first := r.firstDayOf(order, earlier); first != nil {
			firstDays[i] = first
		}
	}
	if len(firstDays) == 0 {
		return nil
	}
	_, err := r.Catalog.Configure(ctx, catalog.Buyer.Name, r.dataset.Schema.Name, func(settings *budget.Settings) error {
		if !proto.Equal(settings, r.dataset.Settings) {
			return errSettingsChanged
		}
		for i, first := range firstDays {
			settings.Sharing.Declared[i].FirstDay = first
		}
		return nil
	})
	return err
}
