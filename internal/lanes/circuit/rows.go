package circuit

import (
	"math/bits"
	"slices"
)

// Stack puts the rows of values one after another. It is as wide as the widest.
func (b *Builder) Stack(parts ...Value) Value {
	rows, width := 0, 0
	for _, part := range parts {
		rows, width = rows+part.rows, max(width, part.Width())
	}
	var args []wire
	var lengths []int32
	return makeValue(rows, width, func(bit int) wire {
		args, lengths = args[:0], lengths[:0]
		for _, part := range parts {
			w, last := part.at(bit), len(args)-1
			if part.rows == 0 {
				continue
			} else if last >= 0 && args[last].continuesIn(w, lengths[last]) {
				lengths[last] += int32(part.rows)
			} else {
				args, lengths = append(args, w), append(lengths, int32(part.rows))
			}
		}
		if len(args) == 1 {
			return args[0]
		}
		ref := slices.IndexFunc(b.lengths, func(old []int32) bool { return slices.Equal(old, lengths) })
		if ref < 0 {
			ref, b.lengths = len(b.lengths), append(b.lengths, slices.Clone(lengths))
		}
		return b.shared(node{op: opStack, rows: rows, ref: int32(ref)}, args...)
	})
}

// continuesIn reports whether another wire has the rows that would follow some rows of this one.
func (w wire) continuesIn(next wire, rows int32) bool {
	w.first += rows * w.step
	return w == next
}

// Shift has in each row the row of x that is some rows earlier, or later if they are negative, or else zeros.
func (b *Builder) Shift(x Value, rows int) Value {
	if rows == 1 {
		return makeValue(x.rows, x.Width(), func(bit int) wire { return b.previous(x.rows, x.wires[bit]) })
	} else if rows < 0 {
		rows = min(-rows, x.rows)
		return b.Stack(x.Slice(rows, x.rows), Zero.Broadcast(rows))
	}
	rows = min(rows, x.rows)
	return b.Stack(Zero.Broadcast(rows), x.Slice(0, x.rows-rows))
}

// Public has one of the numbers in each row, in all lanes.
func (b *Builder) Public(numbers []uint64) Value {
	parts := make([]Value, len(numbers))
	for row, number := range numbers {
		parts[row] = Number(number)
	}
	return b.Stack(parts...)
}

// RowNumbers has each row's position, from 0 on.
func (b *Builder) RowNumbers(rows int) Value {
	return b.RunningSum(b.Shift(Yes.Broadcast(rows), 1), No, bits.Len(uint(max(rows, 1)-1)))
}
