package lower

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// A quotient's integer is cut to nine places, so 3 * (2/3) would come to 1.999999998. Beside each such value, lowering.fractions therefore
// keeps the exact fraction for as long as that fits in a program's integers. Arithmetic, comparisons and rounding all go by the fraction.
// A value that has none falls to refine.go. The key is the whole value, so one that is changed in any other way loses its fraction.

func isCut(v value) bool { return v.cut }

// reckon starts a computation with some values. It has failed already if none is cut, since their integers are then exact.
func (c compiler) reckon(values ...value) (*reckoning, []fraction) {
	r := &reckoning{c, !slices.ContainsFunc(values, isCut)}
	return r, r.fractionsOf(values...)
}

// keep records the fraction of a value, and returns the value.
func (r *reckoning) keep(v value, f fraction) value {
	if r.failed || !v.cut {
		return v
	}
	if v.denominator = r.magnitude(f.below) * float64(f.scale); r.sizeOf(f.above)+r.sizeOf(f.below) <= mostFractionTerms {
		r.fractions[v] = f
	}
	return v
}

var exactArithmetic = map[*expr.Function]func(*reckoning, fraction, fraction) fraction{
	expr.Plus: (*reckoning).sum, expr.Minus: (*reckoning).difference, expr.Times: (*reckoning).product, expr.Over: (*reckoning).quotient,
	expr.Quotient: (*reckoning).wholeQuotient, expr.Remainder: (*reckoning).remainder,
}

// calculated applies an arithmetic function so that its result is cut only once, and equal results have equal integers.
// roughly computes it from its arguments' integers.
func (c compiler) calculated(function *expr.Function, args []value, roughly func(compiler, []value) value) value {
	operation, isRough := exactArithmetic[function], slices.ContainsFunc(args, isCut)
	onlyRescales := function == expr.Over && isNumber(args[1].number) && args[1].number.Value > 0
	refined := refiner{c}
	if operation == nil || !isRough && (function != expr.Over || onlyRescales) {
		given := slices.Clone(args)
		return refined.keep(roughly(c, args), func() *precise { return refined.applied(function, given) })
	}
	r := &reckoning{compiler: c}
	sides := r.fractionsOf(args...)
	result := operation(r, sides[0], sides[1])
	if isRough && !onlyRescales && !r.failed {
		if v, fits := c.cutOnce(result); fits && c.rules.Mends(expr.Sampler050) {
			v.grows = args[0].grows || args[1].grows && function != expr.Over
			return refined.keep(r.keep(v, result), func() *precise { return refined.applied(function, args) })
		}
	}
	return refined.calculated(function, args, !r.failed, func() value { return r.keep(roughly(c, args), result) })
}

// cutOnce keeps up to nine places of a fraction, and leaves room for a sum of such values if it can.
func (c compiler) cutOnce(f fraction) (v value, fits bool) {
	if isConstant(f.below, 1) && f.scale == 1 {
		return value{f.above, whole}, true
	}
	const rowsInASum = 1 << 12
	low, _ := f.low.Float64()
	high, _ := f.high.Float64()
	for scale := int64(finestScale); scale >= coarsestScale; scale /= 10 {
		if scale > coarsestScale && max(-low, high)*float64(scale) > roomyValue/rowsInASum {
			continue
		}
		r := &reckoning{compiler: c}
		if number := r.inUnits(f, scale, cohort.Divide); !r.failed {
			return value{number, encoding{scale: scale, cut: true}}, true
		}
	}
	return v, false
}

// keepsApart reports whether a cut value's integer is enough to tell it from any other number whose denominator is at most some bound.
func keepsApart(v value, denominator float64) bool {
	return !v.cut || v.slop == 0 && mostDenominator(v)*denominator <= float64(v.scale)
}

func areKeptApart(a, b value) bool {
	return keepsApart(a, mostDenominator(b)) && keepsApart(b, mostDenominator(a))
}

func mostDenominator(v value) float64 {
	if v.cut {
		return cmp.Or(v.denominator, math.Inf(1))
	}
	return float64(v.scale)
}

// comparedExactly returns nil if the sides' fractions are not known, or if their integers will do.
func (c compiler) comparedExactly(kind cohort.Kind, sides []value) *cohort.Expr {
	r, f := c.reckon(sides...)
	if r.failed || areKeptApart(sides[0], sides[1]) {
		return nil
	}
	a, b := r.overOneDenominator(f[0], f[1])
	if r.failed || !c.rules.Mends(expr.Sampler050) {
		return nil
	}
	return cohort.Apply(kind, a.above, b.above)
}

// forSteps takes the argument of a function that changes only at multiples of 1/steps, as FLOOR does at those of 1.
// It returns a value for which that function has the exact result.
func (c compiler) forSteps(v value, steps int64, stays staying) value {
	r, f := c.reckon(v)
	if !v.cut || v.scale%steps == 0 && keepsApart(v, float64(steps)) {
		return v
	}
	if !r.failed {
		exact := r.between(f[0], steps)
		if exact.grows = v.grows; !r.failed && c.rules.Mends(expr.Sampler050) {
			return exact
		}
	}
	return refiner{c}.forSteps(v, steps, stays)
}

// extreme returns LEAST or GREATEST of two values.
func (c compiler) extreme(kind cohort.Kind, offset int, sides []value) value {
	r, f := c.reckon(sides...)
	refined, given := refiner{c}, slices.Clone(sides)
	result := c.ofOrdered(kind, offset, sides)
	switch {
	case r.failed:
	case kind == cohort.Least:
		result = r.keep(result, r.least(f[0], f[1]))
	default:
		result = r.keep(result, r.least(f[0].negated(), f[1].negated()).negated())
	}
	return refined.keep(result, func() *precise { return refined.extreme(kind, refined.of(given[0]), refined.of(given[1])) })
}

// exactMean gives a mean its fraction, if its argument was not cut. inside is for the rows that have the argument.
func (c compiler) exactMean(mean, sum, count value, inside compiler, argument value) value {
	if argument.cut {
		return mean
	}
	f := (&reckoning{compiler: inside}).fractionsOf(argument)[0]
	f.above, f.below = sum.number, count.number
	return (&reckoning{compiler: c}).keep(mean, f)
}

// carry gives a value that has moved to another row the fraction that it had. move does to an integer what was done to the value's own.
func (l *lowering) carry(from, to value, move func(*cohort.Expr) *cohort.Expr) {
	if f, known := l.fractions[from]; known && l.rules.Has(expr.Sampler050) {
		f.above, f.below = move(f.above), move(f.below)
		l.fractions[to] = f
	}
	l.carryPrecise(from, to, move)
}

// carryUnion is carry for a column of a Union, which had some value in each arm. field adds a column with an integer from each.
func (l *lowering) carryUnion(arms []rows, from []value, to value, field func([]*cohort.Expr) *cohort.Expr) {
	if !to.cut || !l.rules.Has(expr.Sampler050) {
		return
	}
	var aboves, belows []*cohort.Expr
	var ends []*big.Rat
	for i, arm := range arms {
		r := &reckoning{compiler: l.on(arm)}
		f := r.fractionsOf(from[i])[0]
		if aboves, belows, ends = append(aboves, f.above), append(belows, r.multiplied(f.below, always, f.scale)), append(ends, f.low, f.high); r.failed {
			return
		}
	}
	l.fractions[to] = fraction{above: field(aboves), below: field(belows), scale: 1}.spanning(ends...)
}

// carryExtreme is carry for MIN and MAX. Fractions whose denominators are at most n lie at least 1/n² apart. So steps of that size
// put them in order, and the step and the denominator, which are packed into one integer, give the numerator back.
func (c compiler) carryExtreme(from, to value, aggregate func(*cohort.Expr) *cohort.Expr) {
	r, known := c.reckon(from)
	if r.failed || !c.rules.Has(expr.Sampler050) {
		return
	}
	f := known[0]
	n := int64(min(max(1, r.magnitude(f.below)), math.MaxInt32))
	square, base := r.constant(n, n), cohort.Number(n+1)
	step := r.inUnits(f, r.constant(square, f.scale), cohort.FloorDivide)
	lowest, _ := r.domainOf(value{step, whole}).Ends()
	lowest = min(lowest, 0)
	packed := plus(r.multiplied(minus(step, cohort.Number(lowest)), base, 1), f.below)
	if r.failed {
		return
	}
	packed = aggregate(packed)
	step, f.below = plus(cohort.Apply(cohort.Divide, packed, base), cohort.Number(lowest)), clamped(cohort.Apply(cohort.Remainder, packed, base), 1, n)
	f.above = cohort.Apply(cohort.FloorDivide, plus(cohort.Apply(cohort.Multiply, step, f.below), cohort.Number(square-1)), cohort.Number(square))
	c.fractions[to] = f
}
