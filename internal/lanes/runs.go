package lanes

import (
	"math/bits"
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// The functions here move a relation's rows for good, so that each operator above it has less to do. They keep the order of days.

// runs is a value that ascends within each of some stretches of slots, as the day does in a union of tables.
// No slot's bits pass the range of its number.
type runs struct {
	bits    circuit.Value
	heights []int
}

// unionOfRuns is union, which also notes the first column that ascends in every arm. Nothing is merged until an operator needs the order.
func (c *compiler) unionOfRuns(arms []relation) relation {
	if len(arms) == 1 || c.methods == generalMethods {
		return c.union(arms...)
	}
	arms = each(arms, c.closedUp)
	for at := range arms[0].columns {
		if slices.ContainsFunc(arms, func(arm relation) bool { return !c.isRun(arm.columns[at]) }) {
			continue
		}
		most := 0
		for i, arm := range arms {
			if most += arm.alike(arm.columns[at]); !varies(arm.columns[at]) { // and so may be anything in a lane with no row
				arms[i].columns = slices.Clone(arm.columns)
				arms[i].columns[at].Bits = c.b.Mask(c.b.Any(c.rowsOf(arm)), arm.columns[at].Bits)
			}
		}
		all := c.union(arms...)
		if c.err == nil {
			c.runs = append(c.runs, runs{all.columns[at].Bits, each(arms, relation.height)})
		}
		return all.bounded(all.columns[at:at+1], most)
	}
	return c.union(arms...)
}

func (c *compiler) isRun(x integer.Int) bool {
	a := c.ascentOf(x)
	return a != nil && a.span == x.Most-x.Least || !varies(x) && !x.Nullable()
}

// mergedFor is merged, if one of some expressions is the value that has runs.
func (c *compiler) mergedFor(keys []*cohort.Expr, r relation) relation {
	if slices.ContainsFunc(keys, func(key *cohort.Expr) bool { return len(c.runs) > 0 && c.runsOf(c.Eval(key, r.columns)) != nil }) {
		return c.merged(r)
	}
	return r
}

func (c *compiler) runsOf(x integer.Int) []int {
	if at := slices.IndexFunc(c.runs, func(r runs) bool { return r.bits.Same(x.Bits) }); at >= 0 && varies(x) && !x.Nullable() {
		return c.runs[at].heights
	}
	return nil
}

// merged returns a relation whose column with runs ascends, if it has one.
func (c *compiler) merged(r relation) relation {
	at := slices.IndexFunc(r.columns, func(x integer.Int) bool { return c.runsOf(x) != nil })
	if at < 0 {
		return r
	}
	key := r.columns[at]
	var merge func(rows circuit.Value, heights []int) circuit.Value
	merge = func(rows circuit.Value, heights []int) circuit.Value {
		if len(heights) == 1 {
			return rows
		}
		half, split := len(heights)/2, 0
		for _, height := range heights[:half] {
			split += height
		}
		rows = c.b.Stack(merge(rows.Slice(0, split), heights[:half]), merge(rows.Slice(split, rows.Rows()), heights[half:]))
		return c.b.Apply(c.b.Merge(rows.Bits(0, key.Bits.Width()), split), rows)
	}
	rows := merge(circuit.Join(key.Bits, packed(r)), c.runsOf(key))
	r = r.movedTo(rows.Bits(key.Bits.Width(), rows.Width()))
	c.ascents = append(c.ascents, ascent{bits: r.columns[at].Bits, span: key.Most - key.Least})
	return r
}

// movedTo returns the same rows in other slots, given what packed made of them there.
func (r relation) movedTo(rows circuit.Value) relation {
	mask, columns := unpacked(rows, r)
	return relation{mask: mask, whole: r.whole, columns: columns, most: r.most, bounds: r.movedBounds(columns, 1)}
}

func (c *compiler) shareAnAscent(a, b relation) bool {
	return slices.ContainsFunc(a.columns, func(x integer.Int) bool {
		return c.ascentOf(x) != nil && slices.ContainsFunc(b.columns, func(y integer.Int) bool { return sameWires(x, y) })
	})
}

// closedUp moves the rows of a relation that has one for each day into as many slots as there can be days, if that is far fewer.
//
// Each row must move by the number of masked slots beyond it. Step k moves it by 2^k if that number has bit k, and no two rows ever
// meet. Once 2^k passes the number of rows, each is a multiple of 2^k from its place, so the blocks of that size can be laid on each other.
func (c *compiler) closedUp(r relation) relation {
	leastGain := 4
	if c.methods == specialMethods {
		leastGain = 1
	}
	at := slices.IndexFunc(r.columns, func(x integer.Int) bool { return c.ascentOf(x) != nil && r.alike(x) == 1 })
	if at < 0 || r.most*leastGain >= r.height() {
		return r
	}
	steps := bits.Len(uint(r.most - 1))
	block, height := 1<<steps, r.height()
	// The rows go to the end, so that the zeros of the masked slots come before them. Each step uses up some of the padding.
	padded := c.b.Stack(packed(r).Reversed(), circuit.Zero.Broadcast(2*block))
	mask, rows := padded.Bit(0), padded.Bits(1, padded.Width())
	distance := c.b.RunningSum(mask.Not(), circuit.No, max(steps, 1))
	for step := range steps {
		by, size := 1<<step, mask.Rows()
		leaves := c.b.And(mask, distance.Bit(step))
		arrives := leaves.Slice(by, size)
		move := func(v circuit.Value) circuit.Value {
			return c.b.Choose(arrives, v.Slice(by, size), v.Slice(0, size-by))
		}
		mask, rows, distance = c.b.Or(arrives, c.b.AndNot(mask, leaves).Slice(0, size-by)), move(rows), move(distance)
	}
	rows = circuit.Join(mask, rows)
	laid := circuit.Zero.Broadcast(r.most)
	for from := 0; from < height; from += block {
		laid = c.b.Choose(mask.Slice(from, from+r.most), rows.Slice(from, from+r.most), laid)
	}
	closed := r.movedTo(laid.Reversed())
	c.ascents = append(c.ascents, ascent{bits: closed.columns[at].Bits, span: c.ascentOf(r.columns[at]).span, values: r.most})
	return closed
}
