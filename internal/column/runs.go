package column

import (
	"math"
	"sort"
)

// runCounter suits keys on the columns that the rows are sorted by. A stretch is
// the consecutive runs that those keys put in one group. Its total is the running
// total at its end, less that at the end of the stretch before. It takes a pass
// for each measure of each group of the other keys.
type runCounter struct {
	ends    []uint32 // for each stretch, the run after its last
	offsets []int32  // what each stretch adds to a cell's position, or noCell
	passes  []runPass
}

// The costs of runs were measured with this many weighings a tile, on blocks of typicalTiles.
const measuredWeighings, typicalTiles = 93, 7

type runPass struct {
	mask   operand
	planes []operand
	target target // before the key's offset is added
}

func (c *compiler) planRuns(t *tally, keys []digit, others slots) plan {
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
	cost := (len(summed[Count])+min(1, len(summed[Sum])))*c.costs.runs + len(summed[Sum])*c.costs.runPlane
	cells := c.sorting.cells(keys)
	r := &runCounter{ends: make([]uint32, 0, len(cells)), offsets: cells[:0]}
	for run, offset := range cells {
		if run+1 == len(cells) || cells[run+1] != offset {
			r.ends, r.offsets = append(r.ends, uint32(run+1)), append(r.offsets, offset)
		}
	}
	cost = cost * (tileChunks + len(r.ends)/typicalTiles) / measuredWeighings
	return plan{len(live) * (c.costs.gate + cost), func() counter {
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
func (r *runCounter) size() counterSize {
	return counterSize{len(r.passes) * len(r.ends), math.MaxUint32}
}

func (r *runCounter) add(w *worker, t *totals) {
	// The stretches from first to last meet the tile, and all but the last end in it.
	firstRow := uint32(w.tile * tileRows)
	first, last := r.stretchAt(w.block, firstRow), r.stretchAt(w.block, firstRow+uint32(w.rows)-1)
	lastRows := w.lastRows[:0]
	for chunk := range uint32(tileChunks) {
		lastRows = append(lastRows, (chunk+1)*chunkRows-1)
	}
	for _, end := range r.ends[first:last] {
		lastRows = append(lastRows, w.block.runStarts[end]-1-firstRow)
	}
	w.lastRows, w.weights = lastRows, resized(w.weights, len(lastRows))

	for i, pass := range r.passes {
		ahead := w.takeAhead(len(lastRows))
		w.kernels.weighRows(w.vectors(0, pass.planes), w.operands[pass.mask], lastRows, w.weights, ahead)
		var before [tileChunks + 1]uint64 // the total of earlier chunks
		for chunk, weight := range w.weights[:tileChunks] {
			before[chunk+1] = before[chunk] + weight
		}
		sums, summed := t.words[i*len(r.ends):][first:last+1], uint64(0)
		for run, weight := range w.weights[tileChunks:] {
			upTo := before[lastRows[tileChunks+run]/chunkRows%tileChunks] + weight
			sums[run] += upTo - summed
			summed = upTo
		}
		sums[last-first] += before[tileChunks] - summed
	}
}

func (r *runCounter) flush(t *totals) {
	for stretch, offset := range r.offsets {
		if offset == noCell {
			continue
		}
		for i := range r.passes {
			to := r.passes[i].target
			to.cell += offset
			t.credit(to, t.words[i*len(r.ends)+stretch])
		}
	}
}

// stretchAt returns the stretch that holds a row.
func (r *runCounter) stretchAt(v *view, row uint32) int {
	return sort.Search(len(r.ends), func(i int) bool { return v.runStarts[r.ends[i]] > row })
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
func (f *runFiller) fill(v *vector, b *view, tile int) {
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
