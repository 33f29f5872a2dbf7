package integer

import (
	"math/bits"
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
)

// A sum is an Int whose gates are not yet recorded: a constant plus multiples of unsigned values. Adding,
// subtracting and scaling only change the list. So a whole chain of them takes one adder, and a comparison
// of two chains takes only that adder's carries.
type sum struct {
	terms       []term // never changed, since sums share them
	constant    int64
	null        circuit.Value
	least, most int64
}

// A term has at least one bit, and its factor is not 0.
type term struct {
	bits   circuit.Value
	factor int64
}

func sumOf(x Int) sum {
	s := sum{constant: x.Least, null: x.Null, least: x.Least, most: x.Most}
	if o := x.origin; o != nil && x.Bits.Same(o.bits) {
		s.terms, s.constant = []term{{o.before, 1}}, x.Least+o.added
	} else if x.Bits.Width() > 0 {
		s.terms = []term{{x.Bits, 1}}
	}
	return s
}

func (s sum) bounds() cohort.Range {
	return cohort.Range{Least: s.least, Most: s.most, Nullable: !never(s.null)}
}

// between gives the sum a range that the caller knows to hold in the slots that matter.
func (s sum) between(least, most int64) sum {
	s.least, s.most = least, most
	return s
}

func (s sum) plus(number int64) sum {
	s.constant += number
	return s.between(s.least+number, s.most+number)
}

func (s sum) times(factor int64) sum {
	scaled := sum{constant: s.constant * factor, null: s.null}
	if factor != 0 {
		scaled.terms = slices.Clone(s.terms)
	}
	for i := range scaled.terms {
		scaled.terms[i].factor *= factor
	}
	return scaled.between(min(s.least*factor, s.most*factor), max(s.least*factor, s.most*factor))
}

func (c *Calculator) add(x, y sum) sum {
	terms := x.terms
	if len(terms) == 0 {
		terms = y.terms
	} else if len(y.terms) > 0 {
		terms = slices.Concat(terms, y.terms)
	}
	return sum{terms, x.constant + y.constant, c.either(x.null, y.null), x.least + y.least, x.most + y.most}
}

func (c *Calculator) subtract(x, y sum) sum { return c.add(x, y.times(-1)) }

// multiply takes a product whose range is known not to overflow.
func (c *Calculator) multiply(x, y sum, r cohort.Range) sum {
	if x.least == x.most {
		x, y = y, x
	}
	if x.null = c.either(x.null, y.null); y.least == y.most {
		return x.times(y.least)
	}
	// (a + A)(b + B) is (a + A)·B + b·A + a·b, where a and b are the bits and A and B the least values.
	a, b := c.settle(x), c.settle(y)
	if b.Bits.Width() > a.Bits.Width() {
		a, b = b, a
	}
	product := c.add(sumOf(a).times(b.Least), sumOf(b.Plus(-b.Least)).times(a.Least))
	product.terms = append(slices.Clip(product.terms), c.partialProducts(a.Bits, b.Bits)...)
	return product.between(r.Least, r.Most)
}

// partialProducts returns terms that add up to x times y, one for each bit of y.
func (c *Calculator) partialProducts(x, y circuit.Value) []term {
	terms := make([]term, y.Width())
	for i := range terms {
		if x.Same(y) { // a square has each pair of different bits twice
			terms[i] = term{circuit.Join(x.Bit(i), circuit.No, c.b.Mask(x.Bit(i), x.Bits(i+1, x.Width()))), 1 << (2 * i)}
		} else {
			terms[i] = term{c.b.Mask(y.Bit(i), x), 1 << i}
		}
	}
	return terms
}

// Square squares an unsigned value of up to 32 bits, which may give more than an Int can hold.
func (c *Calculator) Square(x circuit.Value) circuit.Value {
	return c.addUp(c.partialProducts(x, x), 0, 2*x.Width())
}

// settle records a sum's gates.
func (c *Calculator) settle(s sum) Int {
	s = c.shifted(s)
	x := Int{Bits: c.addUp(s.terms, s.constant-s.least, Width(s.least, s.most)), Null: s.null, Least: s.least, Most: s.most}
	if s.isShifted() && s.constant != s.least && s.least < s.most {
		x.origin = &origin{bits: x.Bits, before: s.terms[0].bits, added: s.constant - s.least}
	}
	return x
}

// shifted makes one value of the difference of two with many rows, such as the days between two events. The constant
// stays apart, because adding it would take a second adder, which a test or a table can do without.
func (c *Calculator) shifted(s sum) sum {
	if len(s.terms) != 2 {
		return s
	}
	x, y := s.terms[0], s.terms[1]
	if x.factor < 0 {
		x, y = y, x
	}
	width := max(x.bits.Width(), y.bits.Width()) + 1
	if x.factor != 1 || y.factor != -1 || x.bits.Rows() == 1 || y.bits.Rows() == 1 || width >= Width(0, cohort.MaxValue) {
		return s
	}
	s.terms, s.constant = []term{{c.b.Add(x.bits, y.bits.Not(), width), 1}}, s.constant-(1<<y.bits.Width()-1)
	return s
}

// addUp returns a constant plus some terms, modulo 2 to the width.
func (c *Calculator) addUp(terms []term, constant int64, width int) circuit.Value {
	switch {
	case len(terms) == 0 || width == 0:
		return circuit.Const(uint64(constant), width)
	case len(terms) == 1 && terms[0].factor == 1 && constant == 0:
		return terms[0].bits.Bits(0, width)
	case len(terms) == 1 && terms[0].factor == 1:
		return c.b.Add(terms[0].bits, circuit.Const(uint64(constant), width), width)
	}
	// Each factor is written with the fewest digits of 1 and −1. To subtract a value is to add its inverse, and a constant.
	var short, tall []circuit.Value
	for _, t := range terms {
		for factor, shift := uint64(t.factor), 0; factor != 0 && shift < width; factor, shift = factor>>1, shift+1 {
			if factor&1 == 0 {
				continue
			}
			part := t.bits
			if factor&2 != 0 {
				part, constant, factor = part.Not(), constant-(1<<part.Width()-1)<<shift, factor+1
			}
			if shift > 0 {
				part = circuit.Join(circuit.Const(0, shift), part)
			}
			if part.Rows() == 1 {
				short = append(short, part)
			} else {
				tall = append(tall, part)
			}
		}
	}
	// What has one row is added first, since that costs next to nothing.
	fixed := circuit.Const(uint64(constant), width)
	if len(short) > 0 {
		fixed = c.compress(append(short, fixed), width)
	}
	if len(tall) == 0 {
		return fixed
	}
	return c.compress(append(tall, fixed), width)
}

// compress adds values column by column. A full adder takes two gates, and turns three bits of a column into one and a carry.
func (c *Calculator) compress(parts []circuit.Value, width int) circuit.Value {
	if len(parts) == 2 {
		return c.b.Add(parts[0], parts[1], width)
	}
	const parity, majority = circuit.A ^ circuit.B ^ circuit.C, circuit.A&circuit.B | circuit.A&circuit.C | circuit.B&circuit.C
	total := make([]circuit.Value, width)
	var column, carries []circuit.Value
	for bit := range total {
		column = column[:0]
		for _, part := range parts {
			if bit < part.Width() && !never(part.Bit(bit)) {
				column = append(column, part.Bit(bit))
			}
		}
		column, carries = append(column, carries...), carries[:0]
		if len(column)%2 == 0 {
			column = append(column, circuit.No)
		}
		total[bit] = column[0]
		for i := 1; i < len(column); i += 2 {
			if bit+1 < width {
				if carry := c.b.Gate(majority, total[bit], column[i], column[i+1]); !never(carry) {
					carries = append(carries, carry)
				}
			}
			total[bit] = c.b.Gate(parity, total[bit], column[i], column[i+1])
		}
	}
	return circuit.Join(total...)
}

// isNegative is whether a sum is below 0, where it is not NULL.
func (c *Calculator) isNegative(s sum) circuit.Value {
	if s.most < 0 || s.least >= 0 || s.isShifted() || s.isMirrored() {
		return c.within(s, s.least, -1)
	}
	sign := bits.Len64(uint64(max(^s.least, s.most)))
	return c.addUp(s.terms, s.constant, sign+1).Bit(sign)
}

// isShifted reports whether a sum is one value plus a constant.
func (s sum) isShifted() bool { return len(s.terms) == 1 && s.terms[0].factor == 1 }

// isMirrored reports whether a sum is a constant less one value.
func (s sum) isMirrored() bool { return len(s.terms) == 1 && s.terms[0].factor == -1 }

// within is whether a sum lies between two numbers, both included, where it is not NULL.
func (c *Calculator) within(s sum, low, high int64) circuit.Value {
	switch {
	case low > high || high < s.least || low > s.most:
		return circuit.No
	case low <= s.least && high >= s.most:
		return circuit.Yes
	case len(s.terms) == 0:
		return bitOf(low <= s.constant && s.constant <= high)
	case s.isMirrored():
		return c.within(s.times(-1), -high, -low)
	case s.isShifted():
		return c.withinBits(s, low, high)
	case low == high:
		return c.isZero(s.plus(-low))
	case low > s.least && high < s.most:
		if s = c.shifted(s); s.isShifted() {
			return c.withinBits(s, low, high)
		}
	}
	return c.b.AndNot(c.isNegative(s.plus(-min(high, s.most)-1)), c.isNegative(s.plus(-max(low, s.least))))
}

// withinBits is within for a shifted value. An end that the range already keeps takes no gates.
func (c *Calculator) withinBits(s sum, low, high int64) circuit.Value {
	x := s.terms[0].bits
	first, last := int64(0), int64(1)<<x.Width()-1
	if low > s.least {
		first = max(first, low-s.constant)
	}
	if high < s.most {
		last = min(last, high-s.constant)
	}
	if first > last {
		return circuit.No
	}
	return c.b.Within(x, uint64(first), uint64(last))
}

// isZero compares the term with the most rows to the rest, so that it passes through no adder.
func (c *Calculator) isZero(s sum) circuit.Value {
	tallest := 0
	for i, t := range s.terms {
		if t.bits.Rows() > s.terms[tallest].bits.Rows() {
			tallest = i
		}
	}
	if s.terms[tallest].factor < 0 {
		s = s.times(-1)
	}
	rest, width := s.times(-1), bits.Len64(uint64(max(-s.least, s.most)))
	others := slices.Delete(rest.terms, tallest, tallest+1)
	return c.b.Equal(c.addUp(s.terms[tallest:tallest+1], 0, width), c.addUp(others, rest.constant, width))
}

// Within is whether x lies between two numbers, both included. It may be anything where x is NULL.
func (c *Calculator) Within(x Int, low, high int64) circuit.Value {
	return c.within(sumOf(x), low, high)
}
