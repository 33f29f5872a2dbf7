package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// A join gives each left row some candidates, among which are all of its matches, and then tests those pairs.

// packed puts a relation's mask in the lowest bit, and its columns above that.
func packed(r relation) circuit.Value { return circuit.Join(r.mask, pack(isFixed, r.columns...)) }

// unpacked returns the mask and the columns of what was packed from a relation, and may have moved since.
func unpacked(v circuit.Value, r relation) (mask circuit.Value, columns []integer.Int) {
	return v.Bit(0), unpack(v.Bits(1, v.Width()), isFixed, r.columns...)
}

// joinWithoutPairs reports false unless one side's slots are enough for the join.
func (m *match) joinWithoutPairs(outer bool) (relation, bool) {
	if m.right.height() == 1 {
		return m.joinInPlace(packed(m.right), outer), true
	} else if m.left.height() == 1 {
		return m.joinToOneSlot(outer), true
	} else if fan, _ := m.fan(); fan > 1 {
		return relation{}, false
	}
	p, near := m.probeForNeighbours()
	if !near {
		return relation{}, false
	}
	return m.joinInPlace(p.back(m.b.RunningLast(p.lift(m.right.mask), p.lift(packed(m.right)), circuit.No)), outer), true
}

// join gives each candidate pair a slot.
func (m *match) join(outer bool) relation {
	if joined, ok := m.joinWithoutPairs(outer); ok {
		return joined
	}
	fan, _ := m.fan()
	left, right := packed(m.left), packed(m.right)
	switch p, near := m.probeForNeighbours(); {
	case near && m.fits(m.left.height()*fan):
		both := m.neighbours(p, func(right circuit.Value) circuit.Value { return circuit.Join(left, p.back(right)) })
		left, right = both.Bits(0, left.Width()), both.Bits(left.Width(), both.Width())
	case m.fits(m.left.height() * m.right.height()):
		left, right = m.b.Pairs(left, right)
	default:
		return emptyRelation(len(m.left.columns) + len(m.right.columns))
	}
	leftMask, lefts := unpacked(left, m.left)
	rightMask, rights := unpacked(right, m.right)
	pairs := relation{
		mask: m.b.And(leftMask, rightMask), whole: m.b.And(m.left.whole, m.right.whole), columns: slices.Concat(lefts, rights),
		most:   min(left.Rows(), m.left.most*fan, m.right.most*m.cover()),
		bounds: slices.Concat(m.left.movedBounds(lefts, fan), m.right.movedBounds(rights, m.cover())),
	}
	if pairs = m.where(pairs, m.Test(m.test, pairs.columns)); !outer {
		return pairs
	}
	all := m.union(pairs, m.unmatched())
	all.most = min(all.most, m.left.most*fan)
	all.bounds = m.left.movedBounds(all.columns, fan)
	return all
}

// stream gives a join's rows to a function in parts, each of which has one candidate of each left row.
// It records that function in a loop, so the pairs take no memory.
func (m *match) stream(outer bool, use func(relation)) {
	if joined, ok := m.joinWithoutPairs(outer); ok {
		use(joined)
		return
	}
	switch p, near := m.probeForNeighbours(); {
	case near && p.liftLeft == nil:
		m.neighbours(p, func(right circuit.Value) circuit.Value {
			use(m.joinInPlace(p.back(right), false))
			return circuit.Zero
		})
	case near:
		// The left rows move to their places once, which costs less than moving each round's candidates back.
		merged := *m
		merged.left = relation{whole: m.left.whole, most: m.left.most}
		merged.left.mask, merged.left.columns = unpacked(p.liftLeft(packed(m.left)), m.left)
		m.neighbours(p, func(right circuit.Value) circuit.Value {
			use(merged.joinInPlace(right, false))
			return circuit.Zero
		})
	default:
		m.b.Fold(packed(m.right), circuit.Zero, func(_, right circuit.Value) circuit.Value {
			use(m.joinInPlace(right, false))
			return circuit.Zero
		})
	}
	if outer {
		use(m.unmatched())
	}
}

// unmatched has the left rows that are in no pair, beside NULLs.
func (m *match) unmatched() relation {
	return m.where(m.left, m.exists().Not()).with(emptyRelation(len(m.right.columns)).columns)
}

// probeForNeighbours returns a probe in which a left row's matches are among the last few right rows before its place.
func (m *match) probeForNeighbours() (probe, bool) {
	fan, upper := m.fan()
	if upper == nil && len(m.equalities) == 0 || m.methods == cheapestMethods && 2*fan > m.right.height() {
		return probe{}, false
	}
	return m.probe(upper)
}

// neighbours runs a body once for each right row that a left one can match. It gets, in each slot of the probe's
// order, the last right row up to there, then the one before that, and so on. It returns what the body yields.
func (m *match) neighbours(p probe, body func(right circuit.Value) circuit.Value) circuit.Value {
	fan, _ := m.fan()
	mask := p.lift(m.right.mask)
	_, yielded := m.b.Loop(circuit.Zero.Broadcast(fan), p.lift(packed(m.right)), func(rows, _ circuit.Value) (_, _ circuit.Value) {
		nearest := m.b.RunningLast(mask, rows, circuit.No)
		return m.b.Shift(nearest, 1), body(nearest)
	})
	return yielded
}

// joinInPlace gives each left row one candidate, which is a packed right row. The left rows keep their slots, and all that is known of them.
func (m *match) joinInPlace(right circuit.Value, outer bool) relation {
	isRow, candidate := unpacked(right, m.right)
	matches := m.b.And(m.b.And(isRow, m.right.whole), m.Test(m.test, slices.Concat(m.left.columns, candidate)))
	if !outer {
		return m.where(m.left.with(candidate), matches)
	}
	return m.left.with(each(candidate, func(x integer.Int) integer.Int { return m.OnlyIf(matches, x) }))
}

// joinToOneSlot leaves the right rows in their slots. A left row that matches none of them takes the first.
func (m *match) joinToOneSlot(outer bool) relation {
	out := m.right
	out.columns = slices.Concat(m.left.columns, m.right.columns)
	equalities := cohort.Split(m.test, len(m.left.columns), func(...*cohort.Expr) bool { return true }).Equalities
	equalities = slices.DeleteFunc(equalities, func(e cohort.Comparison) bool { return e.Key.Kind != cohort.Field })
	out.most = m.right.alike(each(equalities, func(e cohort.Comparison) integer.Int { return m.right.columns[e.Key.Value] })...)
	if out = m.where(out, m.Test(m.test, out.columns)); outer {
		matched := m.b.And(m.b.Any(out.mask), out.whole)
		first := m.b.Stack(matched.Not(), circuit.No.Broadcast(out.height()-1))
		out = relation{mask: m.b.Or(m.rowsOf(out), first), whole: circuit.Yes, columns: m.left.columns, most: out.most}
		out = out.with(each(m.right.columns, func(x integer.Int) integer.Int { return m.OnlyIf(matched, x) }))
	}
	return m.where(out, m.rowsOf(m.left))
}
