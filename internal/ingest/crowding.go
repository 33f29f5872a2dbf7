package ingest

import (
	"fmt"
	"math/bits"
)

// countCrowded returns how many of a day's rows rows_per_day takes from IDs that
// are hardly one person's, since they lose over 50 rows, or most of the day's.
func countCrowded(patients []uint64, rowsPerDay int) (crowded int64) {
	const mostOfOnePerson = 50
	// Counting by the top bits of the hashes first keeps nearly every patient out of the map.
	shift := 64 - bits.Len(uint(len(patients)))
	rough, exact := make([]int32, 1<<(64-shift)), map[uint64]int{}
	for _, patient := range patients {
		rough[patient>>shift]++
	}
	for _, patient := range patients {
		if int(rough[patient>>shift]) >= rowsPerDay+fewRows {
			exact[patient]++
		}
	}
	for _, rows := range exact {
		if lost := rows - rowsPerDay; lost > mostOfOnePerson || lost >= fewRows && 2*lost > len(patients) {
			crowded += int64(lost)
		}
	}
	return crowded
}

// CheckCrowding refuses a file that loses most of its rows to a few IDs, as when they are masked.
// Rows must have been called for every day.
func (d *Days) CheckCrowding() error {
	var crowded int64
	for i := range d.crowded {
		crowded += d.crowded[i].Load()
	}
	isMasked := 2*crowded > d.report.Kept
	if !isMasked || d.plan.options.AllowBadValues || d.plan.options.OnlyKeys {
		return nil
	}
	return fmt.Errorf("%d of %d rows are beyond rows_per_day for a few values of %s, so the IDs may be masked; "+
		"check that column in the export, %s", crowded, d.report.Kept, d.plan.visits.key, confirmBadValues)
}
