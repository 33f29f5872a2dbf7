package cohort

import "slices"

// This file has the operators that divide a patient's rows into runs: Group, Window and Top.

func (c *compiler) group(n *Node) *step {
	if len(n.Values) == 0 && canFold(n.Inputs[0], n.Aggregates) {
		return c.foldedGroup(n)
	}
	in := c.project(c.step(n.Inputs[0]), slices.Concat(n.Values, arguments(n.Aggregates)))
	keys := c.values(fields(0, len(n.Values)), in.shape)
	sorted, rows := c.sorted(in, ascending(keys)), in.rows.atMost(mostDistinct(keys))
	aggregates := c.aggregates(overArguments(n.Aggregates, len(keys)), layout{
		rows: sorted.shape, count: rows, longest: in.mostAlike(keys), fromStart: true, toEnd: true, neverEmpty: true,
	})
	out := shape{rows, slices.Concat(sorted.columns[len(in.columns):], factsOfAggregates(aggregates))}
	for i := range keys {
		out.columns[i].alike = min(out.columns[i].alike, mostDistinct(slices.Concat(keys[:i], keys[i+1:])))
	}
	c.priceRuns(in.rows, len(keys))
	c.loops(rows, 1+len(keys))
	return sorted.then(out, func(m *memory, r relation) relation {
		keyed := relation{r.patients, r.columns[:len(keys)]}
		run, groups := m.runs(r.patients, keyed.columns)
		return m.pickRows(keyed, groups.from).with(aggregateAll(m, aggregates, r, run, groups)...)
	})
}

// arguments lists the values that some aggregates take.
func arguments(list []Aggregate) (values []*Expr) {
	for _, a := range list {
		if a.Value != nil {
			values, _ = include(values, a.Value)
		}
	}
	return values
}

// overArguments returns the same aggregates for rows whose columns, from first on, are their arguments.
func overArguments(list []Aggregate, first int) []Aggregate {
	values := arguments(list)
	return each(list, func(a Aggregate) Aggregate {
		if a.Value != nil {
			a.Value = At(first + slices.Index(values, a.Value))
		}
		return a
	})
}

// totalOrder returns the keys that sort the rows of a Window or a Top: its Values, its Order, and the other columns.
func (c *compiler) totalOrder(n *Node, in shape) []sortKey {
	order := slices.Concat(each(n.Values, func(e *Expr) Sort { return Sort{Value: e} }), n.Order)
	for _, field := range fields(0, len(in.columns)) {
		if !slices.ContainsFunc(order, func(s Sort) bool { return sameExpr(s.Value, field) }) {
			order = append(order, Sort{Value: field})
		}
	}
	return each(order, func(s Sort) sortKey {
		return sortKey{value: c.value(s.Value, in), descending: s.Descending, nullsLast: s.NullsLast}
	})
}

// division is a relation's rows, divided into runs.
type division struct {
	run []uint32 // each row's
	stretches
}

func (c *compiler) window(n *Node, in *step) *step {
	keys, width := c.totalOrder(n, in.shape), len(in.columns)
	sorted := c.sorted(in, keys)
	longest := in.mostAlike(each(keys[:len(n.Values)], func(k sortKey) value { return k.value }))
	out := shape{in.rows, slices.Clone(sorted.columns[:width])}
	aggregates, usesPeers := make([]aggregate, len(n.Aggregates)), false
	for i, a := range n.Aggregates {
		c.loops(in.rows, 3)
		f := a.Frame
		if usesPeers = usesPeers || f.Peers || a.Function > RowNumber; a.Function >= RowNumber {
			out.columns = append(out.columns, between(1, max(1, longest), false))
			continue
		}
		l := layout{rows: sorted.shape, count: in.rows, longest: longest, fromStart: f.From == -Unbounded, toEnd: f.To == Unbounded}
		if l.neverEmpty = f.From <= 0 && 0 <= f.To; !f.Peers {
			l.longest = min(longest, max(0, int64(f.To)-int64(f.From)+1))
		}
		aggregates[i] = c.aggregate(a, l)
		out.columns = append(out.columns, aggregates[i].facts)
	}
	if c.priceRuns(in.rows, len(n.Values)); usesPeers {
		c.priceRuns(in.rows, len(n.Order))
	}
	return sorted.then(out, func(m *memory, r relation) relation {
		var partitions, peers division
		partitions.run, partitions.stretches = m.runs(r.patients, r.columns[width:][:len(n.Values)])
		if usesPeers {
			peers.run, peers.stretches = m.runs(partitions.run, r.columns[width+len(n.Values):][:len(n.Order)])
		}
		columns := slices.Clone(r.columns[:width])
		for i, a := range n.Aggregates {
			if a.Function >= RowNumber {
				columns = append(columns, m.ranks(a.Function, partitions, peers))
			} else {
				columns = append(columns, aggregates[i].of(m, r, partitions.run, m.frames(a.Frame, partitions, peers)))
			}
		}
		return relation{r.patients, columns}
	})
}

func (m *memory) ranks(function Function, partitions, peers division) vector {
	out := m.values.take(len(partitions.run))
	for i, partition := range paced(m.pacer, partitions.run, 3*loopTime) {
		switch first := partitions.from[partition]; function {
		case RowNumber:
			out[i] = int64(uint32(i)-first) + 1
		case Rank:
			out[i] = int64(peers.from[peers.run[i]]-first) + 1
		default:
			out[i] = int64(peers.run[i]-peers.run[first]) + 1
		}
	}
	return out
}

// frames returns each row's frame.
func (m *memory) frames(f Frame, partitions, peers division) stretches {
	s := stretches{m.positions.take(len(partitions.run)), m.positions.take(len(partitions.run))}
	around := func(at, first, end uint32) (from, to int64) {
		from = min(max(int64(at)+int64(f.From), int64(first)), int64(end))
		return from, min(max(int64(at)+int64(f.To)+1, from), int64(end))
	}
	for i, partition := range paced(m.pacer, partitions.run, 3*loopTime) {
		at, first, end := uint32(i), partitions.from[partition], partitions.to[partition]
		if f.Peers {
			at, first, end = peers.run[at], peers.run[first], peers.run[end-1]+1
		}
		from, to := around(at, first, end)
		s.from[i], s.to[i] = uint32(from), uint32(to)
	}
	if f.Peers {
		edges := peers.from[:len(peers.from)+1] // runs leaves the end of the last run there
		for i := range paced(m.pacer, s.from, loopTime) {
			s.from[i], s.to[i] = edges[s.from[i]], edges[s.to[i]]
		}
	}
	return s
}

func (c *compiler) top(n *Node, in *step) *step {
	if n.Count == 1 && len(n.Values) == 0 {
		return c.firstRow(n, in)
	}
	width, count := len(in.columns), min(int64(n.Count), countless)
	numbered := c.window(&Node{Values: n.Values, Order: n.Order, Aggregates: []Aggregate{{Function: RowNumber}}}, in)
	s := c.project(c.filter(numbered, Apply(AtMost, At(width), Number(count))), fields(0, width))
	before := c.price
	s.rows = s.rows.atMost(times(count, mostDistinct(c.values(n.Values, in.shape))))
	c.price = before
	if len(n.Values) == 1 && n.Values[0].Kind == Field {
		key := &s.columns[n.Values[0].Value]
		key.alike = min(key.alike, count)
	}
	return s
}

// firstRow finds each patient's first row with no sorting.
func (c *compiler) firstRow(n *Node, in *step) *step {
	keys := c.totalOrder(n, in.shape)
	s, out := c.sorter(keys, in.shape), shape{in.rows.atMost(1), in.columns}
	c.priceRuns(in.rows, 0)
	c.time(in.rows, branchTime+int64(len(s.words))*loopTime)
	c.loops(out.rows, 2+len(in.columns))
	return in.then(out, func(m *memory, r relation) relation {
		words := s.pack(m, r.patients, each(keys, func(k sortKey) vector { return k.of(m, r) }))
		run, patients := m.runs(r.patients, nil)
		firsts := patients.from
		for row, patient := range paced(m.pacer, run, branchTime+len(words)*loopTime) {
			if precedes(words, uint32(row), firsts[patient]) {
				firsts[patient] = uint32(row)
			}
		}
		return m.pickRows(r, firsts)
	})
}
