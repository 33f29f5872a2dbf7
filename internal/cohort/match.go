package cohort

import "slices"

// matcher finds, for each left row, the stretch of right rows that pass all of a condition but its paired test.
type matcher struct {
	// right yields the right rows that can match, sorted by the keys, which follow their columns.
	right *step
	find  func(m *memory, left, right relation) stretches
	// A stretch has at most longest rows, and a right row is in at most covering stretches.
	longest, covering int64
}

// narrowing is a limit that is ready to run.
type narrowing struct {
	Comparison
	bound  value
	column int // of the key, in the sorted right rows
	// inStep says that the left rows are in the order of the bound, and that the right rows are in the order of the key.
	inStep bool
	// peeks says that only the first row of a stretch is wanted. An upper limit then need only test that one.
	peeks bool
}

// matcher may cut each stretch to its first row, if onlyFirst is set.
func (c *compiler) matcher(d *Condition, left shape, right *step, onlyFirst bool) *matcher {
	keys, width := each(d.Equalities, func(l Comparison) *Expr { return l.Key }), len(right.columns)
	if len(d.Limits) > 0 {
		keys = append(keys, d.Limits[0].Key)
	}
	right = c.filter(right, AllOf(d.Right))
	right = c.sorted(right, ascending(c.values(keys, right.shape)))
	c.loops(right.rows, 2)
	c.loops(left.rows, 2)

	var narrowings []narrowing
	for i, l := range slices.Concat(d.Equalities, d.Limits) {
		n := narrowing{Comparison: l, bound: c.value(l.Value(), left), column: width + min(i, len(d.Equalities))}
		n.peeks = onlyFirst && l.Kind == AtMost && !l.Lower
		n.inStep = n.bound.ascending && n.column == width && !n.peeks
		narrowings = append(narrowings, n)
	}
	if last := len(right.columns) - 1; len(d.Limits) > 0 && right.columns[last].nullable && !d.limited(true) {
		// Null sorts first, and must not pass for a low key.
		narrowings = append(narrowings, narrowing{Comparison: Comparison{Kind: AtMost, Lower: true}, bound: c.value(Number(-MaxValue), left), column: last})
	}
	// A walk needs stretches that move only forwards, so it goes before any search. A peek needs the stretch's final start.
	slices.SortStableFunc(narrowings, func(a, b narrowing) int {
		return int(truth(b.inStep) - truth(a.inStep) + truth(a.peeks) - truth(b.peeks))
	})
	for _, n := range narrowings {
		c.priceNarrowing(n, left.rows, right.rows)
	}
	var test value
	if len(d.Left) > 0 {
		test = c.value(AllOf(d.Left), left)
		c.loops(left.rows, 1)
	}
	x := &matcher{right: right, find: func(m *memory, l, r relation) stretches {
		s := m.samePatient(l, r)
		for _, n := range narrowings {
			n.narrow(m, s, l.patients, n.bound.of(m, l), r.columns[n.column])
		}
		if test.of != nil {
			for i, passed := range paced(m.pacer, test.of(m, l), loopTime) {
				s.to[i] = uint32(choose(isTrue(passed), int64(s.to[i]), int64(s.from[i])))
			}
		}
		return s
	}}
	x.bound(narrowings, left)
	return x
}

// limited reports whether a condition limits its last key from below, or from above.
func (d *Condition) limited(lower bool) bool {
	return slices.ContainsFunc(d.Limits, func(l Comparison) bool { return l.Lower == lower })
}

// bound sets longest and covering. A window of 31 days on a table with 2 rows a day has at most 62 rows.
func (x *matcher) bound(narrowings []narrowing, left shape) {
	x.longest, x.covering = x.right.rows.total, left.rows.total
	for _, low := range narrowings {
		key, values := x.right.columns[low.column], int64(countless)
		if low.Kind == Equal || low.Kind == Same && (!key.nullable || !low.bound.nullable) {
			values = 1
		}
		for _, high := range narrowings {
			if low.Kind == AtMost && high.Kind == AtMost && low.Lower && !high.Lower && sameExpr(low.Base, high.Base) {
				values = min(values, max(1, high.Offset-low.Offset+1))
			}
		}
		if values < countless {
			x.longest, x.covering = min(x.longest, times(values, key.alike)), min(x.covering, times(values, low.bound.alike))
		}
	}
}

// samePatient gives each left row the stretch of all its patient's right rows.
func (m *memory) samePatient(left, right relation) stretches {
	var from, to [shelfPatients]uint32
	for i, patient := range paced(m.pacer, right.patients, loopTime) {
		to[patient] = uint32(i + 1)
	}
	for later := range paced(m.pacer, right.patients, loopTime) {
		i := right.len() - 1 - later
		from[right.patients[i]] = uint32(i)
	}
	return stretches{pick(&m.positions, from[:], left.patients), pick(&m.positions, to[:], left.patients)}
}

func (c *compiler) priceNarrowing(n narrowing, left, right amount) {
	ends := choose(n.Kind == AtMost, 1, 2)
	if n.peeks {
		c.time(left, 2*loopTime)
	} else if n.inStep {
		c.time(left, ends*(branchTime+2*loopTime))
		c.time(right, ends*loopTime)
	} else {
		c.time(left, ends*(branchTime+halvings(right.total)*searchTime))
	}
}

// narrow shortens each stretch to the keys that are within its left row's limit.
func (n *narrowing) narrow(m *memory, s stretches, patients []uint32, bounds, keys vector) {
	move := m.search
	if n.peeks {
		move = m.peek
	} else if n.inStep {
		move = func(ends []uint32, s stretches, bounds, keys vector, past int64) {
			m.walk(ends, s, patients, bounds, keys, past)
		}
	}
	if n.Kind != AtMost || n.Lower {
		move(s.from, s, bounds, keys, 0)
	}
	if n.Kind != AtMost || !n.Lower {
		move(s.to, s, bounds, keys, 1)
	}
	if n.bound.nullable && n.Kind != Same {
		for i, bound := range paced(m.pacer, bounds, loopTime) {
			s.to[i] = uint32(choose(bound == Null, int64(s.from[i]), int64(s.to[i])))
		}
	}
}

// search sets ends[i] to the first row of stretch i whose key is at least bounds[i] + past.
func (m *memory) search(ends []uint32, s stretches, bounds, keys vector, past int64) {
	for i, bound := range paced(m.pacer, bounds, branchTime+int(halvings(int64(len(keys))))*searchTime) {
		at := int64(s.from[i])
		for count := int64(s.to[i]) - at; count > 0; count >>= 1 {
			at += (count + 1) >> 1 & -truth(keys[at+count>>1] < bound+past)
		}
		ends[i] = uint32(at)
	}
}

// peek is search that moves an end no further than past the first row of its stretch.
func (m *memory) peek(ends []uint32, s stretches, bounds, keys vector, past int64) {
	if len(keys) == 0 {
		keys = vector{0}
	}
	for i, bound := range paced(m.pacer, bounds, 2*loopTime) {
		from := s.from[i]
		ends[i] = from + uint32(truth(from < s.to[i])&truth(keys[min(int(from), len(keys)-1)] < bound+past))
	}
}

// walk is search for bounds that rise within each patient. It passes each right row once.
func (m *memory) walk(ends []uint32, s stretches, patients []uint32, bounds, keys vector, past int64) {
	at, current := uint32(0), uint32(0)
	for i, bound := range paced(m.pacer, bounds, branchTime) {
		at = max(uint32(choose(patients[i] == current, int64(at), 0)), s.from[i])
		to := s.to[i]
		for at < to && keys[at] < bound+past {
			if at++; at%pauseTime == 0 {
				m.Pause()
			}
		}
		ends[i], current = min(at, to), patients[i]
	}
}
