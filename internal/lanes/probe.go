package lanes

import (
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

// A route is a way to make a probe. The cheapest comes first.
type route uint8

const (
	// inPlace is for two sides in the same slots, and a limit that is the left row's own day, or excludes just that day.
	inPlace route = iota
	byMerge
	bySort
	noRoute // every pair costs less
)

// route takes nil for no limit.
func (m *match) route(limit *comparison) route {
	parts := m.partsOf(limit)
	if l := parts[0]; len(parts) == 1 && m.ascentOf(l.key) != nil && m.ascentOf(l.value) != nil {
		if gap := l.key.Least - l.value.Least; limit != nil && !m.needsOwnPlaces && sameWires(l.key, l.value) && (gap == 0 || gap == 1 && !l.lower || gap == -1 && l.lower) {
			return inPlace
		}
		return byMerge
	}
	if m.methods == cheapestMethods && m.left.height()*m.right.height() <= exchanges(m.left.height()+m.right.height()) {
		return noRoute
	}
	return bySort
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
	route, lower := m.route(limit), limit != nil && limit.lower
	switch {
	case route == inPlace:
		return m.probeInPlace(*limit), true
	case route == noRoute || route == bySort && !m.fits(exchanges(m.left.height()+m.right.height())):
		return p, false
	}
	lefts, rights := m.left.height(), m.right.height()
	stack := func(left, right circuit.Value) circuit.Value {
		return m.b.Stack(left.Broadcast(lefts), right.Broadcast(rights))
	}
	// The lowest bit puts a left row after the right rows that tie with it, in the direction of the sweep.
	bits := []circuit.Value{stack(circuit.Yes, circuit.No)}
	if lower {
		bits[0] = bits[0].Not()
	}
	for i, part := range m.partsOf(limit) {
		value, key := m.aligned(part)
		if both := stack(value.Bits, key.Bits); part.key.Nullable() || part.value.Nullable() {
			null := stack(value.Null, key.Null)
			bits = append(bits, circuit.Join(m.b.Mask(null.Not(), both), null))
		} else {
			bits = append(bits, both)
		}
		if i == 0 && limit != nil {
			p.key = key
		}
	}
	var order circuit.Order
	if route == byMerge {
		order = m.b.Merge(circuit.Join(bits...), lefts)
	} else {
		order = m.b.Sort(circuit.Join(bits...))
	}
	a := arrangement{b: m.b, order: &order, reversed: lower}
	sorted, limitEnd := a.in(circuit.Join(bits...)), 1+p.key.Bits.Width()
	p.key.Bits, p.restart = sorted.Bits(1, limitEnd), circuit.No
	if len(m.equalities) > 0 {
		p.restart = m.edges(sorted.Bits(limitEnd, sorted.Width()))
	}
	p.lift = func(v circuit.Value) circuit.Value { return a.in(stack(circuit.Zero, v)) }
	p.liftLeft = func(v circuit.Value) circuit.Value { return a.in(stack(v, circuit.Zero)) }
	p.back = func(v circuit.Value) circuit.Value { return a.out(v.Broadcast(lefts+rights)).Slice(0, lefts) }
	return p, true
}

// aligned gives both sides of a comparison one range. A side that ascends still does, in its masked slots too.
func (m *match) aligned(l comparison) (value, key integer.Int) {
	for _, side := range []*integer.Int{&l.value, &l.key} {
		if a := m.ascentOf(*side); a != nil {
			side.Most = side.Least + a.span
		}
	}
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
