package integer

import (
	"math/bits"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
)

// An Int is an integer or NULL in each slot. Either of its values may have one row, which stands for all.
type Int struct {
	// Bits is the number less Least. Its width is Width(Least, Most). It may be anything where Null is set.
	Bits circuit.Value
	// Null has one bit. It is the constant 0 if the number can't be NULL, and then takes no plane.
	Null circuit.Value
	// Least and Most bound the number in every slot that matters.
	Least, Most int64

	origin *origin // nil unless Bits were made by adding a constant to another value
}

// An origin lets the next operation start from a value as it was before a constant was added, such as a stored column before
// it was decoded. That adder is then often dropped. It holds only while the Int has the very bits, so callers may replace them.
type origin struct {
	bits, before circuit.Value
	added        int64
	null         circuit.Value // has no bits, unless before is a stored column's value numbers. It then marks their zeros.
}

// Unshifted returns the same number in bits to which no constant has been added, if x has such. Their range may be wider.
func (x Int) Unshifted() Int {
	o := x.origin
	if o == nil || !x.Bits.Same(o.bits) || o.added > 0 {
		return x
	}
	return Int{Bits: o.before.Bits(0, Width(x.Least+o.added, x.Most)), Null: x.Null, Least: x.Least + o.added, Most: x.Most}
}

// Width returns the bits of an Int with some range.
func Width(least, most int64) int { return bits.Len64(uint64(most - least)) }

// Constant returns a number, which may be cohort.Null, in one row.
func Constant(number int64) Int {
	if number == cohort.Null {
		return Int{Bits: circuit.Zero, Null: circuit.Yes}
	}
	return Int{Bits: circuit.Zero, Null: circuit.No, Least: number, Most: number}
}

// FromBits returns least plus an unsigned value, which is never NULL and never passes most.
func FromBits(above circuit.Value, least, most int64) Int {
	return Int{Bits: above.Bits(0, Width(least, most)), Null: circuit.No, Least: least, Most: most}
}

// FromBit returns 1 where a mask is set, and otherwise 0.
func FromBit(mask circuit.Value) Int {
	if number, known := mask.Constant(); known {
		return Constant(int64(number))
	}
	return FromBits(mask, 0, 1)
}

// Nullable reports whether x can be NULL.
func (x Int) Nullable() bool { return !never(x.Null) }

// AlwaysNull reports whether x is known to be NULL in every slot. Its range then means nothing.
func (x Int) AlwaysNull() bool { return always(x.Null) }

// Plus adds a constant, at no cost. The caller keeps the range within cohort.MaxValue.
func (x Int) Plus(number int64) Int {
	x.Least, x.Most = x.Least+number, x.Most+number
	return x
}

func (x Int) bounds() cohort.Range {
	return cohort.Range{Least: x.Least, Most: x.Most, Nullable: x.Nullable()}
}

func never(mask circuit.Value) bool {
	number, known := mask.Constant()
	return known && number == 0
}

func always(mask circuit.Value) bool {
	number, known := mask.Constant()
	return known && number == 1
}

func bitOf(set bool) circuit.Value {
	if set {
		return circuit.Yes
	}
	return circuit.No
}

// Fit returns the same number in another range. A wider range holds every slot.
// In a narrower one, the slots whose numbers lie outside it may hold anything.
func (c *Calculator) Fit(x Int, least, most int64) Int {
	switch {
	case x.AlwaysNull():
		return Int{Bits: circuit.Const(0, Width(least, most)), Null: circuit.Yes, Least: least, Most: most}
	case x.Least == least && x.Most == most:
		return x
	case x.Least == least:
		return Int{Bits: x.Bits.Bits(0, Width(least, most)), Null: x.Null, Least: least, Most: most}
	}
	return c.settle(sumOf(x).between(least, most))
}

// Hull returns the least range that holds the numbers of all the Ints.
func Hull(all ...Int) (least, most int64) {
	found := false
	for _, x := range all {
		if x.AlwaysNull() {
			continue
		} else if !found {
			least, most, found = x.Least, x.Most, true
		}
		least, most = min(least, x.Least), max(most, x.Most)
	}
	return least, most
}

// Choose is x where a mask is set, and otherwise y.
func (c *Calculator) Choose(mask circuit.Value, x, y Int) Int {
	least, most := Hull(x, y)
	return c.chooseBetween(mask, x, y, least, most)
}

// chooseBetween is Choose for a caller who knows the range of what is chosen.
func (c *Calculator) chooseBetween(mask circuit.Value, x, y Int, least, most int64) Int {
	switch {
	case always(mask):
		return c.narrowed(x, least, most)
	case never(mask):
		return c.narrowed(y, least, most)
	case y.AlwaysNull():
		return c.OnlyIf(mask, c.narrowed(x, least, most))
	case x.AlwaysNull():
		return c.OnlyIf(mask.Not(), c.narrowed(y, least, most))
	}
	chosen := c.b.Choose(mask, c.Fit(x, least, most).Bits, c.Fit(y, least, most).Bits)
	return Int{Bits: chosen, Null: c.b.Choose(mask, x.Null, y.Null), Least: least, Most: most}
}

// narrowed is Fit to the part of a range that x can reach.
func (c *Calculator) narrowed(x Int, least, most int64) Int {
	least = min(max(x.Least, least), most)
	return c.Fit(x, least, max(least, min(x.Most, most)))
}

// OnlyIf is x where a mask is set, and otherwise NULL.
func (c *Calculator) OnlyIf(mask circuit.Value, x Int) Int {
	x.Null = c.either(x.Null, mask.Not())
	return x
}

// Clamp moves a number that lies outside a range to its nearer end.
func (c *Calculator) Clamp(x Int, least, most int64) Int {
	below, above := c.Within(x, -cohort.MaxValue, least-1), c.Within(x, most+1, cohort.MaxValue)
	least, most = min(max(x.Least, least), most), max(min(x.Most, most), least)
	clamped := c.Fit(x, least, most)
	if !never(below) {
		clamped.Bits = c.b.Mask(below.Not(), clamped.Bits)
	}
	if !never(above) {
		clamped.Bits = c.b.Choose(above, circuit.Number(uint64(most-least)), clamped.Bits)
	}
	return clamped
}

// either is the Or of two masks. It saves the builder's time in the usual case, in which nothing is NULL.
func (c *Calculator) either(x, y circuit.Value) circuit.Value {
	if never(x) {
		return y
	} else if never(y) {
		return x
	}
	return c.b.Or(x, y)
}
