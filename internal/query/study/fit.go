package study

import (
	"math"
	"slices"
)

// A fit is what a model's passes so far have told. Its vectors are of the scaled terms, in units of the radius.
type fit struct {
	scaling
	// length is the radius in the terms' deviations, and room is how many times the outcome's range a residual may be.
	length float64
	room   int64
	// magnified multiplies each patient's curvature.
	magnified int64
	// skew is the slope of the curvature's logarithm in the predictor, for a usual patient.
	skew     float64
	patients estimate

	coefficients, lastStep []float64
	// noise is the variance of each coordinate of the true score at the coefficients.
	noise float64
	// isMoving says that the last score was more than noise can explain.
	isMoving bool

	curvature curvature
	// spread is the sum of the squared residuals.
	spread estimate
}

// A curvature is the matrix of a model's second derivatives.
type curvature struct {
	axes []axis
	// noise is the variance of an entry, and an axis whose value is below edge may be flat.
	noise, edge float64
	// reach is that of the noise's own eigenvalues. A step that trusted a lower curvature could overshoot.
	reach float64
	// total is the entry of the constant alone, before its scaling.
	total float64
}

// fitTo replays some passes, the first of which is the survey.
func (m *model) fitTo(passes []Noisy) *fit {
	f := m.surveyFit(passes[0])
	for i, pass := range passes[1:] {
		if pass.Vector != nil {
			m.step(f, pass, float64(m.scoreWeights[i]))
		}
	}
	return f
}

// surveyFit scales the terms, and starts from the model with only a constant.
func (m *model) surveyFit(survey Noisy) *fit {
	if survey.Vector == nil {
		survey = Noisy{make([]float64, m.passes[0].Released), one}
	}
	sums, noise := survey.counts()
	patients := max(sums[0], 1+math.Sqrt(noise))
	// No share is taken to be nearer an end than the noise reaches.
	doubt, next := min(0.5, max(1e-3, math.Sqrt(noise)/patients)), 0
	place := func() float64 {
		next++
		return 0.5 + sums[next]/patients
	}
	outcome, exposure := place(), place()
	start, variance, usualCurvature := m.start(min(max(outcome/min(max(exposure, doubt), 1), min(doubt, 0.5/float64(m.most))), 1-doubt))

	means, deviations := []float64{1}, []float64{1}
	for _, t := range m.terms[1:] {
		mean := min(max(place(), 0), 1)
		spread := max(mean, doubt) * max(1-mean, doubt)
		if !t.isTest() {
			spread = max(float64(place()/4)-square(mean-0.5), math.Sqrt(noise)/patients/4, 1e-4)
		}
		means, deviations = append(means, mean*float64(t.steps)), append(deviations, math.Sqrt(spread)*float64(t.steps))
	}

	// Where the last score's noise would be a small part of its sampling error, the bounds widen, and so weigh fewer patients down.
	const smallPart = 0.02
	length, last := m.usualLength(), m.passes[len(m.passes)-1]
	lastNoise := square(length*survey.Deviation/m.passes[0].Bound) * m.passes[0].Share / last.Share
	widening := math.Sqrt(math.Sqrt(max(1, smallPart*patients*variance*min(max(exposure, doubt), 1)/lastNoise)))
	f := &fit{patients: estimate{value: sums[0], noise: noise}, noise: math.Inf(1)}
	// That raises the curvature's noise faster than a higher cost lowers it, so they widen only while that noise stays a small part too.
	paying := m.passes[curvaturePass]
	deviation := survey.Deviation / m.passes[0].Bound * paying.Bound * math.Sqrt(m.passes[0].Share/paying.Share)
	curvature := patients * usualCurvature * min(max(exposure, doubt), 1)
	for widening = min(widening, mostLength); ; widening = max(1, 0.9*widening) {
		unit := m.widen(f, widening, usualCurvature)
		if reach := 2 * math.Sqrt(float64(len(m.terms))) * deviation / (offDiagonal * unit); !(widening > 1 && reach*square(f.length) > smallPart*curvature) {
			break
		}
	}
	f.scaling, f.coefficients = m.scalingOf(means, deviations, f.length), make([]float64, len(m.terms))
	f.skew = m.skewAt(start)
	f.coefficients[0] = start * radius / float64(f.slopes[0])
	return f
}

// The widest that a fit's length and room get.
const mostLength, mostRoom = 64, 8

// widen sets a fit's bounds to some times their least. It returns what a pass then releases for a curvature of 1.
func (m *model) widen(f *fit, widening, usualCurvature float64) (unit float64) {
	f.length, f.room = min(m.usualLength()*widening, mostLength), int64(min(widening, mostRoom))
	// A rare outcome's curvature is far below its bound, so it is magnified, and cut for the few patients who then pass that.
	const usualPartOfBound, mostMagnified = 0.2, 64
	_, curvatureUnit := m.units(f.room)
	f.magnified = int64(min(max(usualPartOfBound*mostCurvature/(usualCurvature*curvatureUnit*square(widening)), 1), mostMagnified))
	return curvatureUnit * float64(f.magnified) * radius * radius
}

// step moves the coefficients by one pass's score.
func (m *model) step(f *fit, pass Noisy, scoreWeight float64) {
	residualUnit, curvatureUnit := m.units(f.room)
	scoreUnit, spreadUnit := scoreWeight*residualUnit*radius, scoreWeight*spreadWeight*square(residualUnit)/mostResidual
	f.spread = estimate{value: pass.Vector[0] / spreadUnit, noise: square(pass.Deviation / spreadUnit)}
	f.takeCurvature(pass.Vector[1+len(m.terms):], curvatureUnit*float64(f.magnified)*radius*radius, pass.Deviation)
	score, noise := make([]float64, len(m.terms)), square(pass.Deviation/scoreUnit)
	for j := range score {
		score[j] = pass.Vector[1+j] / scoreUnit
	}

	// The step averages this pass with the earlier ones, unless the score shows that those had not yet arrived.
	terms := float64(len(score))
	seen := dot(score, score) / terms
	if f.isMoving = seen > (f.noise+noise)*(1+float64(3*math.Sqrt(2/terms))); f.isMoving {
		f.noise = seen - noise
	}
	part := 1 / (1 + noise/f.noise)
	if math.IsNaN(part) {
		part = 1
	}
	f.lastStep = f.stepFor(score)
	const mostStep = 2 // in the predictor, for a test or for a number's deviation
	for j, t := range m.terms {
		if reach := min(float64(f.slopes[j])/radius*float64(t.steps), 4/f.length); m.ratio != "" {
			f.lastStep[j] = limit(f.lastStep[j], mostStep/max(reach, 1/f.length))
		}
		f.lastStep[j] = limit(part*f.lastStep[j], math.MaxFloat32)
		f.coefficients[j] += f.lastStep[j]
	}
	// A step spreads the patients' predictors, which raises the mean of a rare outcome. The constant makes up for that at once.
	back := float64(f.skew * f.spreadOf(f.lastStep) / 2 * radius / float64(f.slopes[0]))
	f.coefficients[0], f.lastStep[0] = f.coefficients[0]-back, f.lastStep[0]-back
	f.noise = float64(part*noise) + float64(f.curvature.noise*dot(f.lastStep, f.lastStep))
}

// stepFor returns Newton's step. If the score says that the last one went too far, the true curvature is greater that way, and the step is shorter.
func (f *fit) stepFor(score []float64) []float64 {
	step := f.curvature.solve(score)
	if !f.isMoving || f.lastStep == nil {
		return step
	}
	var expected float64
	for _, a := range f.curvature.axes {
		expected += float64(max(a.value, f.curvature.edge, f.curvature.reach) * square(dot(a.direction, f.lastStep)))
	}
	if overshoot := -dot(score, f.lastStep) / expected; overshoot > 0 {
		for j := range step {
			step[j] += float64(square(overshoot) / (1 + overshoot) * f.lastStep[j])
		}
	}
	return step
}

// spreadOf returns the variance of a step in the predictor, among the patients as the curvature weighs them.
func (f *fit) spreadOf(step []float64) float64 {
	const most = 4
	var squares, mean float64
	for _, a := range f.curvature.axes {
		along := dot(a.direction, step)
		squares, mean = squares+float64(a.value*square(along)), mean+float64(a.value*along*a.direction[0])
	}
	total := max(f.curvature.total, f.curvature.edge)
	return max(0, limit(squares/total-square(mean*radius/float64(f.slopes[0])/total), most))
}

// takeCurvature replaces the fit's with a newer one, unless that has more noise and enough to matter.
func (f *fit) takeCurvature(entries []float64, unit, deviation float64) {
	matrix, trace := make([][]float64, len(f.slopes)), 0.0
	for k := range matrix {
		matrix[k] = make([]float64, len(matrix))
	}
	for k := range matrix {
		for j := range k {
			matrix[j][k], matrix[k][j] = entries[j]/(offDiagonal*unit), entries[j]/(offDiagonal*unit)
		}
		matrix[k][k], entries = entries[k]/(onDiagonal*unit), entries[k+1:]
		trace += matrix[k][k]
	}
	const negligible = 0.02
	size := float64(len(matrix))
	next := curvature{noise: square(deviation / (offDiagonal * unit)), total: matrix[0][0] / square(float64(f.slopes[0])/radius)}
	next.reach = 2 * math.Sqrt(size*next.noise)
	if f.curvature.axes == nil || next.noise <= f.curvature.noise || next.reach < negligible*trace/size {
		const rounding, flatPart, flatDeviations = 1e-7, 0.3, 5
		next.axes = drawnTogether(axesOf(matrix), next.noise, flatPart*next.reach)
		next.edge = max(flatPart*next.reach, flatDeviations*math.Sqrt(next.noise), rounding*math.Abs(trace), math.SmallestNonzeroFloat32)
		f.curvature = next
	}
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

// solve returns the step that a score asks for. It is short along an axis whose curvature is lost in the noise.
func (c curvature) solve(score []float64) []float64 {
	step := make([]float64, len(score))
	for _, a := range c.axes {
		along := dot(a.direction, score) / max(a.value, c.edge, c.reach)
		for j := range step {
			step[j] += float64(along * a.direction[j])
		}
	}
	return step
}

// estimateOf returns a combination of the coefficients.
func (f *fit) estimateOf(combination []float64) estimate {
	// Along an axis that may be flat, the predictor could still move by about this much for each deviation.
	const unseenEffect = 0.5
	c := f.curvature
	e := estimate{value: dot(combination, f.coefficients)}
	dispersion := max(f.spread.value, math.Sqrt(f.spread.noise)) / max(c.total, c.edge)
	for _, a := range c.axes {
		weight, value := square(dot(combination, a.direction)), max(a.value, c.edge)
		e.sampling, e.noise = e.sampling+weight*dispersion/value, e.noise+weight*f.noise/square(value)
		if a.value < c.edge {
			e.noise += float64(weight * square(unseenEffect*f.length))
		}
	}
	if f.isMoving {
		e.sampling += square(dot(combination, f.lastStep) / 2)
	}
	return e
}

// notes says if the last step was still large.
func (f *fit) notes() []string {
	for j := range f.slopes {
		if e := f.estimateOf(f.rawOf(j)); f.isMoving && square(dot(f.rawOf(j), f.lastStep)) > 2*(e.sampling+e.noise) {
			return []string{"The fit had not settled at its last pass, so some coefficients may be further out than they are shown. Look for a covariate that nearly decides the outcome."}
		}
	}
	return nil
}

// isAliased reports whether a combination rests mostly on axes that are flat beyond doubt, as for a level that nobody has.
func (f *fit) isAliased(combination []float64) bool {
	const flat = 1e-4
	var onFlat, steepest float64
	for _, a := range f.curvature.axes {
		steepest = max(steepest, a.value)
	}
	for _, a := range f.curvature.axes {
		if a.value < f.curvature.edge && f.curvature.edge < flat*steepest {
			onFlat += square(dot(combination, a.direction))
		}
	}
	return onFlat > dot(combination, combination)/100
}

// usualLength is the radius in deviations, if the noise matters. Few patients' terms are longer.
func (d design) usualLength() float64 { return 1.2 * math.Sqrt(float64(len(d.terms)+1)) }
