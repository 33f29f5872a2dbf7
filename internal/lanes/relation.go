package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// A relation is what a node yields in each lane. A slot holds one of its rows if both mask and whole are set.
type relation struct {
	// mask has one bit in each slot, and there is at least one slot.
	mask circuit.Value
	// whole has one bit for the whole lane. Tests of patients gather here, where they cost one gate and not one a slot.
	whole circuit.Value
	// columns have a number in each slot, or one for the whole lane.
	columns []integer.Int
	// most bounds the slots that the mask has in a lane. It is from 1 to the height.
	most   int
	bounds []bound
}

// A bound says that at most so many of a lane's rows agree on some values. NULL agrees with NULL.
// It names them by their wires, so it holds for a day plus 30 as for the day, and needs no care in a Project.
type bound struct {
	values []integer.Int
	most   int
}

// emptyRelation has one slot, and no row.
func emptyRelation(width int) relation {
	return relation{mask: circuit.No, whole: circuit.Yes, most: 1, columns: slices.Repeat([]integer.Int{integer.Constant(cohort.Null)}, width)}
}

func (r relation) height() int { return r.mask.Rows() }

func (r relation) with(columns []integer.Int) relation {
	r.columns = slices.Concat(r.columns, columns)
	return r
}

// bounded adds that at most so many rows agree on some values.
func (r relation) bounded(values []integer.Int, most int) relation {
	r.bounds = append(slices.Clip(r.bounds), bound{values, most})
	r.most = r.alike()
	return r
}

// alike bounds the rows of a lane that agree on all of some values.
func (r relation) alike(values ...integer.Int) int {
	least := r.most
	for _, b := range r.bounds {
		most := int64(b.most)
		for _, x := range b.values {
			if !slices.ContainsFunc(values, func(y integer.Int) bool { return sameWires(x, y) }) {
				most = min(most*min(distinct(x), int64(least)), int64(least))
			}
		}
		least = min(least, int(most))
	}
	return least
}

// movedBounds returns a relation's bounds for a copy of its columns, in which each row appears up to so many times.
func (r relation) movedBounds(copies []integer.Int, times int) (moved []bound) {
	for _, b := range r.bounds {
		var values []integer.Int
		for _, x := range b.values {
			if at := slices.IndexFunc(r.columns, func(y integer.Int) bool { return sameWires(x, y) }); at >= 0 {
				values = append(values, copies[at])
			}
		}
		if len(values) == len(b.values) {
			moved = append(moved, bound{values, min(b.most, r.most) * times})
		}
	}
	return moved
}

func isFixed(v circuit.Value) bool {
	_, constant := v.Constant()
	return constant || v.Rows() == 1
}

// varies reports whether two slots of a lane can differ in a number.
func varies(x integer.Int) bool { return !x.AlwaysNull() && (!isFixed(x.Bits) || !isFixed(x.Null)) }

// distinct bounds the different values of a number in a lane, with NULL as one of them.
func distinct(x integer.Int) int64 {
	switch {
	case !varies(x):
		return 1
	case x.Nullable():
		return x.Most - x.Least + 2
	default:
		return x.Most - x.Least + 1
	}
}

// sameWires reports whether two numbers differ only by a constant.
func sameWires(x, y integer.Int) bool {
	return x.Bits.Same(y.Bits) && (x.Null.Same(y.Null) || !x.Nullable() && !y.Nullable())
}

// withoutNull is for a caller who masks the slots in which x is NULL.
func withoutNull(x integer.Int) integer.Int {
	x.Null = circuit.No
	return x
}

// moved returns a number whose slots have been moved by a function. What is the same in all slots stays.
func moved(x integer.Int, move func(circuit.Value) circuit.Value) integer.Int {
	return unpack(move(pack(isFixed, x)), isFixed, x)[0]
}

// pack puts the bits of some numbers side by side, apart from those that stay where they are.
func pack(stays func(circuit.Value) bool, numbers ...integer.Int) circuit.Value {
	var parts []circuit.Value
	for _, x := range numbers {
		for _, part := range [2]circuit.Value{x.Bits, x.Null} {
			if !stays(part) {
				parts = append(parts, part)
			}
		}
	}
	return circuit.Join(parts...)
}

// unpack undoes pack, for a value whose slots may have moved since.
func unpack(packed circuit.Value, stays func(circuit.Value) bool, numbers ...integer.Int) []integer.Int {
	at := 0
	take := func(part circuit.Value) circuit.Value {
		if stays(part) {
			return part.Row(0)
		}
		at += part.Width()
		return packed.Bits(at-part.Width(), at)
	}
	return each(numbers, func(x integer.Int) integer.Int {
		x.Bits = take(x.Bits)
		x.Null = take(x.Null)
		return x
	})
}

// forEach runs a body once for each row of over, and returns the numbers of one row that it yields, round after round.
func (c *compiler) forEach(over circuit.Value, body func(row circuit.Value) []integer.Int) []integer.Int {
	isConstant := func(v circuit.Value) bool {
		_, constant := v.Constant()
		return constant
	}
	var results []integer.Int
	_, yielded := c.b.Loop(over, circuit.Zero, func(_, row circuit.Value) (_, _ circuit.Value) {
		results = body(row)
		return circuit.Zero, pack(isConstant, results...)
	})
	return unpack(yielded, isConstant, results...)
}

// where keeps the rows in which a test is set.
func (c *compiler) where(r relation, test circuit.Value) relation {
	if test.Rows() == 1 {
		r.whole = c.b.And(r.whole, test)
	} else {
		r.mask = c.b.And(r.mask, test)
	}
	return r
}

// rowsOf marks the slots that hold a row.
func (c *compiler) rowsOf(r relation) circuit.Value { return c.b.And(r.mask, r.whole) }

func (c *compiler) union(arms ...relation) relation {
	if len(arms) == 1 {
		return arms[0]
	}
	all, height := relation{whole: circuit.Yes}, 0
	for _, arm := range arms {
		all.most, height = all.most+arm.most, height+arm.height()
	}
	if !c.fits(height) {
		return emptyRelation(len(arms[0].columns))
	}
	all.mask = c.b.Stack(each(arms, c.rowsOf)...)
	for i := range arms[0].columns {
		parts := each(arms, func(arm relation) integer.Int { return arm.columns[i] })
		least, most := integer.Hull(parts...)
		var bits, nulls []circuit.Value
		for at, part := range parts {
			part = c.Fit(part, least, most)
			bits, nulls = append(bits, part.Bits.Broadcast(arms[at].height())), append(nulls, part.Null.Broadcast(arms[at].height()))
		}
		all.columns = append(all.columns, integer.Int{Bits: c.b.Stack(bits...), Null: c.b.Stack(nulls...), Least: least, Most: most})
	}
	return all
}

// public has some public rows in every lane.
func (c *compiler) public(rows [][]int64) relation {
	if len(rows)*(1+len(rows[0])) > mostRecord/4 {
		c.err = errTooManySlots
		return emptyRelation(len(rows[0]))
	}
	return c.union(each(rows, func(row []int64) relation {
		return relation{mask: circuit.Yes, whole: circuit.Yes, most: 1, columns: each(row, integer.Constant)}
	})...)
}

// compact moves a relation that has few rows among many slots into as many slots as it can have rows. Each takes a pass.
// It does so however little that saves, since a join of several such relations would else be far taller in a low class than in a tall one.
func (c *compiler) compact(r relation) relation {
	const mostPasses = 32
	if c.methods == generalMethods || r.most == r.height() || r.most > mostPasses {
		return r
	}
	packed := circuit.Join(circuit.Yes, pack(isFixed, r.columns...))
	_, taken := c.b.Loop(circuit.Zero.Broadcast(r.most), r.mask, func(left, _ circuit.Value) (_, _ circuit.Value) {
		return c.b.And(left, c.b.Shift(c.b.RunningOr(left, circuit.No), 1)), c.b.First(left, packed)
	})
	columns := unpack(taken.Bits(1, taken.Width()), isFixed, r.columns...)
	return relation{mask: taken.Bit(0), whole: r.whole, columns: columns, most: r.most, bounds: r.movedBounds(columns, 1)}
}
