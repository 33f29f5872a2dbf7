package lanes

import (
	"slices"

	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// join gives each left row some candidates, among which are all of its matches, and then tests those pairs.
func (m *match) join(outer bool) relation {
	if m.right.height() == 1 {
		return m.joinInPlace(m.rowsOf(m.right), m.right.columns, outer)
	} else if m.left.height() == 1 {
		return m.joinToOneSlot(outer)
	}
	fan, _ := m.fan()
	left := circuit.Join(m.left.mask, pack(isFixed, m.left.columns...))
	right := circuit.Join(m.right.mask, pack(isFixed, m.right.columns...))
	columnsOf := func(packed circuit.Value, r relation) []integer.Int {
		return unpack(packed.Bits(1, packed.Width()), isFixed, r.columns...)
	}
	switch p, near := m.probeForNeighbours(); {
	case near && fan == 1:
		right = p.back(m.b.RunningLast(p.lift(m.right.mask), p.lift(right), circuit.No))
		return m.joinInPlace(m.b.And(right.Bit(0), m.right.whole), columnsOf(right, m.right), outer)
	case near && m.fits(m.left.height()*fan):
		left, right = m.neighbours(p, fan, left, right)
	case m.fits(m.left.height() * m.right.height()):
		left, right = m.b.Pairs(left, right)
	default:
		return emptyRelation(len(m.left.columns) + len(m.right.columns))
	}
	lefts, rights := columnsOf(left, m.left), columnsOf(right, m.right)
	pairs := relation{
		mask: m.b.And(left.Bit(0), right.Bit(0)), whole: m.b.And(m.left.whole, m.right.whole), columns: slices.Concat(lefts, rights),
		most:   min(left.Rows(), m.left.most*fan, m.right.most*m.cover()),
		bounds: slices.Concat(m.left.movedBounds(lefts, fan), m.right.movedBounds(rights, m.cover())),
	}
	if pairs = m.where(pairs, m.Test(m.test, pairs.columns)); !outer {
		return pairs
	}
	alone := m.where(m.left, m.exists().Not()).with(emptyRelation(len(rights)).columns)
	all := m.union(pairs, alone)
	all.most = min(all.most, m.left.most*fan)
	all.bounds = m.left.movedBounds(all.columns, fan)
	return all
}

// probeForNeighbours returns a probe in which a left row's matches are among the last few right rows before its place.
func (m *match) probeForNeighbours() (probe, bool) {
	fan, upper := m.fan()
	if upper == nil && len(m.equalities) == 0 || m.methods == cheapestMethods && 2*fan > m.right.height() {
		return probe{}, false
	}
	return m.probe(upper)
}

// neighbours pairs each left slot with the last so many right rows before its place. The lowest bit of each side is its mask.
func (m *match) neighbours(p probe, count int, left, right circuit.Value) (lefts, rights circuit.Value) {
	mask := p.lift(m.right.mask)
	_, both := m.b.Loop(circuit.Zero.Broadcast(count), p.lift(right), func(rows, _ circuit.Value) (_, _ circuit.Value) {
		nearest := m.b.RunningLast(mask, rows, circuit.No)
		return m.b.Shift(nearest, 1), circuit.Join(left, p.back(nearest))
	})
	return both.Bits(0, left.Width()), both.Bits(left.Width(), both.Width())
}

// joinInPlace is for left rows that each have at most one candidate. They keep their slots, and all that is known of them.
func (m *match) joinInPlace(hasCandidate circuit.Value, candidate []integer.Int, outer bool) relation {
	matches := m.b.And(hasCandidate, m.Test(m.test, slices.Concat(m.left.columns, candidate)))
	if !outer {
		return m.where(m.left.with(candidate), matches)
	}
	return m.left.with(each(candidate, func(x integer.Int) integer.Int { return m.OnlyIf(matches, x) }))
}

// joinToOneSlot leaves the right rows in their slots. A left row that matches none of them takes the first.
func (m *match) joinToOneSlot(outer bool) relation {
	out := m.right
	out.columns = slices.Concat(m.left.columns, m.right.columns)
	if out = m.where(out, m.Test(m.test, out.columns)); outer {
		matched := m.b.And(m.b.Any(out.mask), out.whole)
		first := m.b.Stack(matched.Not(), circuit.No.Broadcast(out.height()-1))
		out = relation{mask: m.b.Or(m.rowsOf(out), first), whole: circuit.Yes, columns: m.left.columns, most: out.most}
		out = out.with(each(m.right.columns, func(x integer.Int) integer.Int { return m.OnlyIf(matched, x) }))
	}
	return m.where(out, m.rowsOf(m.left))
}
