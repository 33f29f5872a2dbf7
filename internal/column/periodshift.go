package column

import (
	"math/bits"
	"time"
)

// What one more row can add to a scan of periods, beside the figures in shift.go. A period's layout has
// no step that one row can cause. journal/segment-format.md has the argument and the measurements.
const (
	// periodRowShift is the row's share of the work that every tile takes.
	periodRowShift = 2 * time.Nanosecond
	// patientDayShift is for the few branches that a day's rows can make the processor guess wrongly.
	// It is also about the least that bench/rowtime can resolve.
	patientDayShift = 20 * time.Nanosecond
	// planesPerNanosecond is for the row's bits, from memory that other cores keep busy.
	planesPerNanosecond = 32
	// strayShift is a write to a table in the core's cache, by a row that breaks the pattern of the other rows' slots.
	// The processor has guessed which writes follow which, and must start again.
	strayShift = 100 * time.Nanosecond
	// loneShift is a read of memory that no other overlaps, with the reads of the page tables that find it.
	// One row can make such a read, if the others fail the filter or share a few slots.
	loneShift = 500 * time.Nanosecond
	// sharedCacheShift is one access to the cache that the cores share.
	sharedCacheShift = 20 * time.Nanosecond
	// listedShift is an entry of patientLists, apart from its group's counter.
	listedShift = 40 * time.Nanosecond
	// remnantShift is for a row of a remnant, which is counted, sorted and turned into planes.
	remnantShift = 6 * time.Nanosecond
	// remnantSpanShift is for the two branches that end a span of a remnant's bins.
	remnantSpanShift = 10 * time.Nanosecond
	// remnantBinShift is for a record among those of another day, which strays both when it is counted and when it is sorted.
	remnantBinShift = 120 * time.Nanosecond
)

// periodShift is Shift for a scan of periods. With no keys or measures, it covers a Selection's filter.
func (r *reads) periodShift(s *Scan) time.Duration {
	row := periodRowShift + time.Duration(s.Instructions/instructionsPerNanosecond+r.planes()/planesPerNanosecond)
	if r.lookups <= mostWarmLookups && !r.wideLookups {
		row += time.Duration(r.lookups) * warmShift
	} else {
		row += time.Duration(r.lookups) * loneShift
	}
	patientDay := patientDayShift
	if n := s.narrowing(r.schema); n != nil {
		patientDay += n.shift
	}
	groups, warm := s.Groups(), r.keepsWarm(s, true)
	for i := range s.Measures {
		access := loneShift
		if warm && !r.isWide(&s.Measures[i]) {
			access = warmShift
		}
		switch m := &s.Measures[i]; {
		case m.Kind != Distinct && r.mayStray(s, m):
			row += max(access, strayShift)
		case m.Kind != Distinct:
			row += access
		case groups <= mostWarmGroups:
			row, patientDay = row+access, patientDay+sharedCacheShift
		case groups <= mostMarkedGroups:
			row, patientDay = row+access, patientDay+coldShift
		default: // a table gives the row's group, which has a counter
			row += listedShift + access + loneShift
		}
	}
	return time.Duration(r.schema.Unit.RowsPerDay)*row + patientDay
}

// Every processor counts up to mostSurePairs for each of up to mostSureMeasures by pairs, which take no address from a row.
const mostSurePairs, mostSureMeasures = 64, 16

// mayStray reports whether a measure may be scattered to more than one slot.
func (d domains) mayStray(s *Scan, m *Measure) bool {
	slots := d.mostSlots(s, m)
	pairs := slots
	if m.Kind == Sum {
		pairs *= 1 + bits.Len32(d.null(m.Column))
	}
	return m.Kind == SumOfSquares || pairs > mostSurePairs || pairs > 1 && len(s.Measures) > mostSureMeasures
}
