package lanes

import (
	"math/bits"
	"slices"

	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// A probe gives each left row a place among the right rows. Those that it equals on the match's equalities, and that are within one
// limit of it, come just before that place. So a running sweep finds any aggregate of them.
type probe struct {
	// lift moves a value of the right rows into the probe's order. back gives each left row what a sweep has at its place,
	// or zeros if that is before all slots.
	lift, back func(circuit.Value) circuit.Value
	// liftLeft moves a value of the left rows to their places, and has zeros elsewhere. It is nil unless they are merged in.
	liftLeft func(circuit.Value) circuit.Value
	// restart marks where the equalities' keys change.
	restart circuit.Value
	// key is the limit's key in the probe's order. If the left rows are merged in, it has their value in their slots.
	key integer.Int
}

// isInPlace reports whether both sides are in the same slots, with a limit that is the left row's own day, or excludes just that day.
func (m *match) isInPlace(limit *comparison) bool {
	if limit == nil || len(m.equalities) > 0 || m.needsOwnPlaces || m.ascentOf(limit.key) == nil || !sameWires(limit.key, limit.value) {
		return false
	}
	gap := limit.key.Least - limit.value.Least
	return gap == 0 || gap == 1 && !limit.lower || gap == -1 && limit.lower
}

// areInOrder reports whether the left slots, and the right ones, already lie as a probe wants them. It takes nil for no limit.
func (m *match) areInOrder(limit *comparison) (left, right bool) {
	left, right = true, true
	for _, part := range m.partsOf(limit) {
		left, right = left && m.ascentOf(part.value) != nil, right && m.ascentOf(part.key) != nil
	}
	return left, right
}

// sorting estimates the exchanges that put both sides in order before a probe merges them.
func (m *match) sorting(limit *comparison) (count int) {
	left, right := m.areInOrder(limit)
	if !left {
		count += exchanges(m.left.height())
	}
	if !right {
		count += exchanges(m.right.height())
	}
	return count
}

// exchangesOf estimates the size of a probe's networks.
func (m *match) exchangesOf(limit *comparison) int {
	if m.isInPlace(limit) {
		return 0
	}
	lefts, rights := m.left.height(), m.right.height()
	return m.sorting(limit) + (lefts+rights)*bits.Len(uint(min(lefts, rights)))/2
}

// partsOf lists what a probe sorts by, the least significant first.
func (m *match) partsOf(limit *comparison) []comparison {
	if limit == nil {
		return m.equalities
	}
	return slices.Concat([]comparison{*limit}, m.equalities)
}

// probe reports false if every pair costs less, or if the program is refused.
func (m *match) probe(limit *comparison) (probe, bool) {
	var p probe
	lefts, rights, lower := m.left.height(), m.right.height(), limit != nil && limit.lower
	switch size := m.exchangesOf(limit); {
	case m.isInPlace(limit):
		return m.probeInPlace(*limit), true
	case m.sorting(limit) > 0 && (m.methods == cheapestMethods && lefts*rights <= size || !m.fits(size)):
		return p, false
	}
	var values, keys circuit.Value
	for i, part := range m.partsOf(limit) {
		value, key := m.aligned(part)
		if i == 0 && limit != nil {
			p.key = key
		}
		if part.key.Nullable() || part.value.Nullable() {
			value.Bits, key.Bits = circuit.Join(m.b.Mask(value.Null.Not(), value.Bits), value.Null), circuit.Join(m.b.Mask(key.Null.Not(), key.Bits), key.Null)
		}
		if i > 0 {
			value.Bits, key.Bits = circuit.Join(values, value.Bits), circuit.Join(keys, key.Bits)
		}
		values, keys = value.Bits, key.Bits
	}
	leftInOrder, rightInOrder := m.areInOrder(limit)
	left, right := m.sortedUnless(leftInOrder, values.Broadcast(lefts)), m.sortedUnless(rightInOrder, keys.Broadcast(rights))
	stack := func(ofLeft, ofRight circuit.Value) circuit.Value {
		return m.b.Stack(left.in(ofLeft).Broadcast(lefts), right.in(ofRight).Broadcast(rights))
	}
	// The lowest bit puts a left row after the right rows that tie with it, in the direction of the sweep.
	side := stack(circuit.Yes, circuit.No)
	if lower {
		side = side.Not()
	}
	order := m.b.Merge(circuit.Join(side, stack(values, keys)), lefts)
	a := arrangement{b: m.b, order: &order, reversed: lower}
	sorted, limitEnd := a.in(circuit.Join(side, stack(values, keys))), 1+p.key.Bits.Width()
	p.key.Bits, p.restart = sorted.Bits(1, limitEnd), circuit.No
	if len(m.equalities) > 0 {
		p.restart = m.edges(sorted.Bits(limitEnd, sorted.Width()))
	}
	p.lift = func(v circuit.Value) circuit.Value { return a.in(stack(circuit.Zero, v)) }
	p.liftLeft = func(v circuit.Value) circuit.Value { return a.in(stack(v, circuit.Zero)) }
	p.back = func(v circuit.Value) circuit.Value { return left.out(a.out(v.Broadcast(lefts+rights)).Slice(0, lefts)) }
	return p, true
}

func (c *compiler) sortedUnless(isInOrder bool, key circuit.Value) arrangement {
	if isInOrder {
		return arrangement{b: c.b}
	}
	order := c.b.Sort(key)
	return arrangement{b: c.b, order: &order}
}

// aligned gives both sides of a comparison one range. A side that ascends still does, in its masked slots too.
func (m *match) aligned(l comparison) (value, key integer.Int) {
	l.value, l.key = m.inEverySlot(l.value), m.inEverySlot(l.key)
	least, most := integer.Hull(l.value, l.key)
	return m.Fit(l.value, least, most), m.Fit(l.key, least, most)
}

// edges marks the first slot, and each that differs from the one before it.
func (c *compiler) edges(v circuit.Value) circuit.Value {
	return c.b.Stack(circuit.Yes, c.b.Equal(v.Slice(1, v.Rows()), v.Slice(0, v.Rows()-1)).Not())
}

// probeInPlace moves no slot. A left row's place is the last slot of its own day, or that of the day before.
func (m *match) probeInPlace(limit comparison) probe {
	a := arrangement{b: m.b, reversed: limit.lower}
	p := probe{lift: a.in, restart: circuit.No, key: moved(limit.key, a.in)}
	p.back = func(v circuit.Value) circuit.Value {
		if v = v.Broadcast(m.left.height()); limit.key.Least != limit.value.Least {
			return a.out(m.b.RunningLast(m.edges(p.key.Bits), m.b.Shift(v, 1), circuit.No))
		}
		return a.out(m.b.RunningLast(m.edges(p.key.Bits.Reversed()), v.Reversed(), circuit.No).Reversed())
	}
	return p
}

// result gives each left row a number that a sweep has at its place. Zeros stand for NULL there, if the number can be.
func (p probe) result(x integer.Int) integer.Int {
	if !x.Nullable() {
		return moved(x, p.back)
	}
	known := p.back(x.Null.Not())
	x = moved(withoutNull(x), p.back)
	x.Null = known.Not()
	return x
}
