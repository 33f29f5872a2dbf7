package circuit

// A network is a list of pairs of rows. Each pair in turn changes places if the first has the greater key.
type network struct {
	shape networkShape
	pairs [][2]int32
}

// A networkShape names a network. It sorts rows of which the first split and the rest are each in order, if split
// is set, and rows that are at most reach from their places, if reach is set.
type networkShape struct{ rows, split, reach int }

func newNetwork(shape networkShape) *network {
	n := &network{shape: shape}
	switch {
	case shape.split > 0:
		n.merge(span(0, shape.split), span(shape.split, shape.rows))
	case shape.reach > 0:
		// The rows that are out of order at any threshold lie within 2×reach, so across at most one border of these blocks.
		for from := 0; from < shape.rows; from += 2 * shape.reach {
			n.sort(from, min(from+2*shape.reach, shape.rows))
		}
		for border := 2 * shape.reach; border < shape.rows; border += 2 * shape.reach {
			n.merge(span(border-shape.reach, border), span(border, min(border+shape.reach, shape.rows)))
		}
	default:
		n.sort(0, shape.rows)
	}
	return n
}

// A run is count rows, from first on and step apart.
type run struct{ first, step, count int }

func span(from, to int) run { return run{from, 1, to - from} }

func (r run) evens() run { return run{r.first, 2 * r.step, (r.count + 1) / 2} }
func (r run) odds() run  { return run{r.first + r.step, 2 * r.step, r.count / 2} }

// then returns the row at a position in this run followed by another.
func (r run) then(next run, position int) int32 {
	if position >= r.count {
		r, position = next, position-r.count
	}
	return int32(r.first + position*r.step)
}

func (n *network) sort(from, to int) {
	if middle := (from + to) / 2; to-from > 1 {
		n.sort(from, middle)
		n.sort(middle, to)
		n.merge(span(from, middle), span(middle, to))
	}
}

// merge is Batcher's odd-even merge of runs of any lengths. The result is in the rows of x and then those of y.
func (n *network) merge(x, y run) {
	if x.count == 0 || y.count == 0 {
		return
	} else if x.count == 1 && y.count == 1 {
		n.pairs = append(n.pairs, [2]int32{int32(x.first), int32(y.first)})
		return
	}
	n.merge(x.evens(), y.evens())
	n.merge(x.odds(), y.odds())
	for i := 1; i+1 < x.count+y.count; i += 2 {
		n.pairs = append(n.pairs, [2]int32{x.then(y, i), x.then(y, i+1)})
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

// Merge finds the order of a key whose rows before split ascend, as do those from split on.
func (b *Builder) Merge(key Value, split int) Order {
	if split == 0 || split == key.rows {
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
	ref := 0
	for ref < len(b.networks) && b.networks[ref].shape != shape {
		ref++
	}
	if ref == len(b.networks) {
		b.networks = append(b.networks, newNetwork(shape))
	}
	exchanges := b.shared(node{op: opSort, rows: int32(len(b.networks[ref].pairs)), ref: int32(ref)}, varying...)
	index := int32(-1)
	return Order{exchanges: exchanges, Key: makeValue(key.rows, key.Width(), func(bit int) wire {
		if w := key.wires[bit]; w.step == 0 {
			return w
		}
		index++
		return b.shared(node{op: opSorted, rows: int32(key.rows), index: index}, exchanges)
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
				return b.shared(node{op: opSorted, rows: int32(x.rows), index: int32(index)}, order.exchanges).is(arg == w)
			}
		}
		return b.shared(node{op: opPermute, rows: int32(x.rows), index: undo}, order.exchanges, w.plain()).is(!w.inverted)
	})
}
