package shape

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/schema"
)

// A bucket with no patient still has a slab for the worst one, and room for its counter's noise. These bound that padding.
const (
	// mostRowsPerYear is for the worst patient, in one table. Limits above it are far from any real patient's rows, so most slots would be empty.
	mostRowsPerYear = 1 << 14
	// mostHeight is for one table. On taller slabs most circuits would pass the memory of a job.
	mostHeight = 1 << 16
	// mostTableBytes is for one table of the tallest slab, which a node of 4 GiB must hold while it builds that slab.
	mostTableBytes = 3 << 29
	// mostEmptyBytes is for the slabs of an empty bucket after ten years of nightly loads. What doesn't fit memory is in a file.
	mostEmptyBytes = 8 << 30
	// A cap for one patient-day has much more noise, and no limit on a patient's days.
	mostEmptyBytesByDay = 256 << 20
	typicalSteps        = 3650
)

// IsAffordable reports whether a dataset gets slabs while all of its rows are on these days. It follows from public facts alone.
func (l *Ladder) IsAffordable(days day.Range) bool {
	if days.Len() == 0 {
		return false
	}
	years, mostBytes := (days.Len()+schema.YearDays-1)/schema.YearDays, float64(mostEmptyBytes)
	if !l.protectsPatient {
		mostBytes = mostEmptyBytesByDay
	}
	for table, height := range l.Heights(Top, days) {
		if height > min(mostRowsPerYear*years, mostHeight) || float64(height)*l.slotBytes(table, days) > mostTableBytes {
			return false
		}
	}
	return l.emptyBytes(days) <= mostBytes
}

// Obstacle says why slabs are not affordable on some days, and which limits would make them so. It is empty if they are.
func (l *Ladder) Obstacle(days day.Range) string {
	if days.Len() == 0 || l.IsAffordable(days) {
		return ""
	}
	heights := l.Heights(Top, days)
	tallest := slices.Index(heights, slices.Max(heights))
	cause := fmt.Sprintf("one patient may have %d rows of %s", heights[tallest], l.tables[tallest].Name)
	if !l.protectsPatient {
		return cause + ", and a cap for one patient-day needs much padding. Give the unit days_per_year in place of protect: day"
	}
	for _, limit := range []int{5000, 2000, 1000, 500, 200, 100, 50} {
		if l.withRowsPerYear(limit).IsAffordable(days) {
			return fmt.Sprintf("%s. Give each table of events a rows_per_year of at most %d", cause, limit)
		}
	}
	return cause + ". Give each table of events a rows_per_patient, or raise the cap"
}

// withRowsPerYear returns the ladder that the dataset would have if no table of events kept more rows in a year.
func (l *Ladder) withRowsPerYear(limit int) *Ladder {
	other := *l
	other.tables = nil
	for _, table := range l.tables {
		limited := *table
		if table.HasEvents() {
			limited.RowsPerYear = min(limit, cmp.Or(table.RowsPerYear, limit))
		}
		other.tables = append(other.tables, &limited)
	}
	return &other
}

// emptyBytes returns the size of an empty bucket's slabs after typicalSteps, if every draw of noise were 0.
func (l *Ladder) emptyBytes(days day.Range) (size float64) {
	counter, parts := Counter{steps: typicalSteps}, 0.0
	for _, end := range nodeEnds(counter.steps) {
		parts += counter.parts(end)
	}
	var bounds Census
	for class := None + 1; class <= Top; class++ {
		bounds[class] = counter.margin(parts/(2*l.budget(class))) + 1
	}
	tiers := l.shapeOf(bounds, days)
	for table := range l.tables {
		slotBytes := l.slotBytes(table, days)
		for _, tier := range tiers {
			size += float64(tier.Slabs*tier.Heights[table]) * slotBytes
		}
	}
	return size
}

// slotBytes returns the size of one of a table's slots in all lanes of a slab.
func (l *Ladder) slotBytes(table int, days day.Range) float64 {
	slotBits, columns := 1+bits.Len(uint(days.Len()-1)), l.tables[table].Columns
	for i := range columns {
		slotBits += bits.Len32(columns[i].Size())
	}
	return float64(slotBits * circuit.VectorBytes)
}
