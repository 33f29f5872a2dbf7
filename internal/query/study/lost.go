package study

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A number may fill so little of its range that the survey can't see its spread. Each of the first passes then magnifies it, until one does.
// It is lost if none does, or if it so nearly repeats other terms that the fit can't see the difference. Its slope could then be anything.
// And the fit is not adjusted for it, so no other interval can be trusted either.

const (
	// clearOfNoise is the deviations of its noise by which a variance is seen.
	clearOfNoise = 4
	// leastDeviation, in steps, keeps the weights of model.weigh within 63 bits, of which they use 62.3. The bound on a pass rests on that, and on means that are within their ranges.
	leastDeviation = 0.5
)

// momentsOf returns a term's mean and variance in steps, among the patients as the curvature weighs them, and the deviation of that variance's noise.
func (f *fit) momentsOf(term int) (mean, variance, noise float64) {
	c, unit := &f.curvature, f.squaredStep(term)
	mean = (float64(c.means[term-1]*radius) + float64(f.shifts[term])) / float64(f.slopes[term])
	return mean, c.entries[term-1][term-1] / unit, math.Sqrt(c.noise) * offDiagonal / onDiagonal / unit
}

// squaredStep returns the curvature along a term whose variance is 1.
func (f *fit) squaredStep(term int) float64 {
	return f.curvature.total * square(float64(f.slopes[term])/radius)
}

// deviationOf returns the one that a term is scaled for, in steps.
func (f *fit) deviationOf(term int) float64 { return radius / (f.length * float64(f.slopes[term])) }

// rescale scales the guessed numbers by what the last pass showed of them. If any changes much, the fit keeps only its predictor.
func (m *model) rescale(f *fit) {
	const much = 1.5
	var guessed []int
	hasChanged := false
	for _, j := range f.guessed {
		mean, variance, noise := f.momentsOf(j)
		if !(variance > clearOfNoise*noise) {
			guessed, variance = append(guessed, j), max(variance, 0)+noise
		}
		deviation := min(max(math.Sqrt(variance), leastDeviation), float64(m.terms[j].steps))
		if by := deviation / f.deviationOf(j); !(by > much || by < 1/much) {
			continue
		}
		slope, shift := scaleOf(max(limit(mean, float64(m.terms[j].steps)), 0), deviation, f.length)
		before := f.coefficients[j]
		f.coefficients[j] *= float64(f.slopes[j]) / float64(slope)
		f.coefficients[0] += (float64(f.coefficients[j]*float64(shift)) - float64(before*float64(f.shifts[j]))) / float64(f.slopes[0])
		f.slopes[j], f.shifts[j], hasChanged = slope, shift, true
	}
	if f.guessed = guessed; hasChanged {
		f.curvature, f.score, f.noise, f.lastStep = curvature{constant: f.curvature.constant}, make([]float64, len(m.terms)), math.Inf(1), nil
	}
}

// lostByRounding returns the score that the numbers would still have if they were read exactly.
// Rounding adds a twelfth of a squared step to a number's variance, which flattens its slope and leaves a part of its confounding.
func (d design) lostByRounding(f *fit) []float64 {
	score := make([]float64, len(d.terms))
	for j, t := range d.terms {
		if t.isRounded {
			score[j] = f.coefficients[j] * f.squaredStep(j) / 12
		}
	}
	return score
}

// lostNumbers returns their terms.
func (d design) lostNumbers(f *fit) (lost []int) {
	// Like a rare test, a number whose hidden variance is below harmless confounds little.
	const harmless, flatPart, distinct = 0.1, 0.2, 3
	c := &f.curvature
	for j, t := range d.terms {
		if t.isTest() {
			continue
		}
		_, variance, noise := f.momentsOf(j)
		own, hidden := f.rawOf(j), c.edge/f.squaredStep(j)
		isUnseen := slices.Contains(f.guessed, j) && !(variance > clearOfNoise*noise)
		// Where the noise could hide any axis, one that seems flat says nothing about the number.
		isFlat := c.onFlatAxes(own) > flatPart*dot(own, own) && square(f.deviationOf(j)) > distinct*hidden
		if t.isRounded && variance < 1 || (isUnseen || isFlat) && (t.isRounded || hidden > harmless) {
			lost = append(lost, j)
		}
	}
	return lost
}

func (d design) notesOfLost(lost []int) []string {
	const mostNamed = 3
	var names []string
	for _, j := range lost[:min(len(lost), mostNamed)] {
		names = append(names, fmt.Sprintf("%.40s", d.terms[j].name))
	}
	if names == nil {
		return nil
	}
	return []string{fmt.Sprintf("The fit could not adjust for a number that varies too little within its possible range, or that nearly repeats other terms. "+
		"Bound %s more tightly with LEAST and GREATEST, leave out what it repeats, or pay more.", strings.Join(names, ", "))}
}
