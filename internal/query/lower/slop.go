package lower

import (
	"math"

	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// A quotient is cut just as a constant that meets it is, so equal ones stay equal. That no longer holds once either has been computed
// with, nor for a function's result: 3 * (2/3) comes to 1.999999998. So a value that lies within its error of a threshold is taken to be on it.

const (
	// No tolerance exceeds both of these, since a bound on an error can be far above the usual one.
	widestTolerance      = 1e-6
	widestToleranceUnits = 4
)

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
	if slop == 0 || loss > 0 || !c.rules.Mends(expr.Sampler050) {
		return never
	}
	widest := max(float64(widestTolerance*float64(scale)), widestToleranceUnits)
	return cohort.Number(int64(math.Ceil(min(float64(total*float64(scale)), widest))))
}

// awayFromZero moves a value by its tolerance, so that it is rounded as a half if it may be one.
func (c compiler) awayFromZero(v value) value {
	if units := c.tolerance(v.scale, v); units != never {
		v.number = choose(cohort.Apply(cohort.Less, v.number, never), minus(v.number, units), plus(v.number, units))
	}
	return v
}
