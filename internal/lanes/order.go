package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// An ascent is a value that never falls from one slot to the next, in masked slots too. It is known by its
// wires, so it holds in every relation that has them. Operators leave rows in their slots where they can, to keep it.
type ascent struct {
	bits circuit.Value
	span int64 // no slot's bits pass it
	// ties bounds the stored rows of a lane that share a value, or is 0 if that is not known. Empty slots come before them.
	ties int
	// values bounds the different values among a lane's rows, or is 0 if that is not known.
	values int
}

// ascentOf returns nil unless a number is known to ascend. One that has a single slot stands for any
// number of them in a join, so its wires tell nothing of a relation's slots.
func (c *compiler) ascentOf(x integer.Int) *ascent {
	at := slices.IndexFunc(c.ascents, func(a ascent) bool { return a.bits.Same(x.Bits) })
	if at < 0 || !varies(x) || x.Nullable() || c.methods == generalMethods {
		return nil
	}
	return &c.ascents[at]
}

// noteAscent records that a number's bits never fall, though in masked slots they may pass its range.
func (c *compiler) noteAscent(x integer.Int) {
	c.ascents = append(c.ascents, ascent{bits: x.Bits, span: 1<<x.Bits.Width() - 1})
}

// inEverySlot widens the range of an ascent to hold its masked slots too, so that what is computed from it ascends in those as well.
func (c *compiler) inEverySlot(x integer.Int) integer.Int {
	if a := c.ascentOf(x); a != nil {
		x.Most = x.Least + a.span
	}
	return x
}

// A key is one part of an order.
type key struct {
	integer.Int
	descending, nullsLast bool
}

func (c *compiler) keys(order []cohort.Sort, columns []integer.Int) []key {
	return each(order, func(s cohort.Sort) key { return key{c.value(s.Value, columns), s.Descending, s.NullsLast} })
}

func plainKeys(values []integer.Int) []key {
	return each(values, func(x integer.Int) key { return key{Int: x} })
}

// partitionKeys is plainKeys for values whose order is free. One that ascends comes first, since that saves the sort.
func (c *compiler) partitionKeys(values []integer.Int) []key {
	keys := plainKeys(values)
	if at := slices.IndexFunc(values, func(x integer.Int) bool { return c.ascentOf(x) != nil }); at > 0 {
		keys[0], keys[at] = keys[at], keys[0]
	}
	return keys
}

// deciding returns the keys that can decide the order of two rows.
func deciding(r relation, keys []key) (kept []key) {
	var values []integer.Int
	for _, k := range keys {
		if varies(k.Int) && r.alike(values...) > 1 && !slices.ContainsFunc(values, func(x integer.Int) bool { return sameWires(x, k.Int) }) {
			kept, values = append(kept, k), append(values, k.Int)
		}
	}
	return kept
}

// sortKey is an unsigned value whose order is that of some keys.
func (c *compiler) sortKey(keys []key) circuit.Value {
	parts := each(keys, func(k key) circuit.Value { return c.SortKey(k.Int, k.descending, k.nullsLast) })
	slices.Reverse(parts)
	return circuit.Join(parts...)
}

// An arrangement puts a relation's rows in an order. Masked slots may lie anywhere between them.
type arrangement struct {
	b        *circuit.Builder
	order    *circuit.Order // nil if the slots are in order already
	reversed bool           // after that order
}

func (c *compiler) arrange(r relation, keys []key) arrangement {
	a := arrangement{b: c.b}
	if keys = deciding(r, keys); len(keys) == 0 {
		return a
	}
	var order circuit.Order
	switch first := c.ascentOf(keys[0].Int); {
	case first != nil && len(keys) == 1:
		a.reversed = keys[0].descending
		return a
	case !c.fits(exchanges(r.height())):
		return a
	case first != nil && first.ties > 0:
		// Only the rows of one day change places. The empty slots all get the least key of their day, so they stay.
		rest := c.sortKey(keys[1:])
		if a.reversed = keys[0].descending; a.reversed {
			rest = rest.Not()
		}
		order = c.b.SortNear(circuit.Join(c.b.Mask(r.mask, rest), first.bits), first.ties-1)
	default:
		order = c.b.Sort(c.sortKey(keys))
	}
	a.order = &order
	return a
}

// in moves a value from the relation's slots into the order.
func (a arrangement) in(v circuit.Value) circuit.Value {
	if a.order != nil && v.Rows() > 1 {
		v = a.b.Apply(*a.order, v)
	}
	if a.reversed {
		return v.Reversed()
	}
	return v
}

// out moves a value back to the relation's slots.
func (a arrangement) out(v circuit.Value) circuit.Value {
	if a.reversed {
		v = v.Reversed()
	}
	if a.order != nil && v.Rows() > 1 {
		return a.b.Undo(*a.order, v)
	}
	return v
}

// A division is a relation's rows in an order, divided into partitions.
type division struct {
	arrangement
	// mask marks the rows. starts marks the first of each partition, or is No if there is only one.
	mask, starts circuit.Value
}

// divide sorts each partition by some keys.
func (c *compiler) divide(r relation, partition []integer.Int, order []key) division {
	keys := c.partitionKeys(partition)
	d := division{arrangement: c.arrange(r, slices.Concat(keys, order)), starts: circuit.No}
	d.mask = d.in(r.mask)
	if keys = deciding(r, keys); len(keys) > 0 {
		d.starts = d.changes(d.in(c.sortKey(keys)))
	}
	return d
}

// previous has in each slot the value of the last row before it, or zeros.
func (d division) previous(v circuit.Value) circuit.Value {
	return d.b.Shift(d.b.RunningLast(d.mask, v, circuit.No), 1)
}

// changes marks the first row, and each whose key differs from that of the row before it.
func (d division) changes(key circuit.Value) circuit.Value {
	key = circuit.Join(circuit.Yes, key)
	return d.b.AndNot(d.mask, d.b.Equal(key, d.previous(key)))
}

// firsts marks the first row of each partition, even if there is only one.
func (d division) firsts() circuit.Value {
	if isFixed(d.starts) {
		return d.changes(circuit.Zero)
	}
	return d.starts
}

// ends marks the last row of each run of rows, given their first ones.
func (d division) ends(starts circuit.Value) circuit.Value {
	backwards := division{arrangement: d.arrangement, mask: d.mask.Reversed()}
	return d.b.AndNot(d.mask, backwards.previous(starts.Not().Reversed()).Reversed())
}

// mirrored has the same partitions, with all rows in the opposite order.
func (d division) mirrored() division {
	if !isFixed(d.starts) {
		d.starts = d.ends(d.starts).Reversed()
	}
	d.mask, d.reversed = d.mask.Reversed(), !d.reversed
	return d
}

// representatives marks one row for each different list of some values that the rows of a mask have.
func (c *compiler) representatives(r relation, values []integer.Int) circuit.Value {
	if r.alike(values...) == 1 {
		return r.mask
	}
	d := c.divide(r, values, nil)
	return d.out(d.firsts())
}
