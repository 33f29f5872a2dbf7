package study

import (
	"math"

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
	trust := r.trustIn(f)
	table.Notes = trust.notes
	for j, t := range r.terms {
		combination := r.combination(f, j)
		e := r.coefficient(f, j, combination)
		row := []Cell{text(t.name), {Value: t.level}, e.normal()}
		if open := trust.opening(j, combination); open != closed {
			if row[2] = open.apply(row[2]); table.Notes == nil {
				table.Notes = []string{openNote}
			}
		}
		if r.ratio != "" {
			row = append(row, ratioCell(row[2]))
		}
		table.Rows = append(table.Rows, append(row, pValue(row[2], e)))
		tally.add(e)
	}
	table.Notes = append(table.Notes, tally.notes("coefficient")...)
	return table
}

// combination returns that of the scaled coefficients which a term's row shows. The intercept is for covariates of 0, and not at their least.
func (r regression) combination(f *fit, term int) []float64 {
	combination := f.rawOf(term)
	for j := 1; term == 0 && j < len(r.terms); j++ {
		combination[j] -= float64(f.rawOf(j)[j] * r.terms[j].low / r.terms[j].step)
	}
	return combination
}

func (r regression) coefficient(f *fit, term int, combination []float64) estimate {
	scale, offset := r.scale/r.terms[term].step, 0.0
	if term == 0 {
		scale, offset = r.scale, r.offset
	}
	e := f.estimateOf(combination)
	// What rounding took is put back. That is exact only for a smooth distribution, so it counts as an error too.
	rounding := dot(f.curvature.inverse(combination, f.curvature.edge), r.lostByRounding(f))
	e.value, e.sampling = e.value+rounding, e.sampling+square(rounding)
	if f.spread.value-float64(clearOfNoise*math.Sqrt(f.spread.noise)) < f.curvature.total*square(r.grain) { // rounding may then move whole groups' outcomes one way
		e.noise += float64(square(r.grain/2*f.length) * dot(combination, combination))
	}
	return estimate{offset + float64(scale*e.value), square(scale) * e.sampling, square(scale) * e.noise}
}

// pValue tests whether an estimate is 0, unless its cell is unknown or open towards 0.
func pValue(shown Cell, e estimate) Cell {
	if e.value >= 0 && math.IsInf(shown.Low, 0) || e.value <= 0 && math.IsInf(shown.High, 0) || !(e.sampling+e.noise > 0) {
		return Cell{Value: expr.Null}
	}
	return Cell{Value: expr.Real(twoSided(e.value / math.Sqrt(e.sampling+e.noise)))}
}
