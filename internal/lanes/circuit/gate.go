package circuit

import (
	"fmt"

	"ration/internal/lanes/circuit/internal/kernel"
)

// A Table is the truth table of a function of three bits. Write it as that function of A, B and C, such as A&B | ^C.
type Table = kernel.Table

// The tables of the functions that return one operand.
const (
	A = kernel.A
	B = kernel.B
	C = kernel.C
)

const (
	choice   = A&B | ^A&C
	majority = A&B | A&C | B&C
	parity   = A ^ B ^ C
)

func (w wire) before(other wire) bool {
	if w.node != other.node {
		return w.node < other.node
	} else if w.first != other.first {
		return w.first < other.first
	}
	return w.step < other.step
}

// gate returns a function of three wires. It gives equal functions one form: the args are distinct, in order,
// not constant, not inverted, not all reversed and all needed, and the result is 0 if they are all 0.
func (b *Builder) gate(rows int, table Table, x, y, z wire) wire {
	given := [3]wire{x, y, z}
	var args [3]wire
	count := 0
	for i, w := range given {
		if w = w.plain(); w == zero || w == args[0] || w == args[1] || !table.Uses(i) {
			continue
		}
		at := count
		for ; at > 0 && w.before(args[at-1]); at-- {
			args[at] = args[at-1]
		}
		args[at] = w
		count++
	}
	var tables [3]Table
	for i, w := range given {
		for at, arg := range args[:count] {
			if arg == w.plain() {
				tables[i] = kernel.Operands[at]
			}
		}
		tables[i] = w.sign(tables[i])
	}
	table = table.Of(tables[0], tables[1], tables[2])
	forwards, backwards := false, false
	for at, arg := range args[:count] {
		if !table.Uses(at) {
			return b.gate(rows, table, args[0], args[1], args[2])
		}
		forwards, backwards = forwards || arg.step > 0, backwards || arg.step < 0
	}
	if backwards && !forwards {
		reverse := func(w wire) wire { return w.every(rows-1, -1, rows) }
		return reverse(b.gate(rows, table, reverse(args[0]), reverse(args[1]), reverse(args[2])))
	}
	inverted := table&1 == 1
	if inverted {
		table = ^table
	}
	result := args[0]
	if count > 1 {
		if !forwards {
			rows = 1
		}
		result = b.shared(node{op: opGate, table: table, rows: rows}, args[:count]...)
	}
	result.inverted = inverted
	return result
}

// Gate applies a function to each bit of three values of one width.
func (b *Builder) Gate(table Table, x, y, z Value) Value {
	if x.Width() != y.Width() || x.Width() != z.Width() {
		panic(fmt.Sprintf("circuit: a gate of %d, %d and %d bits", x.Width(), y.Width(), z.Width()))
	}
	rows := commonRows(x, y, z)
	return makeValue(rows, x.Width(), func(bit int) wire { return b.gate(rows, table, x.wires[bit], y.wires[bit], z.wires[bit]) })
}

// And works bit by bit, on values of one width. Mask is for one bit against many.
func (b *Builder) And(x Value, more ...Value) Value { return b.chain(A&B&C, A&B, x, more) }

// Or works bit by bit, on values of one width.
func (b *Builder) Or(x Value, more ...Value) Value { return b.chain(A|B|C, A|B, x, more) }

// Xor works bit by bit, on values of one width.
func (b *Builder) Xor(x Value, more ...Value) Value { return b.chain(A^B^C, A^B, x, more) }

// AndNot is x and not y, bit by bit.
func (b *Builder) AndNot(x, y Value) Value { return b.Gate(A&^B, x, y, y) }

func (b *Builder) chain(ofThree, ofTwo Table, x Value, more []Value) Value {
	for ; len(more) >= 2; more = more[2:] {
		x = b.Gate(ofThree, x, more[0], more[1])
	}
	if len(more) == 1 {
		x = b.Gate(ofTwo, x, more[0], x)
	}
	return x
}

// Choose is x where a mask of one bit is set, and otherwise y. It is as wide as the wider.
func (b *Builder) Choose(mask, x, y Value) Value {
	rows, m := commonRows(mask, x, y), mask.only()
	return makeValue(rows, max(x.Width(), y.Width()), func(bit int) wire { return b.gate(rows, choice, m, x.at(bit), y.at(bit)) })
}

// Mask is x where a mask of one bit is set, and otherwise 0.
func (b *Builder) Mask(mask, x Value) Value { return b.Choose(mask, x, Zero) }

// NonZero is whether any bit of x is set.
func (b *Builder) NonZero(x Value) Value {
	found := zero
	for bit := 0; bit < x.Width(); bit += 2 {
		found = b.gate(x.rows, A|B|C, found, x.at(bit), x.at(bit+1))
	}
	return bitValue(x.rows, found)
}

// OneHot has a bit for each number below count, which is set where the mask is set and x is that number.
func (b *Builder) OneHot(mask, x Value, count int) Value {
	rows := commonRows(mask, x)
	hot := []wire{mask.only()}
	for bit := (x.Width() - 1) &^ 1; bit >= 0; bit -= 2 { // a gate takes two bits at once
		next := make([]wire, min(4*len(hot), (count-1)>>bit+1))
		for i := range next {
			next[i] = b.gate(rows, A&B&C, hot[i/4], x.at(bit+1).is(i&2 != 0), x.at(bit).is(i&1 != 0))
		}
		hot = next
	}
	return Value{rows, hot}.Bits(0, count)
}

// is returns the wire that is set where this one has the given bit.
func (w wire) is(set bool) wire {
	w.inverted = w.inverted == set
	return w
}

// sign inverts a table if the wire is inverted.
func (w wire) sign(t Table) Table {
	if w.inverted {
		return ^t
	}
	return t
}
