package circuit

import "math/bits"

// Add is x + y, modulo 2 to the width. Operands may have any widths.
func (b *Builder) Add(x, y Value, width int) Value { return b.AddCarry(x, y, No, width) }

// Subtract is x − y, modulo 2 to the width.
func (b *Builder) Subtract(x, y Value, width int) Value {
	return b.AddCarry(x, y.Bits(0, width).Not(), Yes, width)
}

// AddCarry is x + y + a carry of one bit, modulo 2 to the width.
func (b *Builder) AddCarry(x, y, carry Value, width int) Value {
	rows, c := commonRows(x, y, carry), carry.only()
	return makeValue(rows, width, func(bit int) wire {
		sum := b.gate(rows, parity, x.at(bit), y.at(bit), c)
		c = b.gate(rows, majority, x.at(bit), y.at(bit), c)
		return sum
	})
}

// Less is whether x < y.
func (b *Builder) Less(x, y Value) Value {
	rows, less := commonRows(x, y), zero
	for bit := range max(x.Width(), y.Width()) {
		less = b.gate(rows, majority, x.at(bit).not(), y.at(bit), less)
	}
	return bitValue(rows, less)
}

// Equal is whether x = y.
func (b *Builder) Equal(x, y Value) Value {
	rows, equal := commonRows(x, y), one
	for bit := range max(x.Width(), y.Width()) {
		equal = b.gate(rows, A&^(B^C), equal, x.at(bit), y.at(bit))
	}
	return bitValue(rows, equal)
}

// Within is whether low ≤ x ≤ high.
func (b *Builder) Within(x Value, low, high uint64) Value {
	if low > high {
		return No.Broadcast(x.rows)
	}
	// The bits above the highest in which the bounds differ must be those of both.
	split := bits.Len64(low ^ high)
	head, tail := x.Bits(split, max(split, x.Width())), x.Bits(0, split)
	return b.And(b.Equal(head, Number(low>>split)), b.Less(tail, Const(low, split)).Not(), b.Less(Const(high, split), tail).Not())
}
