package lower

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
)

// precise is the number above / below, with as many digits as a test of it needs. This file has its arithmetic, and refine.go
// says where that is used. It is immutable, and nil stands for a number that could not be worked out.
type precise struct {
	// below is positive, and at least leastBelow.
	above, below limbs
	leastBelow   float64
	// absent tests whether the number is NULL. It is never NULL itself.
	absent *cohort.Expr
	// low and high bound the number, and least bounds its size where it is not 0.
	low, high, least float64
	margin

	// unit is set if the number is exactly a whole count of 1/unit.
	unit int64
	// grid is set if the number was moved to the middle between two multiples of 1/grid, unless it was on one. margin leaves that out.
	grid int64
	// results is set for a function of one integer, and factors for a product. Either gives an inverse whose below is short.
	results *results
	factors []*precise
}

// margin says how far a precise may lie from the true number.
type margin struct {
	// cut and relativeCut bound what dropping digits has done. The second is in proportion to the number.
	cut, relativeCut float64
	// ofFloats says that the number rests on a function's result, which is itself off by up to floatError of its size.
	// blur is what that leaves after a subtraction.
	ofFloats bool
	blur     float64
	// isComputed is false for a decimal or a float that nothing was done to. Two of those compare with no margin, as in PostgreSQL.
	isComputed bool
	// isRounded says that it went through one integer, as in MAX, so that more places would not lower cut.
	isRounded bool
	// isFaint says that it has a term which floatError could hide. See vanished.go.
	isFaint bool
}

const (
	floatError = 1e-14
	// mostBlur keeps a wide domain from widening the margin. Where floats err by more, so do PostgreSQL's, and it has no tie either.
	mostBlur = 1e-12
	// unbounded stands for the size of a quotient whose divisor can be as small as it likes.
	unbounded = 1e30
)

func (m margin) or(other margin) margin {
	return margin{
		max(m.cut, other.cut), max(m.relativeCut, other.relativeCut), m.ofFloats || other.ofFloats, max(m.blur, other.blur),
		m.isComputed || other.isComputed, m.isRounded || other.isRounded, m.isFaint || other.isFaint,
	}
}

func (p *precise) size() float64 { return max(-p.low, p.high) }

// nearest is the least size that the bounds allow.
func (p *precise) nearest() float64 { return max(p.low, -p.high, 0) }

func (p *precise) hasOneSign() bool { return p.low >= 0 || p.high <= 0 }

// blurOfSubtracting is what is left of floatError once the number's size no longer shows.
func (p *precise) blurOfSubtracting() float64 {
	if !p.ofFloats {
		return 0
	}
	return min(floatError*p.size()/4, mostBlur/10)
}

// offGrid returns a copy to compute with, which is no longer known as anything but its limbs.
func (p *precise) offGrid() *precise {
	plain := *p
	if p.grid > 0 {
		plain.cut, plain.isRounded = p.cut+1/float64(p.grid), true
	}
	plain.unit, plain.grid, plain.results, plain.factors = 0, 0, nil, nil
	return &plain
}

func exactly(number limb, scale int64) *precise {
	p := &precise{above: limbs{}.plus(number), below: limbs{}.plus(constantLimb(scale, 0)), leastBelow: float64(scale), absent: never, unit: scale}
	p.low, p.high, p.least, p.isComputed = -number.most/float64(scale), number.most/float64(scale), 1/float64(scale), finestScale%scale != 0
	return p
}

func (p *precise) negated() *precise {
	if p == nil {
		return nil
	}
	negative := p.offGrid()
	negative.above, negative.low, negative.high = p.above.negated(), -p.high, -p.low
	return negative
}

// refiner computes with precise numbers, for one kind of row.
type refiner struct{ compiler }

func (r refiner) lastPlace() float64 { return math.Pow10(-r.places) }

// unlessLong gives up on a number whose tests would pass the limit on an expression's terms.
func (r refiner) unlessLong(p *precise) *precise {
	const mostTerms = 3000
	terms := r.sizeOf(p.absent)
	for _, l := range slices.Concat(p.above, p.below) {
		terms += r.sizeOf(l.number)
	}
	if r.spend(10 * len(p.above) * len(p.below)); terms > mostTerms {
		return nil
	}
	return p
}

// ofFraction returns nil unless v is exact, or has its exact fraction.
func (r refiner) ofFraction(v value) *precise {
	reckoned := &reckoning{compiler: r.compiler}
	f := reckoned.fractionsOf(v)[0]
	if reckoned.failed {
		return nil
	}
	p, below := exactly(limb{f.above, 0, reckoned.magnitude(f.above)}, f.scale), max(1, reckoned.magnitude(f.below))
	p.low, _ = f.low.Float64()
	p.high, _ = f.high.Float64()
	if p.least = max(p.least/below, p.nearest()); !isConstant(f.below, 1) {
		p.below, p.unit, p.isComputed = p.below.times(limbs{{f.below, 0, below}}), 0, true
	}
	if r.domainOf(value{f.above, whole}).Null != bounding.NeverNull {
		p.absent = isNull(f.above)
	}
	return p
}

func (r refiner) sum(a, b *precise) *precise {
	if a == nil || b == nil {
		return nil
	}
	a, b = a.offGrid(), b.offGrid()
	sum := &precise{below: a.below, leastBelow: a.leastBelow, absent: either(a.absent, b.absent), low: a.low + b.low, high: a.high + b.high, margin: a.or(b.margin)}
	if !a.below.equals(b.below) {
		a.above, b.above, sum.below, sum.leastBelow = a.above.times(b.below), b.above.times(a.below), a.below.times(b.below), a.leastBelow*b.leastBelow
	}
	sum.above, sum.cut, sum.blur, sum.isComputed = a.above.plus(b.above...), a.cut+b.cut, a.blur+b.blur, true
	if sum.least = min(a.least, b.least); (a.low < 0 || b.low < 0) && (a.high > 0 || b.high > 0) {
		sum.cut += float64(a.relativeCut*a.size()) + float64(b.relativeCut*b.size())
		sum.least, sum.relativeCut, sum.blur = 0, 0, sum.blur+a.blurOfSubtracting()+b.blurOfSubtracting()
	}
	sum.least = max(sum.least, sum.nearest())
	return r.unlessLong(sum)
}

func (r refiner) product(a, b *precise) *precise {
	if a == nil || b == nil {
		return nil
	}
	factors := []*precise{a, b}
	a, b = a.offGrid(), b.offGrid()
	ends := []float64{a.low * b.low, a.low * b.high, a.high * b.low, a.high * b.high}
	product := &precise{
		below: a.below.times(b.below), leastBelow: a.leastBelow * b.leastBelow, absent: either(a.absent, b.absent),
		low: slices.Min(ends), high: slices.Max(ends), least: a.least * b.least, margin: a.or(b.margin), factors: factors,
	}
	var dropped float64
	product.above, dropped = a.above.timesRoughly(b.above, r.lastPlace()*product.leastBelow)
	product.cut = float64(a.cut*b.size()) + float64(b.cut*a.size()) + dropped/product.leastBelow
	product.blur = min(float64(a.blur*b.size())+float64(b.blur*a.size()), mostBlur)
	product.relativeCut, product.isComputed = a.relativeCut+b.relativeCut, true
	product.isFaint = product.isFaint || product.ofFloats && product.least > 0 && product.least < faintest
	return r.unlessLong(product)
}

// quotient is NULL where b is 0.
func (r refiner) quotient(a, b *precise) *precise {
	switch {
	case a == nil || b == nil:
		return nil
	case b.factors != nil:
		for _, factor := range b.factors {
			a = r.quotient(a, factor)
		}
		return r.unless(b.absent, a)
	case b.results != nil:
		return r.product(a, r.inverseOfResults(b))
	}
	return r.product(a, r.inverse(b))
}

func (r refiner) unless(absent *cohort.Expr, p *precise) *precise {
	if p == nil {
		return nil
	}
	rarer := *p
	rarer.absent = either(absent, p.absent)
	return &rarer
}

func (r refiner) inverse(p *precise) *precise {
	p, zero := p.offGrid(), exactly(limb{}, 1)
	inverse := &precise{above: p.below, below: p.above, absent: p.absent, low: -unbounded, high: unbounded, least: 1 / max(p.size(), 1/unbounded), margin: p.margin}
	if p.least > 0 {
		inverse.low, inverse.high = -1/p.least, 1/p.least
	}
	sign := constantLimb(1, 0)
	switch {
	case p.low > 0:
		inverse.low = inverse.least
	case p.low == 0:
		inverse.low, inverse.absent = inverse.least, either(p.absent, r.atMost(p, zero))
	default:
		sign.number = choose(not(r.atMost(p, zero)), always, choose(not(r.atMost(zero, p)), cohort.Number(-1), null))
		inverse.absent = either(p.absent, isNull(sign.number))
	}
	if inverse.above, inverse.below = inverse.above.times(limbs{sign}), inverse.below.times(limbs{sign}); len(inverse.below) == 0 {
		inverse.below = one
	}
	// A divisor in which terms can cancel has no least size. Its margin holds down to these.
	least := p.least
	if least == 0 {
		if least = 1.0 / finestScale; p.isRounded {
			least = 0.01
		}
	}
	inverse.leastBelow, inverse.relativeCut, inverse.cut, inverse.isComputed = p.leastBelow*least, p.relativeCut+p.cut/least, 0, true
	inverse.blur = min(p.blur/least/least, mostBlur)
	return inverse
}

// oneOf returns the number that is one of several. pick does so for their integers, and must not give NULL for a test.
func (r refiner) oneOf(pick func([]*cohort.Expr) *cohort.Expr, numbers ...*precise) *precise {
	if slices.Contains(numbers, nil) {
		return nil
	}
	picked := &precise{leastBelow: unbounded, low: unbounded, high: -unbounded, least: unbounded}
	var aboves, belows []limbs
	var absents []*cohort.Expr
	some := numbers[max(0, slices.IndexFunc(numbers, func(p *precise) bool { return !isConstant(p.absent, 1) }))]
	for _, p := range numbers {
		if absents = append(absents, p.absent); isConstant(p.absent, 1) {
			aboves, belows = append(aboves, nil), append(belows, some.below)
			continue
		}
		p = p.offGrid()
		aboves, belows, picked.margin = append(aboves, p.above), append(belows, p.below), picked.or(p.margin)
		picked.low, picked.high, picked.least, picked.leastBelow = min(picked.low, p.low), max(picked.high, p.high), min(picked.least, p.least), min(picked.leastBelow, p.leastBelow)
	}
	picked.above, picked.below, picked.absent = merged(pick, aboves...), merged(pick, belows...), pick(absents)
	return r.unlessLong(picked)
}

// chosen is a if a test is true, and otherwise b.
func (r refiner) chosen(test *cohort.Expr, a, b *precise) *precise {
	switch {
	case a == nil || b == nil:
		return nil
	case isConstant(a.absent, 1):
		return r.unless(choose(test, always, never), b)
	case isConstant(b.absent, 1):
		return r.unless(choose(test, never, always), a)
	}
	return r.oneOf(func(numbers []*cohort.Expr) *cohort.Expr {
		if isNumber(numbers[0]) && isConstant(numbers[1], numbers[0].Value) {
			return numbers[0]
		}
		return choose(test, numbers[0], numbers[1])
	}, a, b)
}

// extreme is LEAST or GREATEST, which pass over a NULL.
func (r refiner) extreme(kind cohort.Kind, a, b *precise) *precise {
	if a == nil || b == nil {
		return nil
	}
	// Near a tie either will do, so the test needs no margin.
	lead := a.above.times(b.below).plus(b.above.times(a.below).negated()...)
	if kind == cohort.Least {
		lead = lead.negated()
	}
	extreme := r.chosen(either(b.absent, all(not(a.absent), lead.isNotNegative())), a, b)
	for _, side := range []*precise{a, b} {
		if extreme != nil && isConstant(side.absent, 0) && kind == cohort.Least {
			extreme.high = min(extreme.high, side.high)
		} else if extreme != nil && isConstant(side.absent, 0) {
			extreme.low = max(extreme.low, side.low)
		}
	}
	return extreme
}

// asDecimal returns the number with a below of 1, or nil if its below is too long to divide by.
func (r refiner) asDecimal(p *precise) *precise {
	if p == nil || p.below.equals(one) {
		return p
	}
	divisor, fits := p.below.asDivisor()
	if !fits {
		return nil
	}
	decimal := p.offGrid()
	decimal.above, decimal.below, decimal.leastBelow = p.above.over(divisor, r.places), one, 1
	decimal.cut += float64(float64(len(p.above)) * r.lastPlace())
	return r.unlessLong(decimal)
}

// moved is for a number that has gone to another row. move does to an integer what was done to the value's own, which is now number.
func (p *precise) moved(number *cohort.Expr, move func(*cohort.Expr) *cohort.Expr) *precise {
	there := *p
	unlessConstant := func(e *cohort.Expr) *cohort.Expr {
		if isNumber(e) {
			return e
		}
		return move(e)
	}
	there.above, there.below, there.results, there.factors = p.above.each(unlessConstant), p.below.each(unlessConstant), nil, nil
	if there.absent = isNull(number); number.Kind != cohort.Field {
		there.absent = cohort.Apply(cohort.Coalesce, move(p.absent), always)
	}
	return &there
}
