package cohort

import "math/bits"

// A group, a window's frame and the rows that a subquery matches are each a stretch of a sorted relation.
// So one set of routines aggregates them all, in a time that does not depend on how long the stretches are.

// stretches lists stretches of rows. Stretch i runs from from[i] up to, but not including, to[i].
type stretches struct {
	from, to []uint32
}

// runs numbers the runs of rows that have the same patient and the same keys. It returns each row's
// run, and the runs as stretches.
func (m *memory) runs(patients []uint32, keys []vector) ([]uint32, stretches) {
	run := m.positions.zeros(len(patients))
	for i, patient := range paced(m.pacer, patients[min(1, len(run)):], loopTime) {
		run[i+1] = uint32(truth(patient != patients[i]))
	}
	for _, key := range keys {
		for i, x := range paced(m.pacer, key[min(1, len(run)):], loopTime) {
			run[i+1] |= uint32(truth(x != key[i]))
		}
	}
	edges, last := m.positions.take(len(run)+1), uint32(0)
	edges[0] = 0
	for i, starts := range paced(m.pacer, run, loopTime) {
		last += starts
		run[i], edges[last+1] = last, uint32(i+1)
	}
	count := min(int(last)+1, len(run))
	return run, stretches{edges[:count], edges[1:][:count]}
}

func (c *compiler) priceRuns(rows amount, keys int) { c.loops(rows, 2+keys) }

// layout is what is known of some stretches without seeing them. None of them crosses the end of a run.
type layout struct {
	rows    shape  // that are aggregated
	count   amount // of stretches
	longest int64
	// These say that every stretch that has any row starts, or ends, with its run.
	fromStart, toEnd bool
	neverEmpty       bool
	// sortedBy, unless it is nil, is never Null, and rises within a run. No stretch ends between two rows that tie on it.
	sortedBy *Expr
}

// aggregate is an Aggregate that is ready to run. It gives a value for each stretch.
type aggregate struct {
	facts
	usesRuns bool
	of       func(m *memory, r relation, run []uint32, s stretches) vector
}

func (c *compiler) aggregates(list []Aggregate, l layout) []aggregate {
	return each(list, func(a Aggregate) aggregate { return c.aggregate(a, l) })
}

func factsOfAggregates(list []aggregate) []facts {
	return each(list, func(a aggregate) facts { return a.facts })
}

func aggregateAll(m *memory, list []aggregate, r relation, run []uint32, s stretches) []vector {
	return each(list, func(a aggregate) vector { return a.of(m, r, run, s) })
}

func (c *compiler) aggregateFacts(function Function, arg facts, l layout) facts {
	nullable := arg.nullable || !l.neverEmpty
	switch function {
	case Exists:
		return between(0, 1, false)
	case Count:
		return between(0, l.longest, false)
	case CountDistinct:
		return between(0, min(l.longest, arg.distinct), false)
	case Sum:
		return c.inRange(between(-product(max(-arg.least, 0), l.longest), product(max(arg.most, 0), l.longest), nullable))
	default:
		f := between(arg.least, arg.most, nullable)
		f.distinct = arg.distinct
		return f
	}
}

// reducer gives a value for each stretch of a vector.
type reducer func(m *memory, v vector, run []uint32, s stretches) vector

func (c *compiler) aggregate(a Aggregate, l layout) aggregate {
	c.loops(l.count, 1)
	if a.Value == nil && a.Function <= Count {
		f := c.aggregateFacts(a.Function, factsOf(1), l)
		most := choose(a.Function == Exists, 1, MaxValue)
		return aggregate{facts: f, of: func(m *memory, _ relation, _ []uint32, s stretches) vector {
			out := m.values.take(len(s.from))
			for i, from := range paced(m.pacer, s.from, loopTime) {
				out[i] = min(int64(s.to[i]-from), most)
			}
			return out
		}}
	}
	arg := c.value(a.Value, l.rows)
	reduce, usesRuns := c.reducer(a, arg, l)
	return aggregate{c.aggregateFacts(a.Function, arg.facts, l), usesRuns, func(m *memory, r relation, run []uint32, s stretches) vector {
		return reduce(m, arg.of(m, r), run, s)
	}}
}

func (c *compiler) reducer(a Aggregate, arg value, l layout) (reduce reducer, usesRuns bool) {
	rows, sorted := l.rows.rows, l.sortedBy != nil && sameExpr(a.Value, l.sortedBy)
	sign := choose(a.Function == Min, -1, 1) // the least value is the negation of the greatest negation
	switch {
	case a.Function == CountDistinct:
		return c.countDistinct(arg, sorted, rows), true
	case a.Function <= Sum:
		c.loops(rows, 2)
		return func(m *memory, v vector, _ []uint32, s stretches) vector { return m.totals(a.Function, v, s) }, false
	case a.Function >= First || sorted:
		last := a.Function == Last || a.Function == Max
		return func(m *memory, v vector, _ []uint32, s stretches) vector { return m.ends(v, s, last) }, false
	case l.fromStart || l.toEnd:
		c.loops(rows, 2)
		return func(m *memory, v vector, run []uint32, s stretches) vector {
			return m.ends(m.runningExtremes(v, run, sign, l.fromStart), s, l.fromStart)
		}, true
	default:
		c.loops(rows.plus(l.count), 2)
		c.time(rows.plus(l.count.times(2)), halvings(l.longest)*loopTime)
		return func(m *memory, v vector, _ []uint32, s stretches) vector { return m.extremes(v, s, sign, l.longest) }, false
	}
}

// totals computes Exists, Count or Sum as the difference of two running totals.
func (m *memory) totals(function Function, v vector, s stretches) vector {
	counts, sums := m.positions.take(len(v)+1), m.values.take(len(v)+1)
	count, sum := uint32(0), int64(0)
	counts[0], sums[0] = 0, 0
	for i, x := range paced(m.pacer, v, loopTime) {
		count, sum = count+uint32(truth(x != Null)), sum+choose(x != Null, x, 0)
		counts[i+1], sums[i+1] = count, sum
	}
	out, most := m.values.take(len(s.from)), choose(function == Exists, 1, MaxValue)
	for i, from := range paced(m.pacer, s.from, loopTime) {
		if out[i] = min(int64(counts[s.to[i]]-counts[from]), most); function == Sum {
			out[i] = choose(out[i] == 0, Null, sums[s.to[i]]-sums[from])
		}
	}
	return out
}

// ends returns the first or the last value of each stretch.
func (m *memory) ends(v vector, s stretches, last bool) vector {
	if len(v) == 0 {
		v = vector{Null}
	}
	out := m.values.take(len(s.from))
	for i, from := range paced(m.pacer, s.from, loopTime) {
		empty := from == s.to[i]
		out[i] = choose(empty, Null, v[choose(empty, 0, choose(last, int64(s.to[i])-1, int64(from)))])
	}
	return out
}

// runningExtremes gives each row the extreme of its run up to that row, or from that row on.
func (m *memory) runningExtremes(v vector, run []uint32, sign int64, forwards bool) vector {
	out, best, current := m.values.take(len(v)), Null, uint32(0)
	for step := range paced(m.pacer, v, loopTime) {
		i := choose(forwards, int64(step), int64(len(v)-1-step))
		best, current = max(choose(run[i] == current, best, Null), v[i]*sign), run[i]
		out[i] = best * sign
	}
	return out
}

// extremes serves any stretches. At each level, best[i] is the extreme of 2^level rows from i on, and
// two of those cover a stretch that is less than twice as long.
func (m *memory) extremes(v vector, s stretches, sign, longest int64) vector {
	out, best := m.values.filled(len(s.from), Null), m.values.take(len(v)+1)
	for i, x := range paced(m.pacer, v, loopTime) {
		best[i] = x * sign
	}
	for level := range min(halvings(longest), 32) {
		width := int64(1) << level
		for i, from := range paced(m.pacer, s.from, loopTime) {
			fits := int64(bits.Len32(s.to[i]-from)) == level+1
			out[i] = choose(fits, max(best[from], best[choose(fits, int64(s.to[i])-width, 0)])*sign, out[i])
		}
		for i, later := range paced(m.pacer, best[min(int(width), len(v)):len(v)], loopTime) {
			best[i] = max(best[i], later)
		}
	}
	return out
}

// countDistinct counts the first of each run's equal values. Unless they are sorted already, it needs stretches that are whole runs.
func (c *compiler) countDistinct(arg value, sorted bool, rows amount) reducer {
	var byValue *sorter
	if c.loops(rows, 3); !sorted {
		byValue = c.sorter(ascending([]value{{facts: between(0, mostBatchWords, false)}, arg}), shape{rows: rows})
		byValue.words[0] -= shelfBits // a run has one patient, so the patients need no sorting
		c.priceOrder(byValue, rows)
		c.loops(rows, 3)
	}
	return func(m *memory, v vector, run []uint32, s stretches) vector {
		if !sorted {
			runs := m.values.take(len(v))
			for i := range paced(m.pacer, runs, loopTime) {
				runs[i] = int64(run[i])
			}
			v = m.pick(v, byValue.order(m, byValue.pack(m, m.positions.zeros(len(v)), []vector{runs, v})))
		}
		firsts := m.values.take(len(v))
		for i, x := range paced(m.pacer, v, loopTime) {
			before := max(i-1, 0)
			firsts[i] = choose(truth(i > 0)&truth(x == v[before])&truth(run[i] == run[before]) == 1, Null, x)
		}
		return m.totals(Count, firsts, s)
	}
}
