package circuit

import (
	"fmt"
	"math/bits"
	"slices"
)

// A wire is one bit of each row of a value. Its row r is row first + r×step of a node.
type wire struct {
	node     int32 // 0 is the constant 0
	first    int32
	step     int32 // 0 if all rows are alike, and so always in a value with one row
	inverted bool
}

var zero, one = wire{}, wire{inverted: true}

func (w wire) not() wire {
	w.inverted = !w.inverted
	return w
}

func (w wire) plain() wire {
	w.inverted = false
	return w
}

// every picks count of a wire's rows.
func (w wire) every(first, step, count int) wire {
	if count == 0 {
		return zero
	}
	w.first += int32(first) * w.step
	w.step *= int32(step)
	if count == 1 {
		w.step = 0
	}
	return w
}

// A Value is an unsigned number in each row of each lane. It never changes, and belongs to one Builder unless it
// is a constant. Its methods are views, which cost nothing when the circuit runs.
type Value struct {
	rows  int
	wires []wire // from the lowest bit on
}

// No and Yes are the constants of one bit and one row. Zero has one row and no bits.
var (
	No   = Const(0, 1)
	Yes  = Const(1, 1)
	Zero = Const(0, 0)
)

// Const returns the low bits of a number, in one row.
func Const(number uint64, width int) Value {
	return makeValue(1, width, func(bit int) wire { return wire{inverted: number>>bit&1 == 1} })
}

// Number is Const with just the bits that the number needs.
func Number(number uint64) Value { return Const(number, bits.Len64(number)) }

func makeValue(rows, width int, at func(bit int) wire) Value {
	v := Value{rows, make([]wire, width)}
	for bit := range v.wires {
		v.wires[bit] = at(bit)
	}
	return v
}

func bitValue(rows int, w wire) Value { return Value{rows, []wire{w}} }

// Rows returns the number of rows.
func (v Value) Rows() int { return v.rows }

// Width returns the number of bits.
func (v Value) Width() int { return len(v.wires) }

// Constant returns the number in all of the value's slots, if the builder knows it and it fits.
func (v Value) Constant() (number uint64, known bool) {
	for bit, w := range v.wires {
		if w.node != 0 || w == one && bit >= 64 {
			return 0, false
		}
		if w == one {
			number |= 1 << bit
		}
	}
	return number, true
}

// Same reports whether two values are the very same wires.
func (v Value) Same(other Value) bool {
	return v.rows == other.rows && slices.Equal(v.wires, other.wires)
}

func (v Value) at(bit int) wire {
	if bit < len(v.wires) {
		return v.wires[bit]
	}
	return zero
}

// only returns the wire of a value that must have one bit.
func (v Value) only() wire {
	if len(v.wires) != 1 {
		panic(fmt.Sprintf("circuit: a mask has %d bits", len(v.wires)))
	}
	return v.wires[0]
}

// Bit returns one bit.
func (v Value) Bit(bit int) Value { return v.Bits(bit, bit+1) }

// Bits returns the bits from one up to but not including another. Those past the width are zeros.
func (v Value) Bits(from, to int) Value {
	if to <= len(v.wires) {
		return Value{v.rows, v.wires[from:to:to]}
	}
	return makeValue(v.rows, to-from, func(bit int) wire { return v.at(from + bit) })
}

// Trimmed drops the highest bits that are known to be zeros.
func (v Value) Trimmed() Value {
	width := len(v.wires)
	for width > 0 && v.wires[width-1] == zero {
		width--
	}
	return v.Bits(0, width)
}

// Spread repeats a value of one bit in each bit of a wider one.
func (v Value) Spread(width int) Value {
	return Value{v.rows, slices.Repeat([]wire{v.only()}, width)}
}

// Not inverts each bit.
func (v Value) Not() Value {
	return makeValue(v.rows, len(v.wires), func(bit int) wire { return v.wires[bit].not() })
}

// Every returns count rows, from the first on and step apart. The step may be negative or zero.
func (v Value) Every(first, step, count int) Value {
	if last := first + (count-1)*step; count < 0 || count > 0 && (min(first, last) < 0 || max(first, last) >= v.rows) {
		panic(fmt.Sprintf("circuit: rows %d to %d of %d", first, last, v.rows))
	}
	return makeValue(count, len(v.wires), func(bit int) wire { return v.wires[bit].every(first, step, count) })
}

// Row returns one row.
func (v Value) Row(row int) Value { return v.Every(row, 1, 1) }

// Slice returns the rows from one up to but not including another.
func (v Value) Slice(from, to int) Value { return v.Every(from, 1, to-from) }

// Reversed returns the rows from last to first. A scan of reversed rows runs backwards.
func (v Value) Reversed() Value { return v.Every(v.rows-1, -1, v.rows) }

// Broadcast repeats a value of one row. A value that has that many rows already stays as it is.
func (v Value) Broadcast(rows int) Value {
	if v.rows == rows {
		return v
	} else if v.rows != 1 {
		panic(fmt.Sprintf("circuit: %d rows meet %d", v.rows, rows))
	}
	return v.Every(0, 0, rows)
}

// Join puts values side by side, with the first in the lowest bits.
func Join(parts ...Value) Value {
	v := Value{rows: commonRows(parts...)}
	width := 0
	for _, part := range parts {
		width += len(part.wires)
	}
	v.wires = make([]wire, 0, width)
	for _, part := range parts {
		v.wires = append(v.wires, part.wires...)
	}
	return v
}

func commonRows(values ...Value) int {
	rows := 1
	for _, v := range values {
		if rows == 1 {
			rows = v.rows
		} else if v.rows != 1 && v.rows != rows {
			panic(fmt.Sprintf("circuit: %d rows meet %d", v.rows, rows))
		}
	}
	return rows
}
