package study

import (
	"math"

	"ration/internal/cohort"
)

// A tally is the follow-up of some patients, who each have a weight w of at most 1, an event y of 0 or 1, and a time t.
// Its first two sums give their rate, and the others that rate's variance, which is the sum of w²·(y − rate·t)².
type tally [weightedSums]estimate

// The sums of a tally.
const (
	events        = iota // w·y
	years                // w·t
	eventYears           // w²·y·t
	squaredYears         // w²·t²
	squaredEvents        // w²·y, which needs no release if every weight is 1
	weightedSums
	unweightedSums = squaredEvents
)

const (
	// matchUnit is a weight of 1.
	matchUnit = 1 << 14
	// whole is what one event of that weight adds to a pass's vector.
	whole = 1 << 50
)

// tallyParts has the most that a patient adds to each sum's coordinate, in wholes.
// Time has less than the event, which is rare, so that the same noise moves its count by a larger part. A variance needs less still.
var tallyParts = [weightedSums]float64{1, 0.35, 0.2, 0.15, 0.25}

func squaredTallyBound(sums int) float64 { return dot(tallyParts[:sums], tallyParts[:sums]) }

// tallyValues returns what a patient with some weight adds to each sum. Their follow-up must be known.
func (f followUp) tallyValues(weight *cohort.Expr) []*cohort.Expr {
	days, squared := clamp(f.time.value, 0, f.until), times(weight, weight)
	byTime := nearest(times(squared, days), f.until)
	ifEvent := func(value *cohort.Expr) *cohort.Expr { return choose(f.hasEvent(), value, number(0)) }
	return []*cohort.Expr{ifEvent(weight), times(weight, days), ifEvent(byTime), nearest(times(byTime, days), f.until), ifEvent(squared)}
}

func (f followUp) tallySizes() []uint32 {
	const squared = matchUnit*matchUnit + 1
	return []uint32{matchUnit + 1, uint32(matchUnit*f.until + 1), squared, squared, squared}
}

// tallyWeights are rounded down, so that no value within its size passes its part.
func (f followUp) tallyWeights() (weights []int64) {
	for i, size := range f.tallySizes() {
		weights = append(weights, int64(tallyParts[i]*whole)/int64(size-1))
	}
	return weights
}

// tallyOf decodes the coordinates of one, which may lack the last.
func (f followUp) tallyOf(released []float64, deviation float64) (t tally) {
	longest, sizes, weights := float64(f.until)/daysInYear, f.tallySizes(), f.tallyWeights()
	most := [weightedSums]float64{1, longest, longest, square(longest), 1}
	for i, x := range released {
		t[i] = estimate{value: x, noise: square(deviation)}.times(most[i] / float64(weights[i]*int64(sizes[i]-1)))
	}
	if len(released) == unweightedSums {
		t[squaredEvents] = t[events]
	}
	return t
}

func (t tally) plus(other tally) tally {
	for i := range t {
		t[i] = t[i].plus(other[i])
	}
	return t
}

// minus undoes plus.
func (t tally) minus(part tally) tally {
	for i := range t {
		t[i] = estimate{value: t[i].value - part[i].value, noise: max(0, t[i].noise-part[i].noise)}
	}
	return t
}

func sumOf(tallies []tally) (sum tally) {
	for _, t := range tallies {
		sum = sum.plus(t)
	}
	return sum
}

// hasTime reports whether the years stand clear of their noise by some deviations, so that they can divide.
func (t tally) hasTime(deviations float64) bool {
	return t[years].value > 0 && square(t[years].value) > square(deviations)*t[years].noise
}

// leastRate returns a lower limit that needs no time clear of the noise.
func (t tally) leastRate() float64 {
	fewest := t[events].value - float64(Deviations*math.Sqrt(t[events].noise))
	return max(fewest, 0) / (max(t[years].value, 1/daysInYear) + float64(Deviations*math.Sqrt(t[years].noise)))
}

// someEvents is positive, so that a slope which goes with the events keeps its proportion where there are none.
func (t tally) someEvents() float64 { return max(t[events].value, 1e-9) }

// eventWeight returns that of a usual event, or 1 if noise hides it.
func (t tally) eventWeight() float64 {
	doubt := math.Sqrt(t[squaredEvents].noise) + 1e-9
	return min(1, (max(t[squaredEvents].value, 0)+doubt)/(t.someEvents()+doubt))
}
