package planes

import (
	"math"
	"slices"

	"ration/internal/scan"
)

// runCounter suits keys on the columns that the rows are sorted by. A stretch is
// the consecutive runs that those keys put in one group. Its total is the running
// total at its end, less that at the end of the stretch before. It takes a pass
// for each measure of each group of the other keys.
type runCounter struct {
	ends    []uint32 // for each stretch, the run after its last
	offsets []int32  // what each stretch adds to a cell's position, or NoCell
	passes  []runPass
	// Squares would take a weighing for every two planes, so these passes decode the codes instead.
	squaring []runPass
	// byLength says that the only pass counts every row, so that a stretch's total is its length.
	byLength bool
}

// The costs of runs were measured with this many weighings a tile. A day of a bucket is taken to be one tile.
const measuredWeighings = 93

type runPass struct {
	mask   operand
	planes []operand
	target target // before the key's offset is added
}

func (c *compiler) planRuns(t *tally, keys, otherKeys []scan.Digit) plan {
	others := c.slots(otherKeys)
	others.mask = c.and(t.mask, others.mask)
	var summed [scan.Sum + 1]number // by kind, for those that are weighed
	var decoded number
	if t.has(scan.Count) {
		summed[scan.Count] = number{high}
	}
	if t.has(scan.SumOfSquares) {
		decoded = c.codes(t.column)
	} else if t.has(scan.Sum) {
		summed[scan.Sum] = c.codes(t.column)
	}
	if len(others.cells) > mostPairSlots || scan.SpareBits(len(decoded), true) < scan.LeastSpareBits {
		return plan{}
	}
	live, _ := others.halves(0)
	cells := c.runCells(keys)
	r := &runCounter{ends: make([]uint32, 0, len(cells)), offsets: cells[:0]}
	for run, offset := range cells {
		if run+1 == len(cells) || cells[run+1] != offset {
			r.ends, r.offsets = append(r.ends, uint32(run+1)), append(r.offsets, offset)
		}
	}
	cost := (len(summed[scan.Count])+min(1, len(summed[scan.Sum])))*c.costs.runs + len(summed[scan.Sum])*c.costs.runPlane
	cost = c.costs.gate + cost*(tileChunks+len(r.ends))/measuredWeighings
	if decoded != nil {
		cost += (1 + ceilingDivide(len(decoded), 8)) * c.costs.laneByte
	}
	if r.byLength = t.column == noColumn && others.mask == c.present && len(others.number) == 0 && len(live) == 1; r.byLength {
		cost = len(r.ends)
	}
	return plan{len(live) * cost, len(live) + len(decoded) + 3*len(live)*len(r.ends)/tileWords, func() counter {
		bySlot := c.newSelector(others.number, others.mask)
		for _, slot := range live {
			rows := c.equals(bySlot, slot)
			for kind, n := range summed {
				if n != nil {
					to := target{cell: others.cells[slot], kind: scan.Kind(kind)}
					r.passes = append(r.passes, runPass{c.output(rows), c.outputs(n, high), to})
				}
			}
			if decoded != nil {
				r.squaring = append(r.squaring, runPass{c.output(rows), c.outputs(decoded, high), target{cell: others.cells[slot]}})
			}
		}
		return r
	}, r.byLength}
}

// A word can take 2^32 codes, and fewer squares.
func (r *runCounter) size() counterSize {
	size := counterSize{(len(r.passes) + 2*len(r.squaring)) * len(r.ends), math.MaxUint32}
	if r.squaring != nil {
		size.rows = 1 << min(32, 64-2*len(r.squaring[0].planes))
	}
	return size
}

// moments returns the words of one of the squaring passes: a sum and a sum of squares for each stretch.
func (r *runCounter) moments(t *totals, pass int) []uint64 {
	return t.words[(len(r.passes)+2*pass)*len(r.ends):]
}

func (r *runCounter) add(w *worker, t *totals) {
	// The stretches from first to last meet the tile, and all but the last end in it.
	// Each is weighed once a day, even if it has no rows.
	if w.tile == 0 {
		t.stretch, t.stretchEnds = 0, w.runRows(t.stretchEnds, r.ends)
	}
	if r.byLength {
		r.addLengths(w, t)
		return
	}
	firstRow, first, ends := uint32(w.tile*tileRows), t.stretch, t.stretchEnds
	// The room is for all stretches, so that no row decides whether it grows.
	w.weights = slices.Grow(w.weights[:0], tileChunks+len(ends))
	lastRows := slices.Grow(w.lastRows[:0], tileChunks+len(ends))
	for chunk := range uint32(tileChunks) {
		lastRows = append(lastRows, (chunk+1)*chunkRows-1)
	}
	last := first
	for ; last < len(ends)-1 && ends[last] < firstRow+tileRows; last++ {
		lastRows = append(lastRows, max(1, ends[last]-firstRow)-1)
	}
	t.stretch = last
	w.lastRows, w.weights = lastRows, w.weights[:len(lastRows)]

	for i, pass := range r.passes {
		planes := w.vectors(0, pass.planes)
		for from, to := range w.Parts(len(lastRows), 1+len(planes)) {
			w.kernels.weighRows(planes, w.operands[pass.mask], lastRows[from:to], w.weights[from:to], w.takeAhead(to-from))
		}
		var before [tileChunks + 1]uint64 // the total of earlier chunks
		for chunk, weight := range w.weights[:tileChunks] {
			before[chunk+1] = before[chunk] + weight
		}
		sums, at, summed := t.words[i*len(r.ends):][:len(r.ends)], first%len(r.ends), uint64(0)
		for run, weight := range w.weights[tileChunks:] {
			upTo := before[lastRows[tileChunks+run]/chunkRows%tileChunks] + weight
			upTo &= isZero(uint64(ends[first+run]^firstRow)) - 1 // it ends before the tile's first row
			sums[at] += upTo - summed
			summed = upTo
			if at++; at == len(sums) {
				at = 0
			}
		}
		sums[at] += before[tileChunks] - summed
	}
	for i, pass := range r.squaring {
		r.square(w, pass, r.moments(t, i), first%len(r.ends), ends[first:last])
	}
}

// addLengths counts the whole window at its first tile.
func (r *runCounter) addLengths(w *worker, t *totals) {
	if w.tile > 0 {
		return
	}
	start := uint32(w.first)
	for ends := range slices.Chunk(t.stretchEnds, len(r.ends)) {
		sums := t.words[:len(ends)]
		for stretch, end := range ends {
			sums[stretch] += uint64(end - start)
			start = end
		}
		w.Worked(len(ends))
	}
}

// square adds up the tile's codes and their squares. The tile starts in a stretch, and ends lists those that end in it.
func (r *runCounter) square(w *worker, pass runPass, moments []uint64, stretch int, ends []uint32) {
	sumLanes := w.kernels.sumLanes
	if len(pass.planes) <= narrowLaneBits {
		sumLanes = w.kernels.sumNarrowLanes
	}
	add := func(lanes []uint32) {
		sum, squares := sumLanes(lanes)
		moments[2*stretch] += sum
		moments[2*stretch+1] += squares
	}
	w.decodeSteps(pass.planes, w.operands[pass.mask], func(firstRow int, lanes []uint32) {
		w.kernels.prefetch(w.takeShare(firstRow))
		start := 0
		for ; len(ends) > 0; ends = ends[1:] {
			end := int(ends[0]) - w.tile*tileRows - firstRow
			if end >= len(lanes) {
				break
			}
			add(lanes[start:end])
			start = end
			if stretch++; stretch == len(r.ends) {
				stretch = 0
			}
		}
		add(lanes[start:])
		w.Worked(w.kernels.costs.laneByte / 2)
	})
}

func (r *runCounter) flush(t *totals) {
	for stretch, offset := range r.offsets {
		if offset == scan.NoCell {
			continue
		}
		for i := range r.passes {
			to := r.passes[i].target
			to.cell += offset
			t.credit(to, t.words[i*len(r.ends)+stretch])
		}
		for i, pass := range r.squaring {
			moments := r.moments(t, i)[2*stretch:]
			t.creditAll(pass.target.cell+offset, 0, moments[0], moments[1])
		}
		t.Worked(len(r.passes) + len(r.squaring))
	}
}

// runFiller turns a set of the run column's codes, or of days, into vectors, tile after tile.
type runFiller struct {
	edges []uint32 // the codes at which membership changes, starting from outside
	rows  []uint32 // the window's rows at which it changes
	next  int      // the first of them that no earlier tile has met
}

func newRunFiller(in input, null uint32) runFiller {
	var edges []uint32
	for _, span := range in.spans {
		if span.First <= null {
			edges = append(edges, span.First, min(span.Last, null)+1)
		}
	}
	if in.kind == inputRunBit {
		edges = make([]uint32, null>>in.bit)
		for i := range edges {
			edges[i] = uint32(i+1) << in.bit
		}
		if len(edges)%2 == 1 { // the next day starts from outside again
			edges = append(edges, null+1)
		}
	}
	return runFiller{edges: edges}
}

// enter finds the rows of a window at which an input changes.
func (f *runFiller) enter(in *input, w *window) {
	f.rows, f.next = f.rows[:0], 0
	if in.column != scan.DayColumn {
		f.rows = w.runRows(f.rows, f.edges)
		return
	}
	for d, start := range w.dayStarts[:w.days] {
		code := w.firstDay + uint32(d)
		member := in.kind == inputDayBit && code>>in.bit&1 == 1 || scan.Holds(in.spans, code)
		if member != (len(f.rows)%2 == 1) {
			f.rows = append(f.rows, start-w.start)
		}
	}
}

// fill flips the rest of a word at each edge, and then carries the flips into later words.
func (f *runFiller) fill(v *vector, tile int) {
	firstRow, next := uint32(tile*tileRows), f.next
	carry := -uint64(next & 1)
	clear(v[:])
	for ; next < len(f.rows); next++ {
		row := f.rows[next] - firstRow
		if row >= tileRows {
			break
		}
		v[row/64] ^= math.MaxUint64 << (row % 64)
	}
	f.next = next
	for at, flips := range v {
		v[at] = flips ^ carry
		carry ^= uint64(int64(flips) >> 63)
	}
}
