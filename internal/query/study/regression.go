package study

import (
	"math"
	"slices"

	"ration/internal/query/expr"
)

// regression shows a model's coefficients, in the covariates' own units.
type regression struct{ *model }

func newRegression(familyOf func(*call) *family) func(*call) Method {
	return func(c *call) Method { return regression{newModel(c.design(), familyOf(c), 1)} }
}

func (r regression) Passes() []Pass { return r.passes }
func (r regression) MostRows() int  { return len(r.terms) }

// Accuracy takes all the patients for one group.
func (r regression) Accuracy() Accuracy {
	const deviationOfTest, usualSpread = 0.5, 1.0 / 8
	curvature, spread, outcome := 1.0, usualSpread, "the outcome's deviation is an eighth of its range"
	if r.ratio != "" {
		curvature, spread, outcome = usualRisk, 1/math.Sqrt(usualRisk), "a tenth have the outcome"
	}
	residualUnit, _ := r.units(1)
	score := 1 / (float64(r.scoreWeights[len(r.scoreWeights)-1]) * residualUnit * radius)
	return Accuracy{"coefficient", r.scale * score * r.usualLength() / (curvature * deviationOfTest), r.scale * (spread / deviationOfTest), "it is that of a test which half of them pass, and " + outcome}
}

func (r regression) Columns() []Column {
	name, level := Column{Name: "term", Type: expr.Text}, Column{Name: "level", Type: expr.Text}
	for _, t := range r.terms {
		name.Width, level.Width = max(name.Width, expr.TextWidth(t.name)), max(level.Width, expr.TextWidth(t.level.Text()))
	}
	columns := []Column{name, level, estimated("coefficient")}
	if r.ratio != "" {
		columns = append(columns, estimated(r.ratio))
	}
	return append(columns, Column{Name: "p_value", Type: expr.Float})
}

func (r regression) Result(passes []Noisy) (table Table) {
	f := r.fitTo(passes)
	var tally noiseTally
	lost, isUnadjusted := r.lostNumbers(f)
	for j, t := range r.terms {
		e := r.coefficient(f, j)
		row := []Cell{text(t.name), {Value: t.level}, e.normal()}
		if !isMeasurable(f.patients) || f.isAliased(f.rawOf(j)) || slices.Contains(lost, j) {
			row[2], e.noise = unknown, math.Inf(1)
		} else if isUnadjusted {
			row[2].Low, row[2].High, e.sampling = unknown.Low, unknown.High, math.Inf(1)
		} else if way := r.runsAway(f, j); way != 0 {
			row[2].Low, row[2].High = min(row[2].Low, way*math.Inf(1)), max(row[2].High, way*math.Inf(1))
			table.Notes = []string{"A covariate nearly decides the outcome, so the fit can't tell how large its coefficient is."}
		}
		if r.ratio != "" {
			row = append(row, ratioCell(row[2]))
		}
		table.Rows = append(table.Rows, append(row, pValue(row[2], e)))
		tally.add(e)
	}
	table.Notes = slices.Concat(table.Notes, r.notesOfLost(lost), f.notes(), tally.notes("coefficient"))
	return table
}

// runsAway returns the sign of a test's coefficient if that is large and may be infinite, and otherwise 0.
// If the test decides the outcome, each step adds about 1 for ever, unless the few exceptions that the fit expects are lost in its error.
func (r regression) runsAway(f *fit, term int) float64 {
	const large, onward = 3, 0.4
	e, step := f.estimateOf(f.rawOf(term)), dot(f.rawOf(term), f.lastStep)
	way := math.Copysign(1, e.value)
	if r.ratio != "" && term > 0 && r.terms[term].isTest() && way*e.value > large && (way*step > onward || Deviations*math.Sqrt(e.sampling+e.noise) > 1) {
		return way
	}
	return 0
}

func (r regression) coefficient(f *fit, term int) estimate {
	combination, scale, offset := f.rawOf(term), r.scale/r.terms[term].step, 0.0
	if term == 0 { // it is for covariates of 0, and not at their least
		scale, offset = r.scale, r.offset
		for j := 1; j < len(r.terms); j++ {
			combination[j] -= float64(f.rawOf(j)[j] * r.terms[j].low / r.terms[j].step)
		}
	}
	e := f.estimateOf(combination)
	if r.terms[term].isRounded { // which adds a twelfth of a step to its variance, and flattens its slope by as much
		variance, _ := f.varianceOf(term)
		e.sampling += square(e.value / (12 * max(variance, 1)))
	}
	return estimate{offset + float64(scale*e.value), square(scale) * e.sampling, square(scale) * e.noise}
}

// pValue tests whether an estimate is 0, unless its cell is unknown.
func pValue(shown Cell, e estimate) Cell {
	if shown.Value.IsNull() || !(e.sampling+e.noise > 0) || math.IsInf(e.sampling, 0) {
		return Cell{Value: expr.Null}
	}
	return Cell{Value: expr.Real(twoSided(e.value / math.Sqrt(e.sampling+e.noise)))}
}
