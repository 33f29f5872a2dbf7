package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// exists marks the left slots that match some right row.
func (m *match) exists() circuit.Value {
	return m.Within(m.aggregates([]cohort.Aggregate{{Function: cohort.Exists}})[0], 1, 1)
}

// aggregates gives each left slot some aggregates of the right rows that it matches.
func (m *match) aggregates(list []cohort.Aggregate) []integer.Int {
	results, both := make([]integer.Int, len(list)), slices.Concat(m.left.columns, m.right.columns)
	var paired []int
	for i, a := range list {
		var ok bool
		if results[i], ok = m.separately(a.Function, a.Value, both); !ok {
			paired = append(paired, i)
		}
	}
	if len(paired) > 0 {
		for i, x := range m.ofPairs(each(paired, func(i int) cohort.Aggregate { return list[i] })) {
			results[paired[i]] = x
		}
	}
	for i, a := range list {
		results[i] = m.emptyUnless(m.b.And(m.lefts, m.right.whole), a.Function, results[i])
	}
	return results
}

// separately computes an aggregate without trying any pair, or reports false. The least of x + y is x plus the least of y.
func (m *match) separately(f cohort.Function, e *cohort.Expr, both []integer.Int) (x integer.Int, ok bool) {
	width := len(m.left.columns)
	switch {
	case !m.separable:
		return x, false
	case !readsLeft(e, width):
		return m.aggregate(f, m.value(e, both))
	case f != cohort.Min && f != cohort.Max || e.Kind != cohort.Add && e.Kind != cohort.Subtract:
		return x, false
	case !readsRight(e.Args[1], width):
		if x, ok = m.separately(f, e.Args[0], both); ok {
			x = m.Apply(e.Kind, x, m.Eval(e.Args[1], both))
		}
	case !readsRight(e.Args[0], width):
		if e.Kind == cohort.Subtract {
			f = cohort.Min + cohort.Max - f
		}
		if x, ok = m.separately(f, e.Args[1], both); ok {
			x = m.Apply(e.Kind, m.Eval(e.Args[0], both), x)
		}
	}
	return x, ok
}

// ofPairs tests each left row with a few neighbours if its matches must be among those, and otherwise with every right row.
func (m *match) ofPairs(list []cohort.Aggregate) []integer.Int {
	fan, _ := m.fan()
	if fan > mostSteps || fan > 1 && slices.ContainsFunc(list, func(a cohort.Aggregate) bool { return a.Function == cohort.CountDistinct }) {
		return m.everyPair(list)
	}
	p, near := m.probeForNeighbours()
	if !near {
		return m.everyPair(list)
	}
	candidates, terms := m.neighbours(p, p.back), make([][]term, len(list))
	for round := range fan {
		isRow, right := unpacked(candidates.Slice(round*m.left.height(), (round+1)*m.left.height()), m.right)
		both := slices.Concat(m.left.columns, right)
		matches := m.b.And(isRow, m.Test(m.test, both))
		for i, a := range list {
			terms[i] = append(terms[i], term{matches, m.Eval(a.Value, both)})
		}
	}
	results := make([]integer.Int, len(list))
	for i, a := range list {
		results[i] = m.combine(a.Function, terms[i]...)
	}
	return results
}

// everyPair is the general method: for each left slot, a fold of the right rows. It takes no memory for the pairs.
func (m *match) everyPair(list []cohort.Aggregate) []integer.Int {
	most, _ := m.fan()
	fold := func(left []integer.Int) []integer.Int {
		both := slices.Concat(left, m.right.columns)
		mask := m.b.And(m.right.mask, m.Test(m.test, both))
		return each(list, func(a cohort.Aggregate) integer.Int {
			if m.right.height() == 1 {
				return m.combine(a.Function, term{mask, m.Eval(a.Value, both)})
			}
			return m.fold(mask, most).aggregate(a.Function, m.Eval(a.Value, both))
		})
	}
	switch {
	case m.left.height() == 1 || m.right.height() == 1:
		return fold(m.left.columns)
	case len(list) == 1 && list[0] == cohort.Aggregate{Function: cohort.Exists} && m.right.height() < m.left.height():
		// Fewer and longer rounds take less time.
		return []integer.Int{integer.FromBit(m.b.Fold(packed(m.right), circuit.No.Broadcast(m.left.height()), func(found, row circuit.Value) circuit.Value {
			isRow, right := unpacked(row, m.right)
			return m.b.Gate(circuit.A|circuit.B&circuit.C, found, isRow, m.Test(m.test, slices.Concat(m.left.columns, right)))
		}))}
	}
	return m.forEach(pack(isFixed, m.left.columns...).Broadcast(m.left.height()), func(row circuit.Value) []integer.Int {
		return fold(unpack(row, isFixed, m.left.columns...))
	})
}

// aggregate computes a function of a number of the right rows without trying every pair, or reports false.
func (m match) aggregate(f cohort.Function, x integer.Int) (integer.Int, bool) {
	m.right.mask, x = m.b.AndNot(m.right.mask, x.Null), withoutNull(x)
	tests := len(m.limits) + len(m.unequal)
	if f == cohort.CountDistinct {
		if len(m.unequal) > 0 {
			return x, false
		} else if slices.ContainsFunc(m.limits, func(l comparison) bool { return !sameWires(l.key, x) }) {
			return m.distinctWithin(x)
		}
		// A left row matches all right rows that agree on the keys and the number, or none of them.
		f, m.right.mask = cohort.Count, m.representatives(m.right, m.classOf(x))
	}
	switch {
	case tests == 0:
		return m.upTo(nil, f, x)
	case f == cohort.Exists && tests == 1 && (len(m.equalities) == 0 || len(m.unequal) == 1):
		return m.existsByExtremes(nil)
	case f == cohort.Exists && tests == 2 && len(m.limits) > 0:
		first := &m.limits[0]
		if last := &m.limits[len(m.limits)-1]; m.exchangesOf(last) < m.exchangesOf(first) {
			first = last
		}
		return m.existsByExtremes(first)
	case f == cohort.Exists && tests == 3 && len(m.limits) == 3:
		return m.existsByExtremeInBand()
	case tests == 1 && len(m.limits) == 1:
		return m.upTo(&m.limits[0], f, x)
	case tests == 2 && len(m.limits) == 2 && m.limits[0].onKeyOf(m.limits[1]):
		if m.limits[0].lower {
			return m.between(m.limits[0], m.limits[1], f, x)
		}
		return m.between(m.limits[1], m.limits[0], f, x)
	default:
		return x, false
	}
}

// classOf lists what two right rows must agree on to be one value of a number to every left row that matches both.
func (m *match) classOf(x integer.Int) []integer.Int {
	return append(each(m.equalities, func(l comparison) integer.Int { return l.key }), x)
}

// distinctWithin counts the different values of a number within one limit, or within a band, as for "two different drugs in 90 days".
//
// Within one limit, only the row of each value that is likeliest to pass it counts. Within a band, a row counts if no earlier row with its value
// is in the band. That holds for one stretch of lower limits, so the count is the stretches that have begun less those that have ended.
func (m match) distinctWithin(x integer.Int) (integer.Int, bool) {
	count := func(limit comparison) (integer.Int, bool) {
		alone := m
		alone.limits = []comparison{limit}
		return alone.upTo(&limit, cohort.Count, integer.Constant(1))
	}
	lower, upper := m.limits[0], m.limits[len(m.limits)-1]
	if upper.lower {
		lower, upper = upper, lower
	}
	keys, isBand := width(lower, upper)
	if len(m.limits) > 2 || len(m.limits) == 2 && (!isBand || keys > cohort.MaxValue/2) {
		return x, false
	}
	d := m.divide(m.right, m.classOf(x), []key{{Int: upper.key, descending: upper.lower}})
	if len(m.limits) == 1 {
		m.right.mask = d.out(d.firsts())
		return count(upper)
	}
	before := d.stepBack(term{circuit.Yes, moved(upper.key, d.in)})
	earlier := moved(m.OnlyIf(before.mask, before.x), d.out)
	begun, ok := count(comparison{key: m.Apply(cohort.Greatest, earlier, upper.key.Plus(-keys)), value: lower.value.Plus(-1)})
	if !ok {
		return x, false
	}
	ended, ok := count(comparison{key: upper.key, value: lower.value.Plus(-1)})
	if !ok {
		return x, false
	}
	most, _ := m.fan()
	return m.Fit(m.Apply(cohort.Subtract, begun, ended), 0, min(int64(most), distinct(x))), true
}

// upTo aggregates the right rows that pass the equalities, and one limit unless that is nil.
func (m *match) upTo(limit *comparison, f cohort.Function, x integer.Int) (integer.Int, bool) {
	most, _ := m.fan()
	if limit == nil && len(m.equalities) == 0 {
		return m.fold(m.right.mask, most).aggregate(f, x), true
	}
	p, ok := m.probe(limit)
	if !ok {
		return x, false
	}
	s := m.run(p.lift(m.right.mask), p.restart, most)
	if limit != nil && sameWires(x, limit.key) && (f == cohort.Max && !limit.lower || f == cohort.Min && limit.lower) {
		nearest := p.result(s.aggregate(cohort.Last, p.key)).Plus(x.Least - limit.key.Least)
		return m.Fit(nearest, x.Least, x.Most), true
	}
	result := p.result(s.aggregate(f, moved(x, p.lift)))
	// A later left row has more right rows before it and fewer after it. So the dates of the span that holds a day ascend with that day.
	if inOrder, _ := m.areInOrder(limit); inOrder && limit != nil && len(m.equalities) == 0 && !m.isInPlace(limit) &&
		(f == cohort.Max && !limit.lower || f == cohort.Min && limit.lower) {
		m.noteAscent(result)
	}
	return result, true
}

// existsByExtremes settles the one comparison beside a limit, which may be nil. Some key is at most a value just when
// the least key is, and some key differs from it just when the least or the greatest does. That turns an
// overlap of two spans into a merge and a running maximum.
func (m *match) existsByExtremes(limit *comparison) (integer.Int, bool) {
	if len(m.unequal) == 1 {
		test := m.unequal[0]
		least, ok := m.upTo(limit, cohort.Min, test.key)
		if !ok {
			return least, false
		}
		most, ok := m.upTo(limit, cohort.Max, test.key)
		return integer.FromBit(m.b.Or(m.holds(cohort.NotEqual, least, test.value), m.holds(cohort.NotEqual, most, test.value))), ok
	}
	test := m.limits[0]
	if limit == &m.limits[0] {
		test = m.limits[1]
	}
	if limit != nil {
		lower, upper := test, *limit
		if limit.lower {
			lower, upper = upper, lower
		}
		if keys, known := width(lower, upper); known {
			return m.existsInBand(limit, keys)
		}
	}
	extreme, ok := m.upTo(limit, test.likeliest(), test.key)
	if !ok {
		return extreme, false
	}
	return integer.FromBit(m.isWithin(test, extreme)), true
}

// likeliest finds the key that is within a limit if any is.
func (l comparison) likeliest() cohort.Function {
	if l.lower {
		return cohort.Max
	}
	return cohort.Min
}

// existsByExtremeInBand settles one limit beside a band of another key, as for a stay that began in the last 30 days and has not ended.
func (m *match) existsByExtremeInBand() (integer.Int, bool) {
	for i, test := range m.limits {
		lower, upper := m.limits[(i+1)%3], m.limits[(i+2)%3]
		if upper.lower {
			lower, upper = upper, lower
		}
		if extreme, ok := m.extremeInBand(lower, upper, test.likeliest(), test.key); ok {
			return integer.FromBit(m.isWithin(test, extreme)), true
		}
	}
	return integer.Int{}, false
}

// isWithin is whether a key is within a limit, and not NULL.
func (m *match) isWithin(limit comparison, key integer.Int) circuit.Value {
	if limit.lower {
		return m.holds(cohort.AtMost, limit.value, key)
	}
	return m.holds(cohort.AtMost, key, limit.value)
}

// existsInBand is for a band of so many keys that ends at a limit. It tests the nearest key while the rows
// are still merged, so that only one bit has to move back.
func (m *match) existsInBand(limit *comparison, keys int64) (integer.Int, bool) {
	p, ok := m.probe(limit)
	if !ok || keys == 0 {
		return integer.Constant(0), ok
	}
	mask, rising := p.lift(m.right.mask), p.key.Bits
	if limit.lower {
		rising = rising.Not()
	}
	if !m.isInPlace(limit) || limit.key.Least == limit.value.Least {
		return integer.FromBit(p.back(m.b.Or(mask, m.b.Near(mask, rising, uint64(keys-1), p.restart)))), true
	}
	// The band starts a day away. The first slot of each day sees only other days' rows, and answers for the rest of its day.
	firsts := m.b.Near(circuit.Yes, rising, 0, circuit.No).Not()
	return integer.FromBit(p.lift(m.b.RunningLast(firsts, m.b.Near(mask, rising, uint64(keys), circuit.No), circuit.No))), true
}

// between aggregates the right rows within two limits on one key. A count or a sum is the difference of two running ones.
func (m *match) between(lower, upper comparison, f cohort.Function, x integer.Int) (integer.Int, bool) {
	if f == cohort.Min || f == cohort.Max {
		if !sameWires(x, upper.key) {
			return m.extremeInBand(lower, upper, f, x)
		} else if f == cohort.Min {
			lower, upper = upper, lower
		}
		nearest, ok := m.upTo(&upper, f, x)
		if !ok {
			return x, false
		}
		return m.OnlyIf(m.isWithin(lower, nearest.Plus(upper.key.Least-x.Least)), nearest), true
	}
	through, ok := m.probe(&upper)
	if !ok {
		return x, false
	}
	before, ok := m.probe(&comparison{key: lower.key, value: lower.value.Plus(-1)})
	if !ok {
		return x, false
	}
	most, _ := m.fan()
	difference := func(x integer.Int) integer.Int {
		sum := func(p probe) circuit.Value {
			return p.back(m.run(p.lift(m.right.mask), p.restart, most).sum(moved(x, p.lift)))
		}
		all := sum(through)
		return m.fromSum(m.b.Subtract(all, sum(before), all.Width()), x, most)
	}
	count := m.emptyUnless(m.holds(cohort.AtMost, lower.value, upper.value), cohort.Count, difference(integer.Constant(1)))
	if f == cohort.Count {
		return count, true
	}
	return m.OnlyIf(m.Within(count, 1, int64(most)), difference(x)), true
}

// extremeInBand finds a Min or a Max between two limits that are a fixed number of keys apart. Cut the keys into blocks of
// that many. A band is then the end of one block and the start of the next, and a running sweep covers each.
func (m match) extremeInBand(lower, upper comparison, f cohort.Function, x integer.Int) (integer.Int, bool) {
	keys, known := width(lower, upper)
	if !known || keys == 0 || keys > cohort.MaxValue {
		return x, false
	}
	m.needsOwnPlaces = true
	var parts []term
	for _, limit := range []*comparison{&lower, &upper} {
		p, ok := m.probe(limit)
		if !ok {
			return x, false
		}
		block := m.Apply(cohort.FloorDivide, p.key, integer.Constant(keys))
		mask := p.lift(m.right.mask)
		s := m.run(mask, m.b.Or(p.restart, m.edges(block.Bits.Broadcast(mask.Rows()))), 1)
		parts = append(parts, term{circuit.Yes, p.result(s.aggregate(f, moved(x, p.lift)))})
	}
	return m.combine(f, parts...), true
}
