package study

import (
	"math"
	"slices"
)

// A reading is a model's curvature at some coefficients. It takes the patients' own curvatures for weights, and leaves out the constant.
type reading struct {
	total float64
	means []float64 // of the scaled terms
	// entries are the sums of the products of two terms, each less its mean. noise is the variance of one.
	entries [][]float64
	noise   float64
	texts   []levelled
}

// reading decodes a later pass, in which a patient's curvature of 1 counts as unit.
func (m *model) reading(s scaling, pass Noisy, scoreWeight, unit float64) reading {
	entryUnit, size := unit*radius*radius, len(m.terms)-1
	r := reading{
		total: max(pass.Vector[1], pass.Deviation, 1) / (scoreWeight * totalWeight * unit),
		means: make([]float64, size), entries: make([][]float64, size), noise: square(pass.Deviation / (offDiagonal * entryUnit)),
	}
	for k := range size {
		r.means[k], r.entries[k] = limit(pass.Vector[m.firstMoment()+k]/(scoreWeight*momentWeight*unit*radius*r.total), 1), make([]float64, size)
	}
	r.texts = m.textsOf(s)
	for i := range r.texts {
		m.readLevels(&r.texts[i], s, pass, scoreWeight, unit)
	}
	released := pass.Vector[m.firstEntry():]
	for k := range size {
		for j := range k + 1 {
			weight := float64(offDiagonal)
			if j == k {
				weight = onDiagonal
			}
			r.entries[k][j] = released[j]/(weight*entryUnit) - float64(r.total*r.means[j]*r.means[k])
			r.entries[j][k] = r.entries[k][j]
		}
		released = released[k+1:]
	}
	return r
}

// A curvature is the matrix of a model's second derivatives, as far as the passes so far have shown it.
//
// The total and the means change most from step to step, and are cheap, so they are the last pass's. The entries are dear, so they are
// averaged over the passes, and scaled to that total.
type curvature struct {
	reading
	// constant is the scaled constant term.
	constant float64
	// drift is about how far the fit's steps have moved an entry since it was read.
	drift float64

	axes []axis // of the entries
	// An axis whose value is below edge may be flat.
	edge float64
	// reach is that of the noise's own eigenvalues. A step that trusted a lower curvature could overshoot.
	reach float64
}

// update takes in a pass's reading. The drift since the last pass is for a total of 1.
func (c *curvature) update(next reading, drift float64) {
	if c.entries != nil && next.noise > 0 {
		by := next.total / c.total
		noise := float64(c.noise * square(by))
		drift = float64(c.drift*by) + float64(drift*next.total)
		kept := next.noise / (noise + square(drift) + next.noise)
		for j, row := range next.entries {
			for k := range row {
				row[k] = float64((1-kept)*row[k]) + float64(kept*by*c.entries[j][k])
			}
		}
		for i, l := range next.texts { // stretch does not follow the first level, so it is the last pass's
			for level := 1; level < len(l.curvatures); level++ {
				l.curvatures[level] = float64((1-kept)*l.curvatures[level]) + float64(kept*by*c.texts[i].curvatures[level])
				l.noises[level] = float64(square(1-kept)*l.noises[level]) + float64(square(kept*by)*c.texts[i].noises[level])
			}
		}
		next.noise, c.drift = float64(square(1-kept)*next.noise)+float64(square(kept)*noise), kept*drift
	}
	c.reading = next
	c.decompose()
}

// stretch multiplies the spread of each term. The axes stay as they are until decompose.
func (c *curvature) stretch(by []float64) {
	for j, row := range c.entries {
		for k := range row {
			row[k] *= by[j] * by[k]
		}
	}
	for _, l := range c.texts {
		for j := range l.slopes {
			l.curvatures[1+j] *= square(by[l.from+j])
		}
	}
}

// scaleAlong multiplies the variance of one predictor, and leaves what is uncorrelated with it. The axes stay as they are until decompose.
func (c *curvature) scaleAlong(coefficients []float64, by float64) {
	with := c.centred(c.times(coefficients))
	part := limit((by-1)/dot(with, coefficients[1:]), math.MaxFloat32)
	for j, row := range c.entries {
		for k := range row {
			row[k] += float64(part * (with[j] * with[k]))
		}
	}
}

func (c *curvature) decompose() {
	const rounding, flatPart, flatDeviations = 1e-7, 0.3, 5
	for _, l := range c.texts {
		l.setEntries(c.entries)
	}
	trace := float64(c.total * square(c.constant))
	for j, row := range c.entries {
		trace += row[j]
	}
	c.reach = 2 * math.Sqrt(float64(len(c.entries))*c.noise)
	// Drawing the axes together also evens out the terms' own curvatures, which truly differ and are read well enough. So those are put back.
	drawn := withDiagonal(drawnTogether(axesOf(c.entries), c.noise, flatPart*c.reach), c.entries)
	for _, l := range c.texts {
		l.setEntries(drawn)
	}
	c.axes = axesOf(drawn)
	for i, a := range c.axes {
		c.axes[i].doubt = math.Sqrt(c.noiseBetween(a.direction, a.direction))
	}
	c.edge = max(flatPart*c.reach, flatDeviations*math.Sqrt(c.noise), rounding*math.Abs(trace), math.SmallestNonzeroFloat32)
}

// drawnTogether undoes the way in which noise drives a matrix's eigenvalues apart. Those within a width of each other count as one band.
func drawnTogether(axes []axis, noise, width float64) []axis {
	drawn := slices.Clone(axes)
	for i := range drawn {
		for _, other := range axes {
			if gap := axes[i].value - other.value; gap != 0 {
				drawn[i].value -= 2 * noise * gap / (square(gap) + square(width))
			}
		}
	}
	return drawn
}

// centred returns a score, or a combination of the coefficients, for terms that are less their means.
func (c *curvature) centred(score []float64) []float64 {
	centred := slices.Clone(score[1:])
	for j, mean := range c.means {
		centred[j] -= mean * score[0] / c.constant
	}
	return centred
}

// inverse multiplies a vector by the curvature's inverse, taking no axis to be flatter than least.
func (c *curvature) inverse(vector []float64, least float64) []float64 {
	centred, product := c.centred(vector), make([]float64, len(vector))
	for _, a := range c.axes {
		along := dot(a.direction, centred) / max(a.value, least*a.doubt)
		for j, part := range a.direction {
			product[1+j] += float64(along * part)
		}
	}
	product[0] = (vector[0]/(c.constant*c.total) - dot(c.means, product[1:])) / c.constant
	return product
}

// times returns how much a step is expected to take off the score.
func (c *curvature) times(step []float64) []float64 {
	shift := float64(c.total * (float64(c.constant*step[0]) + dot(c.means, step[1:])))
	product := []float64{c.constant * shift}
	for _, mean := range c.means {
		product = append(product, mean*shift)
	}
	for _, a := range c.axes {
		along := float64(max(a.value, c.edge*a.doubt) * dot(a.direction, step[1:]))
		for j, part := range a.direction {
			product[1+j] += float64(along * part)
		}
	}
	return product
}

// spreadOf returns the variance of a step in the predictor, among the patients as the curvature weighs them.
func (c *curvature) spreadOf(step []float64) float64 {
	const most = 16
	var squares float64
	for _, a := range c.axes {
		squares += float64(a.value * square(dot(a.direction, step[1:])))
	}
	return max(0, limit(squares/c.total, most))
}

func (c *curvature) mayBeFlat(a axis) bool { return a.value < c.edge*a.doubt }

// onFlatAxes returns the squared length of a combination's part on the axes that may be flat.
func (c *curvature) onFlatAxes(combination []float64) (squares float64) {
	centred := c.centred(combination)
	for _, a := range c.axes {
		if c.mayBeFlat(a) {
			squares += square(dot(centred, a.direction))
		}
	}
	return squares
}

// isFlat reports whether the axes that may be flat give a combination most of its noise.
// Noise alone gives each of them a slight link with every term, which does not count.
func (c *curvature) isFlat(combination []float64) bool {
	const beyondChance = 3
	for _, l := range c.texts {
		if own := combination[1+l.from:][:len(l.slopes)]; dot(own, own) > 0 && c.isFirstLost(l) {
			return true
		}
	}
	centred := c.centred(combination)
	onOthers, chance := square(combination[0]/(square(c.constant)*c.total)), 0.0
	for _, a := range c.axes {
		if c.mayBeFlat(a) {
			chance += float64(beyondChance * c.noise)
		} else {
			onOthers += square(dot(centred, a.direction) / a.value)
		}
	}
	return !(c.onFlatAxes(combination) <= (square(c.edge)+chance)*onOthers)
}
