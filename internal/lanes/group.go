package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

func (c *compiler) group(n *cohort.Node, in relation) relation {
	in = c.mergedFor(n.Values, in)
	keys := c.values(n.Values, in.columns)
	arguments := each(n.Aggregates, func(a cohort.Aggregate) integer.Int { return c.value(a.Value, in.columns) })
	switch {
	case !slices.ContainsFunc(keys, varies):
		s := c.fold(in.mask, in.most)
		s.full = true
		out := relation{mask: c.b.Any(in.mask), whole: in.whole, most: 1, columns: each(keys, firstSlot)}
		for i, a := range n.Aggregates {
			out.columns = append(out.columns, s.aggregate(a.Function, arguments[i]))
		}
		return out
	case in.alike(keys...) == 1 && c.methods != generalMethods:
		in.columns = keys
		for i, a := range n.Aggregates {
			in.columns = append(in.columns, c.combine(a.Function, term{circuit.Yes, arguments[i]}))
		}
		return in
	case c.hasFewGroups(in, keys):
		return c.groupByFolds(in, keys, n.Aggregates, arguments)
	}
	// Each group is left in the slot of its last row.
	d, out := c.divide(in, keys, nil), in
	s := c.run(d.mask, d.starts, in.alike(keys...))
	s.full, out.mask, out.columns = true, d.out(d.ends(d.starts)), keys
	for i, a := range n.Aggregates {
		f, x := a.Function, arguments[i]
		if f == cohort.CountDistinct {
			f, x = cohort.Count, c.OnlyIf(c.representatives(in, append(slices.Clip(keys), x)), x)
		}
		out.columns = append(slices.Clip(out.columns), moved(s.aggregate(f, moved(x, d.in)), d.out))
	}
	if day := c.ascentOf(keys[0]); len(keys) == 1 && day != nil && day.values > 0 {
		out.most = min(out.most, day.values)
	}
	return out.bounded(keys, 1)
}

// firstSlot gives one row to a number that does not vary.
func firstSlot(x integer.Int) integer.Int {
	x.Bits, x.Null = x.Bits.Row(0), x.Null.Row(0)
	return x
}

// hasFewGroups reports whether a fold for each possible list of keys costs less than a sort.
func (c *compiler) hasFewGroups(in relation, keys []integer.Int) bool {
	const mostKeyBits = 6
	width := 0
	for _, x := range keys {
		width += integer.Width(0, distinct(x)-1)
	}
	if width > mostKeyBits || c.methods == generalMethods || slices.ContainsFunc(keys, func(x integer.Int) bool { return c.ascentOf(x) != nil }) {
		return false
	}
	return c.methods == specialMethods || 1<<width <= in.height() && in.height()<<width <= 3*exchanges(in.height())
}

// groupByFolds gives each possible list of keys a slot of its own.
func (c *compiler) groupByFolds(in relation, keys []integer.Int, aggregates []cohort.Aggregate, arguments []integer.Int) relation {
	possible := [][]int64{nil}
	for _, x := range slices.DeleteFunc(slices.Clone(keys), func(x integer.Int) bool { return !varies(x) }) {
		var longer [][]int64
		for _, list := range possible {
			for i := range distinct(x) {
				number := x.Least + i
				if number > x.Most {
					number = cohort.Null
				}
				longer = append(longer, append(slices.Clip(list), number))
			}
		}
		possible = longer
	}
	listed, out := c.public(possible), relation{whole: in.whole, most: min(in.most, len(possible))}
	for _, x := range keys {
		if varies(x) {
			x, listed.columns = listed.columns[0], listed.columns[1:]
		} else {
			x = firstSlot(x)
		}
		out.columns = append(out.columns, x)
	}
	results := c.forEach(pack(isFixed, out.columns...).Broadcast(len(possible)), func(row circuit.Value) []integer.Int {
		s := c.fold(in.mask, in.alike(keys...))
		for i, wanted := range unpack(row, isFixed, out.columns...) {
			if varies(keys[i]) {
				s.mask = c.b.And(s.mask, c.holds(cohort.Same, keys[i], wanted))
			}
		}
		results := []integer.Int{integer.FromBits(s.any(), 0, 1)}
		s.full = true
		for i, a := range aggregates {
			results = append(results, s.aggregate(a.Function, arguments[i]))
		}
		return results
	})
	out.mask = results[0].Bits.Broadcast(len(possible))
	return out.bounded(out.columns, 1).with(results[1:])
}

func (c *compiler) top(n *cohort.Node, in relation) relation {
	partition := c.values(n.Values, in.columns)
	order, most := append(c.keys(n.Order, in.columns), plainKeys(in.columns)...), in.alike(partition...)
	switch {
	case n.Count == 0:
		return c.where(in, circuit.No)
	case n.Count >= most:
		return in
	case n.Count == 1 && !slices.ContainsFunc(partition, varies) && c.methods != generalMethods:
		return c.firstRow(in, order)
	}
	d := c.divide(in, partition, order)
	kept := d.firsts()
	if n.Count > 1 {
		kept = c.b.And(d.mask, c.Within(c.run(d.mask, d.starts, most).count(), 0, int64(n.Count)))
	}
	in.mask = d.out(kept)
	return in.bounded(partition, n.Count)
}

// firstRow folds a lane's first row into one slot. Each key in turn narrows the rows that may be the first.
func (c *compiler) firstRow(in relation, order []key) relation {
	mask, keys := in.mask, deciding(in, order)
	winners := each(keys, func(k key) integer.Int {
		bits := c.SortKey(k.Int, k.descending, k.nullsLast)
		var least circuit.Value
		switch {
		case c.ascentOf(k.Int) == nil:
			least = c.b.Min(mask, bits)
		case k.descending:
			least = c.b.Last(mask, bits)
		default:
			least = c.b.First(mask, bits)
		}
		mask = c.b.And(mask, c.b.Equal(bits, least))
		return c.FromSortKey(least, k.Int, k.descending, k.nullsLast)
	})
	return relation{mask: c.b.Any(in.mask), whole: in.whole, most: 1, columns: each(in.columns, func(x integer.Int) integer.Int {
		if at := slices.IndexFunc(keys, func(k key) bool { return sameWires(k.Int, x) }); at >= 0 {
			x.Bits, x.Null = winners[at].Bits, winners[at].Null
			return x
		}
		return moved(x, c.fold(mask, 1).last)
	})}
}
