package column

import (
	"math"
	"slices"
)

// runCounter suits a key on the run column. The rows of each of its codes are
// together, so a code's total is the running total at the end of its run, less
// that at the end of the run before. It takes a pass for each measure of each
// group of the other keys.
type runCounter struct {
	key    digit
	codes  int // NULL included
	passes []runPass
}

type runPass struct {
	mask   operand
	planes []operand
	target target // before the key's offset is added
}

func (c *compiler) planRuns(t *tally, key digit, others slots) plan {
	if t.has(SumOfSquares) || len(others.cells) > mostPairSlots {
		return plan{}
	}
	var summed [Sum + 1]number // by kind
	if t.has(Count) {
		summed[Count] = number{high}
	}
	if t.has(Sum) {
		summed[Sum] = c.codes(t.column)
	}
	live, _ := others.halves(0)
	cost := c.costs.gate + (len(summed[Count])+min(1, len(summed[Sum])))*c.costs.runs + len(summed[Sum])*c.costs.runPlane
	return plan{len(live) * cost, func() counter {
		r := &runCounter{key: key, codes: int(c.null(key.Column)) + 1}
		bySlot := c.newSelector(others.number, others.mask)
		for _, slot := range live {
			for kind, n := range summed {
				if n != nil {
					to := target{cell: others.cells[slot], kind: Kind(kind)}
					r.passes = append(r.passes, runPass{c.output(c.equals(bySlot, slot)), c.outputs(n, high), to})
				}
			}
		}
		return r
	}}
}

// A word can take 2^32 codes.
func (r *runCounter) size() counterSize { return counterSize{len(r.passes) * r.codes, math.MaxUint32} }

func (r *runCounter) add(w *worker, t *totals) {
	// The runs from first to last meet the tile, and all but the last end in it.
	firstRow := uint32(w.tile * tileRows)
	first, last := w.block.runAt(firstRow), w.block.runAt(firstRow+uint32(w.rows)-1)
	lastRows := w.lastRows[:0]
	for chunk := range uint32(tileChunks) {
		lastRows = append(lastRows, (chunk+1)*chunkRows-1)
	}
	for _, next := range w.block.runStarts[first+1 : last+1] {
		lastRows = append(lastRows, next-1-firstRow)
	}
	w.lastRows, w.weights = lastRows, slices.Grow(w.weights[:0], len(lastRows))[:len(lastRows)]

	for i, pass := range r.passes {
		ahead := w.takeAhead(min(len(pass.planes), len(lastRows)))
		w.kernels.weighRows(w.vectors(0, pass.planes), w.operands[pass.mask], lastRows, w.weights, ahead)
		var before [tileChunks + 1]uint64 // the total of earlier chunks
		for chunk, weight := range w.weights[:tileChunks] {
			before[chunk+1] = before[chunk] + weight
		}
		sums, summed := t.words[i*r.codes:][first:last+1], uint64(0)
		for run, weight := range w.weights[tileChunks:] {
			upTo := before[lastRows[tileChunks+run]/chunkRows%tileChunks] + weight
			sums[run] += upTo - summed
			summed = upTo
		}
		sums[last-first] += before[tileChunks] - summed
	}
}

func (r *runCounter) flush(t *totals) {
	for code := range r.codes {
		offset := r.key.offset(uint32(code))
		if offset == noCell {
			continue
		}
		for i := range r.passes {
			to := r.passes[i].target
			to.cell += int32(offset)
			t.credit(to, t.words[i*r.codes+code])
		}
	}
}

// runAt returns the code of the run that holds a row.
func (b *Block) runAt(row uint32) int {
	after, _ := slices.BinarySearch(b.runStarts, row+1)
	return after - 1
}

// runFiller turns a set of the run column's codes into vectors, tile after tile.
type runFiller struct {
	edges []uint32 // the codes at which membership changes, starting from outside
	next  int      // the first edge that no earlier tile of the block has met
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
	}
	return runFiller{edges: edges}
}

// fill flips the rest of a word at each edge, and then carries the flips into later words.
func (f *runFiller) fill(v *vector, b *Block, tile int) {
	if tile == 0 {
		f.next = 0
	}
	firstRow, next := uint32(tile*tileRows), f.next
	carry := -uint64(next & 1)
	clear(v[:])
	for ; next < len(f.edges); next++ {
		row := b.runStarts[f.edges[next]] - firstRow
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
