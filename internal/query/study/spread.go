package study

import (
	"math"

	"ration/internal/cohort"
	"ration/internal/portable"
)

// This file has what a Table 1 releases of a number's spread, beyond its square.
//
// Its third and fourth powers give the sampling error of its variance. And a number may fill so little of its range that noise hides
// that variance, which a few patients at the range's end could make large. So the range is also wound round a circle.
// How far the patients' mean point lies inside the circle bounds the variance from below, with far less noise.

const (
	// powerUnit is 1 in a number's powers, and the most steps in which it is read for its mean.
	powerUnit = 1 << 29
	// tailWeight is that of the third and the fourth, which only give the error of a deviation.
	tailWeight = 16
	tailPart   = float64(tailWeight*powerUnit) / one
)

// The range makes some turns of the circle, which has so many points and a radius of waveUnit.
const turns, phases, waveUnit = 8, 256, 1 << 20

// tailCoordinates counts a number's two higher powers and its point. tailBound is their squared length.
const tailCoordinates, tailBound = 4, 3 * tailPart * tailPart

// circle returns its points, rounded inwards. It turns by a stated angle, since math.Cos differs between processors.
func circle() (points [phases][2]int64) {
	const cosine, sine = 0.9996988186962042, 0.024541228522912288
	x, y := waveUnit-0.01, 0.0
	for i := range points {
		points[i] = [2]int64{int64(x), int64(y)}
		x, y = float64(x*cosine)-float64(y*sine), float64(x*sine)+float64(y*cosine)
	}
	return points
}

// addPowers returns the coordinates of Chebyshev's polynomials in a number, from the second on. They run from −1 to 1 over its range.
// With its tails comes its point on a circle, which has a length of at most 1.
func (t *tableOne) addPowers(c *characteristic, steps *cohort.Expr) (own []coordinate) {
	// The bound must hold even for a NULL that was not foreseen, so that counts as the least value.
	ifGiven := func(value *cohort.Expr) *cohort.Expr {
		if c.MayBeNull {
			return choose(isGiven(c.value), value, null)
		}
		return value
	}
	steps = ifGiven(clamp(steps, 0, c.steps))
	// It is the only step, since each copies all earlier columns.
	first := t.steps.let(over(times(plus(times(steps, number(2)), number(-c.steps)), number(powerUnit)), c.steps))[0]
	before, last, weights := number(powerUnit), first, []int64{one / 2 / powerUnit}
	if c.hasTails {
		weights = append(weights, tailWeight, tailWeight)
	}
	for _, weight := range weights {
		next := apply(cohort.Subtract, over(times(first, last), powerUnit/2), before)
		before, last = last, ifGiven(clamp(next, -powerUnit, powerUnit))
		own = append(own, coordinate{value: t.addValue(plus(last, number(powerUnit)), 2*powerUnit), weight: weight, offset: -weight * powerUnit})
	}
	if !c.hasTails {
		return own
	}
	phase := apply(cohort.Remainder, over(times(steps, number(turns*phases)), c.steps), number(phases))
	for axis := range 2 {
		wave := &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{phase}}
		for at, point := range circle() {
			wave.Spans = append(wave.Spans, cohort.Span{First: int64(at), Last: int64(at), Value: waveUnit + point[axis]})
		}
		const weight = tailWeight * powerUnit / waveUnit
		own = append(own, coordinate{value: t.addValue(wave, 2*waveUnit), weight: weight, offset: -weight * waveUnit})
	}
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
	polynomials := []float64{u, 2 * sums[1] / patients.value, sums[2] / (tailPart * patients.value), sums[3] / (tailPart * patients.value)}
	second, third := float64((polynomials[1]+1)/2), float64((polynomials[2]+float64(3*u))/4)
	fourth := float64((polynomials[3]+float64(4*polynomials[1])+3)/8) - float64(4*u*third) + float64(6*square(u)*second) - float64(3*square(square(u)))
	slopes := []float64{float64(u*(float64(12*(second-square(u)))-3)) - float64(4*third), 0.5 + float64(3*square(u)), -u, 0.125}
	byNoise := []float64{2 * slopes[0], 2 * slopes[1], slopes[2] / tailPart, slopes[3] / tailPart}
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
