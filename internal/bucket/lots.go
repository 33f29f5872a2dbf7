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
		hash = c.mixValue(hash, column, r.value(column))
	}
	return mix(hash, r.key())
}

func (c *chooser) mixValue(hash uint64, column int, value uint32) uint64 {
	switch {
	case column < len(c.firstNulls):
		return mix(hash, wordOf(column, value, c.firstNulls[column]))
	case value == 0:
		return hash
	}
	return mix(hash, wordOf(column, value, 0))
}

// wordOf returns what is hashed of a value, given the code that NULL had at the first load.
func wordOf(column int, value, null uint32) uint64 {
	if value > null { // a code or a column that was added
		return uint64(column+1)<<32 | uint64(value)
	}
	return uint64(min(value-1, null)) // NULL is 0, which wraps around
}

// sumRanks adds up the ranks of a day's rows. It goes column by column, so that no multiplication waits for the one before.
func (c *chooser) sumRanks(sent DayRows) (sum uint64) {
	c.ranks = slices.Grow(c.ranks[:0], len(sent.Patients))
	hashes := c.ranks[:len(sent.Patients)]
	for row, patient := range sent.Patients {
		hashes[row] = mix(patient, uint64(uint32(sent.Day)))
	}
	for column := range c.allColumns {
		values := at(sent.Codes, column)
		if len(values) > 0 && column < len(c.firstNulls) {
			mixColumn(hashes, column, values, c.firstNulls[column])
			continue
		}
		for row, hash := range hashes {
			hashes[row] = c.mixValue(hash, column, at(values, row))
		}
	}
	for row, hash := range hashes {
		sum += mix(hash, at(sent.Keys, row))
	}
	return sum
}

// mixColumn is mixValue for all rows of a column that the first load had.
//
//go:noinline
func mixColumn(hashes []uint64, column int, values []uint32, null uint32) {
	for row, value := range values[:len(hashes)] {
		hashes[row] = mix(hashes[row], wordOf(column, value, null))
	}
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
	c.noteValued(sent, tally)
	tally.Outlasts = c.load.follows(IsFinal) && c.outlasts(sent)
	if c.load.Kind != AppendRepeats {
		tally.RowsHash = c.sumRanks(sent)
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

// sketchDrops fills in the Drops of a trial's tally. A load without Rules may be tried by nodes that make none.
func (c *chooser) sketchDrops(sent DayRows, tally *Tally) {
	if c.departed == nil || c.load.Rules == 0 || tally.Dropped == 0 {
		return
	}
	rows := &segment.Rows{Keys: sent.Keys, Values: sent.Codes}
	for position, patient := range sent.Patients {
		if tally.drops(position) {
			tally.Drops = tally.Drops.With(siphash.Hash(c.rank(patient, sent.Day, row{rows: rows, position: int32(position)}), 0, nil))
		}
	}
}
