package catalog

import (
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/ledger/budget"
)

func TestAppendedBlocksAreKeptForAWhileAndNotPastAnErasure(t *testing.T) {
	now, days := time.Unix(1_000_000, 0), day.Range{}
	d := &Dataset{Loads: []Load{{Version: 2}, {Version: 5, Appends: true, Millis: now.UnixMilli()}}}
	want := func(kept, pin uint64, days day.Range, at time.Time) {
		t.Helper()
		if got := d.KeepAppended(pin, days, at); got != kept {
			t.Errorf("a pin of %d becomes %d, not %d", pin, got, kept)
		}
	}
	want(9, 9, days, now) // it has no tables
	d.Settings = &budget.Settings{Tables: &budget.Tables{}}
	want(4, 9, days, now)
	want(9, 9, day.Range{First: 1, Last: 1}, now)
	want(9, 9, days, now.Add(AppendedKept+time.Second))
	d.Loads = append(d.Loads, Load{Version: 8, Appends: true, Rewrites: true, Millis: now.UnixMilli()})
	want(4, 7, days, now) // the ledger may still charge an increment
	want(9, 9, days, now)
}
