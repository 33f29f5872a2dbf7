package bucket

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/dchest/siphash"

	"ration/internal/day"
	"ration/internal/segment"
)

// drawLots puts the rivals in the order in which they get a patient's free places.
//
// A lot is a hash of the patient's keyed hash, the day, the row's values, its number among equal rows, and how many
// places are taken. So the choice depends on no other patient and on no order of rows, and each row is as
// likely to be kept as any other (journal/bugs/row-limit-favours-rare-values.md).
func (c *chooser) drawLots(patient uint64, of day.Day, taken int) {
	slices.SortStableFunc(c.rivals, func(a, b row) int { return compareRows(a, b, c.allColumns) })
	twins := 0
	for i, r := range c.rivals {
		if twins++; i == 0 || compareRows(r, c.rivals[i-1], c.allColumns) != 0 {
			twins = 0
		}
		lot := c.rank(patient, of, r)
		if twins > 0 || taken > 0 {
			lot = siphash.Hash(lot, uint64(taken)<<32|uint64(twins), nil)
		}
		c.rivals[i].lot = lot
	}
	slices.SortStableFunc(c.rivals, func(a, b row) int { return cmp.Compare(a.lot, b.lot) })
}

// rank hashes a row. If it ever changed, a second load of the same file would swap rows that are stored.
// So it hashes the codes that day blocks had, as of the table's first load, and a column that was added since counts only where it isn't NULL.
func (c *chooser) rank(patient uint64, of day.Day, r row) uint64 {
	hash := mix(patient, uint64(uint32(of)))
	for column := range c.allColumns {
		switch value := r.value(column); {
		case value > at(c.firstNulls, column): // a code or a column that was added
			hash = mix(hash, uint64(column+1)<<32|uint64(value))
		case value > 0:
			hash = mix(hash, uint64(value-1))
		case column < len(c.firstNulls):
			hash = mix(hash, uint64(c.firstNulls[column]))
		}
	}
	return mix(hash, r.key())
}

func mix(hash, word uint64) uint64 {
	high, low := bits.Mul64(hash^word, 0x9e3779b97f4a7c15)
	return high ^ low
}

// describe fills in the parts of a tally that follow from the load's rows alone.
func (c *chooser) describe(sent DayRows, tally *Tally) {
	if len(sent.Patients) == 0 || c.load.Kind == Delete {
		return
	}
	if c.load.Kind != AppendRepeats {
		rows := &segment.Rows{Keys: sent.Keys, Values: sent.Codes}
		for position, patient := range sent.Patients {
			tally.RowsHash += c.rank(patient, sent.Day, row{rows: rows, position: int32(position)})
		}
	}
	for _, position := range c.load.Table.NumericColumns() {
		least, sum := c.load.Table.Columns[position].Min, 0.0
		for _, number := range at(sent.Codes, position) {
			if value := least + int64(number) - 1; number != 0 {
				sum += float64(max(value, -value))
			}
		}
		tally.Sums = append(tally.Sums, float32(sum))
	}
}
