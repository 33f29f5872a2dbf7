package query

import (
	"slices"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

// mergedDays returns the most of one patient's days that can add to one cell of a scan,
// which is the n of docs/privacy.md. It is 0 if the cap is for a patient-day.
//
// Only a key that reads the date alone keeps days apart, and a plan has at most one.
// Any other key lets a patient's rows choose the same group on every day.
func mergedDays(unit schema.Unit, days day.Range, keys []scan.Key) int {
	i := slices.IndexFunc(keys, func(key scan.Key) bool { return key.Column == scan.DayColumn && key.Cases == nil })
	if i < 0 || !unit.ProtectsPatient() {
		return unit.MergedDays(days.Len())
	}
	key := keys[i]
	if key.Bands == nil {
		return 1 // each day is a group
	}

	// The limit bounds a patient's days in each of a group's runs of days, and
	// also from the group's first day to its last.
	type tally struct{ first, inRuns int }
	tallies, most := make([]tally, key.Groups), 1
	for _, band := range key.Bands {
		width := int(band.Width)
		if width == 0 {
			width = int(band.Last-band.First) + 1
		}
		group := band.Group
		for first := int(band.First); first <= int(band.Last); first += width {
			t, last := &tallies[group], min(first+width-1, int(band.Last))
			if t.inRuns == 0 {
				t.first = first
			}
			t.inRuns += unit.MostDays(last - first + 1)
			most = max(most, min(t.inRuns, unit.MostDays(last-t.first+1)))
			group++
		}
	}
	return most
}
