package circuit

import "slices"

// A fold gives one row, with a result over all rows. Where there is no row to go by, the result is 0.

// fold returns the last row of running(table, mask, x), whose table must be one of kernel.FoldTables.
func (b *Builder) fold(rows int, table Table, mask, x wire) wire {
	if rows == 0 || mask == zero || x == zero {
		return zero
	} else if mask.step == 0 && x.step == 0 {
		return b.gate(1, table, zero, mask, x)
	}
	return b.shared(node{op: opFold, table: table.Of(A, B, x.sign(C)), rows: rows}, mask, x.plain()).every(rows-1, 0, 1)
}

// Any has each bit of x that some row has.
func (b *Builder) Any(x Value) Value { return b.AnyPairs(x, Yes) }

// AnyPairs has bit i×y.Width() + j if some row has both bit i of x and bit j of y. That takes one gate a row.
func (b *Builder) AnyPairs(x, y Value) Value {
	rows := commonRows(x, y)
	return makeValue(1, x.Width()*y.Width(), func(bit int) wire {
		return b.fold(rows, A|B&C, x.wires[bit/y.Width()], y.wires[bit%y.Width()])
	})
}

// Last is x in the last row that the mask has.
func (b *Builder) Last(mask, x Value) Value {
	rows := commonRows(mask, x)
	return makeValue(1, x.Width(), func(bit int) wire { return b.fold(rows, B&C|A&^B, mask.only(), x.wires[bit]) })
}

// First is x in the first row that the mask has.
func (b *Builder) First(mask, x Value) Value { return b.Last(mask.Reversed(), x.Reversed()) }

// Max is the greatest x in the mask's rows.
func (b *Builder) Max(mask, x Value) Value {
	rows, candidates := commonRows(mask, x), mask.only()
	greatest := Value{1, make([]wire, x.Width())}
	for bit, w := range slices.Backward(x.wires) {
		greatest.wires[bit] = b.fold(rows, A|B&C, candidates, w)
		candidates = b.gate(rows, A&(B|^C), candidates, w, greatest.wires[bit])
	}
	return greatest
}

// Min is the least x in the mask's rows. If there is none, all of its bits are set.
func (b *Builder) Min(mask, x Value) Value { return b.Max(mask, x.Not()).Not() }

// Sum is the sum of x over its rows, modulo 2 to the width.
func (b *Builder) Sum(x Value, width int) Value {
	// A running sum pays for the whole width in each row. Adding the halves first keeps most rows narrow.
	var left []Value
	for x = x.Trimmed(); x.rows >= 16 && x.Width() < width; {
		half := x.rows / 2
		left = append(left, x.Slice(2*half, x.rows))
		x = b.Add(x.Slice(0, half), x.Slice(half, 2*half), x.Width()+1)
	}
	return lastRow(b.RunningSum(b.Stack(append(left, x)...), No, width))
}

func lastRow(x Value) Value {
	if x.rows == 0 {
		return Const(0, x.Width())
	}
	return x.Row(x.rows - 1)
}
