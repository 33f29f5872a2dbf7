package integer

import (
	"math/bits"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
)

// divide computes Divide, FloorDivide or Remainder.
func (c *Calculator) divide(kind cohort.Kind, x sum, y Int) sum {
	r := cohort.RangeOf(kind, x.bounds(), y.bounds())
	if x.null = c.either(x.null, c.either(y.Null, c.Within(y, 0, 0))); always(x.null) {
		return sumOf(Constant(cohort.Null))
	}
	var result sum
	if y.Least == y.Most {
		result = c.divideByConstant(kind, x, y.Least)
	} else {
		result = c.divideMagnitudes(kind, c.settle(x), y)
	}
	result.null = x.null
	return result.narrowed(r)
}

// narrowed keeps the part of a sum's range that lies in another, which holds too.
func (s sum) narrowed(r cohort.Range) sum {
	least := min(max(s.least, r.Least), r.Most)
	return s.between(least, max(least, min(s.most, r.Most)))
}

func (c *Calculator) divideByConstant(kind cohort.Kind, x sum, divisor int64) sum {
	if divisor < 0 {
		result := c.divideByConstant(kind, x.times(-1), -divisor)
		if kind == cohort.Remainder {
			return result.times(-1)
		}
		return result
	}
	// To round a negative number towards zero is to add one less than the divisor, and round down.
	lift := sumOf(Constant(0))
	if kind != cohort.FloorDivide {
		lift = sumOf(FromBit(c.isNegative(x))).times(divisor - 1)
	}
	lifted := c.add(x, lift)
	if lift.most > lift.least {
		lifted = lifted.between(min(x.least+divisor-1, 0), max(x.most, divisor-2))
	}
	quotient, remainder := c.floorDivide(lifted, divisor)
	if kind == cohort.Remainder {
		return c.subtract(remainder, lift)
	}
	return quotient
}

// floorDivide divides by a positive constant and rounds down, so that the remainder is not negative.
func (c *Calculator) floorDivide(x sum, divisor int64) (quotient, remainder sum) {
	floor := func(n int64) int64 { return (n - (n%divisor+divisor)%divisor) / divisor }
	least, most := floor(x.least), floor(x.most)
	if divisor == 1 {
		return x, sumOf(Constant(0))
	} else if least == most {
		return sumOf(Constant(least)), x.plus(-least * divisor)
	}
	// The divisor's factors of two only move bits.
	above, twos := c.settle(x.between(least*divisor, x.most)).Bits, bits.TrailingZeros64(uint64(divisor))
	q, r := c.longDivide(above.Bits(twos, above.Width()), circuit.Number(uint64(divisor>>twos)), Width(least, most))
	return sumOf(FromBits(q, least, most)), sumOf(FromBits(circuit.Join(above.Bits(0, twos), r), 0, divisor-1))
}

// longDivide divides unsigned values whose quotient has at most so many bits. Each of those takes three gates for
// a bit of the divisor, or two if that is a constant.
func (c *Calculator) longDivide(x, y circuit.Value, quotientBits int) (quotient, remainder circuit.Value) {
	if number, known := y.Constant(); known && number == 1 {
		return x, circuit.Zero
	}
	const borrows, flips = ^circuit.A&circuit.B | ^(circuit.A^circuit.B)&circuit.C, circuit.A ^ circuit.B&circuit.C
	digits := make([]circuit.Value, quotientBits)
	remainder = x.Bits(quotientBits, max(quotientBits, x.Width()))
	for at := quotientBits - 1; at >= 0; at-- {
		remainder = circuit.Join(x.Bit(at), remainder)
		width := remainder.Width()
		chain, borrow := make([]circuit.Value, width), circuit.No
		for bit := range chain {
			chain[bit], borrow = borrow, c.b.Gate(borrows, remainder.Bit(bit), y.Bit(bit), borrow)
		}
		digits[at] = c.b.Or(borrow, c.b.NonZero(y.Bits(min(width, y.Width()), y.Width()))).Not()
		width = min(width, y.Width())
		changes := c.b.Xor(y.Bits(0, width), circuit.Join(chain[:width]...))
		remainder = c.b.Gate(flips, remainder.Bits(0, width), digits[at].Spread(width), changes)
	}
	return circuit.Join(digits...), remainder
}

// divideMagnitudes divides by a number that varies.
func (c *Calculator) divideMagnitudes(kind cohort.Kind, x, y Int) sum {
	xNegative, yNegative := c.isNegative(sumOf(x)), c.isNegative(sumOf(y))
	xMost, yMost := max(-x.Least, x.Most), max(-y.Least, y.Most)
	most := xMost / max(y.Least, -y.Most, 1)
	q, r := c.longDivide(c.magnitude(x, xNegative, xMost), c.magnitude(y, yNegative, yMost), Width(0, most))
	if kind == cohort.Remainder {
		return c.signed(xNegative, FromBits(r, 0, min(xMost, yMost-1)))
	}
	negative := c.b.Xor(xNegative, yNegative)
	quotient := c.signed(negative, FromBits(q, 0, most))
	if kind == cohort.FloorDivide {
		return c.subtract(quotient, sumOf(FromBit(c.b.And(negative, c.b.NonZero(r)))))
	}
	return quotient
}

func (c *Calculator) magnitude(x Int, negative circuit.Value, most int64) circuit.Value {
	// The low bits of a number's two's complement give those of its negation.
	width := Width(0, most)
	low := c.b.Add(x.Bits, circuit.Const(uint64(x.Least), width), width)
	return c.b.Add(c.b.Xor(low, negative.Spread(width)), negative, width)
}

// signed negates a magnitude where a mask is set.
func (c *Calculator) signed(negative circuit.Value, x Int) sum {
	switch width := x.Bits.Width(); {
	case never(negative) || width == 0:
		return sumOf(x)
	case always(negative):
		return sumOf(x).times(-1)
	default:
		terms := []term{{c.b.Xor(x.Bits, negative.Spread(width)), 1}, {negative, 1 - 1<<width}}
		return sum{terms: terms, null: circuit.No, least: -x.Most, most: x.Most}
	}
}
