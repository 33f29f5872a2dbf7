package study

import (
	"math"
	"slices"

	"ration/internal/portable"
)

// A certificate judges a fit by its closing passes, which read the score and the curvature at the coefficients that the search ended on.
// It takes nothing about how the search went, so a search that went astray gives wide or open intervals, and no wrong ones.
//
// One more Newton step s would reach the best fit if the curvature stayed the same. If the curvature's logarithm changes by at most
// decay for each unit, then the true step is from log(1 + decay·s)/decay to −log(1 − decay·s)/decay. Where noise lets decay·s near 1, no end follows.
// That is what a group with no outcomes gives at any coefficient, since its score is then its whole curvature.
type certificate struct {
	*fit
	// straight is that step, and bent the best guess at the true one.
	straight, bent []float64
	terms          []termBound // but for the constant
	joint          []jointError
	// curving is the variance that the step's own curve adds to each coordinate of the score, for a curvature of 1.
	curving float64
	// meanDecay is that of the mean predictor.
	meanDecay float64
	// notes, unless nil, say why no interval has an end.
	notes []string
}

// A termBound is what is known of one raw coefficient.
type termBound struct {
	combination, moved []float64
	decay              float64
	opening
	isFlat bool
}

// mostDecay is the greatest decay·s that has an end. It is under 1, since decay has errors too.
const mostDecay = 0.9

// close reads a fit's closing passes.
func (m *model) close(f *fit, passes []Noisy) {
	residualUnit, curvatureUnit := m.units(f.room)
	f.curvature.update(m.reading(f.scaling, passes[closingPass], float64(m.scoreWeights[closingPass-1]), curvatureUnit*float64(f.magnified*f.forExposure)), m.drift(f))
	f.spread, f.score, f.noise = m.spreadIn(f, passes[closingPass], closingPass-1), make([]float64, len(m.terms)), 0
	var precisions []float64
	var total float64
	for i, pass := range m.passes[closingPass:] {
		precisions = append(precisions, float64(pass.Share*square(float64(m.scoreWeights[closingPass-1+i])/pass.Bound)))
		total += precisions[i]
	}
	for i, precision := range precisions {
		pass, factor := passes[closingPass+i], precision/total/(float64(m.scoreWeights[closingPass-1+i])*residualUnit*radius)
		for j := range f.score {
			f.score[j] += float64(factor * pass.Vector[firstScore+j])
		}
		f.noise += square(factor * pass.Deviation)
	}
	if m.ratio != "" { // rounding may move every patient's mean one way
		f.noise += square(f.patients.value / (2 * residualUnit * f.length))
	}
}

func (m *model) certify(passes []Noisy) *certificate {
	f := m.fitTo(passes)
	m.close(f, passes)
	c := &f.curvature
	cert := &certificate{fit: f, straight: c.inverse(f.score, c.edge)}
	if m.ratio != "" {
		cert.meanDecay = 1
		cert.curving = c.total * square(cert.spreadOfStep()) / float64(2*len(m.terms))
	}
	isSettled := isMeasurable(estimate{value: f.freedom(), noise: f.patients.noise}) && (m.ratio == "" || m.isSettled(cert))
	for j := 1; j < len(m.terms); j++ {
		t := termBound{combination: f.rawOf(j), decay: m.decayAlong(f, j)}
		t.moved, t.isFlat = c.inverse(t.combination, c.edge), c.isFlat(t.combination)
		t.opening = openingOf(cert.straightStep(t.combination, t.moved), t.decay)
		cert.terms = append(cert.terms, t)
		// If a number has decided most patients' outcome, every coefficient grows along with its own.
		isSettled = isSettled && (t.opening == closed && !t.isFlat || m.terms[j].isTest() || !m.isSteepIn(f))
	}
	if m.ratio != "" {
		cert.joint = cert.jointErrors()
	}
	if cert.notes = m.notesOfLost(m.lostNumbers(f)); !isSettled {
		cert.notes = []string{unsettledNote}
	}
	bending := f.clone() // since bend changes its entries
	cert.bent = slices.Clone(cert.straight)
	m.restrain(bending, cert.bent)
	m.bend(bending, cert.bent)
	return cert
}

// spreadOfStep returns the variance of the straight step in the predictor. It is cut along each axis, since noise alone makes it long where there is next to nobody.
func (cert *certificate) spreadOfStep() (variance float64) {
	for _, a := range cert.curvature.axes {
		variance += float64(max(a.value, 0) * min(square(dot(a.direction, cert.straight[1:])), square(cert.length)))
	}
	return variance / cert.curvature.total
}

// isSettled reports whether the outcomes as a whole stand clear of the noise, and the step moves the usual patient's predictor only a little.
func (m *model) isSettled(cert *certificate) bool {
	const mostMove = 0.7
	c := &cert.curvature
	meanMove := math.Abs(cert.meanOf(cert.straight)) + Deviations*math.Sqrt(cert.noise)/(c.constant*c.total)
	if !(c.total > 1 && meanMove < mostMove && cert.spreadOfStep() < square(mostMove)) {
		return false
	}
	// The steeper a logistic curve is, the fewer patients it leaves undecided. So the whole predictor's scale must stand clear of the noise too.
	slopes := slices.Concat([]float64{0}, cert.coefficients[1:])
	reach := float64(Deviations*math.Sqrt(cert.noise*dot(slopes, slopes))) + math.Abs(dot(c.centred(cert.score), slopes[1:]))
	return !m.isSteepIn(cert.fit) || reach*(1-square(m.skewAt(cert.meanOf(cert.coefficients)))) < mostMove*c.total
}

func (m *model) isSteepIn(f *fit) bool { return m.skewAt(1) < 0 && f.isSteep() }

// decayAlong returns how fast the logarithm of the curvature along a term can change, for each unit of its raw coefficient.
// A test moves no predictor by more than that unit. A number goes by its spread, or by its tail if its mean is near an end of its range.
func (m *model) decayAlong(f *fit, term int) float64 {
	steps := float64(m.terms[term].steps)
	if m.ratio == "" || steps == 1 { // a line bends only where residuals are cut, at the outcome's range
		return 1
	}
	mean, _, _ := f.momentsOf(term)
	c, own := &f.curvature, f.rawOf(term)
	apartFromOthers := 1 / (c.total * dot(own, c.inverse(own, c.edge))) // its variance
	return limit(max(math.Sqrt(apartFromOthers), apartFromOthers/math.Abs(min(mean, steps-mean))), steps)
}

// noiseAlong returns the variance that noise gives the straight step of a combination, given its product with the curvature's inverse.
func (cert *certificate) noiseAlong(moved []float64) float64 {
	c := &cert.curvature
	return float64((cert.noise + float64((c.noise+square(c.drift))*c.noiseBetween(moved[1:], cert.straight[1:])*dot(cert.straight, cert.straight))) * dot(moved, moved))
}

// noiseOn returns the variance that noise gives the score along an axis.
func (cert *certificate) noiseOn(a axis) float64 {
	return cert.noiseAlong(slices.Concat([]float64{0}, a.direction))
}

// curvatureDoubt returns the relative variance of the curvature along a combination.
func (cert *certificate) curvatureDoubt(combination, moved []float64) float64 {
	c := &cert.curvature
	return float64(2 * c.noise * c.noiseBetween(moved[1:], moved[1:]) * square(dot(moved[1:], moved[1:])/dot(combination, moved)))
}

// straightStep returns a combination's, with an interval for its noise.
func (cert *certificate) straightStep(combination, moved []float64) Cell {
	return fieller(dot(combination, cert.straight), cert.noiseAlong(moved), 0, cert.curvatureDoubt(combination, moved))
}

func openingOf(straight Cell, decay float64) (open opening) {
	if !(decay*straight.Low > -mostDecay) {
		open |= below
	}
	if !(decay*straight.High < mostDecay) {
		open |= above
	}
	return open
}

// inherited returns the decay and the opening that a combination has from the terms that it goes with, which may include itself.
func (cert *certificate) inherited(combination, moved []float64) (decay float64, open opening) {
	const together = 0.5
	own := math.Sqrt(dot(combination, moved))
	decay = cert.meanDecay / (own * math.Sqrt(cert.curvature.total))
	for _, t := range cert.terms {
		if t.isFlat {
			continue
		}
		other := math.Sqrt(dot(t.combination, t.moved))
		correlation := dot(combination, t.moved) / (own * other)
		if decay = max(decay, square(correlation)*math.Abs(correlation)*t.decay*other/own); correlation > together {
			open |= t.opening
		} else if correlation < -together {
			open |= t.opposite()
		}
	}
	return decay, open
}

// interval returns the cell of a combination of the coefficients, given its variance of sampling.
func (cert *certificate) interval(combination []float64, sampling float64) Cell {
	c := &cert.curvature
	if cert.notes != nil || c.isFlat(combination) {
		return unknown
	}
	moved := c.inverse(combination, c.edge)
	straight := cert.straightStep(combination, moved)
	decay, open := cert.inherited(combination, moved)
	joint := cert.jointVariance(combination)
	if open |= openingOf(straight, decay); open == both || !(Deviations*decay*math.Sqrt(joint) < mostDecay) {
		return unknown
	}
	value, step := dot(combination, cert.bent), straight.Value.Float()
	furthest := func(s float64) float64 {
		if s = min(s, mostDecay/decay); decay*math.Abs(s) < 1e-6 || decay == 0 {
			return s
		}
		return -portable.Log(1-float64(decay*s)) / decay
	}
	// Sampling error was measured before the step, and divided by a noisy curvature.
	sampling += float64(cert.curving*dot(combination, moved)) + square(cert.meanDecay*cert.meanOf(cert.straight)*step)
	reach := fieller(0, sampling, 0, cert.curvatureDoubt(combination, moved)).High / (1 - min(decay*math.Abs(step), mostDecay))
	reach = portable.Hypot(reach, Deviations*math.Sqrt(joint))
	low := portable.Hypot(reach, max(value+furthest(-straight.Low), step-straight.Low))
	high := portable.Hypot(reach, max(furthest(straight.High)-value, straight.High-step))
	value += dot(combination, cert.coefficients)
	return open.apply(between(value, value-low, value+high))
}
