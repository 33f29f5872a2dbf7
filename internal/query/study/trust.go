package study

import (
	"math"
	"slices"

	"ration/internal/portable"
)

// A fit's errors suppose that it has reached its best coefficients, and that the curvature is known and the same across an interval.
// Where either fails, the truth may be any distance away, as it is when a covariate decides the outcome. The interval is then open.

// An opening has the sides on which an interval has no end.
type opening uint8

const (
	closed opening = 0
	below  opening = 1
	above  opening = 2
	both           = below | above
)

const (
	openNote      = "A term that is NULL, or whose interval lacks an end, nearly decides the outcome, nearly repeats other terms, or has too few patients or outcomes to stand clear of the noise."
	unsettledNote = "The fit did not settle. Its covariates nearly decide what it predicts, or too few patients differ in that to stand clear of the noise."
)

// apply opens a cell. With no end on either side, its value would mean nothing.
func (o opening) apply(c Cell) Cell {
	switch o {
	case below:
		c.Low = unknown.Low
	case above:
		c.High = unknown.High
	case both:
		return unknown
	}
	return c
}

// opposite returns the opening of an interval's negative.
func (o opening) opposite() opening { return o&below<<1 | o&above>>1 }

// trust says which intervals of a finished fit have ends.
type trust struct {
	*fit
	// isNone says that none has, and notes why.
	isNone bool
	notes  []string
	// terms has each term's own opening. The constant has none.
	terms []looseTerm
}

// A looseTerm is a term with the opening that it has by itself.
type looseTerm struct {
	opening
	// moved is how the noise of the score moves its coefficient, in units over which the curvature changes wholly.
	moved []float64
}

// Noise hides some outcomes if it reaches this part of them. It is under 1, since the curvature that counts them has errors too.
const hidingPart = 0.7

func (m *model) trustIn(f *fit) trust {
	t := trust{fit: f, terms: []looseTerm{{}}}
	isSettled := isMeasurable(estimate{value: f.freedom(), noise: f.patients.noise}) && (m.ratio == "" || m.hasSettled(f))
	for j := 1; j < len(m.terms); j++ {
		own := m.looseness(f, j)
		// If a number has decided most patients' outcome, every coefficient grows along with its own.
		t.terms, isSettled = append(t.terms, own), isSettled && (own.opening == closed || m.terms[j].isTest() || !f.isSteep())
	}
	if t.notes = m.notesOfLost(m.lostNumbers(f)); !isSettled {
		t.notes = []string{unsettledNote}
	}
	t.isNone = t.notes != nil
	return t
}

func (m *model) looseness(f *fit, term int) looseTerm {
	const mostAtRest = 0.4
	c, combination, decay := &f.curvature, f.rawOf(term), m.decayOf(f, term)
	t := looseTerm{moved: c.inverse(combination, c.edge)}
	reach := float64(Deviations * math.Sqrt(f.noise*dot(t.moved, t.moved)))
	// The curvature has followed the last steps only along a test that varies apart from the other terms, which a text's levels may not.
	if last := math.Abs(dot(combination, f.lastStep)); !m.terms[term].isTest() {
		reach += last
	} else if m.ratio != "" && t.moved[term]*c.entries[term-1][term-1] > 2*combination[term] {
		reach += last + math.Abs(dot(combination, f.stepBefore))
	}
	if c.isMostlyFlat(combination) || decay*reach > hidingPart {
		t.opening = both
	} else if m.ratio != "" {
		t.opening = f.runsOn(combination, min(mostAtRest/decay, math.Sqrt(f.estimateOf(combination).sampling)/2))
	}
	for j := range t.moved {
		t.moved[j] *= decay
	}
	return t
}

// decayOf returns about how fast the logarithm of the curvature along a term can fall, for each unit of its raw coefficient.
func (m *model) decayOf(f *fit, term int) float64 {
	steps := float64(m.terms[term].steps)
	if m.ratio == "" { // residuals are cut at the outcome's range
		return 2
	} else if steps == 1 {
		return 1
	}
	// As the coefficient moves, patients who are far from the nearer end of the range lose their weight.
	mean, _, _ := f.momentsOf(term)
	c, own := &f.curvature, f.rawOf(term)
	apartFromOthers := 1 / (c.total * dot(own, c.inverse(own, c.edge))) // its variance
	return max(1, limit(apartFromOthers/math.Abs(min(mean, steps-mean)), steps))
}

// hasSettled reports whether the outcomes as a whole stand clear of the noise, and the usual patient's predictor has come to rest.
func (m *model) hasSettled(f *fit) bool {
	const resting, fewestUnits = 0.1, 4
	c, skew := &f.curvature, m.skewAt(f.meanOf(f.coefficients))
	if unit, _ := m.units(f.room); f.leastTotal*unit < fewestUnits*f.patients.value { // a pass's integers could not tell a patient's mean from 0
		return false
	}
	total := c.total * min(1, portable.Exp(limit(skew*f.meanOf(f.lastStep), 1))) // after the last step
	if !(total > 1 && Deviations*math.Sqrt(f.noise)/c.constant < hidingPart*total) {
		return false
	}
	// The steeper a logistic curve is, the fewer patients it leaves undecided. So the whole predictor's scale must stand clear of the noise too.
	slopes := slices.Concat([]float64{0}, f.coefficients[1:])
	reach := float64(Deviations*math.Sqrt(f.noise*dot(slopes, slopes))) + math.Abs(dot(c.centred(c.times(f.lastStep)), slopes[1:]))
	if f.isSteep() && reach*(1-square(skew)) > hidingPart/2*c.total {
		return false
	}
	onward := c.times(f.stepBefore)
	return f.runsOn(onward, resting*math.Sqrt(c.total*dot(onward, f.stepBefore))) == closed
}

// runsOn returns the side to which a combination was still moving, by more than noise and than some least step. Newton's steps shrink fast towards an end.
// If a covariate decides the outcome, they keep their length for ever.
func (f *fit) runsOn(combination []float64, least float64) opening {
	const shrinking, beyondNoise = 0.4, 3
	last, before, moved := dot(combination, f.lastStep), dot(combination, f.stepBefore), f.curvature.inverse(combination, f.curvature.edge)
	noise := float64(beyondNoise * math.Sqrt(f.lastNoise*dot(moved, moved)))
	switch isOnward := last*before > 0 && math.Abs(before) > 2*noise; {
	case math.Abs(last) < max(least, shrinking*math.Abs(before), noise) || !isOnward && math.Abs(last) < 2*noise:
		return closed
	case !isOnward:
		return both
	case last > 0:
		return above
	}
	return below
}

// opening returns that of a term's row, which shows a combination. That goes with a loose term if it has much of its error from it, or moves about as far.
func (t trust) opening(term int, combination []float64) opening {
	const together = 0.5
	if t.isNone {
		return both
	}
	open, moved, e := t.terms[term].opening, t.curvature.inverse(combination, t.curvature.edge), t.estimateOf(combination)
	for _, loose := range t.terms {
		if loose.opening == closed {
			continue
		}
		own := dot(loose.moved, loose.moved)
		slope := dot(moved, loose.moved) / own
		if least := together * math.Sqrt(min(1, (e.sampling+e.noise)/(t.noise*own))); slope > least {
			open |= loose.opening
		} else if slope < -least {
			open |= loose.opposite()
		}
	}
	return open
}
