package study

import (
	"math"
	"slices"

	"ration/internal/query/expr"
)

// regression shows a model's coefficients, in the covariates' own units.
type regression struct{ *model }

func newRegression(familyOf func(*call) *family) func(*call) Method {
	return func(c *call) Method {
		m := newModel(c.design(), familyOf(c), 1, regressionShares)
		m.addBands()
		return regression{m}
	}
}

func (r regression) Passes() []Pass { return r.passes }
func (r regression) MostRows() int  { return len(r.terms) }

// Accuracy takes all the patients for one group.
func (r regression) Accuracy() Accuracy {
	closing := regressionShares[closingPass-1:]
	variance := usualRisk
	if r.ratio == "odds_ratio" {
		variance *= 1 - usualRisk
	}
	return r.accuracyOf(math.Sqrt(closing[1].score/(closing[0].score+closing[1].score)), variance)
}

// accuracyOf takes the noise of the score that is used, over that of the last pass's, and the variance of a usual count or test.
func (r regression) accuracyOf(part, variance float64) Accuracy {
	const deviationOfTest, usualSpread = 0.5, 1.0 / 8
	curvature, spread, outcome := 1.0, usualSpread, "the outcome's deviation is an eighth of its range"
	if r.ratio != "" {
		curvature, spread, outcome = variance, 1/math.Sqrt(variance), "a tenth have the outcome"
	}
	residualUnit, _ := r.units(1)
	score := part / (float64(r.scoreWeights[len(r.scoreWeights)-1]) * residualUnit * radius)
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

// combination returns that of the scaled coefficients which a term's row shows. The intercept is for covariates of 0, and not at their least.
func (r regression) combination(f *fit, term int) []float64 {
	combination := f.rawOf(term)
	for j := 1; term == 0 && j < len(r.terms); j++ {
		combination[j] -= float64(f.rawOf(j)[j] * r.terms[j].low / r.terms[j].step)
	}
	return combination
}

const weightedNote = "Patients with unusual covariates or a very high predicted outcome count for less. " +
	"If the model is only approximate, the intervals are for that weighted fit, which can differ from an unweighted one."

func (r regression) Result(passes []Noisy) (table Table) {
	cert := r.certify(passes)
	variance, notes := r.varianceIn(cert.fit, passes), cert.notes
	var tally noiseTally
	for j, t := range r.terms {
		shown, e := r.coefficient(cert, variance, j)
		if math.IsInf(shown.High-shown.Low, 0) && notes == nil {
			notes = []string{openNote}
		}
		row := []Cell{text(t.name), {Value: t.level}, shown}
		if r.ratio != "" {
			row = append(row, ratioCell(shown))
		}
		table.Rows = append(table.Rows, append(row, pValue(shown)))
		tally.add(e)
	}
	if table.Notes = append(notes, tally.notes("coefficient")...); cert.notes == nil && !r.isSaturated() {
		table.Notes = append(table.Notes, weightedNote)
	}
	return table
}

// isSaturated reports whether the terms only tell some groups apart, so that no weights could move the fit.
func (r regression) isSaturated() bool {
	return !slices.ContainsFunc(r.terms[1:], func(t term) bool { return !t.isTest() || t.name != r.terms[1].name })
}

// coefficient returns a term's, and the two parts of its error.
func (r regression) coefficient(cert *certificate, variance scoreVariance, term int) (Cell, estimate) {
	c, combination := &cert.curvature, r.combination(cert.fit, term)
	moved := c.inverse(combination, c.edge)
	e := estimate{noise: cert.noiseAlong(moved)}
	// What rounding took is put back. That is exact only for a smooth distribution, so it counts as an error too.
	rounding := dot(moved, r.lostByRounding(cert.fit))
	e.sampling = variance.along(moved, e.noise) + square(rounding)
	if cert.spread.value-float64(clearOfNoise*math.Sqrt(cert.spread.noise)) < c.total*square(r.grain) { // rounding may then move whole groups' outcomes one way
		e.sampling += float64(square(r.grain/2*cert.length) * dot(combination, combination))
	}
	found := cert.interval(combination, e.sampling)
	if found.Value.IsNull() {
		return unknown, e
	}
	scale, offset := r.scale/r.terms[term].step, 0.0
	if term == 0 {
		scale, offset = r.scale, r.offset
	}
	inUnits := func(x float64) float64 { return offset + float64(scale*(x+rounding)) }
	return between(inUnits(found.Value.Float()), inUnits(found.Low), inUnits(found.High)), e
}

// pValue tests whether a coefficient is 0, by its interval's reach on that side. It is NULL if that has no end.
func pValue(c Cell) Cell {
	reach := c.Value.Float() - c.Low
	if c.Value.Float() < 0 {
		reach = c.High - c.Value.Float()
	}
	if c.Value.IsNull() || !(reach > 0) || math.IsInf(reach, 0) {
		return Cell{Value: expr.Null}
	}
	return Cell{Value: expr.Real(twoSided(Deviations * c.Value.Float() / reach))}
}
