package column

import "time"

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
	// sharedCacheShift is one access to the cache that the cores share.
	sharedCacheShift = 20 * time.Nanosecond
	// listedShift is an entry of patientLists, apart from its group's counter.
	listedShift = 40 * time.Nanosecond
	// excerptShift is for a row of an excerpt, which is counted, sorted and turned into planes.
	excerptShift = 6 * time.Nanosecond
	// excerptSpanShift is for the two branches that end a span of an excerpt's bins.
	excerptSpanShift = 10 * time.Nanosecond
)

// periodShift is Shift for a scan of periods. With no keys or measures, it covers a Selection's filter.
func (r *reads) periodShift(s *Scan) time.Duration {
	row := periodRowShift + time.Duration(s.Instructions/instructionsPerNanosecond+r.planes()/planesPerNanosecond)
	row += time.Duration(r.lookups) * accessShift(r.lookups <= mostWarmLookups && !r.wideLookups)
	patientDay := patientDayShift
	if n := s.narrowing(r.schema); n != nil {
		row, patientDay = row+excerptShift, patientDay+time.Duration(min(r.schema.Unit.RowsPerDay, len(n.spans)))*excerptSpanShift
	}
	groups, warm := s.Groups(), r.keepsWarm(s, true)
	for i := range s.Measures {
		switch {
		case s.Measures[i].Kind != Distinct:
			row += accessShift(warm && !r.isWide(&s.Measures[i]))
		case groups <= mostWarmGroups:
			row, patientDay = row+accessShift(warm), patientDay+sharedCacheShift
		case groups <= mostMarkedGroups:
			row, patientDay = row+accessShift(warm), patientDay+coldShift
		default: // a table gives the row's group, which has a counter
			row += listedShift + accessShift(warm) + coldShift
		}
	}
	return time.Duration(r.schema.Unit.RowsPerDay)*row + patientDay
}

func accessShift(warm bool) time.Duration {
	if warm {
		return warmShift
	}
	return coldShift
}
