package planes

import (
	"math"
	"slices"
	"time"

	"ration/internal/scan"
)

// An even scan's instructions follow from its number of tiles alone. So a row moves it by no more than its share of a tile,
// and its delay can be brief. journal/even-scans.md has the argument.
const (
	// A tile takes at most tileSlack, planeSlack for each stored plane, and costSlack times its kernels' measured costs.
	tileSlack, planeSlack, costSlack = 2 * time.Microsecond, 300 * time.Nanosecond, 4
	// A jitter has at least so many tiles' time, so that no single tile shows.
	leastJitterTiles = 12
	// A row of an earlier day moves where the window starts, and so the pages that it meets, by so many nanoseconds for each column.
	startShift = 0.1
	// No tally is counted by pairs that cost more than this for a tile.
	mostEvenCost = 100_000
	// Only a window's first tile, and so many of its last, can have rows that are not its own: see enterDays.
	lastMaskedTiles = 3
)

// NewEvenScanner returns a scanner that is even on the periods for which Evenness says so. It returns nil if that is unlikely for any.
func NewEvenScanner(checked *scan.Checked) *Scanner {
	if !checked.MayBeEven() {
		return nil
	}
	s := NewScanner(checked)
	s.kernels = fastest.even()
	return s
}

func (k *kernels) even() *kernels {
	even := *k
	even.isEven = true
	return &even
}

// Evenness says what an even scan's tiles take.
type Evenness struct {
	further, most time.Duration // beyond what the usual way takes, and in all
	columns       int           // that are read
}

// Max returns what covers both of two.
func (e Evenness) Max(other Evenness) Evenness {
	return Evenness{max(e.further, other.further), max(e.most, other.most), max(e.columns, other.columns)}
}

// FurtherTime estimates how much longer some rows take than in the usual way.
func (e Evenness) FurtherTime(rows int64) time.Duration {
	return e.further * time.Duration(rows/tileRows)
}

// RowShift bounds how far one row moves the scan's mean time, in nanoseconds.
func (e Evenness) RowShift() float64 { return float64(e.most) / tileRows }

// EarlierRowShift is RowShift for a row of a period's days before the scan's.
func (e Evenness) EarlierRowShift() float64 { return startShift * float64(e.columns) }

// LeastJitter returns the shortest that the scan may have.
func (e Evenness) LeastJitter() time.Duration { return leastJitterTiles * e.most }

// Evenness compiles the scan for a period, and reports whether it is even there. That follows from the period's layout, and from no row.
func (s *Scanner) Evenness(period *Period) (_ Evenness, isEven bool) {
	suited, err := s.suit(period)
	if err != nil || !suited.program.isEven() {
		return Evenness{}, false
	}
	p := suited.program
	cost, further := len(p.machine.code)*p.kernels.costs.gate+len(p.computed)*p.kernels.costs.page, 0
	for _, t := range p.tallies {
		cost, further = cost+t.cost, further+t.cost-t.usualCost
	}
	most := tileSlack + time.Duration(len(p.stored))*planeSlack + costSlack*time.Duration(cost)
	columns := slices.CompactFunc(slices.Clone(p.stored), func(a, b storedPlane) bool { return a.column == b.column })
	return Evenness{time.Duration(further), most, len(columns)}, true
}

func (p *Program) isEven() bool {
	isUnevenInput := func(in input) bool { return in.kind != inputPresent && in.kind != inputPlane && in.kind != inputPage }
	isUnevenTally := func(t tally) bool {
		_, byPairs := t.counter.(*pairCounter)
		runs, byRuns := t.counter.(*runCounter)
		return !byPairs && (!byRuns || !runs.byLength)
	}
	return p.kernels.isEven && !slices.ContainsFunc(p.computed, isUnevenInput) && !slices.ContainsFunc(p.tallies, isUnevenTally)
}

// planEvenly returns an even plan for a tally if there is one, and otherwise the uneven one.
func (c *compiler) planEvenly(t *tally, s slots, uneven, runs plan) plan {
	uneven.cost = mostEvenCost
	best := c.cheaper(uneven, c.planPairs(t, s, uneven))
	if runs.isEven {
		return c.cheaper(best, runs)
	}
	return best
}

// enterEvenTile is enterTile with the same instructions and addresses wherever the window's own rows begin and end.
func (w *worker) enterEvenTile(tiles int) {
	w.rows, w.chunks, w.present = tileRows, tileChunks, w.operands[operandHigh]
	if w.tile > 0 && w.tile < tiles-lastMaskedTiles {
		return
	}
	w.present = w.lastTile
	first, end := w.first-w.tile*tileRows, w.end-w.tile*tileRows
	for at := range w.lastTile {
		w.lastTile[at] = rowsBefore(end-64*at) &^ rowsBefore(first-64*at)
	}
}

// rowsBefore returns the bits of a word that are below a position, which may be outside it. It has no branch.
func rowsBefore(position int) uint64 {
	isAbove, isBelow := uint64((63-position)>>63), uint64(position>>63)
	return (^(math.MaxUint64 << (position & 63)) | isAbove) &^ isBelow
}
