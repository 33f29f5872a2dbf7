package planes

import "math/bits"

// number is an unsigned integer for each row, as wires from the lowest bit up.
type number []wire

func constant(value uint64) number {
	n := make(number, bits.Len64(value))
	for i := range n {
		n[i] = wire(value >> i & 1)
	}
	return n
}

func (n number) bit(i int) wire {
	if i < len(n) {
		return n[i]
	}
	return low
}

// resized returns a copy of n modulo 2^width, with exactly that many bits.
func (n number) resized(width int) number {
	resized := make(number, width)
	copy(resized, n)
	return resized
}

func (c *circuit) add(a, b number) number {
	width, carry := max(len(a), len(b)), low
	sum := make(number, width, width+1)
	for i := range sum {
		x, y := a.bit(i), b.bit(i)
		differ := c.xor(x, y)
		sum[i] = c.xor(differ, carry)
		if y == high {
			carry = c.or(x, carry)
		} else {
			carry = c.or(c.and(x, y), c.and(differ, carry))
		}
	}
	if carry != low {
		sum = append(sum, carry)
	}
	return sum
}

// addTimes returns sum + n*factor.
func (c *circuit) addTimes(sum, n number, factor uint64) number {
	for ; factor != 0; factor &= factor - 1 {
		sum = c.add(sum, append(make(number, bits.TrailingZeros64(factor)), n...))
	}
	return sum
}

// subtract returns n-value modulo 2^width.
func (c *circuit) subtract(n number, value uint32, width int) number {
	return c.add(n.resized(width), constant(-uint64(value)).resized(width)).resized(width)
}

// divide returns n/divisor by long division, in the rows where that fits in width bits.
func (c *circuit) divide(n number, divisor uint32, width int) number {
	twos := bits.TrailingZeros32(divisor)
	n, divisor = n[min(twos, len(n)):], divisor>>twos
	quotient := n.resized(width)
	if divisor == 1 {
		return quotient
	}
	remainderBits := bits.Len32(divisor)
	remainder := n[min(width, len(n)):].resized(remainderBits)
	for i := width - 1; i >= 0; i-- {
		longer := append(number{n.bit(i)}, remainder...)
		quotient[i] = c.atMost(longer, uint64(divisor-1)).not()
		for j, reduced := range c.subtract(longer, divisor, remainderBits) {
			remainder[j] = c.choose(quotient[i], reduced, longer[j])
		}
	}
	return quotient
}

func (c *circuit) atMost(n number, limit uint64) wire {
	if limit>>len(n) != 0 {
		return high
	}
	result := high
	for i, bit := range n {
		if limit>>i&1 == 1 {
			result = c.or(bit.not(), result)
		} else {
			result = c.and(bit.not(), result)
		}
	}
	return result
}

// selector tests a number for equality with many values, at one gate for each.
type selector struct {
	upper, lower []wire // by the value of each half of the bits
	lowerBits    int
}

// newSelector's tests pass only the rows in mask.
func (c *circuit) newSelector(n number, mask wire) selector {
	half := len(n) / 2
	return selector{c.equalities(n[half:], high), c.equalities(n[:half], mask), half}
}

func (c *circuit) equalities(n number, mask wire) []wire {
	tests := append(make([]wire, 0, 1<<len(n)), mask)
	for _, bit := range n {
		for value, test := range tests {
			tests[value] = c.and(test, bit.not())
			tests = append(tests, c.and(test, bit))
		}
	}
	return tests
}

func (c *circuit) equals(s selector, value int) wire {
	return c.and(s.upper[value>>s.lowerBits], s.lower[value&(len(s.lower)-1)])
}
