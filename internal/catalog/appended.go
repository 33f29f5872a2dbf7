package catalog

import (
	"slices"
	"time"

	"ration/internal/day"
)

// AppendedKept is how long a block outlives the append that superseded it, if the dataset has shared
// tables. They measure the late rows by the difference between the two blocks.
const AppendedKept = time.Hour

// KeepAppended lowers a pin on some days so that it keeps those blocks. Once the ledger
// has the rewrite of an erasure, which pin shows, it keeps no block from before that.
func (d *Dataset) KeepAppended(pin uint64, days day.Range, now time.Time) uint64 {
	kept := pin
	for _, load := range slices.Backward(d.Loads) {
		switch {
		case d.Settings.GetTables() == nil || now.Sub(time.UnixMilli(load.Millis)) > AppendedKept:
			return kept
		case load.Days.Intersect(days).Len() == 0:
		case load.Rewrites && load.Version <= pin:
			return kept
		case load.Appends && !load.Rewrites:
			kept = min(kept, load.Version-1)
		}
	}
	return kept
}
