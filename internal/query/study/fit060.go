package study

import (
	"math"
	"slices"

	"ration/internal/portable"
	"ration/internal/query/expr"
)

// regression060 trusts its last step, and supposes one dispersion for all patients.
type regression060 struct{ regression }

var passShares060 = []passShare{{0.02, 0.06}, {0.04, 0.003}, {0.08, 0.1}, {0.18, 0.15}, {0.304, 0.003}}

const surveyShare060 = 0.06

func newRegression060(familyOf func(*call) *family) func(*call) Method {
	return func(c *call) Method {
		return regression060{regression{newModel(c.design(), familyOf(c), 1, passShares060)}}
	}
}

func (r regression060) Accuracy() Accuracy { return r.accuracyOf(1, usualRisk) }

func (r regression060) Result(passes []Noisy) (table Table) {
	f := r.fitTo(passes)
	var tally noiseTally
	trust := r.trustIn(f)
	table.Notes = trust.notes
	for j, t := range r.terms {
		combination := r.combination(f, j)
		e := r.coefficient(f, j, combination)
		row := []Cell{text(t.name), {Value: t.level}, e.normal()}
		if open := trust.opening(j, combination); open != closed {
			if row[2] = open.apply(row[2]); table.Notes == nil {
				table.Notes = []string{openNote}
			}
		}
		if r.ratio != "" {
			row = append(row, ratioCell(row[2]))
		}
		table.Rows = append(table.Rows, append(row, pValue060(row[2], e)))
		tally.add(e)
	}
	table.Notes = append(table.Notes, tally.notes("coefficient")...)
	return table
}

func (r regression060) coefficient(f *fit, term int, combination []float64) estimate {
	scale, offset := r.scale/r.terms[term].step, 0.0
	if term == 0 {
		scale, offset = r.scale, r.offset
	}
	e := f.estimateOf(combination)
	// What rounding took is put back. That is exact only for a smooth distribution, so it counts as an error too.
	rounding := dot(f.curvature.inverse(combination, f.curvature.edge), r.lostByRounding(f))
	e.value, e.sampling = e.value+rounding, e.sampling+square(rounding)
	if f.spread.value-float64(clearOfNoise*math.Sqrt(f.spread.noise)) < f.curvature.total*square(r.grain) { // rounding may then move whole groups' outcomes one way
		e.noise += float64(square(r.grain/2*f.length) * dot(combination, combination))
	}
	return estimate{offset + float64(scale*e.value), square(scale) * e.sampling, square(scale) * e.noise}
}

// pValue060 tests whether an estimate is 0, unless its cell is unknown or open towards 0.
func pValue060(shown Cell, e estimate) Cell {
	if e.value >= 0 && math.IsInf(shown.Low, 0) || e.value <= 0 && math.IsInf(shown.High, 0) || !(e.sampling+e.noise > 0) {
		return Cell{Value: expr.Null}
	}
	return Cell{Value: expr.Real(twoSided(e.value / math.Sqrt(e.sampling+e.noise)))}
}

// weightParts returns, for each term but the constant, about what weight the patients who decide its coefficient have, against a usual patient's.
// The few who pass a rare test have long terms, and so a low weight. The score's variance goes with its square, and the curvature only with the weight.
func (d design) weightParts(s scaling, means []float64, length float64) (parts []float64) {
	const usualWeight = 0.9
	others := float64(len(d.terms)-1) / square(length)
	weightAt := func(scaled int64) float64 { return min(1, 1/(usualWeight*(square(float64(scaled)/radius)+others))) }
	for j := 1; j < len(d.terms); j++ {
		if parts = append(parts, 1); d.terms[j].isTest() {
			parts[j-1] = float64((1-means[j])*weightAt(s.slopes[j]-s.shifts[j])) + float64(means[j]*weightAt(s.shifts[j]))
		}
	}
	return parts
}

// samplingOf returns the variance of the score in some direction, if it is the curvature's but for a part along each term.
func (c *curvature) samplingOf(direction, parts []float64) float64 {
	variance, scaled := float64(c.total*square(float64(c.constant*direction[0])+dot(c.means, direction[1:]))), slices.Clone(direction[1:])
	for j, part := range parts {
		scaled[j] *= math.Sqrt(part)
	}
	for _, a := range c.axes {
		variance += float64(max(a.value, c.edge) * square(dot(a.direction, scaled)))
	}
	return variance
}

// isMostlyFlat reports whether the axes that may be flat give a combination most of its noise.
func (c *curvature) isMostlyFlat(combination []float64) bool {
	moved := c.inverse(combination, c.edge)
	return 2*c.onFlatAxes(combination)/square(c.edge) > dot(moved, moved)
}

// estimateOf returns a combination of the coefficients.
func (f *fit) estimateOf(combination []float64) estimate {
	// Along an axis that may be flat, the predictor could still move by about this much for each deviation.
	const unseenEffect = 0.5
	c := &f.curvature
	moved := c.inverse(combination, c.edge)
	dispersion := max(f.spread.value, math.Sqrt(f.spread.noise)) / c.total * f.patients.value / f.freedom()
	e := estimate{dot(combination, f.coefficients), float64(dispersion * c.samplingOf(moved, f.weightParts)), float64(f.noise * dot(moved, moved))}
	e.noise += float64(c.onFlatAxes(combination) * square(unseenEffect*f.length))
	e.sampling += square(f.partLeft() * dot(combination, f.lastStep))
	return e
}

// partLeft returns about how much of its last step the fit may still have to go. Steps fall short on a steep curve, even if noise hides that.
func (f *fit) partLeft() float64 {
	switch {
	case f.isSteep():
		return 1
	case f.isMoving:
		return 0.5
	}
	return 0
}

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
