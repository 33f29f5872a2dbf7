package circuit

import "slices"

// A running scan has in each row a result over the rows up to and including it. It goes back only as far as the
// last row whose restart bit is set, which starts a partition. Pass No for one partition. A fold gives one row,
// with the result over all rows. Where there is no row to go by, the result is 0.

// running returns the wire whose row r is table(its row r−1, x, y), where the row before the first is 0.
// It also returns that wire one row earlier.
func (b *Builder) running(rows int, table Table, x, y wire) (before, after wire) {
	tables := [2]Table{B, C}
	for i, w := range [2]wire{x, y} {
		if w.node == 0 {
			tables[i] = 0
		}
		if w.inverted {
			tables[i] = ^tables[i]
		}
	}
	table = table.of(A, tables[0], tables[1])
	if table&^A == 0 || rows == 0 {
		return zero, zero
	}
	all := b.shared(node{op: opRunning, table: table, rows: int32(rows + 1)}, x.plain(), y.plain())
	return all.every(0, 1, rows), all.every(1, 1, rows)
}

// RunningOr has each bit of x that some row has had.
func (b *Builder) RunningOr(x, restart Value) Value {
	rows := commonRows(x, restart)
	return makeValue(rows, x.Width(), func(bit int) wire {
		_, after := b.running(rows, A&^B|C, restart.only(), x.wires[bit])
		return after
	})
}

// RunningLast is x in the last row that the mask has.
func (b *Builder) RunningLast(mask, x, restart Value) Value {
	rows, takes := commonRows(mask, x, restart), b.Or(mask, restart).only()
	if restart.only() != zero {
		x = b.Mask(mask, x)
	}
	return makeValue(rows, x.Width(), func(bit int) wire {
		_, after := b.running(rows, B&C|A&^B, takes, x.wires[bit])
		return after
	})
}

// RunningSum is the sum of x, modulo 2 to the width.
func (b *Builder) RunningSum(x, restart Value, width int) Value {
	rows, carry := commonRows(x, restart), zero
	return makeValue(rows, width, func(bit int) wire {
		before, after := b.running(rows, A&^B^C, restart.only(), b.gate(rows, A^B, x.at(bit), carry, zero))
		carry = b.gate(rows, majority, b.gate(rows, A&^B, before, restart.only(), zero), x.at(bit), carry)
		return after
	})
}

// RunningMax is the greatest x in the mask's rows.
func (b *Builder) RunningMax(mask, x, restart Value) Value {
	rows := commonRows(mask, x, restart)
	// From the highest bit down, a row may still be the greatest, or is known to replace the greatest before it.
	may, replaces := mask.only(), restart.only()
	greatest := Value{rows, make([]wire, x.Width())}
	for bit, w := range slices.Backward(x.wires) {
		offered := b.gate(rows, A&B, may, w, zero)
		before, after := b.running(rows, A&^B|C, replaces, offered)
		may = b.gate(rows, A&(B|^C), may, w, after)
		replaces = b.gate(rows, A|B&^C, replaces, offered, before)
		greatest.wires[bit] = after
	}
	return greatest
}

// RunningMin is the least x in the mask's rows. Where there is none, all of its bits are set.
func (b *Builder) RunningMin(mask, x, restart Value) Value {
	return b.RunningMax(mask, x.Not(), restart).Not()
}

func lastRow(x Value) Value {
	if x.rows == 0 {
		return Const(0, x.Width())
	}
	return x.Row(x.rows - 1)
}

// Any has each bit of x that some row has.
func (b *Builder) Any(x Value) Value { return lastRow(b.RunningOr(x, No)) }

// Last is x in the last row that the mask has.
func (b *Builder) Last(mask, x Value) Value { return lastRow(b.RunningLast(mask, x, No)) }

// First is x in the first row that the mask has.
func (b *Builder) First(mask, x Value) Value { return b.Last(mask.Reversed(), x.Reversed()) }

// Sum is the sum of x over its rows, modulo 2 to the width.
func (b *Builder) Sum(x Value, width int) Value { return lastRow(b.RunningSum(x, No, width)) }

// Max is the greatest x in the mask's rows.
func (b *Builder) Max(mask, x Value) Value { return lastRow(b.RunningMax(mask, x, No)) }

// Min is the least x in the mask's rows. If there is none, all of its bits are set.
func (b *Builder) Min(mask, x Value) Value { return b.Max(mask, x.Not()).Not() }
