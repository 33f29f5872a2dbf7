package lower

import (
	"math/big"
	"reflect"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
)

// fraction is the exact number above / (below * scale). This file has its arithmetic, and exact.go says where that is used.
type fraction struct {
	// above is NULL just where the number is. Elsewhere below is positive.
	above, below *cohort.Expr
	scale        int64
	// low and high bound the number. A mean has far narrower bounds than its sum and its count would suggest.
	low, high *big.Rat
}

const (
	// roomyValue leaves room to add a few integers up.
	roomyValue = cohort.MaxValue / 4
	// mostFractionTerms keeps a fraction far under the limit on an expression's terms.
	mostFractionTerms = 1200
)

// reckoning is one computation with fractions. Its results mean nothing once it has failed, as it does if an integer could overflow.
type reckoning struct {
	compiler
	failed bool
}

func (r *reckoning) magnitude(e *cohort.Expr) float64 { return r.largest(value{e, whole}) }

func (r *reckoning) constant(a, b int64) int64 {
	if r.failed = r.failed || float64(a)*float64(b) >= roomyValue; r.failed {
		return 1
	}
	return a * b
}

// multiplied returns a * b * factor.
func (r *reckoning) multiplied(a, b *cohort.Expr, factor int64) *cohort.Expr {
	if isNumber(a) {
		a, b = b, a
	}
	r.failed = r.failed || r.sizeOf(a)+r.sizeOf(b) > mostFractionTerms || max(1, r.magnitude(a))*max(1, r.magnitude(b))*float64(factor) >= roomyValue
	switch {
	case r.failed:
		return always
	case isNumber(b):
		return times(a, b.Value*factor)
	}
	return times(cohort.Apply(cohort.Multiply, a, b), factor)
}

// fractionsOf fails if a value has been cut and its fraction is not known.
func (r *reckoning) fractionsOf(values ...value) (fractions []fraction) {
	for _, v := range values {
		f, known := r.fractions[v]
		if r.failed = r.failed || v.cut && !known; r.failed {
			f = fraction{always, always, 1, new(big.Rat), new(big.Rat)}
		} else if !known {
			low, high := r.domainOf(v).Ends()
			f = fraction{v.number, always, v.scale, big.NewRat(low, v.scale), big.NewRat(high, v.scale)}
		}
		fractions = append(fractions, f)
	}
	return fractions
}

func (f fraction) spanning(ends ...*big.Rat) fraction {
	f.low, f.high = slices.MinFunc(ends, (*big.Rat).Cmp), slices.MaxFunc(ends, (*big.Rat).Cmp)
	return f
}

func (f fraction) negated() fraction {
	f.above = times(f.above, -1)
	return f.spanning(new(big.Rat).Neg(f.low), new(big.Rat).Neg(f.high))
}

func (r *reckoning) inOneScale(a, b fraction) (_, _ fraction) {
	common := expr.GCD(a.scale, b.scale)
	a.above, b.above = r.multiplied(a.above, always, b.scale/common), r.multiplied(b.above, always, a.scale/common)
	a.scale = r.constant(a.scale/common, b.scale)
	b.scale = a.scale
	return a, b
}

func (r *reckoning) overOneDenominator(a, b fraction) (_, _ fraction) {
	if !reflect.DeepEqual(a.below, b.below) {
		a.above, b.above, a.below = r.multiplied(a.above, b.below, 1), r.multiplied(b.above, a.below, 1), r.multiplied(a.below, b.below, 1)
		b.below = a.below
	}
	return r.inOneScale(a, b)
}

func (r *reckoning) sum(a, b fraction) fraction {
	a, b = r.overOneDenominator(a, b)
	a.above = plus(a.above, b.above)
	return a.spanning(new(big.Rat).Add(a.low, b.low), new(big.Rat).Add(a.high, b.high))
}

func (r *reckoning) difference(a, b fraction) fraction { return r.sum(a, b.negated()) }

func (r *reckoning) product(a, b fraction) fraction {
	if isNumber(a.above) {
		a, b = b, a
	}
	if isNumber(b.above) && b.above.Value > 0 {
		common := expr.GCD(b.above.Value, a.scale)
		a.scale, b.above = a.scale/common, cohort.Number(b.above.Value/common)
	}
	result := fraction{above: r.multiplied(a.above, b.above, 1), below: r.multiplied(a.below, b.below, 1), scale: r.constant(a.scale, b.scale)}
	return result.spanning(new(big.Rat).Mul(a.low, b.low), new(big.Rat).Mul(a.low, b.high), new(big.Rat).Mul(a.high, b.low), new(big.Rat).Mul(a.high, b.high))
}

// quotient is NULL where b is 0.
func (r *reckoning) quotient(a, b fraction) fraction {
	common, divisors := expr.GCD(a.scale, b.scale), r.domainOf(value{b.above, whole})
	a.scale /= common
	inverse := fraction{above: r.multiplied(b.below, always, b.scale/common), below: b.above, scale: 1}
	if low, _ := divisors.Ends(); low < 0 {
		inverse.above = choose(cohort.Apply(cohort.Less, never, b.above), inverse.above, choose(cohort.Apply(cohort.Less, b.above, never), times(inverse.above, -1), null))
		inverse.below = cohort.Apply(cohort.Greatest, b.above, times(b.above, -1), always)
	} else if low == 0 || divisors.Null != bounding.NeverNull {
		inverse.above = choose(cohort.Apply(cohort.Less, never, b.above), inverse.above, null)
	}
	// Unless its bounds keep it from 0, b can be as small as 1 / most.
	_, mostBelow := r.domainOf(value{b.below, whole}).Ends()
	most := r.constant(b.scale, max(1, mostBelow))
	ends := []*big.Rat{big.NewRat(int64(b.low.Sign())*most, 1), big.NewRat(int64(b.high.Sign())*most, 1)}
	if b.low.Sign()*b.high.Sign() > 0 {
		ends = []*big.Rat{new(big.Rat).Inv(b.low), new(big.Rat).Inv(b.high)}
	}
	return r.product(a, inverse.spanning(ends...))
}

// wholeQuotient rounds towards zero.
func (r *reckoning) wholeQuotient(a, b fraction) fraction {
	return r.fractionsOf(value{r.inUnits(r.quotient(a, b), 1, cohort.Divide), whole})[0]
}

func (r *reckoning) remainder(a, b fraction) fraction {
	a, b = r.overOneDenominator(a, b)
	a.above = cohort.Apply(cohort.Remainder, a.above, b.above)
	most := b.spanning(new(big.Rat).Neg(b.low), b.high).high
	signed := func(end *big.Rat) *big.Rat { return new(big.Rat).Mul(most, big.NewRat(int64(end.Sign()), 1)) }
	return a.spanning(signed(a.low), new(big.Rat), signed(a.high))
}

func (r *reckoning) chosen(test *cohort.Expr, a, b fraction) fraction {
	switch {
	case isConstant(a.above, cohort.Null):
		b.above = choose(test, null, b.above)
		return b
	case isConstant(b.above, cohort.Null):
		a.above = choose(test, a.above, null)
		return a
	}
	a, b = r.inOneScale(a, b)
	if a.above = choose(test, a.above, b.above); !reflect.DeepEqual(a.below, b.below) {
		a.below = choose(test, a.below, b.below)
	}
	return a.spanning(a.low, a.high, b.low, b.high)
}

// least passes over a NULL.
func (r *reckoning) least(a, b fraction) fraction {
	left, right := r.overOneDenominator(a, b)
	result := r.chosen(either(isNull(b.above), cohort.Apply(cohort.AtMost, left.above, right.above)), a, b)
	for _, side := range []fraction{a, b} {
		if side.high.Cmp(result.high) < 0 && r.domainOf(value{side.above, whole}).Null == bounding.NeverNull {
			result.high = side.high
		}
	}
	return result
}

// inUnits returns f * steps, which it rounds as cohort.Divide or cohort.FloorDivide does.
func (r *reckoning) inUnits(f fraction, steps int64, division cohort.Kind) *cohort.Expr {
	end := func(x *big.Rat, steps int64) int64 {
		units := new(big.Int).Mul(x.Num(), big.NewInt(steps))
		if division == cohort.Divide {
			units.Quo(units, x.Denom())
		} else {
			units.Div(units, x.Denom())
		}
		r.failed = r.failed || units.CmpAbs(big.NewInt(roomyValue/4)) >= 0
		return units.Int64()
	}
	bounded := func(e *cohort.Expr, steps int64) *cohort.Expr {
		low, high := end(f.low, steps), end(f.high, steps)
		if least, most := r.domainOf(value{e, whole}).Ends(); r.failed || low <= least && most <= high {
			return e
		}
		return choose(isNull(f.above), null, clamped(e, low, high))
	}
	common := expr.GCD(steps, f.scale)
	divided := func(above *cohort.Expr) *cohort.Expr {
		return cohort.Apply(division, r.multiplied(above, always, steps/common), r.multiplied(f.below, always, f.scale/common))
	}
	if r.magnitude(f.above)*float64(steps/common) < roomyValue {
		return bounded(divided(f.above), steps)
	}
	// Long division needs smaller integers.
	below := r.multiplied(f.below, always, f.scale)
	wholes := clamped(cohort.Apply(cohort.Divide, f.above, below), end(f.low, 1), end(f.high, 1)+1)
	return bounded(plus(r.multiplied(wholes, always, steps), divided(cohort.Apply(cohort.Remainder, f.above, below))), steps)
}

// between returns f if that is a multiple of 1/steps, and otherwise the middle of the two multiples around it.
func (r *reckoning) between(f fraction, steps int64) value {
	return value{minus(r.inUnits(f, steps, cohort.FloorDivide), r.inUnits(f.negated(), steps, cohort.FloorDivide)), encoding{scale: 2 * steps}}
}
