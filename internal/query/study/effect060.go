package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/syntax"
)

// effect060 releases, for each outcome in a patient's arm, weight·event, its square, and weight·time. It guesses at what imbalance is left.
type effect060 struct {
	*effect
	// logOdds is a score that takes the place of the model, or nil.
	logOdds *Input
	last    Pass
}

// The weights of the squares and of time are in tenths.
const squaresTenths, timeTenths, valuesOfOutcome = 3, 3, 3

func newEffect060(c *call) Method {
	e := effect060{effect: c.effect(), logOdds: c.optional(syntax.LogOdds)}
	e.last = Pass{Cells: 2, Released: 2 * valuesOfOutcome * len(e.outcomes), Share: 1}
	for _, outcome := range e.outcomes {
		e.last.Sizes = append(e.last.Sizes, matchUnit+1, matchUnit+1, uint32(matchUnit*outcome.until+1))
	}
	e.last.Bound = one * math.Sqrt(float64(len(e.outcomes))*(100+squaresTenths*squaresTenths+timeTenths*timeTenths)/100)
	if e.logOdds == nil {
		e.model, e.last.Share = newModel(c.design(), logisticOf(e.treatment), 1-outcomesShare, passShares060), outcomesShare
	}
	return e
}

func (e effect060) Accuracy() Accuracy { return accuracyOfEffect(one) }

func (e effect060) Passes() []Pass {
	if e.model == nil {
		return []Pass{e.last}
	}
	return append(slices.Clip(e.model.passes), e.last)
}

// weights returns those of an outcome's values.
func (o followUp) weights() [valuesOfOutcome]int64 {
	return [...]int64{one / matchUnit, one / matchUnit * squaresTenths / 10, one / matchUnit * timeTenths / (10 * o.until)}
}

// givenScore returns a patient's logOdds as a predictor.
func (e effect060) givenScore() *cohort.Expr {
	const finestScale, most = 1_000_000, 1 << 10
	coarser := max(1, e.logOdds.Scale/finestScale)
	scale := e.logOdds.Scale / coarser
	return over(times(clamp(over(e.logOdds.value, coarser), -most*scale, most*scale), number(linkUnit)), scale)
}

func (e effect060) Row(earlier []Noisy) Row {
	if e.model != nil && len(earlier) < len(e.model.passes) {
		return e.model.Row(earlier)
	}
	var predictor, isKnown *cohort.Expr
	s := &steps{width: e.inputs}
	if e.model != nil {
		s, _, _, predictor = e.model.predicted(e.model.fitTo(earlier))
		isKnown = isGiven(e.model.cell())
	} else {
		predictor, isKnown = e.givenScore(), isGiven(e.logOdds.value)
	}
	weight := e.matchingWeight(predictor, s)

	row := Row{Steps: s.list, Cell: choose(isKnown, e.treatment.value, null)}
	for _, o := range e.outcomes {
		counts := apply(cohort.And, o.isKnown(), o.hasEvent())
		row.Values = append(row.Values, choose(counts, weight, number(0)), choose(counts, nearest(times(weight, weight), matchUnit), number(0)),
			choose(o.isKnown(), times(weight, clamp(o.time.value, 0, o.until)), number(0)))
	}
	row.Weigh = func(add func(released, total int, weight int64)) {
		for arm := range e.last.Cells {
			for value := range e.last.Sizes {
				add(arm*len(e.last.Sizes)+value, e.last.Total(arm, value), e.outcomes[value/valuesOfOutcome].weights()[value%valuesOfOutcome])
			}
		}
	}
	return row
}

// usualRiskSpread is the deviation of an outcome's log hazard among the patients, as far as it follows from their covariates.
// Noise leaves those a little out of balance, and this says how far that moves a ratio. It is that of a strong risk score.
const usualRiskSpread = 0.8

// imbalanceOf returns the variance that a fit's errors give the logarithm of a ratio.
func (e effect060) imbalanceOf(f *fit) float64 {
	rounding := e.model.lostByRounding(f)
	variance := float64((f.noise + dot(rounding, rounding)) * square(f.length/f.curvature.total))
	return (variance + float64(square(f.partLeft())*f.curvature.spreadOf(f.lastStep))) * square(usualRiskSpread)
}

func (e effect060) Result(passes []Noisy) (table Table) {
	const per = 1000
	last, imbalance, isUnadjusted := passes[len(passes)-1], 0.0, false
	if e.model != nil {
		f := e.model.fitTo(passes[:len(passes)-1])
		trust := e.model.trustIn(f)
		imbalance, isUnadjusted, table.Notes = e.imbalanceOf(f), trust.isNone, trust.notes
	}
	var tally noiseTally
	for i, o := range e.outcomes {
		row, arms := []Cell{text(o.event.Name)}, make([]incidence, e.last.Cells)
		if isUnadjusted {
			table.Rows = append(table.Rows, append(row, unknown, unknown, unknown))
			continue
		}
		for arm := range arms {
			arms[arm] = o.weightedIncidence(last.Vector[arm*len(e.last.Sizes)+i*valuesOfOutcome:], last.Deviation)
			arms[arm].quadratic += float64(imbalance / 4) // each arm has half of the ratio's error
			row = append(row, arms[arm].cell(per))
			arms[arm].quadratic += float64(imbalance / 4) // which are opposite
		}
		table.Rows = append(table.Rows, append(row, ratioOf(arms[1], arms[0])))
		tally.add(arms[1].estimate())
	}
	table.Notes = append(table.Notes, tally.notes("rate_ratio")...)
	return table
}

func (o followUp) weightedIncidence(released []float64, deviation float64) incidence {
	var totals [valuesOfOutcome]estimate
	for i, weight := range o.weights() {
		unit := float64(weight) * matchUnit
		if i == valuesOfOutcome-1 {
			unit *= daysInYear
		}
		totals[i] = estimate{value: released[i] / unit, noise: square(deviation / unit)}
	}
	events, squares := totals[0], totals[1]
	// The events' mean weight starts from a usual one, which counts for as much as the noise does.
	const usualWeight, doubt = 0.8, 0.15
	usual := squares.noise / square(doubt)
	meanWeight := (float64(squares.value*events.value) + float64(usualWeight*usual)) / max(square(events.value)+usual, math.SmallestNonzeroFloat32)
	i := incidence060(events, totals[2])
	if meanWeight > 0 {
		i.linear *= min(1, meanWeight)
	}
	return i
}
