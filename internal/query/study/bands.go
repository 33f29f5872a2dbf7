package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/schema"
)

// Noise in the total of the squared residuals is as large as the greatest possible square, so it can hide a few patients who have most of that total.
// A regression's closing pass therefore releases the squares in bands, each with noise of its own size. They show where the variance's pass may cut.
//
// Band b has the squares from a quarter of its top to its top, which is mostSquare/4ᵇ, and the last has all below. Each is multiplied by 4ᵇ.
// A patient is in exactly one, so they add no more than the greatest square would. Band 0 keeps the total's coordinate, and the others end the vector.
const lowerBands = 5

func bandTop(band int) int64 { return mostSquare >> (2 * band) }

// addBands gives them to the closing pass, unless the outcome is a test, or the model leaves no columns for them.
func (m *model) addBands() {
	pass := &m.passes[closingPass]
	if m.hasBands = m.most > 1 && len(pass.Sizes)+lowerBands < schema.MaxColumns; !m.hasBands {
		return
	}
	pass.Sizes, pass.Released = slices.Clip(pass.Sizes), pass.Released+lowerBands
	for band := 1; band <= lowerBands; band++ {
		pass.Sizes = append(pass.Sizes, uint32(bandTop(band)+1))
	}
}

// inBands changes a later pass's row to that of a closing pass with bands.
func (m *model) inBands(row Row) Row {
	values, whole := len(row.Values), m.products[product{amount: squaredResiduals}]
	squared := row.Values[whole]
	isBelow := func(band int) *cohort.Expr { return apply(cohort.AtMost, squared, number(bandTop(band))) }
	row.Values[whole] = choose(isBelow(1), number(0), squared)
	for band := 1; band < lowerBands; band++ {
		row.Values = append(row.Values, choose(isBelow(band+1), number(0), choose(isBelow(band), squared, number(0))))
	}
	row.Values = append(row.Values, choose(isBelow(lowerBands), squared, number(0)))
	weigh, first := row.Weigh, m.passes[closingPass].Released-lowerBands
	row.Weigh = func(add func(released, total int, weight int64)) {
		weigh(func(released, total int, weight int64) {
			if total > values { // the partial sums follow the values
				total += lowerBands
			}
			add(released, total, weight)
		})
		for i := range lowerBands {
			add(first+i, 1+values+i, m.scoreWeights[closingPass-1]*squareWeight<<(2*(1+i)))
		}
	}
	return row
}

// squaresIn returns the sum of the squared residuals in each band of a later pass. Most passes have only one.
func (m *model) squaresIn(f *fit, pass Noisy, number int) (bands []estimate) {
	residualUnit, _ := m.units(f.room)
	unit, released := float64(m.scoreWeights[number])*spreadWeight*square(residualUnit)/mostResidual, pass.Vector[:1:1]
	if m.hasBands && 1+number == closingPass {
		released = append(released, pass.Vector[len(pass.Vector)-lowerBands:]...)
	}
	for _, sum := range released {
		bands, unit = append(bands, estimate{value: sum / unit, noise: square(pass.Deviation / unit)}), 4*unit
	}
	return bands
}

// spreadIn returns their total.
func (m *model) spreadIn(f *fit, pass Noisy, number int) estimate {
	bands := m.squaresIn(f, pass, number)
	for _, band := range bands[1:] {
		bands[0] = bands[0].plus(band)
	}
	return bands[0]
}

// sparingTails lowers what the squares are multiplied by, until no band that is seen loses much to the cut.
// A term usually has the total over the squared length, and a small group's could have most of a loss.
func (m *model) sparingTails(f *fit, closing Noisy, magnified float64) float64 {
	const clear = 3
	bands := m.squaresIn(f, closing, closingPass-1)
	isSeen := func(band estimate) bool { return band.value > clear*math.Sqrt(band.noise) }
	var total float64
	for _, band := range bands {
		if isSeen(band) {
			total += band.value
		}
	}
	for i, band := range bands[:len(bands)-1] {
		uncut := float64(mostSquare / bandTop(i))
		if lost := band.value * (1 - 2*uncut/magnified); isSeen(band) && lost > total/(2*square(f.length)) { // as if its squares were half of its top
			return uncut
		}
	}
	return magnified
}
