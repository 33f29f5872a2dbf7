package answer

import (
	"math"

	"ration/internal/portable"
	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// estimate is a noisy value, which may be NULL, and a 95% interval that holds it.
// Nothing in this file sees an exact number.
type estimate struct {
	value    expr.Value
	interval expr.Range
}

// Normal95 is the 95% half-width of a normal distribution, in standard deviations.
const Normal95 = 1.959964

// Margin is a noise's 95% half-width for use beside other noises, where margins
// add as squares. The exact half-width covers Laplace noise's long tails. The
// rest covers narrow noise, whose whole steps are large beside its spread.
//
// If the intervals of several aggregates must hold together, each may miss only its share of the 5%.
func (a *Aggregate) Margin(noise privacy.Noise) float64 {
	const negligible, missing = 0.1, 0.05
	width := max(noise.HalfWidth95(), Normal95*math.Sqrt(noise.Variance()))
	joint := float64(max(1, a.Joint))
	silentScale := 0.2
	if a.Picked {
		silentScale = 0.14 // one draw in 10¹⁰ is not 0, which is rare even among all groups
	}
	if width*math.Sqrt(joint) < negligible || noise.Mechanism == privacy.Gaussian && noise.Scale < silentScale {
		return 0 // at most one draw in 300 is not 0, and for the Gaussian one in 100,000
	}
	// A Gaussian tail falls at least as fast as exp(−x²/2), and a Laplace one as exp(−x).
	if shares := portable.Log(joint); noise.Mechanism == privacy.Gaussian {
		width = float64(width * math.Sqrt(1+2*shares/(Normal95*Normal95)))
	} else {
		width = float64(width * (1 - shares/portable.Log(missing)))
	}
	return max(1, width+0.5)
}

// totalMargin is that of a count or a sum, in whole units.
func (a *Aggregate) totalMargin(noises []privacy.Noise) float64 {
	if !a.Centred {
		return math.Floor(a.Margin(noises[a.Sum]))
	}
	return math.Round(portable.Hypot(a.Margin(noises[a.Sum]), float64(a.Low+a.High)*a.Margin(noises[a.Rows])) / 2)
}

// HalfWidth returns the error of a count or a sum on its own, in whole units.
func (a *Aggregate) HalfWidth(noises []privacy.Noise) float64 {
	if !a.Centred && !a.Picked {
		return noises[a.Sum].HalfWidth95()
	}
	return a.totalMargin(noises)
}

// estimator derives one aggregate from the noisy statistics.
type estimator struct {
	*Aggregate
	noisy [][]privacy.Int128 // by statistic and group

	halfWidth, totalMargin               float64
	rowsMargin, sumMargin, squaresMargin float64
	given                                []estimate // by group, for a quantile or for a mean in an excerpt

	// For a quantile: its tree, and the noisy count of the rows in each group's.
	tree   *QuantileTree
	ranked []float64
}

func newEstimator(a *Aggregate, noises []privacy.Noise, noisy [][]privacy.Int128) estimator {
	e := estimator{Aggregate: a, noisy: noisy}
	switch a.Kind {
	case Count, Sum:
		e.halfWidth, e.totalMargin = a.HalfWidth(noises), a.totalMargin(noises)
	case Mean, Spread:
		e.rowsMargin, e.sumMargin, e.squaresMargin = a.Margin(noises[a.Rows]), a.Margin(noises[a.Sum]), a.Margin(noises[a.Squares])
	}
	return e
}

func (e *estimator) estimate(group int) estimate {
	if e.Empty && e.Kind != Sum {
		return estimate{expr.Null, expr.Only(expr.Null)}
	}
	switch {
	case e.given != nil:
		return e.given[group]
	case e.Kind == Mean:
		return e.mean(group)
	case e.Kind == Spread:
		return e.variance(group)
	}
	return e.total(group, e.totalMargin)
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
	return e.noisy[e.Sum][group].Add(multiply(e.noisy[e.Rows][group], privacy.Int128Of(e.Low+e.High)))
}

// units returns a count or a sum. It is not clamped, so that it stays unbiased
// and adds up across groups.
func (e *estimator) units(group int) privacy.Int128 {
	if !e.Centred {
		return e.noisy[e.Sum][group]
	}
	// Halves go to the even side, which is up as often as down, since the noise is symmetric.
	double := e.doubleSum(group)
	if double.Low&3 == 3 && !e.RoundsDown {
		double = double.Add(privacy.Int128Of(1))
	}
	return privacy.Int128{High: double.High >> 1, Low: double.Low>>1 | uint64(double.High)<<63}
}

// isTotal reports whether every estimate has the value of totalValue, which is never NULL.
func (e *estimator) isTotal() bool {
	return !e.Empty && e.given == nil && (e.Kind == Count || e.Kind == Sum)
}

func (e *estimator) totalValue(group int) expr.Value {
	return quotient(e.units(group), float64(e.Scale))
}

// ranksAfter reports whether a group's totalValue sorts after another's.
func (e *estimator) ranksAfter(group, other int, descending bool) bool {
	if descending {
		group, other = other, group
	}
	a, b := e.units(group).Float64(), e.units(other).Float64()
	if math.Abs(a)+math.Abs(b) < 0x1p50 { // so both are exact, and no division by the scale makes them equal
		return a > b
	}
	return expr.Compare(e.totalValue(group), e.totalValue(other)) > 0
}

func (e *estimator) total(group int, halfWidth float64) estimate {
	units, scale, value := e.units(group), float64(e.Scale), e.totalValue(group)
	if halfWidth >= 0x1p61 {
		return estimate{value, expr.Between(expr.Real(value.Float()-halfWidth/scale), expr.Real(value.Float()+halfWidth/scale))}
	}
	margin := int64(halfWidth)
	return estimate{value, expr.Between(quotient(units.Add(privacy.Int128Of(-margin)), scale), quotient(units.Add(privacy.Int128Of(margin)), scale))}
}

// floatSlack widens an interval, relative to the largest value, by more than
// rounding can shift it. It matters only when the noise is negligible.
const floatSlack = 1e-13

// centredMeans returns the means μ within ±width that the noisy count and
// centred sum allow: those with |sum − μ·rows| within that difference's own
// margin (Fieller's interval). It stays honest when the count is mostly noise.
func (e *estimator) centredMeans(rows, sum, width float64) (low, high float64) {
	a := float64(rows*rows) - float64(e.rowsMargin*e.rowsMargin)
	if rows <= e.rowsMargin {
		return -width, width
	}
	// Noise can carry the sum past what any rows could give. Cutting the interval
	// there would leave a sliver that claims certainty, so it is moved inside.
	sum = clamp(sum, -width*rows, width*rows)
	middle := float64(rows * sum)
	root := portable.Hypot(math.Sqrt(a)*e.sumMargin, sum*e.rowsMargin) + float64(floatSlack*a*width)
	return clamp((middle-root)/a, -width, width), clamp((middle+root)/a, -width, width)
}

func clamp(x, low, high float64) float64 { return min(max(x, low), high) }

// within returns an estimate whose interval is widened, if need be, to hold its value.
func within(value expr.Value, low, high float64, mayBeNull bool) estimate {
	interval := expr.Between(expr.Real(low), expr.Real(high))
	if interval.HasNull = mayBeNull || value.IsNull(); value.Float() <= low || value.Float() >= high {
		interval = interval.Union(expr.Only(value))
	}
	return estimate{value, interval}
}

func (e *estimator) mean(group int) estimate {
	rows, width := e.noisy[e.Rows][group].Float64(), float64(e.High-e.Low)
	low, high := e.centredMeans(rows, e.noisy[e.Sum][group].Float64(), width)
	middle, scale := float64(e.Low+e.High), 2*float64(e.Scale)
	value := expr.Null
	if rows > 0 {
		switch value = quotient(e.doubleSum(group), scale*rows); {
		case value.Float()*scale < middle-width:
			value = expr.Fraction(e.Low, e.Scale)
		case value.Float()*scale > middle+width:
			value = expr.Fraction(e.High, e.Scale)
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
	rows, sum, width := e.noisy[e.Rows][group].Float64(), e.noisy[e.Sum][group].Float64(), float64(e.High-e.Low)
	centredSquares := e.noisy[e.Squares][group].Float64()
	fewest, correction := 1.0, func(float64) float64 { return 1 }
	if !e.Population {
		fewest, correction = 2, func(n float64) float64 { return max(n, 2) / (max(n, 2) - 1) }
	}
	finish := func(variance, n float64) float64 {
		variance = clamp(variance, 0, width*width) * correction(n) / (4 * float64(e.Scale) * float64(e.Scale))
		if e.Root {
			return math.Sqrt(variance)
		}
		return variance
	}
	fewRows, manyRows := math.Ceil(rows-e.rowsMargin), math.Floor(rows+e.rowsMargin)
	value, low, high := expr.Null, 0.0, width*width
	if rows >= fewest {
		squares := (centredSquares + float64(width*width*rows)) / 2
		variance := clamp((float64(squares*rows)-float64(sum*sum))/(rows*rows), 0, width*width)
		value = expr.Real(finish(variance, rows))
		if fewRows >= 1 {
			mean := sum / rows
			lowMean, highMean := e.centredMeans(rows, sum, width)
			drift := max(highMean-mean, mean-lowMean)
			byRows := (float64(2*mean*mean) - centredSquares/(2*rows)) * e.rowsMargin
			margin := portable.Hypot(portable.Hypot(e.squaresMargin/2, 2*mean*e.sumMargin), byRows) / fewRows
			slack := float64(floatSlack * width * width)
			low, high = variance-margin-slack, variance+margin+float64(drift*drift)+slack
		}
	}
	return within(value, finish(low, manyRows), finish(high, fewRows), fewRows < fewest)
}
