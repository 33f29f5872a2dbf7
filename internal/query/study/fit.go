package study

import (
	"math"
	"slices"

	"ration/internal/portable"
)

// A fit is what a model's passes so far have told. Its vectors are of the scaled terms, in units of the radius.
type fit struct {
	scaling
	// guessed has the numbers whose spread no pass has yet shown.
	guessed []int
	// length is the radius in the terms' deviations, and room is how many times the outcome's range a residual may be.
	length float64
	room   int64
	// magnified multiplies each patient's curvature.
	magnified int64
	// forExposure multiplies it again if most patients have a small part of the longest exposure. What then passes the bound is cut,
	// which can only widen an interval. The residual is left whole, since a weight that followed from the time to an event would bias the fit.
	forExposure int64
	// weightParts serves only release 0.6.0.
	weightParts []float64
	patients    estimate

	coefficients, lastStep, stepBefore []float64
	// score is the one that is expected at the coefficients, and noise is the variance of each coordinate of the true one about it.
	score []float64
	noise float64
	// isMoving says that the last score was more than noise can explain.
	isMoving bool
	// lastNoise is the variance of each coordinate of the last pass's own score.
	lastNoise float64

	curvature curvature
	// firstTotal is its total in the model with only a constant, and leastTotal the least in any pass.
	firstTotal, leastTotal float64
	// spread is the sum of the squared residuals.
	spread estimate
}

// fitTo returns the search after some passes, the first of which is the survey. Each pass keeps its own, so no step is taken twice.
func (m *model) fitTo(passes []Noisy) *fit {
	number := min(len(passes), closingPass) - 1
	last := &passes[number]
	if last.fit == nil && number == 0 {
		last.fit = m.surveyFit(*last)
	} else if last.fit == nil {
		if last.fit = m.fitTo(passes[:number]); last.Vector != nil {
			if m.step(last.fit, *last, number-1); number < scaledPass {
				m.rescale(last.fit)
			}
		}
	}
	return last.fit.clone()
}

// clone copies all that is changed in place.
func (f *fit) clone() *fit {
	other := *f
	other.slopes, other.shifts, other.coefficients, other.score = slices.Clone(f.slopes), slices.Clone(f.shifts), slices.Clone(f.coefficients), slices.Clone(f.score)
	other.curvature.entries = slices.Clone(f.curvature.entries)
	for j, row := range f.curvature.entries {
		other.curvature.entries[j] = slices.Clone(row)
	}
	other.curvature.texts = slices.Clone(f.curvature.texts)
	for i, l := range f.curvature.texts {
		other.curvature.texts[i].curvatures = slices.Clone(l.curvatures)
	}
	return &other
}

// surveyFit scales the terms, and starts from the model with only a constant.
func (m *model) surveyFit(survey Noisy) *fit {
	if survey.Vector == nil {
		survey = Noisy{Vector: make([]float64, m.passes[0].Released), Deviation: one}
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
	usual := max(outcome/min(max(exposure, doubt), 1), min(doubt, 0.5/float64(m.most)))
	// A patient who was followed for the longest time could expect many events, though each has at most one. Residuals need room for that.
	leastRoom := 1.0
	if m.mostExposure > 1 && !m.is060 {
		const overUsual, mostEvents = 3, 2000
		usual = min(usual, mostEvents/float64(m.most))
		leastRoom = max(1, overUsual*usual*float64(m.most))
	} else {
		usual = min(usual, 1-doubt)
	}
	start, variance, usualCurvature := m.start(usual)

	means, deviations, guessed := []float64{1}, []float64{1}, []int(nil)
	for _, t := range m.terms[1:] {
		mean := min(max(place(), 0), 1)
		spread := max(mean, doubt) * max(1-mean, doubt)
		if !t.isTest() {
			var isGuess bool
			if spread, isGuess = numberSpread(mean, float64(place()/4)-square(mean-0.5), math.Sqrt(noise)/patients, t.steps); isGuess {
				guessed = append(guessed, len(means))
			}
		}
		means, deviations = append(means, mean*float64(t.steps)), append(deviations, math.Sqrt(spread)*float64(t.steps))
	}

	if m.surveysSpread() { // at its least, since an outcome may fill very little of its range
		size := m.most * m.most
		squares := 0.5 + (place()-0.5)*one/float64(2*size*(one/2/size)) // whose weight was rounded
		variance = max(math.SmallestNonzeroFloat32, float64(squares/4)-square(outcome-0.5)-math.Sqrt(noise)/patients-square(m.grain))
	}

	// Where the last score's noise would be a small part of its sampling error, the bounds widen, and so weigh fewer patients down.
	const smallPart, tinyPart = 0.02, 0.001
	length, last, paying := m.usualLength(), m.passes[len(m.passes)-1], m.passes[scaledPass]
	if !m.is060 {
		last, paying = m.passes[closingPass], m.passes[closingPass]
	}
	lastNoise := square(length*max(1, leastRoom/float64(m.most))*survey.Deviation/m.passes[0].Bound) * m.passes[0].Share / last.Share
	widening := math.Sqrt(math.Sqrt(max(1, smallPart*patients*variance*min(max(exposure, doubt), 1)/lastNoise)))
	f := &fit{guessed: guessed, patients: estimate{value: sums[0], noise: noise}, score: make([]float64, len(m.terms)), noise: math.Inf(1)}
	const overMean = 3
	if f.forExposure = 1; !m.is060 {
		f.forExposure = int64(max(1, 1/(overMean*max(exposure, doubt))))
	}
	// That raises the curvature's noise faster than a higher cost lowers it, so they widen only while that noise is an ever smaller part too.
	deviation := survey.Deviation / m.passes[0].Bound * paying.Bound * math.Sqrt(m.passes[0].Share/paying.Share)
	curvature := patients * usualCurvature * min(max(exposure, doubt), 1)
	for widening = min(widening, mostLength); ; widening = max(1, 0.9*widening) {
		unit := m.widen(f, widening, leastRoom, usualCurvature)
		if reach := 2 * math.Sqrt(float64(len(m.terms))) * deviation / (offDiagonal * unit); !(widening > 1 && reach*square(f.length) > tinyPart*curvature/widening) {
			break
		}
	}
	// A rare test would make its patients' terms so long that they lost most of their weight, and with it their part of the score.
	const longestTest = 0.75
	for j, t := range m.terms {
		if j > 0 && t.isTest() && !m.is060 {
			deviations[j] = max(deviations[j], max(means[j], 1-means[j])*math.Sqrt(widening)/(longestTest*f.length))
		}
	}
	f.scaling, f.coefficients = m.scalingOf(means, deviations, f.length), make([]float64, len(m.terms))
	if m.is060 {
		f.weightParts = m.weightParts(f.scaling, means, f.length)
	}
	f.curvature.constant = float64(f.slopes[0]) / radius
	f.coefficients[0] = start * radius / float64(f.slopes[0])
	return f
}

// numberSpread returns the variance to scale a number by, for a range of 1. noise is the deviation of the mean's.
// A cost or a count may fill so little of its range that its variance is lost in the noise. Its mean's distance from the end still tells its scale.
func numberSpread(mean, variance, noise float64, steps int64) (spread float64, isGuess bool) {
	const usualMeans = 1.5
	doubt := noise * math.Sqrt(1.0/16+float64(4*square(mean-0.5)))
	if isGuess = variance < clearOfNoise*doubt; isGuess {
		variance = min(max(variance, doubt), square(usualMeans*(min(mean, 1-mean)+noise)))
	}
	return max(variance, square(leastDeviation/float64(steps))), isGuess
}

// The widest that a fit's length and room get.
const mostLength, mostRoom = 64, 8

// widen sets a fit's bounds to some times their least. It returns what a pass then releases for a curvature of 1.
func (m *model) widen(f *fit, widening, leastRoom, usualCurvature float64) (unit float64) {
	f.length, f.room = min(m.usualLength()*widening, mostLength), int64(leastRoom*min(widening, mostRoom))
	// A rare outcome's curvature is far below its bound, so it is magnified, and cut for the few patients who then pass that.
	const usualPartOfBound = 0.2
	mostMagnified := 4096.0
	if m.is060 {
		mostMagnified = 64
	}
	_, curvatureUnit := m.units(f.room)
	f.magnified = int64(min(max(usualPartOfBound*mostCurvature/(usualCurvature*curvatureUnit*square(min(widening, mostRoom))), 1), mostMagnified))
	return curvatureUnit * float64(f.magnified*f.forExposure) * radius * radius
}

// step moves the coefficients by one pass's score.
func (m *model) step(f *fit, pass Noisy, number int) {
	scoreWeight, c := float64(m.scoreWeights[number]), &f.curvature
	residualUnit, curvatureUnit := m.units(f.room)
	scoreUnit := scoreWeight * residualUnit * radius
	f.spread = m.spreadIn(f, pass, number)
	c.update(m.reading(f.scaling, pass, scoreWeight, curvatureUnit*float64(f.magnified*f.forExposure)), m.drift(f))
	if number == 0 {
		f.firstTotal, f.leastTotal = c.total, c.total
	}
	f.leastTotal = min(f.leastTotal, c.total)
	surprise, noise := make([]float64, len(m.terms)), square(pass.Deviation/scoreUnit)
	for j := range surprise {
		surprise[j] = pass.Vector[firstScore+j]/scoreUnit - f.score[j]
	}

	// This pass's score is averaged with the one that the earlier passes expect, unless it shows that those were wrong.
	terms := float64(len(surprise))
	seen := dot(surprise, surprise) / terms
	if f.isMoving = seen > (f.noise+noise)*(1+float64(3*math.Sqrt(2/terms))); f.isMoving {
		f.noise = seen - noise
	}
	part := 1 / (1 + noise/f.noise)
	if math.IsNaN(part) {
		part = 1
	}
	for j := range f.score {
		f.score[j] += float64(part * surprise[j])
	}

	// A step is short along an axis whose curvature is lost in the noise, or along which noise would throw it far, and leaves the rest to later ones.
	// The last is whole, or it would shrink every effect. That is the certificate's, except under release 0.6.0.
	const mostNoise = 0.2 // in the predictor, for each deviation of a term
	least, isLast := max(c.edge, c.reach, math.Sqrt(part*noise)/(mostNoise*f.length)), m.is060 && number == len(m.scoreWeights)-1
	if isLast {
		least = c.edge
	}
	step := c.inverse(f.score, least)
	isWhole := !f.shorten(step, surprise)
	m.restrain(f, step)
	for j, taken := range c.times(step) {
		if f.score[j] -= taken; !isWhole {
			f.score[j] = 0
		}
	}
	m.bend(f, step)
	for j := range step {
		f.coefficients[j] += step[j]
	}
	if isLast {
		c.decompose()
	}
	f.lastStep, f.stepBefore = step, f.lastStep
	f.noise, f.lastNoise = float64(part*noise)+float64((c.noise+square(c.drift))*dot(step, step)), noise
}

// restrain cuts a step to where the curvature could still be about what it is here.
// The numbers are cut together, since two that go together may need long steps which nearly cancel.
func (m *model) restrain(f *fit, step []float64) {
	const mostForNumbers = 1.5 // in the predictor's deviation
	mostForTest := 6.0         // in the predictor, before the step is bent
	if m.is060 {
		mostForTest = 2
	} else { // the constant made up for each whole step, so it must follow what is cut
		meanMove := f.meanOf(step)
		defer func() { step[0] += (meanMove - f.meanOf(step)) / f.curvature.constant }()
	}
	ofNumbers := make([]float64, len(step))
	for j, t := range m.terms {
		if step[j] = limit(step[j], math.MaxFloat32); !t.isTest() {
			ofNumbers[j] = step[j]
		} else if m.ratio != "" {
			step[j] = limit(step[j], mostForTest/max(min(float64(f.slopes[j])/radius, 4/f.length), 1/f.length))
		}
	}
	if spread := dot(ofNumbers, f.curvature.times(ofNumbers)) / f.curvature.total; m.ratio != "" && spread > mostForNumbers*mostForNumbers {
		for j, whole := range ofNumbers {
			if whole != 0 {
				step[j] = whole * mostForNumbers / math.Sqrt(spread)
			}
		}
	}
}

// meanOf returns that of the patients' predictors under some coefficients, as the curvature weighs them.
func (f *fit) meanOf(coefficients []float64) float64 {
	return float64(f.curvature.constant*coefficients[0]) + dot(f.curvature.means, coefficients[1:])
}

// bend allows for the curve of the mean, which Newton's step takes for a straight line. Noise can move a rare test's coefficient by 1 or more,
// so a straight step would leave it too high, and the curvature with it.
func (m *model) bend(f *fit, step []float64) {
	if m.ratio == "" {
		return
	}
	c, ofNumbers, stretches, usual := &f.curvature, slices.Clone(step), slices.Repeat([]float64{1}, len(step)-1), f.meanOf(f.coefficients)
	apart := c.centred(c.times(step))
	for j := 1; j < len(step); j++ {
		if !m.terms[j].isTest() {
			continue
		}
		slope, shift := float64(f.slopes[j])/radius, float64(float64(f.shifts[j])/radius)
		share, change, gap := min(max((c.means[j-1]+shift)/slope, 0), 1), float64(step[j]*slope), float64(f.coefficients[j]*slope)
		// The steps of other terms may move the two groups together again, as those of a text's other levels do.
		change = float64(change * max(0, limit(apart[j-1]/(max(c.entries[j-1][j-1], c.edge)*step[j]), 1)))
		with, withStretch := m.bent(usual+float64((1-share)*gap), (1-share)*change)
		without, withoutStretch := m.bent(usual-float64(share*gap), -share*change)
		step[0] += (without + float64(share*change) + (with-without-change)*shift/slope) / c.constant
		step[j], ofNumbers[j], stretches[j-1] = step[j]+(with-without-change)/slope, 0, math.Sqrt(withStretch*withoutStretch)
	}
	// A step in a number spreads the patients' predictors, which raises the mean of a rare outcome. The constant makes up for that.
	step[0] -= m.skewAt(usual) * c.spreadOf(ofNumbers) / 2 / c.constant
	m.narrow(f, ofNumbers)
	c.stretch(stretches)
}

// narrow allows for a step in the numbers of a logistic model. Its curvature comes from the patients whose chance is near a half,
// and the steeper the predictor is, the less they differ along it.
func (m *model) narrow(f *fit, ofNumbers []float64) {
	const wide = 0.2 // how much the bell of the curvature flattens, for each unit of the predictor's variance
	c, before, after := &f.curvature, slices.Clone(f.coefficients), slices.Clone(f.coefficients)
	for j, t := range m.terms {
		if after[j] += ofNumbers[j]; t.isTest() {
			before[j], after[j] = 0, 0
		}
	}
	spread := c.spreadOf(before)
	bell := (1 - square(m.skewAt(f.meanOf(f.coefficients)))) / 2 / (1 + float64(wide*spread))
	c.scaleAlong(after, 1/max(0.5, 1+float64(bell*(c.spreadOf(after)-spread))))
}

// bent returns the step from a predictor that moves the mean as far as a straight one was meant to, and what that multiplies the curvature by.
func (f *family) bent(predictor, straight float64) (step, stretch float64) {
	const least = 0.25 // part of the outcomes, or of their absences, that one step leaves
	chance := float64((1 - f.skewAt(predictor)) / 2)
	outcomes, absences := max(least, 1+float64((1-chance)*straight)), max(least, 1-float64(chance*straight))
	return portable.Log(outcomes / absences), outcomes * absences
}

// drift returns about how far the last step has moved an entry of the curvature, for a total of 1.
func (m *model) drift(f *fit) float64 {
	if m.ratio == "" || f.lastStep == nil {
		return 0
	}
	spread := f.curvature.spreadOf(f.lastStep)
	return 2 * (float64(math.Abs(m.skewAt(f.meanOf(f.coefficients)))*math.Sqrt(spread)) + float64(spread/2)) / (square(f.length) * float64(len(m.terms)))
}

// shorten cuts a step back if the last one went too far, since the true curvature is then greater that way. It reports whether it did.
func (f *fit) shorten(step, surprise []float64) bool {
	if !f.isMoving || f.lastStep == nil {
		return false
	}
	overshoot := -dot(surprise, f.lastStep) / dot(f.lastStep, f.curvature.times(f.lastStep))
	for j := 0; overshoot > 0 && j < len(step); j++ {
		step[j] += float64(square(overshoot) / (1 + overshoot) * f.lastStep[j])
	}
	return overshoot > 0
}

// freedom returns the patients less the terms.
func (f *fit) freedom() float64 { return f.patients.value - float64(len(f.slopes)) }

// isSteep reports whether a logistic model has nearly decided the outcome of half the patients.
func (f *fit) isSteep() bool { return 2*f.curvature.total < f.firstTotal }

// usualLength is the radius in deviations, if the noise matters. Few patients' terms are longer.
func (d design) usualLength() float64 { return 1.2 * math.Sqrt(float64(len(d.terms)+1)) }
