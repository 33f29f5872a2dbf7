package cohort

import (
	"slices"
)

// pairs returns the shape of the pairs in a matcher's stretches.
func (x *matcher) pairs(left shape) shape {
	byLeft, byRight := left.rows.times(x.longest), x.right.rows.times(x.covering)
	return shape{
		amount{min(byLeft.perDay, byRight.perDay), min(byLeft.total, byRight.total)},
		slices.Concat(repeated(left.columns, x.longest), repeated(x.right.unordered().columns, x.covering)),
	}
}

// repeated returns the facts of columns whose rows each appear up to count times, or once.
func repeated(columns []facts, count int64) []facts {
	return each(columns, func(f facts) facts {
		f.alike = times(f.alike, max(count, 1))
		return f
	})
}

// pricePairs adds the price of pairUp, and of picking so many columns for each pair.
func (c *compiler) pricePairs(left, pairs amount, columns int) {
	c.loops(left, 2)
	c.time(left, branchTime)
	c.loops(pairs, 2+columns)
}

// pairUp lists each row of each stretch beside that stretch's number. It also returns where each stretch's pairs are.
func (m *memory) pairUp(s stretches) (lefts, rights []uint32, pairs stretches) {
	edges := m.positions.take(len(s.from) + 1)
	edges[0] = 0
	for i, from := range paced(m.pacer, s.from, loopTime) {
		edges[i+1] = edges[i] + s.to[i] - from
	}
	count := int(edges[len(s.from)])
	lefts, rights = m.positions.take(count), m.positions.take(count)
	for i, from := range s.from {
		for at := edges[i]; at < edges[i+1]; at++ {
			lefts[at], rights[at] = uint32(i), from+at-edges[i]
		}
		m.Worked(branchTime + int(s.to[i]-from)*loopTime)
	}
	return lefts, rights, stretches{edges[:len(s.from)], edges[1:]}
}

// pairRows returns the listed left rows, each beside its right row.
func (m *memory) pairRows(left relation, right []vector, lefts, rights []uint32) relation {
	return m.pickRows(left, lefts).with(each(right, func(v vector) vector { return m.pick(v, rights) })...)
}

// outerRows is pairRows that also has the left rows that are not listed, in their places and beside Nulls.
func (m *memory) outerRows(left relation, right []vector, lefts, rights []uint32) relation {
	all, places, pair := m.positions.take(left.len() + len(lefts))[:0], m.positions.take(len(lefts)), 0
	for row := range uint32(left.len()) {
		before := len(all)
		if pair == len(lefts) || lefts[pair] != row {
			all = append(all, row)
		}
		for ; pair < len(lefts) && lefts[pair] == row; pair++ {
			places[pair], all = uint32(len(all)), append(all, row)
		}
		m.Worked(branchTime + (len(all)-before)*loopTime)
	}
	return m.pickRows(left, all).with(each(right, func(v vector) vector {
		out := m.values.filled(len(all), Null)
		for pair, at := range paced(m.pacer, places, loopTime) {
			out[at] = v[rights[pair]]
		}
		return out
	})...)
}

// joined prices pairRows or outerRows, and returns it with the shape of its result.
func (c *compiler) joined(left, pairs shape, outer bool) (shape, func(*memory, relation, []vector, []uint32, []uint32) relation) {
	if !outer {
		c.loops(pairs.rows, 1+len(pairs.columns))
		return pairs, (*memory).pairRows
	}
	out := shape{pairs.rows, slices.Clone(pairs.columns)}
	for i := len(left.columns); i < len(out.columns); i++ {
		out.columns[i].nullable = true
	}
	c.time(left.rows, 2*branchTime)
	c.loops(out.rows, 4+2*len(out.columns)-len(left.columns))
	return out, (*memory).outerRows
}

func (c *compiler) join(left, right *step, where *Expr, outer bool) *step {
	d := split(where, left.shape, right.shape)
	x, needs := c.matcher(d, left.shape, right, false), bothNeeds(left.needs, right.needs)
	pairs := x.pairs(left.shape)
	pairs.columns = pairs.columns[:len(left.columns)+len(right.columns)]
	c.pricePairs(left.rows, pairs.rows, 0)
	var test value
	if d.paired() != nil {
		test = c.value(d.paired(), pairs)
		c.loops(pairs.rows, 4+len(pairs.columns))
	}
	if outer {
		sum, most := pairs.rows.plus(left.rows), left.rows.times(max(x.longest, 1))
		pairs.rows, needs = amount{min(sum.perDay, most.perDay), min(sum.total, most.total)}, left.needs
	}
	out, rows := c.joined(left.shape, pairs, outer)
	return &step{out, needs, func(w *worker) relation {
		l, r, m := left.run(w), x.right.run(w), &w.memory
		lefts, rights, _ := m.pairUp(x.find(m, l, r))
		columns := r.columns[:len(right.columns)]
		if test.of != nil {
			passed := m.trueRows(test.of(m, m.pairRows(l, columns, lefts, rights)))
			lefts, rights = pick(&m.positions, lefts, passed), pick(&m.positions, rights, passed)
		}
		return rows(m, l, columns, lefts, rights)
	}}
}

// fullJoin adds to a left join the right rows that match nothing.
func (c *compiler) fullJoin(n *Node) *step {
	left, right := c.step(n.Inputs[0]), c.step(n.Inputs[1])
	lefts, rights := len(left.columns), len(right.columns)
	alone := c.semi(right, n.Inputs[0], Renumbered(n.Where, func(at int) int { return (at + rights) % (lefts + rights) }), true)
	padded := c.project(alone, append(slices.Repeat([]*Expr{Number(Null)}, lefts), fields(0, rights)...))
	return c.union([]*step{c.join(left, right, n.Where, true), padded})
}

func (c *compiler) expand(n *Node, in *step) *step {
	keys := c.values(n.Values, in.shape)
	byKeys := func(a, b []int64) int { return slices.Compare(a[:len(keys)], b[:len(keys)]) }
	sorted := slices.SortedFunc(slices.Values(n.Public), byKeys)
	longest := 1
	for i := range sorted {
		if i >= longest && byKeys(sorted[i], sorted[i-longest]) == 0 {
			longest++
		}
	}
	public, count := make([]vector, len(sorted[0])), int64(len(sorted))
	pairs := shape{in.rows.times(int64(longest)), repeated(in.columns, int64(longest))}
	for i := range public {
		public[i] = each(sorted, func(row []int64) int64 { return row[i] })
		pairs.columns = append(pairs.columns, factsOf(public[i]...))
	}
	bytes := 8 * count * int64(len(public))
	c.tableBytes += bytes
	c.loops(in.rows, 2)
	steps := int64(len(keys)) * halvings(count)
	c.time(in.rows, steps*2*searchTime+c.accesses(steps, bytes))
	c.time(pairs.rows, c.accesses(int64(len(public)), bytes))
	c.pricePairs(in.rows, pairs.rows, 0)
	out, rows := c.joined(in.shape, pairs, n.Op == LeftExpand)
	return in.then(out, func(m *memory, r relation) relation {
		s := stretches{m.positions.zeros(r.len()), m.positions.filled(r.len(), uint32(count))}
		for i, key := range keys {
			(&narrowing{Comparison: Comparison{Kind: Equal}, bound: key}).narrow(m, s, nil, key.of(m, r), public[i])
		}
		lefts, rights, _ := m.pairUp(s)
		return rows(m, r, public, lefts, rights)
	})
}
