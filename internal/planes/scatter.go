package planes

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"ration/internal/scan"
)

// scatterCounter suits many groups. It decodes each row's slot and adds to that
// slot's totals. A row that doesn't count adds 0, unless it is left out of a queue.
type scatterCounter struct {
	kernels *kernels
	cells   []int32
	// The slots lie above the values if both fit one lane, and values is then nil.
	slots, values []maskedOperand
	packing       packing
	entries       int // of the table, for each slot: a half word to count, or one or two words to sum
	copies        int
	tableEntries  int
	isQueued      bool // see addQueued
}

// maskedOperand is a plane that counts as clear outside a mask.
type maskedOperand struct{ plane, mask operand }

func (a *assembler) masked(n number, mask wire) []maskedOperand {
	operands := make([]maskedOperand, len(n))
	for i, bit := range n {
		operands[i] = maskedOperand{a.output(bit), a.output(mask)}
	}
	return operands
}

const (
	// stepRows is how many rows are decoded at once: few enough to stay in the nearest cache.
	stepRows = 2 * chunkRows

	// A table is copied if the rows of one tile touch at most 2^copiedSlotBits slots,
	// and it has no more than MostCopiedSlots.
	copiedSlotBits = 9
)

// planScatter always has a plan. Neighbouring rows share the sorted keys.
func (c *compiler) planScatter(t *tally, s slots, sorted []scan.Digit) plan {
	var codes number
	if t.column != noColumn {
		codes = c.codes(t.column)
	}
	cost, spare := c.costs.scatterSums, scan.SpareBits(len(codes), t.has(scan.SumOfSquares))
	if spare < scan.LeastSpareBits {
		return plan{cost: directCostFactor * cost, build: func() counter { return c.newDirect(t, s) }}
	}
	if t.has(scan.SumOfSquares) {
		cost = c.costs.scatterMoments
	} else if codes == nil {
		cost = c.costs.scatterCounts
	}
	return plan{cost: cost + c.costs.fences, build: func() counter { return c.newScatter(s, codes, t.has(scan.SumOfSquares), sorted) }}
}

func (c *compiler) newScatter(s slots, codes number, squares bool, sorted []scan.Digit) *scatterCounter {
	counter := &scatterCounter{
		kernels:  c.kernels,
		cells:    s.cells,
		slots:    c.masked(s.number, c.present), // the lanes past the last row all go to slot 0
		values:   c.masked(append(slices.Clip(codes), high), s.mask),
		packing:  packing{codeBits: uint(len(codes)), countShift: uint(len(codes) + scan.SpareBits(len(codes), squares))},
		entries:  1,
		copies:   1,
		isQueued: c.Scan.Where != nil,
	}
	if squares {
		counter.entries = 2
	}
	if len(counter.values)+len(counter.slots) <= 32 {
		counter.packing.slotShift = uint(len(counter.values))
		counter.slots, counter.values = append(counter.values, counter.slots...), nil
	}
	counter.tableEntries = counter.entries << len(s.number)
	if isCopied(len(s.number), sorted) {
		// The gap keeps a slot's copies out of one set of the cache.
		const gap = 48
		counter.copies, counter.packing.copyStride = scan.TableCopies, uint(counter.tableEntries+gap)
		counter.tableEntries = scan.TableCopies * (counter.tableEntries + gap)
	}
	return counter
}

func isCopied(slotBits int, sorted []scan.Digit) bool {
	nearBits := slotBits
	for _, d := range sorted {
		nearBits -= min(runLocalityBits, bits.Len(uint(d.Groups-1)))
	}
	return nearBits <= copiedSlotBits && 1<<slotBits <= scan.MostCopiedSlots
}

// runLocalityBits is how many bits of a sorted key change slowly.
const runLocalityBits = 4

func (s *scatterCounter) onlyCounts() bool { return s.packing.codeBits == 0 }

func (s *scatterCounter) size() counterSize {
	if s.onlyCounts() {
		return counterSize{ceilingDivide(s.tableEntries, 2) + queueRows, math.MaxUint32}
	}
	return counterSize{s.tableEntries + queueRows, 1 << (s.packing.countShift - s.packing.codeBits)}
}

// halfWords views words as twice as many uint32s.
func halfWords(words []uint64) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&words[0])), 2*len(words))
}

func (s *scatterCounter) add(w *worker, t *totals) {
	if w.warm {
		t.keepWarm(t.words)
	}
	w.dealt[0].set(s.slots, w.operands)
	w.dealt[1].set(s.values, w.operands)
	if s.isQueued {
		s.addQueued(w, t)
		return
	}
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		slots := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		values := slots
		w.kernels.deal(&w.dealt[0], first/chunkRows, slots)
		if s.values != nil {
			values = w.lanes[stepRows:][:len(slots)]
			w.kernels.deal(&w.dealt[1], first/chunkRows, values)
		}
		s.scatter(t, slots, values, w.takeShare(first))
		t.workedStep(8 * len(t.words))
	}
}

func (s *scatterCounter) scatter(t *totals, slots, values []uint32, ahead []*vector) {
	if s.kernels.isSteady {
		s.scatterSteadily(t, slots, values, ahead)
	} else {
		s.scatterAtOnce(t, slots, values, ahead)
	}
}

func (s *scatterCounter) scatterAtOnce(t *totals, slots, values []uint32, ahead []*vector) {
	switch {
	case s.onlyCounts():
		s.kernels.scatterCounts(halfWords(t.words), slots, &s.packing, ahead)
	case s.entries == 1:
		s.kernels.scatterSums(t.words, slots, values, &s.packing, ahead)
	default:
		s.kernels.scatterMoments(t.words, slots, values, &s.packing, ahead)
	}
}

func (p *maskedPlanes) set(list []maskedOperand, operands []*vector) {
	p.laneBytes = ceilingDivide(len(list), 8)
	for bit := range 8 * p.laneBytes {
		var of maskedOperand // operandLow
		if bit < len(list) {
			of = list[bit]
		}
		p.planes[bit], p.masks[bit] = operands[of.plane], operands[of.mask]
	}
}

// collect leaves the totals in the first copy. The limit on rows holds for all copies together.
func (s *scatterCounter) collect(t *totals) {
	if s.isQueued {
		s.drain(t)
	}
	counts, stride := halfWords(t.words), int(s.packing.copyStride)
	for other := 1; other < s.copies; other++ {
		if s.onlyCounts() {
			addEntries(counts[:stride], counts[other*stride:])
		} else {
			addEntries(t.words[:stride], t.words[other*stride:])
		}
	}
}

func (s *scatterCounter) flush(t *totals) {
	s.collect(t)
	for from, to := range t.Parts(len(s.cells), s.entries) {
		s.flushSlots(t, from, to)
	}
}

func (s *scatterCounter) flushSlots(t *totals, from, to int) {
	if s.onlyCounts() {
		cells, counts := t.cells[scan.Count][t.offset:], halfWords(t.words)[from:to]
		for slot, cell := range s.cells[from:to] {
			if cell != scan.NoCell {
				cells[cell].Low += uint64(counts[slot])
			}
		}
		return
	}
	words := t.words[from*s.entries:]
	for slot, cell := range s.cells[from:to] {
		if cell != scan.NoCell {
			packed, squares := words[slot*s.entries], words[(slot+1)*s.entries-1]
			t.creditAll(cell, packed>>s.packing.countShift, packed&(1<<s.packing.countShift-1), squares)
		}
	}
}

func addEntries[Entry uint32 | uint64](sums, more []Entry) {
	for i, entry := range more[:len(sums)] {
		sums[i] += entry
	}
}
