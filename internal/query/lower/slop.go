package lower

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// A quotient is cut just as a constant that meets it is, so equal ones stay equal. That no longer holds once either has been computed
// with, nor for a function's result: 3 * (2/3) comes to 1.999999998. So a value that lies within its error of a threshold is taken to be on it.

// No tolerance exceeds widestTolerance, since a bound on an error can be far above the usual one.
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

// tolerance returns by how many units of a scale some values may miss a threshold that they are on. It is 0 beside a term that may really be so small.
func (c compiler) tolerance(scale int64, values ...value) *cohort.Expr {
	var slop, total, loss float64
	for _, v := range values {
		if v.cut {
			slop, total, loss = slop+v.slop, total+errorOf(v), loss+v.loss
		}
		if v.vanished.exists() {
			return never
		}
	}
	units := int64(min(math.Ceil(float64(total*float64(scale))), float64(widestTolerance*float64(scale))))
	meetsZero := slices.ContainsFunc(values, func(v value) bool { return isConstant(v.number, 0) })
	mayMissZero := slices.ContainsFunc(values, func(v value) bool { return v.cancels })
	if slop == 0 || loss > 0 || units == 0 || meetsZero && !mayMissZero || !c.rules.Mends(expr.Sampler050) {
		return never
	}
	return cohort.Number(units)
}

// onThousandth moves a value to the nearest thousandth, if that is within its tolerance. It is for the argument of a function with steps, such as TRUNC.
func (c compiler) onThousandth(v value) value {
	const perOne = 1000
	if units := c.tolerance(v.scale, v); units != never && v.scale%perOne == 0 {
		nearest := times(rounded(v, perOne).number, v.scale/perOne)
		isNear := all(cohort.Apply(cohort.AtMost, minus(v.number, nearest), units), cohort.Apply(cohort.AtMost, minus(nearest, v.number), units))
		if !v.cancels {
			isNear = all(isNear, not(equal(nearest, never)))
		}
		v.number = choose(isNear, nearest, v.number)
	}
	return v
}

// awayFromZero moves a value by its tolerance, so that it is rounded as a half if it may be one.
func (c compiler) awayFromZero(v value) value {
	if units := c.tolerance(v.scale, v); units != never {
		v.number = choose(cohort.Apply(cohort.Less, v.number, never), minus(v.number, units), plus(v.number, units))
	}
	return v
}
