package shape

import (
	"math/bits"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/schema"
)

// A bucket with no patient still has a slab for the worst one, and room for its counter's noise. These bound that padding.
const (
	// mostRowsPerYear is for the worst patient, in all tables. Limits above it are far from any real patient's rows, so most slots would be empty.
	mostRowsPerYear = 1 << 14
	// mostEmptyBytes is for the slabs of an empty bucket after ten years of nightly loads.
	mostEmptyBytes = 2 << 30
	// A cap for one patient-day has much more noise, and no limit on a patient's days.
	mostEmptyBytesByDay = 256 << 20
	typicalSteps        = 3650
)

// IsAffordable reports whether a dataset gets slabs while all of its rows are on these days. It follows from public facts alone.
func (l *Ladder) IsAffordable(days day.Range) bool {
	if days.Len() == 0 {
		return false
	}
	rows, years := 0, (days.Len()+schema.YearDays-1)/schema.YearDays
	for _, height := range l.Heights(Top, days) {
		rows += height
	}
	mostBytes := float64(mostEmptyBytes)
	if !l.protectsPatient {
		mostBytes = mostEmptyBytesByDay
	}
	return rows <= mostRowsPerYear*years && l.emptyBytes(days) <= mostBytes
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
	for i, table := range l.tables {
		slotBits := 1 + bits.Len(uint(days.Len()-1))
		for column := range table.Columns {
			slotBits += bits.Len32(table.Columns[column].Size())
		}
		for _, tier := range tiers {
			size += float64(tier.Slabs * tier.Heights[i] * slotBits * circuit.Lanes / 8)
		}
	}
	return size
}
