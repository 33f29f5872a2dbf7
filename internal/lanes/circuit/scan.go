package circuit

import "slices"

// A running scan has in each row a result over the rows up to and including it. It goes back only as far as the
// last row whose restart bit is set, which starts a partition. Pass No for one partition.
// Where there is no row to go by, the result is 0.

// running returns the wire whose row r is table(its row r−1, control, data), where the row before the first is 0.
// The table, with any inversions of its operands, must be one of kernel.RunningTables.
func (b *Builder) running(rows int, table Table, control, data wire) wire {
	if data == zero {
		return zero
	} else if rows == 1 || control == one {
		return b.gate(rows, table, zero, control, data)
	}
	table = table.Of(A, control.sign(B), data.sign(C))
	return b.shared(node{op: opRunning, table: table, rows: rows}, data.plain(), control.plain())
}

// previous returns the wire whose row r is row r−1 of another, and whose first row is 0.
func (b *Builder) previous(rows int, w wire) wire {
	if w == zero || rows == 1 {
		return zero
	}
	return b.shared(node{op: opPrevious, rows: rows}, w)
}

// RunningOr has each bit of x that some row has had.
func (b *Builder) RunningOr(x, restart Value) Value {
	rows := commonRows(x, restart)
	return makeValue(rows, x.Width(), func(bit int) wire {
		return b.running(rows, A&^B|C, restart.only(), x.wires[bit])
	})
}

// RunningLast is x in the last row that the mask has.
func (b *Builder) RunningLast(mask, x, restart Value) Value {
	rows, takes := commonRows(mask, x, restart), b.Or(mask, restart).only()
	if restart.only() != zero {
		x = b.Mask(mask, x)
	}
	return makeValue(rows, x.Width(), func(bit int) wire {
		return b.running(rows, B&C|A&^B, takes, x.wires[bit])
	})
}

// Near marks the rows whose key is at most a limit above that of the mask's last earlier row, modulo 2 to the key's width.
// Where there is no such row it is clear. That takes one load for each bit, where RunningLast, Subtract and Within take ten.
func (b *Builder) Near(mask, key Value, limit uint64, restart Value) Value {
	rows := commonRows(mask, key, restart)
	hasEarlier := b.AndNot(b.Shift(b.RunningOr(mask.Broadcast(rows), restart), 1), restart)
	if hasEarlier.only() == zero || key.Width() < 64 && limit >= 1<<key.Width()-1 {
		return hasEarlier
	}
	isFar := b.shared(node{op: opNear, rows: rows}, Join(mask, key, Const(limit, key.Width())).wires...)
	return b.AndNot(hasEarlier, bitValue(rows, isFar))
}

// RunningSum is the sum of x, modulo 2 to the width.
func (b *Builder) RunningSum(x, restart Value, width int) Value {
	rows, carry := commonRows(x, restart), zero
	return makeValue(rows, width, func(bit int) wire {
		sum := b.running(rows, A&^B^C, restart.only(), b.gate(rows, A^B, x.at(bit), carry, zero))
		carry = b.gate(rows, majority, sum.not(), x.at(bit), carry)
		return sum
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
		after := b.running(rows, A&^B|C, replaces, offered)
		may = b.gate(rows, A&(B|^C), may, w, after)
		replaces = b.gate(rows, A|B&^C, replaces, offered, b.previous(rows, after))
		greatest.wires[bit] = after
	}
	return greatest
}

// RunningMin is the least x in the mask's rows. Where there is none, all of its bits are set.
func (b *Builder) RunningMin(mask, x, restart Value) Value {
	return b.RunningMax(mask, x.Not(), restart).Not()
}
