package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

const (
	// mostTerms bounds a model's terms. Each pass adds up every pair of them.
	mostTerms = 64
	// mostTermSteps keeps a weight times a number within a column.
	mostTermSteps = 2047
)

// A term is one column of a model: the constant, a test, a level of a text, or a number. Its value is from 0 to steps.
type term struct {
	name  string
	level expr.Value // Null unless it is a text's
	value *cohort.Expr
	steps int64
	// The covariate is low + step·value, in its own units.
	low, step float64
	// isRounded says that a step has several of the covariate's values.
	isRounded bool
}

func (t term) isTest() bool { return t.steps == 1 }

// A termRun is the terms of one text.
type termRun struct{ first, count int }

// A design is a model's terms. The first is the constant, whose value is 1.
type design struct {
	terms []term
	// texts has those with several terms. Release 0.6.0 made no use of them.
	texts []termRun
	// isComplete is a test that the patient has no NULL among the covariates.
	isComplete *cohort.Expr
	inputs     int
	is060      bool
}

func (c *call) design() design {
	d := design{terms: []term{{name: "intercept", level: expr.Null, value: number(1), steps: 1}}, inputs: len(c.inputs), is060: c.is060}
	given := []*cohort.Expr{number(1)}
	for _, in := range c.covariates() {
		if !in.isCategory() {
			r := rulerOf(&in, mostTermSteps)
			d.terms = append(d.terms, term{in.Name, expr.Null, clamp(r.count(&in), 0, r.steps), r.steps, float64(in.Low) / float64(in.Scale), float64(r.step) / float64(in.Scale), r.step > 1})
			given = append(given, isGiven(in.value))
			continue
		}
		in.ShowsNull = false
		l := levelsOf(&in)
		if count := len(l.texts()) - 1; count > 1 && !d.is060 {
			d.texts = append(d.texts, termRun{len(d.terms), count})
		}
		for i, level := range l.texts()[1:] {
			d.terms = append(d.terms, term{in.Name, level, apply(cohort.Same, l.index, number(int64(1+i))), 1, 0, 1, false})
		}
		given = append(given, isGiven(l.index))
	}
	if len(d.terms) > mostTerms {
		syntax.Refuse(syntax.TooLarge, c.Offset, "this model has %d terms, and may have %d: take fewer covariates, or fewer of their values", len(d.terms), mostTerms)
	}
	d.isComplete = apply(cohort.And, given...)
	return d
}

// A scaling centres the terms, and gives each about the same spread. A patient's scaled terms are slope·value − shift, which are integers.
// It is chosen so that most patients' have a length of at most radius.
type scaling struct{ slopes, shifts []int64 }

const radius = 1 << 18

// scalingOf takes each term's mean and deviation, in steps, and the length in deviations that is to become the radius.
func (d design) scalingOf(means, deviations []float64, length float64) scaling {
	s := scaling{[]int64{int64(radius / length)}, []int64{0}}
	for j := 1; j < len(d.terms); j++ {
		slope, shift := scaleOf(means[j], deviations[j], length)
		s.slopes, s.shifts = append(s.slopes, slope), append(s.shifts, shift)
	}
	return s
}

func scaleOf(mean, deviation, length float64) (slope, shift int64) {
	whole := max(1, math.Round(radius/(length*deviation)))
	return int64(whole), int64(math.Round(whole * mean))
}

// wholeWeight is the weight of a patient whose scaled terms are within the radius.
const wholeWeight = 256

// weight returns a patient's, from their terms' values. Times the squared length of their scaled terms, it is at most wholeWeight·radius².
// It follows from the covariates alone, so it biases no model that is right.
func (d design) weight(s scaling, values []*cohort.Expr) *cohort.Expr {
	const unit = 256 // in which each term is rounded up
	up := func(x int64) int64 { return (max(x, -x) + unit - 1) / unit }
	var squares []*cohort.Expr
	for j, t := range d.terms {
		if with, without := up(s.slopes[j]-s.shifts[j]), up(s.shifts[j]); t.isTest() {
			squares = append(squares, choose(values[j], number(with*with), number(without*without)))
			continue
		}
		scaled := plus(times(values[j], number(s.slopes[j])), number(-s.shifts[j]))
		size := over(plus(apply(cohort.Greatest, scaled, times(scaled, number(-1))), number(unit-1)), unit)
		squares = append(squares, times(size, size))
	}
	const most = radius / unit * radius / unit
	return apply(cohort.Divide, number(wholeWeight*most), apply(cohort.Greatest, sum(squares), number(most)))
}

// raw returns coefficients of the terms' values, given those of the scaled terms in units of the radius.
func (s scaling) raw(coefficients []float64) []float64 {
	raw := make([]float64, len(coefficients))
	for j := range raw {
		raw[j] = dot(s.rawOf(j), coefficients)
	}
	return raw
}

// rawOf returns the combination of scaled coefficients that is one term's raw one.
func (s scaling) rawOf(term int) []float64 {
	combination := make([]float64, len(s.slopes))
	combination[term] = float64(s.slopes[term]) / radius
	for j := 1; term == 0 && j < len(s.slopes); j++ {
		combination[j] = -float64(s.shifts[j]) / radius
	}
	return combination
}

// linkUnit is 1 in a patient's linear predictor.
const linkUnit = 1 << 26

// predictor returns a patient's sum of raw coefficients times values.
func (d design) predictor(raw []float64, values []*cohort.Expr) *cohort.Expr {
	const most = 1 << 12
	parts := slices.Clone(values)
	for j, t := range d.terms {
		coefficient := number(int64(math.Round(limit(raw[j], most) * linkUnit)))
		if parts[j] = times(values[j], coefficient); t.isTest() {
			parts[j] = choose(values[j], coefficient, number(0))
		}
	}
	return sum(parts)
}

// limit cuts a number to a size, and takes NaN to 0.
func limit(x, most float64) float64 {
	if math.IsNaN(x) {
		return 0
	}
	return min(max(x, -most), most)
}

// A lookup evaluates smooth functions of a predictor, from −14 to 10, by straight lines between points an eighth apart.
type lookup struct{ segment, fraction *cohort.Expr }

const (
	segmentsInOne, firstSegment, lastSegment = 8, -112, 79
	fractionUnit                             = 1 << 10
)

func lookupOf(predictor *cohort.Expr, s *steps) lookup {
	fine := apply(cohort.FloorDivide, predictor, number(linkUnit/segmentsInOne/fractionUnit))
	fine = s.let(plus(clamp(fine, firstSegment*fractionUnit, (lastSegment+1)*fractionUnit-1), number(-firstSegment*fractionUnit)))[0]
	parts := s.let(over(fine, fractionUnit), apply(cohort.Remainder, fine, number(fractionUnit)))
	return lookup{parts[0], parts[1]}
}

// of returns a function's value, which lies between two that the function has, as integers.
func (l lookup) of(f func(predictor float64) float64) *cohort.Expr {
	starts, rises := &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{l.segment}}, &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{l.segment}}
	at := func(segment int64) int64 { return int64(math.Round(f(float64(firstSegment+segment) / segmentsInOne))) }
	for segment := range int64(lastSegment - firstSegment + 1) {
		starts.Spans = append(starts.Spans, cohort.Span{First: segment, Last: segment, Value: at(segment)})
		rises.Spans = append(rises.Spans, cohort.Span{First: segment, Last: segment, Value: at(segment+1) - at(segment)})
	}
	return plus(starts, over(times(rises, l.fraction), fractionUnit))
}
