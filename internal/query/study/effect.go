package study

import (
	"math"
	"slices"
	"strconv"

	"ration/internal/cohort"
	"ration/internal/portable"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// effect compares the rates of some outcomes under a treatment and without it, among patients who are weighted to be alike.
//
// A logistic model gives each patient's chance e of the treatment. Their matching weight is the lesser of e and 1 − e, over the chance of
// the arm that they are in, and so at most 1. After the model's passes, a patient's vector has a tally for each outcome, in their arm's coordinates.
// It also has what shows the error of those weights: see balance.go.
type effect struct {
	// model is nil if the call has the logOdds of an earlier one.
	model              *model
	treatment, logOdds *Input
	outcomes           []followUp
	inputs             int
	// isKnown is a test that the patient is in the cohort of every pass.
	isKnown *cohort.Expr
	// batches divide the outcomes among the last passes, since one has only so many columns.
	batches [][]followUp
	passes  []Pass
}

const (
	mostOutcomes = 20
	// outcomesShare is the part of the cost that the model leaves.
	outcomesShare = 0.5
	arms          = 2
)

func (c *call) effect() *effect {
	e := &effect{treatment: c.required("treatment", "true for the patients who were treated").mustBeTest(), inputs: len(c.inputs)}
	days, events := c.list("time"), c.list("event")
	if days == nil || events == nil {
		c.followUp()
	} else if len(days) != 1 && len(days) != len(events) || len(events) > mostOutcomes {
		syntax.Refuse(syntax.WrongType, days[0].Offset, "give up to %d events, and one time for all or one for each", mostOutcomes)
	}
	for i := range events {
		if events[i].Name == unnamed {
			events[i].Name = "event " + strconv.Itoa(1+i)
		}
		e.outcomes = append(e.outcomes, c.followUpOf(&days[min(i, len(days)-1)], events[i].mustBeTest()))
	}
	if e.logOdds = c.optional(syntax.LogOdds); e.logOdds != nil && (!e.logOdds.Type.IsNumber() || len(c.covariates()) > 0) {
		syntax.Refuse(syntax.WrongType, e.logOdds.Offset, "log_odds takes the place of covariates, and is a number, such as -1.9 + 0.031 * age + 0.42 * diabetes::int")
	}
	return e
}

func newEffect(c *call) Method {
	e, share := c.effect(), 1.0
	known := []*cohort.Expr{isGiven(e.treatment.value)}
	for _, o := range e.outcomes {
		known = append(known, o.isKnown())
	}
	if e.logOdds != nil {
		e.isKnown = apply(cohort.And, append(known, isGiven(e.logOdds.value))...)
	} else {
		treated := logisticOf(e.treatment)
		treated.isKnown = apply(cohort.And, known...)
		e.model, share = newModel(c.design(), treated, 1-outcomesShare, scoreShares), outcomesShare
		e.isKnown, e.passes = isGiven(e.model.cell()), slices.Clip(e.model.passes)
	}
	shared := len(e.layOut(nil).Sizes)
	each := len(e.layOut(e.outcomes[:1]).Sizes) - shared
	e.batches = slices.Collect(slices.Chunk(e.outcomes, max(1, (schema.MaxColumns-1-shared)/each)))
	for _, batch := range e.batches {
		pass := e.layOut(batch)
		pass.Share = share * float64(len(batch)) / float64(len(e.outcomes))
		e.passes = append(e.passes, pass)
	}
	return e
}

// layOut returns the pass of some outcomes. An arm's vector has each one's tally, and then the balance.
func (e *effect) layOut(batch []followUp) Pass {
	pass := Pass{Cells: arms}
	for _, o := range batch {
		pass.Sizes = append(pass.Sizes, o.tallySizes()...)
	}
	released, squaredBound := e.layOutBalance(&pass, len(batch))
	pass.Released = arms * (len(batch)*weightedSums + released)
	pass.Bound = whole * math.Sqrt(float64(float64(len(batch))*squaredTallyBound(weightedSums))+squaredBound)
	return pass
}

func (e *effect) Passes() []Pass { return e.passes }

// givenScore returns a patient's logOdds as a predictor.
func (e *effect) givenScore() *cohort.Expr {
	const finestScale, most = 1_000_000, 1 << 10
	coarser := max(1, e.logOdds.Scale/finestScale)
	scale := e.logOdds.Scale / coarser
	return over(times(clamp(over(e.logOdds.value, coarser), -most*scale, most*scale), number(linkUnit)), scale)
}

func (e *effect) matchingWeight(predictor *cohort.Expr, s *steps) *cohort.Expr {
	againstArm := choose(e.treatment.value, times(predictor, number(-1)), predictor)
	matching := lookupOf(againstArm, s).of(func(x float64) float64 { return matchUnit * min(1, portable.Exp(x)) })
	return s.let(clamp(matching, 0, matchUnit))[0]
}

func (e *effect) Row(earlier []Noisy) Row {
	at := len(earlier) - (len(e.passes) - len(e.batches))
	if at < 0 {
		return e.model.Row(earlier)
	}
	batch, pass := e.batches[at], e.passes[len(earlier)]
	b := e.balanceOf(earlier, batch)
	row := Row{Steps: b.steps.list, Cell: choose(e.isKnown, e.treatment.value, null)}
	var weights []int64
	for _, o := range batch {
		row.Values, weights = append(row.Values, o.tallyValues(b.weight)...), append(weights, o.tallyWeights()...)
	}
	row.Values = append(row.Values, b.values...)
	row.Weigh = func(add func(released, total int, weight int64)) {
		for arm := range arms {
			first := arm * pass.Released / arms
			for i, weight := range weights {
				add(first+i, pass.Total(arm, i), weight)
			}
			b.weigh(func(released, value int, weight int64) {
				add(first+len(weights)+released, pass.Total(arm, len(weights)+value), weight)
			})
		}
	}
	return row
}

func (e *effect) MostRows() int { return len(e.outcomes) }

func (e *effect) Accuracy() Accuracy { return accuracyOfEffect(whole) }

// accuracyOfEffect takes the weight of an event.
func accuracyOfEffect(event float64) Accuracy {
	const usualWeight, usualSquare = 0.7, 0.6
	return Accuracy{"rate_ratio", 2 / (usualRisk * usualWeight * event), math.Sqrt(2*usualSquare/usualRisk) / usualWeight, "it is near 1, and a tenth have the outcome"}
}

func (e *effect) Columns() []Column {
	name := Column{Name: "outcome", Type: expr.Text}
	for _, o := range e.outcomes {
		name.Width = max(name.Width, expr.TextWidth(o.event.Name))
	}
	return []Column{name, estimated("untreated_rate"), estimated("treated_rate"), estimated("rate_ratio")}
}

const (
	marginalNote = "The rates are those of two whole arms under matching weights. Their ratio can be nearer 1 than each patient's own hazard ratio."
	outcomesNote = "A patient with a NULL or negative time, or a NULL event, for any outcome is left out of them all."
	givenNote    = "The intervals take log_odds as exact. They allow for its own imbalance between the arms, and for no covariate's."
	apartNote    = "The arms differ in log_odds even under their weights, so they barely overlap, or that score does not fit these patients."
)

func (e *effect) Result(passes []Noisy) (table Table) {
	const per = 1000
	var cert *certificate
	var refusals []string
	if e.model != nil {
		cert = e.model.certify(passes)
		refusals = cert.notes
	}
	var tally noiseTally
	for at, pass := range passes[len(passes)-len(e.batches):] {
		batch, halves := e.batches[at], slices.Collect(slices.Chunk(pass.Vector, len(pass.Vector)/arms))
		balance := [arms][]float64{halves[0][len(batch)*weightedSums:], halves[1][len(batch)*weightedSums:]}
		for i, o := range batch {
			var rates [arms]incidence
			for arm, half := range halves {
				rates[arm] = o.tallyOf(half[i*weightedSums:][:weightedSums], pass.Deviation).incidence()
			}
			var errors scoreErrors
			if cert != nil {
				errors = e.errorsOfFit(cert, o, rates, balance, i, pass.Deviation)
			} else if errors = errorsOfGiven(balance, pass.Deviation); math.IsInf(errors.ofRatio, 1) {
				refusals = []string{apartNote}
			}
			row := []Cell{text(o.event.Name), unknown, unknown, unknown}
			if refusals == nil {
				row[1], row[2] = rates[0].cell(per).blurred(errors.ofArms[0]), rates[1].cell(per).blurred(errors.ofArms[1])
				row[3] = ratioOf(rates[1], rates[0]).blurred(errors.ofRatio)
				tally.add(rates[1].estimate())
			}
			table.Rows = append(table.Rows, row)
		}
	}
	if refusals != nil {
		return Table{table.Rows, refusals}
	}
	if table.Notes = append(tally.notes("rate_ratio"), marginalNote); len(e.outcomes) > 1 {
		table.Notes = append(table.Notes, outcomesNote)
	}
	if e.model == nil {
		table.Notes = append(table.Notes, givenNote)
	}
	return table
}

// blurred widens the cell of a rate or a ratio for an independent error in its logarithm.
func (c Cell) blurred(variance float64) Cell {
	const most = 50
	if c.Value.IsNull() || !(variance < most) {
		return unknown
	}
	value, reach := c.Value.Float(), Deviations*math.Sqrt(variance)
	factor := portable.Exp(reach)
	if c.Low > 0 {
		c.Low = value / portable.Exp(portable.Hypot(portable.Log(value/c.Low), reach))
	}
	if value > 0 && !math.IsInf(c.High, 1) {
		factor = min(factor, portable.Exp(portable.Hypot(portable.Log(c.High/value), reach))*value/c.High)
	}
	return between(value, c.Low, c.High*factor)
}
