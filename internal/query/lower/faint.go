package lower

import (
	"math"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A function's result keeps nine decimal places, so a tiny one, such as EXP(-30), has few digits or none. That does no harm in a sum
// beside larger numbers. This file follows the loss through products and quotients, and refuses a query whose result it would decide.

const (
	// clearOfLoss is how many times its loss a number must be, for that to be negligible.
	clearOfLoss = 100
	mostLoss    = 0.001
)

func (c compiler) size(v value) float64 { return c.largest(v) / float64(v.scale) }

// mayBeLost reports whether a value can be as small as the error that some loss causes.
func (c compiler) mayBeLost(v value, loss float64) bool {
	units := int64(min(clearOfLoss*loss*float64(v.scale), 1<<60))
	return loss > 0 && c.domainOf(v).Within(bounding.Between(-units, units)).HasValues()
}

func (c compiler) productOf(a, b value) value {
	result := c.multiplyBeforeCutting(a, b)
	if a.loss > 0 || b.loss > 0 {
		result.loss, result.shifted = float64(a.loss*c.size(b))+float64(b.loss*c.size(a)), a.shifted || b.shifted
		c.refuseLossIf(result.loss > mostLoss)
	}
	result.slop, result.cancels = c.slopOfProduct(result, a, b), a.cancels || b.cancels
	result.stretch, result.ofFunction = stretchOf(a)*stretchOf(b), a.ofFunction || b.ofFunction
	result.vanished = c.vanishedTimes(a.vanished, b).or(c.vanishedTimes(b.vanished, a))
	return result
}

func (c compiler) quotientOf(a, b value) value {
	c.refuseLossIf(c.mayBeLost(b, b.loss))
	result := c.divide(a, b)
	if isNumber(b.number) && b.number.Value > 0 { // which cuts nothing
		result.stretch = stretchOf(a) / constantOf(b)
		result.vanished = c.vanishedTimes(a.vanished, value{cohort.Number(b.scale), encoding{scale: b.number.Value}})
	} else {
		result.vanished, result.round = c.vanishedInQuotient(a, b)
		result.stretch = a.stretch
	}
	result.slop, result.cancels, result.ofFunction = c.slopOfQuotient(result, a, b), a.cancels, a.ofFunction || b.ofFunction
	if low, _ := c.domainOf(b).Ends(); a.loss > 0 {
		result.loss, result.shifted = max(1.0/finestScale, a.loss*float64(b.scale)/float64(max(1, low))), a.shifted
		c.refuseLossIf(result.loss > mostLoss)
	}
	return result
}

// ceilingOf refuses any loss, since the least amount above a whole number counts as 1.
func (c compiler) ceilingOf(v value) value {
	c.refuseLossIf(v.loss > 0)
	c.refuseTieIf(v.vanished.isGone && v.vanished.adds)
	tolerance := c.toleranceAtSteps(v, 1).Value
	v.vanished = vanished{}
	return floorAfterAdding(v, v.scale-1-tolerance)
}

// floorOf refuses a loss unless it lies just above 0, where it changes nothing.
func (c compiler) floorOf(v value) value {
	if v.loss > 0 {
		low, high := c.domainOf(v).Ends()
		c.refuseLossIf(v.shifted || low < 0 || high == 0)
	}
	c.refuseTieIf(v.vanished.isGone && v.vanished.subtracts)
	tolerance := c.toleranceAtSteps(v, 1).Value
	v.loss, v.vanished = 0, vanished{}
	return floorAfterAdding(v, tolerance)
}

// usualColumnScale has the six places that a derived column keeps of a cut value.
const usualColumnScale = 1_000_000

// scaleOfAmount returns the scale for a cut value that is to be added up across patients. The noise is in proportion to its bound, so
// one with a small bound needs more places, or its rounding would outweigh its interval. It refuses one that nine places leave few digits.
func (c compiler) scaleOfAmount(v value) int64 {
	const wantedUnits, fewestUnits = 100_000, 10_000
	scale, size := int64(usualColumnScale), c.size(v)
	for size*float64(scale) < wantedUnits && scale < finestScale && c.rules.Mends(expr.Sampler050) {
		scale *= 10
	}
	c.refuseLossIf(size*float64(scale) < fewestUnits)
	return scale
}

// checkComparable refuses a comparison of two numbers that can both be lost, or of quotients whose few places could make them equal.
func (c compiler) checkComparable(a, b value) {
	loss := max(a.loss, b.loss)
	c.refuseLossIf(loss > 0 && c.mayBeLost(a, loss) && c.mayBeLost(b, loss))
	isCoarse := func(v, other value) bool {
		mayBeTiny := v.slop == 0 || v.denominator > float64(v.scale) && !math.IsInf(v.denominator, 1)
		return v.cut && (v.slop == 0 && errorOf(v) > widestTolerance || mayBeTiny && isConstant(other.number, 0))
	}
	c.refuseSlopIf(!a.ofFunction && !b.ofFunction && !areKeptApart(a, b) && (isCoarse(a, b) || isCoarse(b, a)))
}

// told returns a value by which rows are to be sorted or told apart, or of which a function is taken. It refuses one that can be lost.
func (c compiler) told(v value) value {
	c.refuseLossIf(c.mayBeLost(v, v.loss))
	c.refuseTieIf(v.vanished.isGone && c.mayTie(v, v))
	return v
}

func (c compiler) refuseLossIf(decides bool) {
	if decides && c.rules.Mends(expr.Sampler050) {
		syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "in a join or a subquery a quotient or a function's result keeps nine decimal places, and this needs more: "+
			"scale it inside the function, as in EXP(20 - weeks / 4.0), or leave out with WHERE the rows on which it is tiny")
	}
}
