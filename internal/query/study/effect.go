package study

import (
	"math"
	"slices"
	"strconv"

	"ration/internal/cohort"
	"ration/internal/portable"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// effect compares the rates of some outcomes under a treatment and without it, among patients who are weighted to be alike.
//
// A logistic model gives each patient's chance e of the treatment. Their matching weight is the lesser of e and 1 − e, over the chance of
// the arm that they are in, and so at most 1. In a last pass a patient's vector has, for each outcome in their arm, weight·event, its square, and weight·time.
type effect struct {
	// model is nil if the call has the logOdds of an earlier one.
	model              *model
	treatment, logOdds *Input
	outcomes           []followUp
	last               Pass
	inputs             int
}

const (
	mostOutcomes = 20
	// matchUnit is a weight of 1.
	matchUnit = 1 << 14
	// The squares only give the sampling error, so they need less of the cost. Their weight, and that of time, are in tenths.
	squaresTenths, timeTenths = 3, 3
	valuesOfOutcome           = 3
	// outcomesShare is the last pass's.
	outcomesShare = 0.5
)

func newEffect(c *call) Method {
	e := &effect{treatment: c.required("treatment", "true for the patients who were treated").mustBeTest()}
	days, events := c.list("time"), c.list("event")
	if days == nil || events == nil {
		c.followUp()
	} else if len(days) != 1 && len(days) != len(events) || len(events) > mostOutcomes {
		syntax.Refuse(syntax.WrongType, days[0].Offset, "give up to %d events, and one time for all or one for each", mostOutcomes)
	}
	e.last = Pass{Cells: 2, Released: 2 * valuesOfOutcome * len(events), Share: outcomesShare}
	for i := range events {
		if events[i].Name == unnamed {
			events[i].Name = "event " + strconv.Itoa(1+i)
		}
		outcome := c.followUpOf(&days[min(i, len(days)-1)], events[i].mustBeTest())
		e.outcomes, e.last.Sizes = append(e.outcomes, outcome), append(e.last.Sizes, matchUnit+1, matchUnit+1, uint32(matchUnit*outcome.until+1))
	}
	e.last.Bound = one * math.Sqrt(float64(len(events))*(100+squaresTenths*squaresTenths+timeTenths*timeTenths)/100)
	switch e.logOdds, e.inputs = c.optional(syntax.LogOdds), len(c.inputs); {
	case e.logOdds == nil:
		e.model = newModel(c.design(), logisticOf(e.treatment), 1-outcomesShare)
	case !e.logOdds.Type.IsNumber() || len(c.covariates()) > 0:
		syntax.Refuse(syntax.WrongType, e.logOdds.Offset, "log_odds takes the place of covariates, and is a number, such as -1.9 + 0.031 * age + 0.42 * diabetes::int")
	default:
		e.last.Share = 1
	}
	return e
}

func (e *effect) Passes() []Pass {
	if e.model == nil {
		return []Pass{e.last}
	}
	return append(slices.Clip(e.model.passes), e.last)
}

func (e *effect) MostRows() int { return len(e.outcomes) }

// scored returns the steps that compute a patient's log odds of the treatment, and a test that those are known.
func (e *effect) scored(earlier []Noisy) (s *steps, predictor, isKnown *cohort.Expr) {
	if e.model != nil {
		s, _, _, predictor = e.model.predicted(e.model.fitTo(earlier))
		return s, predictor, isGiven(e.model.cell())
	}
	const finestScale, most = 1_000_000, 1 << 10
	coarser := max(1, e.logOdds.Scale/finestScale)
	scale := e.logOdds.Scale / coarser
	return &steps{width: e.inputs}, over(times(clamp(over(e.logOdds.value, coarser), -most*scale, most*scale), number(linkUnit)), scale), isGiven(e.logOdds.value)
}

func (e *effect) Accuracy() Accuracy {
	const usualWeight, usualSquare = 0.7, 0.6
	return Accuracy{"rate_ratio", 2 / (usualRisk * usualWeight * one), math.Sqrt(2*usualSquare/usualRisk) / usualWeight, "it is near 1, and a tenth have the outcome"}
}

// weights returns those of an outcome's values.
func (o followUp) weights() [valuesOfOutcome]int64 {
	return [...]int64{one / matchUnit, one / matchUnit * squaresTenths / 10, one / matchUnit * timeTenths / (10 * o.until)}
}

func (e *effect) Row(earlier []Noisy) Row {
	if e.model != nil && len(earlier) < len(e.model.passes) {
		return e.model.Row(earlier)
	}
	s, predictor, isKnown := e.scored(earlier)
	againstArm := choose(e.treatment.value, times(predictor, number(-1)), predictor)
	matching := lookupOf(againstArm, s).of(func(x float64) float64 { return matchUnit * min(1, portable.Exp(x)) })
	weight := s.let(clamp(matching, 0, matchUnit))[0]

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

func (e *effect) Columns() []Column {
	name := Column{Name: "outcome", Type: expr.Text}
	for _, o := range e.outcomes {
		name.Width = max(name.Width, expr.TextWidth(o.event.Name))
	}
	return []Column{name, estimated("untreated_rate"), estimated("treated_rate"), estimated("rate_ratio")}
}

// usualRiskSpread is the deviation of an outcome's log hazard among the patients, as far as it follows from their covariates.
// Noise leaves those a little out of balance, and this says how far that moves a ratio. It is that of a strong risk score.
const usualRiskSpread = 0.8

// imbalanceOf returns the variance that a fit's errors give the logarithm of a ratio.
func (e *effect) imbalanceOf(f *fit) float64 {
	rounding := e.model.lostByRounding(f)
	variance := float64((f.noise + dot(rounding, rounding)) * square(f.length/f.curvature.total))
	return (variance + float64(square(f.partLeft())*f.curvature.spreadOf(f.lastStep))) * square(usualRiskSpread)
}

func (e *effect) Result(passes []Noisy) (table Table) {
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
	i := incidenceOf(events, totals[2])
	if meanWeight > 0 {
		i.linear *= min(1, meanWeight)
	}
	return i
}
