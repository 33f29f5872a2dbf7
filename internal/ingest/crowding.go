package ingest

import (
	"fmt"
	"math/bits"
)

// countCrowded returns how many of a day's rows rows_per_day takes from IDs that
// are hardly one person's, since they lose over 50 rows, or most of the day's.
func (d *Days) countCrowded(patients []uint64) (crowded int64) {
	const mostOfOnePerson = 50
	rowsPerDay := d.plan.schema.Unit.RowsPerDay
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
	for patient, rows := range exact {
		if id, found := d.plan.withExponent.Load(patient); found && rows-rowsPerDay >= fewRows {
			d.merged.Store(id)
		}
		if lost := rows - rowsPerDay; lost > mostOfOnePerson || lost >= fewRows && 2*lost > len(patients) {
			crowded += int64(lost)
		}
	}
	return crowded
}

// noteExponent remembers an ID such as 1e+11. R writes an exact number so, and printf's %g any of a million.
// Only rows that are too many for one person tell the two apart.
func (c *coder) noteExponent(written, id []byte) {
	if _, found := readScientific(written); found && len(id) > roundedDigits && !c.ids.vouched {
		c.plan.withExponent.Store(c.plan.hash(id), string(written))
	}
}

// CheckCrowding refuses a file that loses most of its rows to a few IDs, as when they are masked.
// Rows must have been called for every day.
func (d *Days) CheckCrowding() error {
	if id := d.merged.Load(); id != nil && !d.plan.options.OnlyKeys {
		return fmt.Errorf("%s is %q in more rows than one person may have, %w", d.plan.visits.key, id, errDoubtful)
	}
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
