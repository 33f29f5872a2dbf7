package circuit

import (
	"math/bits"

	"ration/internal/lanes/circuit/internal/kernel"
)

const laneBits = kernel.LaneBits

// A sorter counts in too many groups to try each of them.
//
// It takes a block of rows, and treats all of its slots as one list, in which a slot's place is lane×rows + row.
// Some rows hold a marker for each group. It sorts the list by key, with each marker after its group's slots, and
// takes running sums of what is counted. Then each marker has the sums of all groups up to its own. Last it moves
// each marker to the place that its key names. All of that is an ordinary circuit, which can also swap lanes.
type sorter struct {
	groups, width       int
	keyBits             int
	markerRows, rowBits int
}

func sorterFor(total port) sorter {
	markerRows := max(1, (total.rows+Lanes-1)/Lanes)
	return sorter{total.rows, total.width, bits.Len(uint(markerRows*Lanes - 1)), markerRows, max(5, 1+bits.Len(uint(markerRows)))}
}

func (s sorter) rows() int      { return 1 << s.rowBits }
func (s sorter) dataRows() int  { return s.rows() - s.markerRows }
func (s sorter) placeBits() int { return s.rowBits + laneBits }

// The sums of several blocks are added up in planes, which have this many bits more than one block needs.
const spareBits = 6

func (s sorter) sumBits() int { return s.placeBits() + spareBits }

// gatesPerRow bounds the gates of the circuit, for each row of data. Building it for a quote would take too long.
func (s sorter) gatesPerRow() int64 {
	r, p := int64(s.rowBits), int64(s.placeBits())
	key, width := int64(s.keyBits+1), int64(s.width)
	exchanges := r*(r+1)/4 + 1 + laneBits*r/2
	sorting := exchanges*(3*key+2*width) + laneBits*(laneBits+1)/2*(7*key+6*width) + laneBits*10*(key+width)
	gathering := p*(2*key+12) + width*p*(6*p+16)
	return (sorting + gathering) * int64(s.rows()) / int64(s.dataRows())
}

// bytes bounds the memory of a pool.
func (s sorter) bytes() int64 {
	entry := s.keyBits + 1 + s.width*s.placeBits()
	vectors := s.rows()*(4*entry+s.rowBits*s.rowBits/4+s.width*2*s.sumBits()) + 4*entry*kernel.TileRows
	return int64(vectors)*VectorBytes + int64(s.groups*s.width)*8
}

// The planes of a sorter's circuit.
const (
	dataPlane = iota // the key, and then what is counted
	lanePlane
	oldSumsPlane
	newSumsPlane
	sorterPlanes
)

func (s sorter) build() *Circuit {
	b := NewBuilder()
	lane := b.Input(lanePlane, 1, laneBits)
	data := b.Input(dataPlane, s.dataRows(), s.keyBits+s.width)
	markers := Join(Yes, lane, b.RowNumbers(s.markerRows))
	key := b.Stack(Join(No, data.Bits(0, s.keyBits)), markers)
	counted := b.Stack(data.Bits(s.keyBits, data.Width()), Zero.Broadcast(s.markerRows))
	key, counted = b.sortPlaces(key, counted, lane)
	sums := make([]Value, s.width)
	for bit := range sums {
		sums[bit] = b.sumOverPlaces(counted.Bit(bit), lane, s.placeBits())
	}
	gathered := b.gatherMarkers(key.Bit(0), key.Bits(1, 1+s.placeBits()), Join(sums...), lane)
	old := b.Input(oldSumsPlane, s.rows(), s.width*s.sumBits())
	for bit := range sums {
		sums[bit] = b.Add(old.Bits(bit*s.sumBits(), (bit+1)*s.sumBits()), gathered.Bits(bit*s.placeBits(), (bit+1)*s.placeBits()), s.sumBits())
	}
	b.Output(newSumsPlane, Join(sums...))
	return b.Build()
}

// swapLanes returns x from the lanes whose numbers differ in one bit.
func (b *Builder) swapLanes(x, lane Value, bit int) Value {
	return makeValue(x.rows, x.Width(), func(i int) wire {
		w := x.wires[i]
		if w.node == 0 {
			return w
		}
		return b.shared(node{op: opSwapLanes, rows: x.rows, index: int32(bit)}, w.plain(), lane.wires[bit]).is(!w.inverted)
	})
}

// sortPlaces is a bitonic sort of all places. A lane that must descend has its keys inverted meanwhile.
func (b *Builder) sortPlaces(key, carried, lane Value) (_, _ Value) {
	invert := func(lanes Value) { key = b.Xor(key, lanes.Spread(key.Width())) }
	invert(lane.Bit(0))
	order := b.Sort(key)
	key, carried = order.Key, b.Apply(order, carried)
	for level := 1; level <= laneBits; level++ {
		invert(b.Xor(lane.Bit(level-1), lane.Bit(level)))
		for bit := level - 1; bit >= 0; bit-- {
			// The lower lane decides for both, so that they agree where their keys tie.
			other := b.swapLanes(key, lane, bit)
			less := b.Less(other, key)
			swap := b.Choose(lane.Bit(bit), b.swapLanes(less, lane, bit), less)
			key, carried = b.Choose(swap, other, key), b.Choose(swap, b.swapLanes(carried, lane, bit), carried)
		}
		order = b.order(key, networkShape{rows: key.rows, bitonic: true})
		key, carried = order.Key, b.Apply(order, carried)
	}
	return key, carried
}

// sumOverPlaces is the running sum of one bit over all places.
func (b *Builder) sumOverPlaces(x, lane Value, width int) Value {
	within := b.RunningSum(x, No, bits.Len(uint(x.rows)))
	before, all := Zero, lastRow(within)
	for bit := range laneBits {
		other := b.swapLanes(all, lane, bit)
		before, all = b.Add(before, b.Mask(lane.Bit(bit), other), all.Width()+1), b.Add(all, other, all.Width()+1)
	}
	return b.Add(within, before, width)
}

// gatherMarkers takes what each marker carries to its target, by one bit of the place at a time, from the lowest.
// The markers are in order and their targets have no gaps, so no two ever want one place.
func (b *Builder) gatherMarkers(marker, target, carried, lane Value) Value {
	entries := Join(marker, target, carried)
	// A step uses up the lowest bit of the target, and keeps the entry of here or there that wants this side.
	step := func(here, there, side Value) Value {
		wants := func(entry Value) Value { return b.Gate(A&^(B^C), entry.Bit(0), entry.Bit(1), side) }
		comes := wants(there)
		return Join(b.Or(wants(here), comes), b.Choose(comes, there.Bits(2, there.Width()), here.Bits(2, here.Width())))
	}
	for range target.Width() - laneBits {
		// Putting the even rows first brings the next bit of the place down, and after all bits each row is back.
		even, odd := entries.Every(0, 2, entries.rows/2), entries.Every(1, 2, entries.rows/2)
		entries = b.Stack(step(even, odd, No), step(odd, even, Yes))
	}
	for bit := range laneBits {
		entries = step(entries, b.swapLanes(entries, lane, bit), lane.Bit(bit))
	}
	return entries.Bits(1, entries.Width())
}

// A pool gathers the rows of any runs until they fill a sorter's block.
type pool struct {
	sorter
	circuit      *Circuit
	machine      *Machine
	planes       [sorterPlanes]Plane
	used, blocks int      // rows in the data plane, and blocks in the plane of sums
	sums         []uint64 // of earlier blocks, over all groups up to each
}

func newPool(s sorter, kernels *kernel.Set) *pool {
	p := &pool{sorter: s, circuit: s.build(), machine: &Machine{kernels: kernels}, sums: make([]uint64, s.groups*s.width)}
	p.planes = [...]Plane{
		NewPlane(s.dataRows(), s.keyBits+s.width), NewPlane(1, laneBits),
		NewPlane(s.rows(), s.width*s.sumBits()), NewPlane(s.rows(), s.width*s.sumBits()),
	}
	for lane := range Lanes {
		p.planes[lanePlane].Set(lane, 0, uint64(lane))
	}
	return p
}

// A histogramStep adds rows to the pool of one of the circuit's totals.
type histogramStep struct {
	total    int32
	in, rows int
}

func (s *histogramStep) run(m *Machine) bool {
	p := m.totals[s.total].pool
	data := p.planes[dataPlane]
	for row := range s.rows {
		for bit := range data.Bits {
			*data.At(p.used, bit) = m.scratch[s.in+row*data.Bits+bit]
		}
		if p.used++; p.used == data.Rows && !p.flush(m.Continue) {
			return false
		}
	}
	return true
}

// flush counts the rows in the pool, and reports whether it came to the end.
func (p *pool) flush(proceed func() bool) bool {
	data := p.planes[dataPlane]
	for bit := range data.Bits {
		clear(data.Vectors[bit*data.Rows:][p.used:data.Rows])
	}
	p.machine.Continue, p.used = proceed, 0
	if p.machine.Run(p.circuit, p.planes[:], nil) != nil {
		return false
	}
	p.planes[oldSumsPlane], p.planes[newSumsPlane] = p.planes[newSumsPlane], p.planes[oldSumsPlane]
	p.blocks++
	return p.blocks < 1<<spareBits || p.drain()
}

// drain empties the plane of sums, and reports whether it came to the end.
func (p *pool) drain() bool {
	plane, sumBits := p.planes[oldSumsPlane], p.sumBits()
	for bit := range plane.Bits {
		counted, weight := bit/sumBits, bit%sumBits
		for row := range min(plane.Rows, p.groups) {
			vector := plane.At(row, bit)
			for group, lane := row, uint(0); group < p.groups; group, lane = group+plane.Rows, lane+1 {
				p.sums[group*p.width+counted] += vector[lane/64] >> (lane % 64) & 1 << weight
			}
			if !p.machine.spend(int64(p.groups/plane.Rows + 1)) {
				return false
			}
		}
	}
	clear(plane.Vectors)
	p.blocks = 0
	return true
}

// settle counts all that the pool holds, and reports whether it came to the end.
func (p *pool) settle(proceed func() bool) bool {
	p.machine.Continue = proceed
	return (p.used == 0 || p.flush(proceed)) && (p.blocks == 0 || p.drain())
}

func (p *pool) counts() []uint64 {
	p.settle(nil)
	counts := make([]uint64, len(p.sums))
	for i, sum := range p.sums {
		if counts[i] = sum; i >= p.width {
			counts[i] -= p.sums[i-p.width]
		}
	}
	return counts
}
