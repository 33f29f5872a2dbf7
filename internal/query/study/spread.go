package study

import (
	"math"
	"math/bits"

	"ration/internal/cohort"
	"ration/internal/portable"
)

// This file has what a Table 1 releases of a number's spread, beyond its square.
//
// Its third and fourth powers give the sampling error of its variance. And a number may fill so little of its range that noise hides
// that variance, which a few patients at the range's end could make large. So the range is also wound round a circle.
// How far the patients' mean point lies inside the circle bounds the variance from below, with far less noise.

const (
	// powerUnit is the most that stands for 1 in a number's powers, and the most steps in which it is read for its mean.
	powerUnit = 1 << 29
	// tailPart is that of the third and the fourth, which only give the error of a deviation.
	tailPart = 1.0 / 8
)

// The range makes some turns of the circle, which has so many points and a radius of waveUnit.
const turns, phases, waveUnit = 8, 256, 1 << 20

// tailCoordinates counts a number's two higher powers and its point. tailBound is their squared length.
const tailCoordinates, tailBound = 4, 3 * tailPart * tailPart

// quarter is the points in a quarter of the circle. The others are turns of those, since a table of all would take four times the gates.
const quarter = phases / 4

// inFirstQuarter returns a phase's point there, as x·waveUnit + y. Each is rounded inwards, and so is less than waveUnit.
// It turns by a stated angle, since math.Cos differs between processors.
func inFirstQuarter(phase *cohort.Expr) *cohort.Expr {
	const cosine, sine = 0.9996988186962042, 0.024541228522912288
	point, x, y := &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{apply(cohort.Remainder, phase, number(quarter))}}, waveUnit-0.01, 0.0
	for at := range int64(quarter) {
		point.Spans = append(point.Spans, cohort.Span{First: at, Last: at, Value: int64(x)*waveUnit + int64(y)})
		x, y = float64(x*cosine)-float64(y*sine), float64(x*sine)+float64(y*cosine)
	}
	return point
}

// heightOf returns the y of a point of the first quarter, once it is turned into the quarter of a phase.
func heightOf(point, phase *cohort.Expr) power {
	isOdd := func(e *cohort.Expr) *cohort.Expr { return apply(cohort.Remainder, e, number(2)) }
	size := choose(isOdd(over(phase, quarter)), over(point, waveUnit), apply(cohort.Remainder, point, number(waveUnit)))
	return power{choose(isOdd(over(phase, 2*quarter)), times(size, number(-1)), size), waveUnit}
}

// A power is a number from −1 to 1, which is an integer over its unit. Each has only the digits that it needs, since a product's gates grow with those.
type power struct {
	value *cohort.Expr
	unit  int64
}

// shortened rounds off the bits that would pass powerUnit.
func (p power) shortened() power {
	divisor := int64(1) << bits.Len64(uint64(p.unit/(powerUnit+1)))
	return power{apply(cohort.FloorDivide, plus(p.value, number(divisor/2)), number(divisor)), (p.unit + divisor/2) / divisor}
}

// doubled returns the cosine of twice the angle that has the cosine p.
func (p power) doubled() power {
	return power{plus(times(times(p.value, p.value), number(2)), number(-p.unit*p.unit)), p.unit * p.unit}.shortened()
}

// addPowers returns the coordinates of Chebyshev's polynomials in a number, from the second on. They run from −1 to 1 over its range.
// With its tails comes its point on a circle, which has a length of at most 1.
func (t *tableOne) addPowers(c *characteristic, steps *cohort.Expr) (own []coordinate) {
	// The column's size keeps a coordinate within its part, which its weight may leave a little of.
	add := func(p power, part float64) {
		value, weight := plus(p.value, number(p.unit)), int64(part*one)/p.unit
		if c.MayBeNull {
			value = choose(isGiven(c.value), value, null)
		}
		own = append(own, coordinate{value: t.addValue(value, 2*p.unit), weight: weight, offset: -weight * p.unit})
		c.parts = append(c.parts, float64(weight*p.unit)/one)
	}
	// The bound must hold even for a NULL that was not foreseen, so that counts as the least value.
	steps = clamp(steps, 0, c.steps)
	first := power{plus(times(steps, number(2)), number(-c.steps)), c.steps}
	second := first.doubled()
	if !c.hasTails {
		add(second, 0.5)
		return own
	}
	phase := over(times(steps, number(turns*phases)), c.steps)
	kept := t.steps.let(clamp(second.value, -second.unit, second.unit), phase, inFirstQuarter(phase))
	second.value = kept[0]
	add(second, 0.5)
	add(power{times(first.value, plus(times(second.value, number(2)), number(-second.unit))), first.unit * second.unit}.shortened(), tailPart)
	add(second.doubled(), tailPart)
	add(heightOf(kept[2], plus(kept[1], number(quarter))), tailPart)
	add(heightOf(kept[2], kept[1]), tailPart)
	return own
}

// samplingOfSpread returns the variance with which a number's own variance is sampled. It takes the number's coordinates, and its mean place.
func (c *characteristic) samplingOfSpread(sums []float64, noise float64, patients estimate, place float64, spread estimate) float64 {
	// The fourth moment is greatest if all the spread comes from patients at the far end of the range.
	most := (max(spread.value, 0) + math.Sqrt(spread.noise)) * square(0.5+math.Abs(place)) / patients.value
	if !c.hasTails {
		return most
	}
	u := 2 * place
	polynomials := []float64{u, sums[1] / (c.parts[0] * patients.value), sums[2] / (c.parts[1] * patients.value), sums[3] / (c.parts[2] * patients.value)}
	second, third := float64((polynomials[1]+1)/2), float64((polynomials[2]+float64(3*u))/4)
	fourth := float64((polynomials[3]+float64(4*polynomials[1])+3)/8) - float64(4*u*third) + float64(6*square(u)*second) - float64(3*square(square(u)))
	slopes := []float64{float64(u*(float64(12*(second-square(u)))-3)) - float64(4*third), 0.5 + float64(3*square(u)), -u, 0.125}
	byNoise := []float64{2 * slopes[0], slopes[1] / c.parts[0], slopes[2] / c.parts[1], slopes[3] / c.parts[2]}
	deviation := math.Sqrt(float64(noise*dot(byNoise, byNoise))+float64(patients.noise*square(dot(slopes, polynomials))))/patients.value + 8.0/powerUnit
	const toPlace = 1.0 / 16
	return min(most, upperLimit((float64(toPlace*fourth)-square(spread.value))/patients.value, toPlace*deviation/patients.value, spread.noise))
}

// woundSpread returns what a number's mean point says of its variance, for a range of 1: a guess, and a lower limit. Both are 0 if it says nothing.
func woundSpread(x, y, noise float64, patients estimate) (guess, least float64) {
	const clear, rounding = 2.5, 0.6 / (turns * phases)
	inside := 1 - portable.Hypot(x, y)/(tailPart*patients.value)
	doubt := math.Sqrt((float64(noise/square(tailPart))+patients.noise)/square(patients.value) + 2*max(inside, 0)/patients.value)
	// 1 − cos(angle) is at most angle²/2.
	deviation := func(inside float64) float64 { return math.Sqrt(2*max(inside, 0)) / (2 * math.Pi * turns) }
	if lowest := deviation(inside-float64(clear*doubt)) - rounding; lowest > 0 {
		return square(deviation(inside)), square(lowest)
	}
	return 0, 0
}

// overHidden is standardised for variances that the noise could hide. It has an end away from 0 only if they have a lower limit.
func overHidden(difference, variances estimate, guess, least float64) Cell {
	ends, most := difference.normal(), max(variances.notNegative().High, guess)
	if least == 0 {
		guess = max(variances.value, math.Sqrt(variances.noise))
	}
	narrow, wide := math.Sqrt(least/2), math.Sqrt(most/2)
	low, high := min(ends.Low/narrow, ends.Low/wide), max(ends.High/narrow, ends.High/wide)
	if math.IsInf(low, -1) && math.IsInf(high, 1) {
		return unknown
	}
	return between(difference.value/math.Sqrt(guess/2), low, high)
}
