package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
)

// An effect's weights come from a score that has errors, which leave the arms out of balance. This file measures how far that can move a rate.
//
// A pass releases the slope of each outcome's weighted events and time in each coefficient. A weight below 1 is the exponential of
// the predictor, so its slope is weight·z, and any other's is 0. z is shortened to the radius if it is longer, which bounds the patient's vector.

const (
	// slopeUnit is an amount of 1. Times a term's value it fits a column.
	slopeUnit = 1 << 19
	// The most that a patient adds to the slopes of events and of time, in wholes.
	eventSlopePart, timeSlopePart = 0.45, 0.15
)

// slopeWeights turn an amount times a scaled term into a coordinate.
var slopeWeights = [...]int64{int64(math.Floor(eventSlopePart * whole / slopeUnit / radius)), int64(math.Floor(timeSlopePart * whole / slopeUnit / radius))}

// slopeColumns returns a model's tests, and the terms that are multiplied in, of which the constant is the first.
func (m *model) slopeColumns() (tests, numbers []int) {
	for j, t := range m.terms {
		if j > 0 && t.isTest() {
			tests = append(tests, j)
		} else {
			numbers = append(numbers, j)
		}
	}
	return tests, numbers
}

// layOutBalance adds its totals to a pass: the tests, each amount times each number, and each amount's partial sum for each test.
// It returns its coordinates in one arm, and their squared bound in wholes.
func (e *effect) layOutBalance(pass *Pass, outcomes int) (released int, squaredBound float64) {
	tests, numbers := e.model.slopeColumns()
	firstTest, amounts := len(pass.Sizes), outcomes*len(slopeWeights)
	pass.Sizes = append(pass.Sizes, slices.Repeat([]uint32{2}, len(tests))...)
	for range amounts {
		for i := range tests {
			pass.Partial = append(pass.Partial, PartialSum{len(pass.Sizes), []int{firstTest + i}})
		}
		for _, j := range numbers {
			pass.Sizes = append(pass.Sizes, uint32(slopeUnit*e.model.terms[j].steps+1))
		}
	}
	return amounts * len(e.model.terms), float64(float64(outcomes) * (eventSlopePart*eventSlopePart + timeSlopePart*timeSlopePart))
}

// A balance is a patient's matching weight, and their values in the totals of layOutBalance.
type balance struct {
	steps  *steps
	weight *cohort.Expr
	values []*cohort.Expr
	// weigh is that of Row, but counts from the balance's first coordinate and value.
	weigh func(add func(released, value int, weight int64))
}

func (e *effect) balanceOf(earlier []Noisy, batch []followUp) balance {
	m, f := e.model, e.model.fitTo(earlier)
	if earlier[closingPass].Vector != nil {
		for j, step := range m.certify(earlier).bent {
			f.coefficients[j] += step
		}
	}
	s, values, ownWeight, predictor := m.predicted(f)
	b := balance{steps: s, weight: e.matchingWeight(predictor, s)}
	// ownWeight times the squared length of z is at most the squared radius, so its root, rounded down, shortens z enough.
	root := &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{clamp(ownWeight, 0, wholeWeight)}}
	for weight := range int64(wholeWeight + 1) {
		root.Spans = append(root.Spans, cohort.Span{First: weight, Last: weight, Value: int64(math.Sqrt(float64(weight * wholeWeight)))})
	}
	isSloping := apply(cohort.Less, b.weight, number(matchUnit))
	slope := s.let(choose(isSloping, over(times(b.weight, root), matchUnit*wholeWeight/slopeUnit), number(0)))[0]
	tests, numbers := m.slopeColumns()
	for _, j := range tests {
		b.values = append(b.values, values[j])
	}
	for _, o := range batch {
		for _, amount := range s.let(choose(o.hasEvent(), slope, number(0)), nearest(times(slope, clamp(o.time.value, 0, o.until)), o.until)) {
			for _, j := range numbers {
				b.values = append(b.values, times(amount, values[j]))
			}
		}
	}
	b.weigh = func(add func(released, value int, weight int64)) {
		for amount := range len(batch) * len(slopeWeights) {
			weight, plain := slopeWeights[amount%len(slopeWeights)], len(tests)+amount*len(numbers)
			for j := range m.terms {
				value := plain + slices.Index(numbers, j)
				if i := slices.Index(tests, j); i >= 0 {
					value = len(b.values) + amount*len(tests) + i
				}
				add(amount*len(m.terms)+j, value, weight*f.slopes[j])
				add(amount*len(m.terms)+j, plain, -weight*f.shifts[j])
			}
		}
	}
	return b
}

// scoreErrors are the variances that a score's errors give the logarithms of an outcome's rates, and of their ratio.
type scoreErrors struct {
	ofArms  [arms]float64
	ofRatio float64
}

// A slope is that of a rate's logarithm in the scaled coefficients. noise is the variance of each of its coordinates.
type slope struct {
	vector []float64
	noise  float64
	// ofEvent is the most that one event moves that logarithm.
	ofEvent float64
}

func (e *effect) errorsOfFit(cert *certificate, o followUp, rates [arms]incidence, released [arms][]float64, outcome int, deviation float64) (errors scoreErrors) {
	terms := len(e.model.terms)
	ofRatio, others := slope{vector: make([]float64, terms)}, 0.0
	for arm, rate := range rates {
		if math.IsNaN(rate.rate) {
			continue
		}
		events := max(rate.events.value, math.Sqrt(rate.events.noise), 1)
		byEvent := 1 / (float64(slopeWeights[0]) * slopeUnit * radius * events)
		byTime := max(rate.rate, 0) * float64(o.until) / daysInYear / (float64(slopeWeights[1]) * slopeUnit * radius * events)
		own, sums := slope{make([]float64, terms), float64((square(byEvent) + square(byTime)) * square(deviation)), 1 / events}, released[arm][outcome*len(slopeWeights)*terms:]
		for j := range terms {
			own.vector[j] = float64(byEvent*sums[j]) - float64(byTime*sums[terms+j])
			ofRatio.vector[j] += own.vector[j] // the arms' weights move in opposite ways
		}
		relative := (events + rate.events.noise) / square(events)
		errors.ofArms[arm] = e.model.varianceOf(cert, own, relative, true)
		ofRatio.noise, ofRatio.ofEvent, others = ofRatio.noise+own.noise, max(ofRatio.ofEvent, own.ofEvent), others+relative
	}
	// The score's sampling error is left out of the ratio's, which it can only lessen, since the fit balances the very patients at hand.
	errors.ofRatio = e.model.varianceOf(cert, ofRatio, others, false)
	return errors
}

// varianceOf returns that of a quantity with some slope in the coefficients, at its upper limit. others is the rest of that quantity's variance.
func (m *model) varianceOf(cert *certificate, s slope, others float64, withSampling bool) float64 {
	c := &cert.curvature
	var sum, doubt, steepest float64
	// add takes an independent error of some variance, the slope's part along it, and the squared number of patients that it leaves out of balance.
	// If those are few, the slope is lost in the noise. They are then all taken to have the event.
	add := func(variance, part, patients float64) {
		steepest = max(steepest, variance)
		if most := float64(patients * square(s.ofEvent)); most < variance*s.noise {
			sum += most
			return
		}
		sum += float64(variance * (square(part) - s.noise))
		doubt += float64(square(variance) * s.noise * (float64(2*s.noise) + float64(4*max(0, square(part)-s.noise))))
	}
	constant, sampling := make([]float64, len(s.vector)), 0.0
	constant[0] = 1
	if withSampling {
		sampling = 1
	}
	add(cert.noiseAlong(constant)/square(square(c.constant)*c.total)+sampling/(square(c.constant)*c.total), s.vector[0], math.Inf(1))
	centred, rounding := c.centred(s.vector), c.centred(m.lostByRounding(cert.fit))
	for _, a := range c.axes {
		value, noise := max(a.value, c.edge*a.doubt), cert.noiseOn(a)
		variance := (noise + square(dot(a.direction, rounding))) / square(value)
		if !c.mayBeFlat(a) {
			variance += sampling / value
		}
		// An axis that noise hides has few patients, however large the noise of its score is.
		const patientsInCurvature, hiddenPart = 4, 0.125
		add(variance, dot(a.direction, centred), min(variance*square(value), square(patientsInCurvature*max(a.value, 0))+float64(hiddenPart*noise)))
	}
	// A long step is not straight, and may have left up to its whole length to go.
	for j, t := range cert.terms {
		reach := t.decay * (math.Abs(dot(t.combination, cert.straight)) + math.Sqrt(cert.noiseAlong(t.moved)))
		if left := min(square(reach)/2, 1) / (t.decay * t.combination[1+j]); !t.isFlat {
			add(square(left), centred[j], square(left*c.entries[j][j]))
		}
	}
	for _, e := range cert.joint { // its whole length is the interval's reach, which is two deviations
		add(e.variance/4, dot(e.direction, centred), e.patients)
	}
	if short, patients := cert.shortfall(); dot(short, short) > 0 {
		add(dot(short, short), dot(short, centred)/math.Sqrt(dot(short, short)), square(patients))
	}
	// No slope is longer than the radius, whatever the noise says.
	return min(upperLimit(sum, math.Sqrt(doubt), others), 2*steepest)
}

// shortfall returns the one error that all rare terms share, in the scaled coefficients but the constant, and the patients whom it leaves out of balance.
//
// Noise makes every such term adjust too little, so their errors add up and don't cancel. A weight is an exponential, whose mean rises by half of its
// exponent's variance. And no step trusts a curvature below the edge, so it leaves a part of the score. One term hides that part, but their sum shows it.
func (cert *certificate) shortfall() (short []float64, patients float64) {
	const mostShort = 3 // in the predictor
	c := &cert.curvature
	var curvature, fourthPowers, left float64
	for j, t := range cert.terms {
		value, variance := dot(t.combination, cert.coefficients)+dot(t.combination, cert.bent), cert.noiseAlong(t.moved)
		sign := limit(value/math.Sqrt(square(value)+variance), 1) // as far as it is known
		short = append(short, sign*min(square(t.decay)*variance/2, 1)/(t.decay*t.combination[1+j]))
		curvature, fourthPowers = curvature+float64(square(short[j])*c.entries[j][j]), fourthPowers+square(square(short[j]))
	}
	score := c.centred(cert.score)
	for _, a := range c.axes {
		left += float64(max(0, 1-a.value/(c.edge*a.doubt)) * dot(a.direction, score) * dot(a.direction, short))
	}
	// The step that is left counts for half, since an interval reaches two deviations.
	further := 1 + max(0, left)/(2*max(curvature, math.Sqrt(2*c.noise*fourthPowers)))
	for j, t := range cert.terms {
		short[j] = limit(short[j]*further, mostShort/(t.decay*t.combination[1+j]))
		patients += float64(math.Abs(short[j]) * c.entries[j][j])
	}
	return short, max(patients, 0)
}
