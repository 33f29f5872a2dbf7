package segmentstore

import (
	"context"
	"math"
	"time"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/privacy"
	"ration/internal/segment"
)

// compiledBytesPerMicrosecond estimates the time to compile a scan from its weight.
const compiledBytesPerMicrosecond = 2000

// A way is one of the ways to run a plain scan. All have the same price.
type way struct {
	scanner *segment.Scanner
	jitter  time.Duration
	work    time.Duration // beyond that of the usual way, by an estimate that tells nothing of the rows
}

func (w way) time() time.Duration { return w.work + privacy.MeanDelay(w.jitter) }

// chooseScanner has the scan be steady or even if that saves more delay than it costs. It returns the jitter that the choice needs.
func (l *localScan) chooseScanner(ctx context.Context) (time.Duration, error) {
	paid, days := l.rowsJitter(l.question), l.patientDays(l.question)
	if l.followsPatients() || privacy.IsBrief(paid) {
		return paid, nil
	}
	part := func(share float64) time.Duration { return time.Duration(math.Ceil(float64(paid) * share)) }
	best := way{l.scanner, part(l.result.JitterShare(days, false)), 0}
	consider := func(other way) {
		if other.time() < best.time() {
			best = other
		}
	}
	if l.steady != nil {
		consider(way{l.steady, part(l.result.JitterShare(days, true)), l.result.SteadyTime(l.likelyRows)})
	}
	if l.even != nil {
		compiling := time.Duration(l.scan.ProgramBytes/compiledBytesPerMicrosecond) * time.Microsecond
		err := l.store.config.Admission.Cores.Compute(ctx, compiling, func() {
			if tiles, isEven := l.evenness(); isEven {
				consider(way{l.even, max(tiles.LeastJitter(), part(l.evenShare(days, tiles))), tiles.FurtherTime(l.likelyRows)})
			}
		})
		if err != nil {
			return 0, err
		}
	}
	l.chosen, l.time = best.scanner, l.time+best.work
	return best.jitter, nil
}

// evenShare returns the part of its jitter that an even scan needs, if a patient can have so many days among those that it reads.
func (l *localScan) evenShare(days int, tiles planes.Evenness) float64 {
	// The first segment's earlier days have not paid, so they may lose only one of unpaidMargin² parts of what one that has paid may.
	const unpaidMargin = 4
	table, earlierRows := l.result.Table, 0
	if earlier := (day.Range{First: l.days.First.Run().Days().First, Last: l.days.First - 1}); earlier.Len() > 0 {
		earlierRows = table.MostRows(earlier)
	}
	unpaid := unpaidMargin * tiles.EarlierRowShift() * float64(earlierRows) / (math.Sqrt(float64(max(1, days))) * float64(l.scan.Shift(table)))
	return l.result.JitterShareAt(days, tiles.RowShift(), 0) + unpaid
}

// evenness reports whether the even scanner is so on all of the scan's segments.
func (l *localScan) evenness() (all planes.Evenness, isEven bool) {
	for _, p := range l.pieces {
		for _, one := range p.tables[l.table] {
			tiles, isEven := l.even.Evenness(one)
			if !isEven {
				return all, false
			}
			all = all.Max(tiles)
		}
	}
	return all, true
}
