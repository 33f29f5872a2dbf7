package totals

import (
	"math"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
)

// BuildJitter returns the jitter that hides a patient in the time of building a total as well as
// the scan's own does in the scan.
func (t *Plan) BuildJitter() time.Duration {
	spec, table := t.checked.Scan, t.checked.Table
	shift := t.checked.GridShift(len(t.axes), t.cellWords)
	return time.Duration(math.Ceil(float64(spec.Jitter) * max(1, float64(shift)/float64(spec.Shift(table)))))
}

// wordsPerPause takes a few microseconds to clear or add up.
const wordsPerPause = 2 * planes.PauseTime

// StartBuilding returns a pass that adds the rows of some days to words, of which there must be Words.
// Once it has finished, Accumulate makes them a total. If proceed ever fails, they are useless.
func (t *Plan) StartBuilding(days day.Range, words []uint64, proceed func() bool) *planes.Pass {
	for piece := range slices.Chunk(words, wordsPerPause) {
		if proceed() {
			clear(piece) // so that no row is the first to touch a page
		}
	}
	grid := planes.Grid{Measures: t.measures, Words: words}
	for _, a := range t.axes {
		grid.Axes = append(grid.Axes, a.column)
	}
	for _, m := range t.measures {
		grid.Limbs = append(grid.Limbs, t.limbs(m))
	}
	return planes.StartGrid(t.checked, days, grid, proceed)
}

// Accumulate adds to each cell those before it. It returns ErrStopped if proceed fails, which must then go on failing.
func (t *Plan) Accumulate(words []uint64, proceed func() bool) error {
	length, done := len(words), 0
	for _, a := range t.axes {
		stride := length / a.codes
		for line := range slices.Chunk(words, length) {
			for at := stride; at < length; at += wordsPerPause {
				later := line[at:min(length, at+wordsPerPause)]
				for i, earlier := range line[at-stride:][:len(later)] {
					later[i] += earlier
				}
				if done += len(later); done >= wordsPerPause {
					if !proceed() {
						return scan.ErrStopped
					}
					done = 0
				}
			}
		}
		length = stride
	}
	if !proceed() {
		return scan.ErrStopped
	}
	return nil
}
