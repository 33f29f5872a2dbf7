package study

import "math"

// A scoreVariance is the sum of weight²·residual²·z·zᵀ over the patients, as the variance's pass released it.
// So an interval supposes nothing about how the outcome varies, or about the weights.
type scoreVariance struct {
	*model
	pass     Noisy
	constant float64 // the scaled constant term
	unit     float64 // what stands for a squared residual of 1
	// lost is what cutting the squares took from their total, and kept is the rest.
	lost, kept float64
	fit        *fit
}

// uncutDeviations is the least residual that is cut, in deviations of the whole cohort's.
const uncutDeviations = 4

// magnifiedSquares returns what the squared residuals are multiplied by. An outcome may fill so little of its range that they would be lost in the noise or the rounding.
func (m *model) magnifiedSquares(f *fit, closing Noisy) int64 {
	const smallPart, fewestUnits, most = 0.01, 16, 1 << 20
	if closing.Vector == nil {
		return 1
	}
	// These are in units of the bound on one patient.
	residualUnit, _ := m.units(f.room)
	spread := m.spreadIn(f, closing, closingPass-1).times(square(residualUnit / mostResidual))
	squares, deviation := max(spread.value, 0)+float64(2*math.Sqrt(spread.noise)), closing.Deviation/m.passes[closingPass].Bound
	meanSquare := squares / max(1, f.patients.value)
	noise := deviation * math.Sqrt(m.passes[closingPass].Share/regressionShares[variancePass-1].curvature)
	wanted := max(noise/(smallPart*(squares/square(f.length)+square(deviation))), fewestUnits/(mostCurvature*meanSquare))
	allowed := 1 / (square(uncutDeviations) * meanSquare)
	if m.ratio != "" { // one event is never cut
		allowed = min(allowed, square(mostResidual/residualUnit))
	}
	return int64(max(1, m.sparingTails(f, closing, limit(min(wanted, allowed), most))))
}

func (m *model) varianceIn(f *fit, passes []Noisy) scoreVariance {
	residualUnit, _ := m.units(f.room)
	magnified := m.magnifiedSquares(f, passes[closingPass])
	v := scoreVariance{model: m, pass: passes[variancePass], constant: f.curvature.constant, fit: f}
	v.unit = float64(magnified) * square(residualUnit/mostResidual) * mostCurvature
	if magnified > 1 {
		// The uncut squares have a total of their own.
		const clear = 2
		kept := estimate{value: v.pass.Vector[1], noise: square(v.pass.Deviation)}.times(-1 / (v.unit * totalWeight * float64(m.scoreWeights[variancePass-1])))
		lost := m.spreadIn(f, v.pass, variancePass-1).plus(kept)
		v.lost, v.kept = max(0, lost.value-float64(clear*math.Sqrt(lost.noise))), max(-kept.value, math.Sqrt(kept.noise))
	}
	return v
}

// lostAlong returns what cutting the squares took from the variance in a direction, given what it left there.
// Whoever was cut may have terms of twice the usual length. A small group that varies far more than the rest has longer ones still.
// It then has much of what was left, and more of what was cut.
func (v scoreVariance) lostAlong(direction []float64, left float64) float64 {
	const longer, heavier = 6, 3
	if v.lost == 0 {
		return 0
	}
	most := dot(direction, direction)
	return float64(v.lost * min(most, max(longer*most/square(v.fit.length), heavier*left/v.kept)))
}

// crowdedAlong is lostAlong for a line whose uncut total is lost in the noise. It goes by how near their cut the squares in that direction are.
// If they average a part u of it, cutting left about 1 − u of them, for a normal or an exponential spread.
func (v scoreVariance) crowdedAlong(direction []float64, left float64) float64 {
	const usualPart, mostPart = 1.0 / (uncutDeviations * uncutDeviations), 0.8
	patients := dot(direction, v.fit.curvature.times(direction))
	if v.ratio != "" || !(patients > 0 && left > 0) {
		return 0
	}
	part := min(left*v.unit/(mostCurvature*patients), mostPart)
	return left * max(0, part-usualPart) / (1 - part)
}

// along returns the variance of the score in some direction, at its upper limit. others is the rest of an estimate's variance.
func (v scoreVariance) along(direction []float64, others float64) float64 {
	var sum, squares float64
	add := func(released int, factor, weight float64) {
		factor /= weight * v.unit
		sum, squares = sum+float64(factor*v.pass.Vector[released]), squares+square(factor)
	}
	scoreWeight, first, entry := float64(v.scoreWeights[variancePass-1]), float64(v.constant*direction[0]), v.firstEntry()
	add(1, square(first), scoreWeight*totalWeight)
	for k := 1; k < len(direction); k++ {
		add(v.firstMoment()+k-1, 2*first*direction[k], scoreWeight*momentWeight*radius)
		for j := 1; j < k; j++ {
			add(entry+j-1, 2*direction[j]*direction[k], offDiagonal*radius*radius)
		}
		add(entry+k-1, square(direction[k]), onDiagonal*radius*radius)
		entry += k
	}
	return upperLimit(sum, math.Sqrt(squares)*v.pass.Deviation, others) + max(v.lostAlong(direction, sum), v.crowdedAlong(direction, sum))
}
