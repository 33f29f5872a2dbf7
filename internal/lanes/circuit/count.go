package circuit

import "math/bits"

// Count adds to cell i×y.Width() + j of a total the number of slots, in all rows and lanes, that have both bit i of
// x and bit j of y. With groups from OneHot as x, that gives grouped counts, and sums bit by bit.
//
// The caller numbers the totals, from 0 on. Counts may share a total, in one circuit or in several, if their widths
// agree. Bits that are known to be zeros cost nothing, so pad with Bits.
func (b *Builder) Count(total int, x, y Value) {
	agree(b.totals, total, [2]int{x.Width(), y.Width()})
	b.count(total, x, y)
}

func (b *Builder) count(total int, x, y Value) {
	both := Join(x, y)
	b.add(node{op: opCount, scope: b.open, rows: int32(both.rows), ref: int32(total), index: int32(x.Width())}, both.wires...)
}

// Histogram is Count(total, OneHot(mask, key, groups), y), by the cheapest method for that many groups.
// Keys from groups on are not counted. Don't share its total with a Count.
func (b *Builder) Histogram(total int, mask, key Value, groups int, y Value) {
	agree(b.totals, total, [2]int{groups, y.Width()})
	low := max(0, bits.Len(uint(groups))-bits.Len(uint(y.Width()))) / 2
	lows := b.OneHot(Yes, key.Bits(0, low), 1<<low)
	parts := make([]Value, lows.Width())
	for i := range parts {
		parts[i] = b.Mask(lows.Bit(i), y)
	}
	b.count(total, b.OneHot(mask, key.Bits(low, max(low, key.Width())), (groups-1)>>low+1), Join(parts...))
}

// Totals gather the counts of any number of runs, of one circuit or several. The zero value is empty.
// They are for one Machine at a time.
type Totals struct{ cells map[int][]uint64 }

// Counts returns a total's cells, or nil if no circuit that has it was run. They are exact, so only noise may see them.
func (t *Totals) Counts(total int) []uint64 { return t.cells[total] }
