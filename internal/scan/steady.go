package scan

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// A steady scan has a fence after each row that it scatters. That is slow, but no row can stray, so its
// delay is far shorter. It is a node's own choice, and changes no price. See journal/steady-scatters.md.
const (
	// steadyRowTime is about what such a row takes, and steadyShift is the most, with keeping its table warm.
	steadyRowTime, steadyShift = 9 * time.Nanosecond, 25 * time.Nanosecond
	// These are the same for a scan that IsBunched.
	bunchedRowTime, bunchedShift = 2 * time.Nanosecond, 12 * time.Nanosecond
	// mostSteadyBytes is for the tables, which are kept warm. Over mostWarmBytes, that may be in the shared cache.
	mostSteadyBytes = 512 << 10
	// A row's share of so many pairs takes about a nanosecond, up to mostLikelyPairs.
	pairsPerNanosecond, mostLikelyPairs = 1000, 2048
)

// IsBunched reports whether the scan, if it is steady, has one fence for 16 rows. See journal/bunched-scatters.md.
func (s *Scan) IsBunched() bool {
	return s.Where != nil && !slices.ContainsFunc(s.Measures, func(m Measure) bool { return m.Kind != Count && m.Kind != Histogram })
}

// SteadyRowTime is about what a row of a steady scatter takes.
func SteadyRowTime(isBunched bool) time.Duration {
	if isBunched {
		return bunchedRowTime
	}
	return steadyRowTime
}

// MayBeSteady reports whether the scan has a stray row to avoid, and only measures that a steady scan can add up.
func (c *Checked) MayBeSteady() bool {
	s := c.Scan
	return s.ProgramBytes <= MaxProgramBytes/4 && // since it is compiled otherwise than it was weighed
		c.tableBytes(s, true) <= mostSteadyBytes &&
		slices.ContainsFunc(s.Measures, func(m Measure) bool { return c.MayStray(s, &m) }) &&
		!slices.ContainsFunc(s.Measures, func(m Measure) bool { return m.Kind == Distinct || c.isWide(&m) })
}

// JitterShare returns the part of its jitter that a scan needs, at the same price. A patient can have so many days among those that it reads.
func (c *Checked) JitterShare(days int, isSteady bool) float64 {
	if !isSteady && c.mostRows(days) >= c.Table.Unit.RowsPerDay*max(1, days) {
		return 1
	}
	row, patientDay := c.Scan.shifts(c.Table, isSteady)
	return c.JitterShareAt(days, float64(row), float64(patientDay))
}

// JitterShareAt is JitterShare for a way to run the scan in which each row, and each day beside that, move it by so many nanoseconds.
func (c *Checked) JitterShareAt(days int, row, patientDay float64) float64 {
	perDay, n, mostRows := float64(c.Table.Unit.RowsPerDay), float64(max(1, days)), float64(c.mostRows(days))
	paid := float64(c.Scan.Shift(c.Table))
	shareFor := func(k float64) float64 { return (min(perDay*k, mostRows)*row + k*patientDay) / (math.Sqrt(n*k) * paid) }
	return max(shareFor(max(1, mostRows/perDay)), shareFor(n))
}

func (c *Checked) mostRows(days int) int {
	return c.Table.MostRowsWithin(c.Table.Unit.RowsPerDay*max(1, days), c.Scan.Days.Len())
}

// MayBeEven reports whether it is worth compiling the scan as an even one: see journal/even-scans.md.
func (c *Checked) MayBeEven() bool {
	const mostProgramBytes, mostSlots = 1 << 20, 4096
	s := c.Scan
	return s.ProgramBytes <= mostProgramBytes && !slices.ContainsFunc(s.Measures, func(m Measure) bool { return m.Kind == Distinct || c.mostSlots(s, &m) > mostSlots })
}

// SteadyTime estimates what a steady scan of so many rows takes for its measures.
func (c *Checked) SteadyTime(rows int64) time.Duration {
	fenced, total := float64(SteadyRowTime(c.Scan.IsBunched()))*c.PassingShare(), 0.0
	for i := range c.Scan.Measures {
		m := &c.Scan.Measures[i]
		pairs := c.mostSlots(c.Scan, m)
		if m.Kind == Sum {
			pairs *= 1 + bits.Len32(c.Null(m.Column))
		}
		if m.Kind != SumOfSquares && pairs <= mostLikelyPairs {
			total += min(fenced, float64(pairs)/pairsPerNanosecond)
		} else {
			total += fenced
		}
	}
	return time.Duration(total * float64(rows))
}

// PassingShare guesses what part of the rows passes the scan's filter, from its plainest conditions and from no row.
func (c *Checked) PassingShare() float64 {
	conditions, share := []*Filter{c.Scan.Where}, 1.0
	if where := c.Scan.Where; where != nil && where.Op == OpAnd {
		conditions = where.Children
	}
	for _, f := range conditions {
		if f != nil && f.Op == OpIn {
			codes := 0.0
			for _, span := range f.Spans {
				codes += float64(span.Last-span.First) + 1
			}
			// People ask most about the common codes, so this takes the root.
			share *= math.Sqrt(min(1, codes/float64(max(1, c.Null(f.Column)))))
		}
	}
	return share
}

// steadyAccess is what one measure of a steady scan adds to a row's shift.
func (d Domains) steadyAccess(s *Scan) time.Duration {
	shift := steadyShift
	if s.IsBunched() {
		shift = bunchedShift
	}
	if d.KeepsWarm(s) {
		return shift
	}
	return shift + sharedCacheShift
}
