package kernel

// A Table is the truth table of a function of three bits.
type Table uint8

// The tables of the functions that return one operand.
const (
	A Table = 0xf0
	B Table = 0xcc
	C Table = 0xaa
)

// Operands lists them.
var Operands = [3]Table{A, B, C}

// Of applies the function to each bit of three tables.
func (t Table) Of(a, b, c Table) Table {
	bit := func(i int) Table { return -(t >> i & 1) }
	pick := func(s, yes, no Table) Table { return s&yes | no&^s }
	return pick(a,
		pick(b, pick(c, bit(7), bit(6)), pick(c, bit(5), bit(4))),
		pick(b, pick(c, bit(3), bit(2)), pick(c, bit(1), bit(0))))
}

// Uses reports whether the function depends on its operand at a position.
func (t Table) Uses(position int) bool {
	return (t>>(4>>position)^t)&^Operands[position] != 0
}

// Canonical reports whether a gate has this table. Besides Load and Invert, those are the functions that are 0
// of zeros, use A and B, and if they use C too, are no greater than with B and C exchanged.
func (t Table) Canonical() bool {
	return Op(t) == Load || Op(t) == Invert || t&1 == 0 && t.Uses(0) && t.Uses(1) && (!t.Uses(2) || t <= t.Of(A, C, B))
}
