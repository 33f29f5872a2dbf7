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
	model     *model
	treatment *Input
	outcomes  []followUp
	inputs    int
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
	for _, term := range c.list(syntax.LogOdds) {
		if !term.Type.IsNumber() || len(c.covariates()) > 0 {
			syntax.Refuse(syntax.WrongType, term.Offset, "log_odds takes the place of covariates, and is a number, such as -1.9 + 0.031 * age + 0.42 * diabetes::int")
		}
	}
	return e
}

func newEffect(c *call) Method {
	e := c.effect()
	for i := range c.inputs { // those of a given score are its terms, whose coefficients are fitted like any others
		if c.inputs[i].Argument == syntax.LogOdds {
			c.inputs[i].Argument = syntax.Covariates
		}
	}
	known := []*cohort.Expr{isGiven(e.treatment.value)}
	for _, o := range e.outcomes {
		known = append(known, o.isKnown())
	}
	treated := logisticOf(e.treatment)
	treated.isKnown = apply(cohort.And, known...)
	e.model = newModel(c.design(), treated, 1-outcomesShare, scoreShares)
	e.isKnown, e.passes = isGiven(e.model.cell()), slices.Clip(e.model.passes)
	shared := len(e.layOut(nil).Sizes)
	each := len(e.layOut(e.outcomes[:1]).Sizes) - shared
	e.batches = slices.Collect(slices.Chunk(e.outcomes, max(1, (schema.MaxColumns-1-shared)/each)))
	for _, batch := range e.batches {
		pass := e.layOut(batch)
		pass.Share = outcomesShare * float64(len(batch)) / float64(len(e.outcomes))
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
)

func (e *effect) Result(passes []Noisy) (table Table) {
	const per = 1000
	cert := e.model.certify(passes)
	var tally noiseTally
	for at, pass := range passes[len(passes)-len(e.batches):] {
		batch, halves := e.batches[at], slices.Collect(slices.Chunk(pass.Vector, len(pass.Vector)/arms))
		balance := [arms][]float64{halves[0][len(batch)*weightedSums:], halves[1][len(batch)*weightedSums:]}
		for i, o := range batch {
			var rates [arms]incidence
			for arm, half := range halves {
				rates[arm] = o.tallyOf(half[i*weightedSums:][:weightedSums], pass.Deviation).incidence()
			}
			row := []Cell{text(o.event.Name), unknown, unknown, unknown}
			if cert.notes == nil {
				errors := e.errorsOfFit(cert, o, rates, balance, i, pass.Deviation)
				row[1], row[2] = rates[0].cell(per).blurred(errors.ofArms[0]), rates[1].cell(per).blurred(errors.ofArms[1])
				row[3] = ratioOf(rates[1], rates[0]).blurred(errors.ofRatio)
				tally.add(rates[1].estimate())
			}
			table.Rows = append(table.Rows, row)
		}
	}
	if cert.notes != nil {
		return Table{table.Rows, cert.notes}
	}
	if table.Notes = append(tally.notes("rate_ratio"), marginalNote); len(e.outcomes) > 1 {
		table.Notes = append(table.Notes, outcomesNote)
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
