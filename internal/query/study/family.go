package study

import (
	"math"

	"ration/internal/cohort"
	"ration/internal/portable"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// The greatest sizes of a patient's residual and curvature, as integers.
const mostResidual, mostCurvature = 1 << 19, 1 << 16

// A family says how a model's outcome follows from its linear predictor.
type family struct {
	// outcome is from 0 to most. exposure, from 0 to mostExposure, multiplies its mean.
	outcome, exposure  *cohort.Expr
	most, mostExposure int64
	isKnown            *cohort.Expr

	// start takes the mean of the outcome over most, at the full exposure. It returns the predictor, the variance of that quotient, and the curvature.
	start func(mean float64) (predictor, variance, curvature float64)
	// skewAt returns the slope of the curvature's logarithm.
	skewAt func(predictor float64) float64
	// fit returns a patient's residual and its curvature, which is the slope of the mean in the predictor.
	// A residual may reach room times the outcome's range, or for a count the greater of the two. units returns the integers that stand for 1 in each, before the curvature is magnified.
	// If that would then pass its bound at the full exposure, both are scaled down alike. That follows from the covariates alone, so it biases nothing.
	fit   func(predictor *cohort.Expr, room, magnified int64, s *steps) (residual, curvature *cohort.Expr)
	units func(room int64) (residual, curvature float64)

	// The result's coefficient is that of the predictor times scale, and its intercept also has offset.
	scale, offset float64
	// grain is the step in which a linear model's outcome is read, in the predictor's units, or 0 if none is rounded.
	grain float64
	// ratio names the column with a coefficient's exponential. A linear model has none.
	ratio string
}

func logistic(x float64) float64 { return 1 / (1 + portable.Exp(-x)) }

func newLogistic(c *call) *family {
	return logisticOf(c.required("outcome", "true or false for each patient").mustBeTest())
}

func logisticOf(outcome *Input) *family {
	return &family{
		outcome: outcome.value, exposure: number(1), most: 1, mostExposure: 1, isKnown: isGiven(outcome.value), scale: 1, ratio: "odds_ratio",
		start: func(mean float64) (float64, float64, float64) {
			return portable.Log(mean / (1 - mean)), mean * (1 - mean), mean * (1 - mean)
		},
		skewAt: func(x float64) float64 { return logistic(-x) - logistic(x) },
		units:  func(int64) (float64, float64) { return mostResidual, 4 * mostCurvature },
		fit: func(predictor *cohort.Expr, _, magnified int64, s *steps) (*cohort.Expr, *cohort.Expr) {
			l := lookupOf(predictor, s)
			curvature := func(x float64) float64 { return 4 * float64(magnified) * logistic(x) * logistic(-x) }
			scale := func(x float64) float64 { return mostResidual / max(1, curvature(x)) }
			return apply(cohort.Subtract, choose(outcome.value, l.of(scale), number(0)), l.of(func(x float64) float64 { return scale(x) * logistic(x) })),
				l.of(func(x float64) float64 { return mostCurvature * min(1, curvature(x)) })
		},
	}
}

func newPoisson(c *call) *family {
	const mostCount = 1000
	outcome := c.required("outcome", "each patient's number of events, or true for one")
	if !outcome.Type.IsNumber() && outcome.Type != expr.Boolean || outcome.Scale != 1 {
		syntax.Refuse(syntax.WrongType, outcome.Offset, "outcome must be a whole number of events, or true or false")
	} else if outcome.High > mostCount {
		syntax.Refuse(syntax.NeedsBound, outcome.Offset, "one patient could have over %d events: cap them, as in LEAST(visits, 20)", mostCount)
	}
	f := &family{outcome: outcome.value, exposure: number(1), most: max(1, outcome.High), mostExposure: 1, scale: 1, ratio: "rate_ratio"}
	f.isKnown = apply(cohort.AtMost, number(0), outcome.value)
	if time := c.optional("time"); time != nil {
		followed := c.followUpOf(time, outcome)
		if followed.until < time.High && outcome.Type != expr.Boolean {
			syntax.Refuse(syntax.Unsupported, time.Offset, "a count of events can't be cut at until: leave that out, and bound both the time and the count in the cohort")
		} else if outcome.Type == expr.Boolean {
			f.outcome = followed.hasEvent()
		}
		f.exposure, f.mostExposure = clamp(time.value, 0, followed.until), followed.until
		isFollowed := apply(cohort.AtMost, number(0), time.value) // an event on day 0 counts, though it adds no time
		if c.is060 {
			isFollowed = apply(cohort.Less, number(0), time.value)
		}
		f.isKnown, f.offset = apply(cohort.And, f.isKnown, isFollowed), portable.Log(daysInYear/float64(followed.until))
	}
	f.start = func(mean float64) (float64, float64, float64) {
		return portable.Log(mean * float64(f.most)), mean / float64(f.most), mean * float64(f.most)
	}
	f.skewAt = func(float64) float64 { return 1 }
	f.units = func(room int64) (float64, float64) {
		unit := float64(mostResidual / max(room, f.most))
		return unit, unit * mostCurvature / mostResidual
	}
	f.fit = func(predictor *cohort.Expr, room, magnified int64, s *steps) (*cohort.Expr, *cohort.Expr) {
		l := lookupOf(predictor, s)
		unit, _ := f.units(room)
		scale := func(x float64) float64 { return min(unit, mostResidual/float64(magnified)*portable.Exp(-x)) }
		mean := s.let(nearest(times(f.exposure, l.of(func(x float64) float64 { return scale(x) * portable.Exp(x) })), f.mostExposure))[0]
		return apply(cohort.Subtract, times(f.outcome, l.of(scale)), mean), nearest(times(mean, number(magnified)), mostResidual/mostCurvature)
	}
	return f
}

// newLinear's predictor is in units of the outcome's range.
func newLinear(c *call) *family {
	outcome := c.required("outcome", "a number for each patient")
	if !outcome.Type.IsNumber() {
		syntax.Refuse(syntax.WrongType, outcome.Offset, "outcome must be a number: if it is true or false, use logistic_regression")
	}
	r := rulerOf(outcome, mostSteps)
	perStep, grain := linkUnit/r.steps, 0.0
	if r.step > 1 {
		grain = 1 / float64(r.steps)
	}
	return &family{
		grain:   grain,
		outcome: r.count(outcome), exposure: number(1), most: r.steps, mostExposure: 1, isKnown: isGiven(outcome.value),
		scale: float64(r.step) / float64(outcome.Scale) * linkUnit / float64(perStep), offset: float64(outcome.Low) / float64(outcome.Scale),
		start:  func(mean float64) (float64, float64, float64) { return mean, mean * (1 - mean) / 16, 1 }, // as if its deviation were a quarter of the most
		skewAt: func(float64) float64 { return 0 },
		units:  func(room int64) (float64, float64) { return mostResidual / float64(room), mostCurvature },
		fit: func(predictor *cohort.Expr, room, _ int64, _ *steps) (*cohort.Expr, *cohort.Expr) {
			return over(apply(cohort.Subtract, times(r.count(outcome), number(perStep)), predictor), room*linkUnit/mostResidual), number(mostCurvature)
		},
	}
}

// ratioCell returns the cell of a number's exponential.
func ratioCell(c Cell) Cell {
	if c.Value.IsNull() {
		return c
	}
	const most = 60
	exp := func(x float64) float64 {
		if x > most {
			return math.Inf(1)
		}
		if math.IsInf(x, -1) {
			return 0
		}
		return portable.Exp(max(x, -most))
	}
	return between(exp(c.Value.Float()), exp(c.Low), exp(c.High))
}
