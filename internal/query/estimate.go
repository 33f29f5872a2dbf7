package query

import (
	"math"

	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// estimate is a noisy value, which may be NULL, and a 95% interval that holds it.
// Nothing in this file sees an exact number.
type estimate struct {
	value    expr.Value
	interval expr.Range
}

// margin is a noise's 95% half-width for use in sums, where margins add as
// squares. The exact half-width covers Laplace noise's long tails, and the
// standard deviation covers noise so narrow that its half-width rounds to 0.
func margin(noise privacy.Noise) float64 {
	const normal95 = 1.959964
	return max(noise.HalfWidth95(), normal95*math.Sqrt(noise.Variance()))
}

// halfWidth returns the error of a count or a sum, in whole units.
func (a *aggregate) halfWidth(noises []privacy.Noise) float64 {
	if !a.centred {
		return noises[a.sum].HalfWidth95()
	}
	return math.Round(math.Hypot(margin(noises[a.sum]), float64(a.low+a.high)*margin(noises[a.rows])) / 2)
}

// estimator derives one aggregate from the noisy statistics.
type estimator struct {
	*aggregate
	noisy [][]privacy.Int128 // by statistic and group

	halfWidth                            float64
	rowsMargin, sumMargin, squaresMargin float64
	ranks                                []estimate // by group, for a quantile
}

func newEstimator(a *aggregate, noises []privacy.Noise, noisy [][]privacy.Int128) estimator {
	e := estimator{aggregate: a, noisy: noisy}
	switch a.kind {
	case counted, summed:
		e.halfWidth = a.halfWidth(noises)
	case averaged, spread:
		e.rowsMargin, e.sumMargin, e.squaresMargin = margin(noises[a.rows]), margin(noises[a.sum]), margin(noises[a.squares])
	}
	return e
}

func (e *estimator) estimate(group int) estimate {
	switch e.kind {
	case averaged:
		return e.mean(group)
	case spread:
		return e.variance(group)
	case ranked:
		return e.ranks[group]
	}
	return e.total(group)
}

// quotient is exact unless the numerator or denominator is huge.
func quotient(numerator privacy.Int128, denominator float64) expr.Value {
	if size := math.Abs(numerator.Float64()); size < 0x1p61 && denominator < 0x1p53 {
		return expr.Fraction(int64(numerator.Low), int64(denominator))
	}
	return expr.Real(numerator.Float64() / denominator)
}

// doubleSum undoes the centring, which leaves twice the sum in units.
func (e *estimator) doubleSum(group int) privacy.Int128 {
	return e.noisy[e.sum][group].Add(multiply(e.noisy[e.rows][group], privacy.Int128Of(e.low+e.high)))
}

// total is not clamped, so that it stays unbiased and adds up across groups.
func (e *estimator) total(group int) estimate {
	units, scale := e.noisy[e.sum][group], float64(e.scale)
	if e.centred {
		double := e.doubleSum(group)
		units = privacy.Int128{High: double.High >> 1, Low: double.Low>>1 | uint64(double.High)<<63}
	}
	value := quotient(units, scale)
	if e.halfWidth >= 0x1p61 {
		return estimate{value, expr.Between(expr.Real(value.Float()-e.halfWidth/scale), expr.Real(value.Float()+e.halfWidth/scale))}
	}
	reach := int64(e.halfWidth)
	return estimate{value, expr.Between(quotient(units.Add(privacy.Int128Of(-reach)), scale), quotient(units.Add(privacy.Int128Of(reach)), scale))}
}

// centredMeans returns the means μ within ±width that the noisy count and
// centred sum allow: those with |sum − μ·rows| within that difference's own
// margin (Fieller's interval). It stays honest when the count is mostly noise.
func (e *estimator) centredMeans(rows, sum, width float64) (low, high float64) {
	a := rows*rows - e.rowsMargin*e.rowsMargin
	if rows <= e.rowsMargin {
		return -width, width
	}
	root := math.Sqrt(a*e.sumMargin*e.sumMargin + sum*sum*e.rowsMargin*e.rowsMargin)
	return clamp((rows*sum-root)/a, -width, width), clamp((rows*sum+root)/a, -width, width)
}

func clamp(x, low, high float64) float64 { return min(max(x, low), high) }

// within returns an estimate whose interval is widened, if need be, to hold its value.
func within(value expr.Value, low, high float64, mayBeNull bool) estimate {
	interval := expr.Between(expr.Real(low), expr.Real(high))
	interval.HasNull = mayBeNull
	return estimate{value, interval.Union(expr.Only(value))}
}

func (e *estimator) mean(group int) estimate {
	rows, width := e.noisy[e.rows][group].Float64(), float64(e.high-e.low)
	low, high := e.centredMeans(rows, e.noisy[e.sum][group].Float64(), width)
	middle, scale := float64(e.low+e.high), 2*float64(e.scale)
	value := expr.Null
	if rows > 0 {
		switch value = quotient(e.doubleSum(group), scale*rows); {
		case value.Float()*scale < middle-width:
			value = expr.Fraction(e.low, e.scale)
		case value.Float()*scale > middle+width:
			value = expr.Fraction(e.high, e.scale)
		}
	}
	return within(value, (low+middle)/scale, (high+middle)/scale, rows <= e.rowsMargin)
}

// variance works in the centred y, whose population variance is at most width².
//
// Its interval is the first-order error of squares/rows − mean², taken at the
// smallest count that the noise allows, plus the mean's
// second-order error, which can only have made the estimate too low.
func (e *estimator) variance(group int) estimate {
	rows, sum, width := e.noisy[e.rows][group].Float64(), e.noisy[e.sum][group].Float64(), float64(e.high-e.low)
	centredSquares := e.noisy[e.squares][group].Float64()
	fewest, correction := 1.0, func(float64) float64 { return 1 }
	if !e.population {
		fewest, correction = 2, func(n float64) float64 { return max(n, 2) / (max(n, 2) - 1) }
	}
	finish := func(variance, n float64) float64 {
		variance = clamp(variance, 0, width*width) * correction(n) / (4 * float64(e.scale) * float64(e.scale))
		if e.root {
			return math.Sqrt(variance)
		}
		return variance
	}
	fewRows, manyRows := math.Ceil(rows-e.rowsMargin), math.Floor(rows+e.rowsMargin)
	value, low, high := expr.Null, 0.0, width*width
	if rows >= fewest {
		variance := ((centredSquares+width*width*rows)/2*rows - sum*sum) / (rows * rows)
		value = expr.Real(finish(variance, rows))
		if fewRows >= 1 {
			mean := sum / rows
			lowMean, highMean := e.centredMeans(rows, sum, width)
			drift := max(highMean-mean, mean-lowMean)
			reach := math.Hypot(math.Hypot(e.squaresMargin/2, 2*mean*e.sumMargin), (2*mean*mean-centredSquares/(2*rows))*e.rowsMargin) / fewRows
			low, high = variance-reach, variance+reach+drift*drift
		}
	}
	return within(value, finish(low, manyRows), finish(high, fewRows), fewRows < fewest)
}
