package study

import (
	"math"

	"ration/internal/portable"
)

// Many terms together may tell a few patients apart, as tests for all sites but one do. The axis along which they do so is far flatter than any of them.
// The search is slow along it, and a step there that is long for those patients is short for the rest, so no one term shows what is left to go.

// A jointError is what the closing step may have left along such an axis, in the scaled coefficients but the constant.
type jointError struct {
	direction []float64
	variance  float64
	// share is the squared part of the axis that each of its terms has, and patients the squared number whom the error leaves out of balance.
	share, patients float64
	// growth is the square of what the error may multiply their curvature by, and with it the part that other terms have on the axis.
	growth float64
}

func (cert *certificate) jointErrors() (errors []jointError) {
	const flatter, clear, mostLeft, hiddenPart = 3, 1.5, 3, 0.125
	c := &cert.curvature
	score := c.centred(cert.score)
	for _, a := range c.axes {
		// unit is the square of how far a step of 1 along the axis moves the predictor of those patients.
		var apart, share, unit float64
		for j, part := range a.direction {
			apart, share = apart+float64(square(part)*c.entries[j][j]), share+square(square(part))
			unit += square(square(part) * cert.terms[j].decay * cert.terms[j].combination[1+j])
		}
		if isJoint := apart > flatter*max(a.value, 0) || c.mayBeFlat(a) && apart > clear*c.edge; !(isJoint && unit > 0) {
			continue
		}
		step := square(dot(a.direction, cert.straight[1:]))
		left := min(1+math.Sqrt(step*unit), mostLeft) // in the predictor
		if !c.mayBeFlat(a) {
			left = min((step+cert.noiseOn(a)/square(a.value))*unit/2, left)
		}
		unbalanced := max(0, square(dot(a.direction, score))-cert.noise) + float64(hiddenPart*cert.noise)
		// An axis of one term is judged as that term.
		errors = append(errors, jointError{a.direction, square(left) * (1 - share) / unit, share, unbalanced / unit, portable.Exp(2 * left)})
	}
	return errors
}

// jointVariance returns what those errors give a combination.
func (cert *certificate) jointVariance(combination []float64) (variance float64) {
	const leastShare, usualSquare = 0.07, 4
	c := &cert.curvature
	centred := c.centred(combination)
	for _, e := range cert.joint {
		var onOthers float64
		for _, a := range c.axes {
			if !c.mayBeFlat(a) && math.Abs(dot(a.direction, e.direction)) < 0.5 {
				onOthers += square(dot(centred, a.direction) / a.value)
			}
		}
		// Noise may hide as much of its part along the axis as it can add.
		part := square(dot(centred, e.direction)) + float64(c.noise*onOthers)
		own := float64(e.variance * part)
		if part < leastShare*e.share*dot(centred, centred) { // it is none of the axis's terms, so only those patients can move it
			own = min(float64(own*e.growth), float64(e.patients*onOthers)*usualSquare/square(cert.length))
		}
		variance += own
	}
	return variance
}
