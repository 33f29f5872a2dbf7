package circuit

import (
	"fmt"
	"math/bits"
	"sync"

	"ration/internal/lanes/circuit/internal/kernel"
)

// A network is a list of pairs of rows. Each pair in turn changes places if the first has the greater key.
// The list is made only when a circuit runs, so that one which is too large can be quoted and refused.
type network struct {
	shape networkShape
	size  int
	woven func() *weaver
}

// A stretch is some of a network's pairs that are all butterflies of so many levels. A lone pair has one.
type stretch struct{ levels, first, end int }

// A networkShape says what a network may assume of its rows. At most one of the fields after rows is set.
type networkShape struct {
	rows    int
	split   int  // the rows before it ascend, and so do the rest
	reach   int  // no row is further from its place
	bitonic bool // the rows are a power of two, and rise and then fall when read in a circle
}

func newNetwork(shape networkShape) *network {
	size := sizeOf(func(w *weaver) { w.weave(shape) })
	return &network{shape, size, sync.OnceValue(func() *weaver {
		w := &weaver{pairs: make([]kernel.Pair, 0, size)}
		w.weave(shape)
		return w
	})}
}

func sizeOf(weave func(*weaver)) int {
	counter := weaver{sizes: map[[2]int]int{}}
	weave(&counter)
	return counter.size
}

// A weaver lists the pairs of a network. If it has sizes, it only counts them, and notes there how many
// each sort and merge has.
type weaver struct {
	pairs     []kernel.Pair
	stretches []stretch
	size      int
	sizes     map[[2]int]int
}

func (w *weaver) weave(shape networkShape) {
	switch {
	case shape.split > 0:
		// A butterfly's pair takes three fifths as long as a lone one with AVX-512, and as long otherwise.
		oddEven := func(w *weaver) { w.merge(span(0, shape.split), span(shape.split, shape.rows)) }
		bitonic := func(w *weaver) { w.mergeBitonic(shape.split, shape.rows) }
		if size := sizeOf(oddEven); sizeOf(bitonic) <= size+size/8 {
			bitonic(w)
		} else {
			oddEven(w)
		}
	case shape.reach > 0:
		// The rows that are out of order at any threshold lie within 2×reach, so across at most one border of these blocks.
		for from := 0; from < shape.rows; from += 2 * shape.reach {
			w.sort(from, min(from+2*shape.reach, shape.rows))
		}
		for border := 2 * shape.reach; border < shape.rows; border += 2 * shape.reach {
			w.merge(span(border-shape.reach, border), span(border, min(border+shape.reach, shape.rows)))
		}
	case shape.bitonic:
		w.clean(0, shape.rows)
	default:
		w.sort(0, shape.rows)
	}
}

func (w *weaver) add(first, second int) { w.addButterfly(1, first, second-first) }

func (w *weaver) addButterfly(levels, first, step int) {
	if w.size += kernel.ButterflyPairs(levels); w.sizes != nil {
		return
	} else if len(w.stretches) == 0 || w.stretches[len(w.stretches)-1].levels != levels {
		w.stretches = append(w.stretches, stretch{levels: levels, first: len(w.pairs)})
	}
	w.pairs = kernel.Butterfly(w.pairs, levels, first, step)
	w.stretches[len(w.stretches)-1].end = len(w.pairs)
}

// part weaves a part of a network, unless only its size is wanted and that is known.
func (w *weaver) part(name [2]int, weave func()) {
	if w.sizes == nil {
		weave()
	} else if size, known := w.sizes[name]; known {
		w.size += size
	} else {
		before := w.size
		weave()
		w.sizes[name] = w.size - before
	}
}

// A run is count rows, from first on and step apart.
type run struct{ first, step, count int }

func span(from, to int) run { return run{from, 1, to - from} }

func (r run) evens() run { return run{r.first, 2 * r.step, (r.count + 1) / 2} }
func (r run) odds() run  { return run{r.first + r.step, 2 * r.step, r.count / 2} }

// then returns the row at a position in this run followed by another.
func (r run) then(next run, position int) int {
	if position >= r.count {
		r, position = next, position-r.count
	}
	return r.first + position*r.step
}

func (w *weaver) sort(from, to int) {
	if middle := (from + to) / 2; to-from > 1 {
		w.part([2]int{to - from}, func() {
			w.sort(from, middle)
			w.sort(middle, to)
			w.merge(span(from, middle), span(middle, to))
		})
	}
}

// merge is Batcher's odd-even merge of runs of any lengths. The result is in the rows of x and then those of y.
func (w *weaver) merge(x, y run) {
	if x.count == 1 && y.count == 1 {
		w.add(x.first, y.first)
	} else if x.count > 0 && y.count > 0 {
		w.part([2]int{x.count, y.count}, func() {
			w.merge(x.evens(), y.evens())
			w.merge(x.odds(), y.odds())
			for i := 1; i+1 < x.count+y.count; i += 2 {
				w.add(x.then(y, i), x.then(y, i+1))
			}
		})
	}
}

// mergeBitonic is Batcher's other merge, of the rows before split with the rest. Think of each side as a power of two, padded away
// from the split with keys that are less or greater than all. Those never move, so their pairs are left out.
func (w *weaver) mergeBitonic(split, rows int) {
	for i := range min(split, rows-split) {
		w.add(split-1-i, split+i)
	}
	for end := split; end > 0; {
		whole := w.halve(0, end)
		w.clean(end-whole, end)
		end -= whole
	}
	for from := split; from < rows; {
		whole := w.halve(from, rows)
		w.clean(from, from+whole)
		from += whole
	}
}

// halve is the first level of cleaning some padded rows. It returns the size of the half that has no padding.
func (w *weaver) halve(from, to int) (whole int) {
	whole = 1 << (bits.Len(uint(to-from)) - 1)
	for row := from; row+whole < to; row++ {
		w.add(row, row+whole)
	}
	return whole
}

// clean sorts a bitonic sequence, whose rows are a power of two.
func (w *weaver) clean(from, to int) {
	all := bits.Len(uint(to-from)) - 1
	if all <= 0 || w.sizes != nil {
		w.size += kernel.ButterflyPairs(max(0, all))
		return
	}
	levels := (all-1)%kernel.MostLevels + 1
	step := (to - from) >> levels
	for row := from; row < from+step; row++ {
		w.addButterfly(levels, row, step)
	}
	for row := from; row < to; row += step {
		w.clean(row, row+step)
	}
}

// An Order is a permutation of each lane's rows that puts a key in ascending order. Rows with equal keys may
// come in any order. Apply and Undo cost two gates for each bit and exchange, and finding the order three.
type Order struct {
	// Key is the key in ascending order.
	Key       Value
	exchanges wire // an opSort, or zero if no row moves
}

// Sort finds the order of any key.
func (b *Builder) Sort(key Value) Order { return b.order(key, networkShape{rows: key.rows}) }

// SortGates is about what it costs to Sort a key and Apply the order to some more bits.
func SortGates(rows, keyWidth, carriedWidth int) int64 {
	return int64(newNetwork(networkShape{rows: min(rows, maxRows)}).size) * int64(sortGates*keyWidth+permuteGates*carriedWidth)
}

// Merge finds the order of a key whose rows before split ascend, as do those from split on.
func (b *Builder) Merge(key Value, split int) Order {
	if split < 0 || split > key.rows {
		panic(fmt.Sprintf("circuit: a merge of %d rows is split at %d", key.rows, split))
	} else if split == 0 || split == key.rows {
		return Order{Key: key}
	}
	return b.order(key, networkShape{rows: key.rows, split: split})
}

// SortNear finds the order of a key in which no row is more than reach rows from its place.
func (b *Builder) SortNear(key Value, reach int) Order {
	if reach == 0 {
		return Order{Key: key}
	}
	return b.order(key, networkShape{rows: key.rows, reach: reach})
}

func (b *Builder) order(key Value, shape networkShape) Order {
	var varying []wire
	for _, w := range key.wires {
		if w.step != 0 {
			varying = append(varying, w)
		}
	}
	if len(varying) == 0 {
		return Order{Key: key}
	}
	if key.rows > maxRows {
		// Build will say that the circuit is too large, and counting the pairs would take long.
		b.add(node{rows: key.rows})
		return Order{Key: key}
	}
	ref := 0
	for ref < len(b.networks) && b.networks[ref].shape != shape {
		ref++
	}
	if ref == len(b.networks) {
		b.networks = append(b.networks, newNetwork(shape))
	}
	exchanges := b.shared(node{op: opSort, rows: b.networks[ref].size, ref: int32(ref)}, varying...)
	index := int32(-1)
	return Order{exchanges: exchanges, Key: makeValue(key.rows, key.Width(), func(bit int) wire {
		if w := key.wires[bit]; w.step == 0 {
			return w
		}
		index++
		return b.shared(node{op: opSorted, rows: key.rows, index: index}, exchanges)
	})}
}

// Apply moves the rows of x as the order moved those of its key.
func (b *Builder) Apply(order Order, x Value) Value { return b.permute(order, x, 0) }

// Undo moves the rows of x, which are in the order, back to where the key's rows came from.
func (b *Builder) Undo(order Order, x Value) Value { return b.permute(order, x, 1) }

func (b *Builder) permute(order Order, x Value, undo int32) Value {
	x = x.Broadcast(order.Key.rows)
	return makeValue(x.rows, x.Width(), func(bit int) wire {
		w := x.wires[bit]
		if w.step == 0 || order.exchanges == zero {
			return w
		}
		for index, arg := range b.nodes[order.exchanges.node].args {
			if undo == 0 && arg.plain() == w.plain() {
				return b.shared(node{op: opSorted, rows: x.rows, index: int32(index)}, order.exchanges).is(arg == w)
			}
		}
		return b.shared(node{op: opPermute, rows: x.rows, index: undo}, order.exchanges, w.plain()).is(!w.inverted)
	})
}
