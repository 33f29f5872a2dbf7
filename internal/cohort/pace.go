package cohort

import (
	"iter"

	"ration/internal/planes"
)

// One patient can have tens of thousands of rows in a batch, or far more pairs. So every loop over
// them counts its work on a pacer, in the nanoseconds of price.go.
type pacer = planes.Pacer

const pauseTime = planes.PauseTime

// paced yields some items and their positions, with pauses. Each takes rowTime.
func paced[Item any](p *pacer, items []Item, rowTime int) iter.Seq2[int, Item] {
	return func(yield func(int, Item) bool) {
		for i := 0; i < len(items); {
			part := min(1+pauseTime/rowTime, len(items)-i)
			for items := items[:i+part]; uint(i) < uint(len(items)); i++ {
				if !yield(i, items[i]) {
					return
				}
			}
			p.Worked(part * rowTime)
		}
	}
}
