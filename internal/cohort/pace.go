package cohort

import "iter"

// A second request sees how long a job keeps its core at a stretch, and no delay hides that. One patient can have tens of
// thousands of rows in a batch, or far more pairs. So every loop over them offers to pause about as often as a delay does.

// pauseTime is the work between two offers to pause, in the nanoseconds of price.go.
const pauseTime = 4096

// pacer counts a run's work, and lets its caller give way to other work.
type pacer struct {
	proceed func() bool
	stopped bool
	worked  int // since the last pause
}

// pause reports whether to go on. A loop that has begun goes on anyway, since later steps rely on its result.
func (p *pacer) pause() bool {
	p.worked, p.stopped = 0, p.stopped || !p.proceed()
	return !p.stopped
}

func (p *pacer) count(nanoseconds int) {
	if p.worked += nanoseconds; p.worked >= pauseTime {
		p.pause()
	}
}

// parts divides some rows, each of which takes rowTime. It yields the first row of each part, and the row after its last.
func (p *pacer) parts(rows, rowTime int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for from := 0; from < rows; {
			to := min(from+1+pauseTime/rowTime, rows)
			if !yield(from, to) {
				return
			}
			p.count((to - from) * rowTime)
			from = to
		}
	}
}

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
			p.count(part * rowTime)
		}
	}
}
