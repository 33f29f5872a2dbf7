package column

import (
	"math"
	"math/bits"
	"unsafe"
)

// scatterCounter suits many groups. It decodes each row's slot and adds to that
// slot's totals. A row that fails the filter adds 0 to its own slot, so the
// filter doesn't change which memory is touched.
type scatterCounter struct {
	cells []int32
	// The slots lie above the values if both fit one lane, and values is then nil.
	slots, values []operand
	packing       packing
	entries       int // of the table, for each slot: a half word to count, or one or two words to sum
	copies        int
	tableEntries  int
}

const (
	// stepRows is how many rows are decoded at once: few enough to stay in the nearest cache.
	stepRows = 2 * chunkRows

	// A table is copied if the rows of one tile touch at most 2^copiedSlotBits slots.
	copiedSlotBits = 9

	// A word must take 2^leastSpareBits rows before it can overflow.
	leastSpareBits = 16
)

// spareBits returns how often the rows can double before a slot's words
// overflow. One word holds the sum under the count, and another the squares.
func spareBits(codeBits int, squares bool) int {
	spare := (63 - codeBits) / 2
	if squares {
		spare = min(spare, 64-2*codeBits)
	}
	return spare
}

// planScatter always has a plan. Neighbouring rows share the sorted keys.
func (c *compiler) planScatter(t *tally, s slots, sorted []digit) plan {
	var codes number
	if t.column != noColumn {
		codes = c.codes(t.column)
	}
	cost, spare := c.costs.scatterSums, spareBits(len(codes), t.has(SumOfSquares))
	if spare < leastSpareBits {
		return plan{directCostFactor * cost, func() counter { return c.newDirect(t, s) }}
	}
	if t.has(SumOfSquares) {
		cost = c.costs.scatterMoments
	} else if codes == nil {
		cost = c.costs.scatterCounts
	}
	return plan{cost, func() counter { return c.newScatter(t, s, codes, sorted) }}
}

func (c *compiler) newScatter(t *tally, s slots, codes number, sorted []digit) counter {
	squares := t.has(SumOfSquares)
	counter := &scatterCounter{
		cells:   s.cells,
		slots:   c.outputs(s.number, high),
		values:  append(c.outputs(codes, s.mask), c.output(s.mask)),
		packing: packing{codeBits: uint(len(codes)), countShift: uint(len(codes) + spareBits(len(codes), squares))},
		entries: 1,
		copies:  1,
	}
	if squares {
		counter.entries = 2
	}
	if len(counter.values)+len(counter.slots) <= 32 {
		counter.packing.slotShift = uint(len(counter.values))
		counter.slots, counter.values = append(counter.values, counter.slots...), nil
	}
	counter.tableEntries = counter.entries << len(s.number)
	nearBits := len(s.number)
	for _, d := range sorted {
		nearBits -= min(runLocalityBits, bits.Len(uint(d.Groups-1)))
	}
	if nearBits <= copiedSlotBits {
		// The gap keeps a slot's copies out of one set of the cache.
		const gap = 48
		counter.copies, counter.packing.copyStride = tableCopies, uint(counter.tableEntries+gap)
		counter.tableEntries = tableCopies * (counter.tableEntries + gap)
	}
	return counter
}

// runLocalityBits is how many bits of a sorted key change slowly.
const runLocalityBits = 4

func (s *scatterCounter) onlyCounts() bool { return s.packing.codeBits == 0 }

func (s *scatterCounter) size() counterSize {
	if s.onlyCounts() {
		return counterSize{ceilingDivide(s.tableEntries, 2), math.MaxUint32}
	}
	return counterSize{s.tableEntries, 1 << (s.packing.countShift - s.packing.codeBits)}
}

// halfWords views words as twice as many uint32s.
func halfWords(words []uint64) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&words[0])), 2*len(words))
}

func (s *scatterCounter) add(w *worker, t *totals) {
	w.decodeSteps(s.slots, s.values, func(firstRow int, slots, values []uint32) {
		stepsLeft := ceilingDivide(w.rows-firstRow, stepRows)
		ahead := w.takeAhead(min(ceilingDivide(len(w.ahead), stepsLeft), len(slots)/fetchRows))
		switch {
		case s.onlyCounts():
			w.kernels.scatterCounts(halfWords(t.words), slots, &s.packing, ahead)
		case s.entries == 1:
			w.kernels.scatterSums(t.words, slots, values, &s.packing, ahead)
		default:
			w.kernels.scatterMoments(t.words, slots, values, &s.packing, ahead)
		}
	})
}

func (s *scatterCounter) flush(t *totals) {
	// The limit on rows holds for all the copies together, so they can be added up first.
	counts, stride := halfWords(t.words), int(s.packing.copyStride)
	for other := 1; other < s.copies; other++ {
		if s.onlyCounts() {
			addEntries(counts[:stride], counts[other*stride:])
		} else {
			addEntries(t.words[:stride], t.words[other*stride:])
		}
	}
	for slot, cell := range s.cells {
		switch {
		case cell == noCell:
		case s.onlyCounts():
			t.cells[Count][t.offset+int(cell)].Low += uint64(counts[slot])
		default:
			packed, squares := t.words[slot*s.entries], t.words[(slot+1)*s.entries-1]
			t.creditAll(cell, packed>>s.packing.countShift, packed&(1<<s.packing.countShift-1), squares)
		}
	}
}

func addEntries[Entry uint32 | uint64](sums, more []Entry) {
	for i, entry := range more[:len(sums)] {
		sums[i] += entry
	}
}
