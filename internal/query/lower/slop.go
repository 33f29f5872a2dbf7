package lower

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// Some cut values have no exact fraction (see exact.go): a function's result, a sum of quotients over rows, and whatever would overflow.
// Each carries a bound on its error, and one that lies within that of a threshold is taken to be on it.

// No tolerance exceeds widestTolerance, times the constants that the value has been multiplied by. A quotient whose error can be
// larger is refused. A function's result is not, since it is seldom on a threshold unless it has lost no digit.
const widestTolerance = 1e-6

// errorOf bounds how far cuts can have moved a value.
func errorOf(v value) float64 {
	if !v.cut {
		return 0
	}
	return max(v.slop, 1/float64(v.scale))
}

// slopOfProduct is 0 if multiplyBeforeCutting has left a single cut.
func (c compiler) slopOfProduct(product, a, b value) float64 {
	if !product.cut || product.number.Kind == cohort.Divide && a.cut != b.cut && a.slop+b.slop == 0 {
		return 0
	}
	return float64(errorOf(a)*c.size(b)) + float64(errorOf(b)*c.size(a))
}

func (c compiler) slopOfQuotient(quotient, a, b value) float64 {
	if !a.cut && !b.cut {
		return 0
	}
	least := math.Inf(1)
	for _, span := range c.domainOf(b).Spans {
		if span.First != 0 || span.Last != 0 {
			least = min(least, float64(max(span.First, -span.Last, 1))/float64(b.scale))
		}
	}
	slop := (errorOf(a) + float64(errorOf(b)*c.size(quotient))) / least
	if isNumber(b.number) && b.number.Value > 0 { // which cuts nothing
		return slop
	}
	return slop + errorOf(quotient)
}

// errorAmong is errorOf for a term that may have been cut again, to the scale of its sum.
func errorAmong(term, sum value) float64 {
	if sum.cut && sum.scale%term.scale != 0 {
		return errorOf(term) + 1/float64(sum.scale)
	}
	return errorOf(term)
}

func stretchOf(v value) float64 {
	if isNumber(v.number) {
		return math.Abs(constantOf(v))
	} else if !v.cut {
		return 1
	}
	return cmp.Or(v.stretch, 1)
}

// asSumOf gives a sum of at most so many rows its error. Past widestTolerance it relies on snapped, which goes by the actual count.
func asSumOf(argument, sum value, rows float64) value {
	sum.slop = max(errorOf(argument), min(float64(rows*errorOf(argument)), float64(widestTolerance/4*max(1, sum.stretch))))
	return sum
}

// asMeanOf says what a mean has of its argument: the error, but for snapped and its own cut, and any single round value.
func asMeanOf(argument, mean value) value {
	if argument.cut {
		mean.slop = errorOf(argument) + 1/float64(argument.scale) + 1/float64(mean.scale)
	}
	if own := argument.vanished; own.isFixed && own.isOnlyRound {
		mean.vanished.isFixed, mean.vanished.rest = true, own.rest
	}
	return mean
}

// tolerance returns by how many units of a scale some values may miss a threshold that they are on. It is 0 beside a term that may really be so small.
func (c compiler) tolerance(scale int64, values ...value) *cohort.Expr {
	var slop, total, loss float64
	widest, ofFunction := widestTolerance, false
	for _, v := range values {
		if v.cut {
			slop, total, loss = slop+v.slop, total+errorOf(v), loss+v.loss
			widest, ofFunction = max(widest, widestTolerance*v.stretch), ofFunction || v.ofFunction
		}
		if v.vanished.exists() {
			c.refuseTieIf(v.cut && v.vanished.cutTerms > 1)
			return never
		}
	}
	units := int64(min(math.Ceil(float64(total*float64(scale))), float64(widest*float64(scale))))
	meetsZero := slices.ContainsFunc(values, func(v value) bool { return isConstant(v.number, 0) })
	mayMissZero := slices.ContainsFunc(values, func(v value) bool { return v.cancels })
	if slop == 0 || loss > 0 || meetsZero && !mayMissZero || !c.rules.Mends(expr.Sampler050) {
		return never
	}
	if c.refuseSlopIf(total > widest && !ofFunction); units == 0 {
		return never
	}
	return cohort.Number(units)
}

// toleranceAtSteps is for a value that meets a threshold at each multiple of 1/steps. Only a sliver of each step may lie within it.
func (c compiler) toleranceAtSteps(v value, steps float64) *cohort.Expr {
	const sliver = 1e-3
	c.refuseSlopIf(!v.ofFunction && !keepsApart(v, steps) && (errorOf(v)*steps > sliver || v.slop == 0 && errorOf(v) > widestTolerance))
	units := c.tolerance(v.scale, v)
	if most := int64(sliver / steps * float64(v.scale)); units.Value > most {
		return cohort.Number(most)
	}
	return units
}

func (c compiler) refuseSlopIf(decides bool) {
	if decides && c.rules.Mends(expr.Sampler050) {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "in a join or a subquery a SUM or AVG of quotients, or a quotient of very large numbers, keeps at most nine decimal places, "+
			"and here that could put a patient on the wrong side of a threshold: round it before you compute with it, as in ROUND(AVG(paid / billed), 6)")
	}
}

// onMultiple moves a number to a multiple of a step, if one is within some units of it.
func onMultiple(number, step, units *cohort.Expr) *cohort.Expr {
	multiple := cohort.Apply(cohort.Multiply, cohort.Apply(cohort.FloorDivide, plus(number, units), step), step)
	return choose(cohort.Apply(cohort.AtMost, number, plus(multiple, units)), multiple, number)
}

// onStep moves a value to a multiple of 1/steps that is within its tolerance. It is for the argument of a function with steps, such as TRUNC.
func (c compiler) onStep(v value, steps int64) value {
	if units := c.toleranceAtSteps(v, float64(steps)); units != never && v.scale%steps == 0 {
		moved := onMultiple(v.number, cohort.Number(v.scale/steps), units)
		if !v.cancels {
			moved = choose(among(v.number, []cohort.Span{{First: -units.Value, Last: units.Value}}), v.number, moved)
		}
		v.number = moved
	}
	return v
}

// awayFromZero moves a value by its tolerance, so that it is rounded to some scale as a half if it may be one.
func (c compiler) awayFromZero(v value, scale int64) value {
	units := c.toleranceAtSteps(v, float64(scale))
	if units == never {
		return v
	}
	if low, _ := c.domainOf(v).Ends(); low >= 0 {
		v.number = plus(v.number, units)
	} else {
		v.number = choose(cohort.Apply(cohort.Less, v.number, never), minus(v.number, units), plus(v.number, units))
	}
	return v
}
