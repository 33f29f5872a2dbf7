package scan

import (
	"time"

	"ration/internal/schema"
)

// What one more row can add to a scan, once its steps are evened out. A segment's layout has
// no step that one row can cause. journal/segment-format.md has the argument and the measurements.
const (
	// instructionsPerNanosecond is for the row's share of the gates, on the slowest processor.
	instructionsPerNanosecond = 200
	// warmShift and coldShift are one access to a table, in the core's cache or in memory.
	warmShift, coldShift = 5 * time.Nanosecond, 160 * time.Nanosecond
	// tileShift is the row's share of the work that every tile takes.
	tileShift = 2 * time.Nanosecond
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
	// listedShift is an entry in a list of patients, apart from its group's counter.
	listedShift = 40 * time.Nanosecond
	// remnantShift is for a row that is taken from an index, and then counted, sorted and turned into planes.
	remnantShift = 6 * time.Nanosecond
	// remnantSpanShift is for the two branches that end a span of an index's bins.
	remnantSpanShift = 10 * time.Nanosecond
	// remnantBinShift is for a record among those of another day, which strays both when it is counted and when it is sorted.
	remnantBinShift = 120 * time.Nanosecond
)

// Shift bounds how far the rows of one patient-day can move the mean time of a
// scan that has been weighed. It follows from the scan and the schema, and is the same on every processor.
// With no keys or measures, it covers the reading of the rows that pass the filter.
func (s *Scan) Shift(table *schema.Schema) time.Duration {
	row, patientDay := s.shifts(table, false)
	return time.Duration(table.Unit.RowsPerDay)*row + patientDay
}

// shifts returns the parts of Shift: for each row, and for the day itself.
func (s *Scan) shifts(table *schema.Schema, isSteady bool) (row, patientDay time.Duration) {
	r := s.usage(table)
	row = tileShift + time.Duration(s.Instructions/instructionsPerNanosecond+r.Planes()/planesPerNanosecond)
	if r.lookups <= mostWarmLookups && !r.wideLookups {
		row += time.Duration(r.lookups) * warmShift
	} else {
		row += time.Duration(r.lookups) * loneShift
	}
	patientDay = patientDayShift
	if n := s.Narrowing(r.Table); n != nil {
		patientDay += n.shift
	}
	if isSteady {
		return row + time.Duration(len(s.Measures))*r.steadyAccess(s), patientDay
	}
	groups, warm := s.Groups(), r.KeepsWarm(s)
	for i := range s.Measures {
		access := loneShift
		if warm && !r.isWide(&s.Measures[i]) {
			access = warmShift
		}
		switch m := &s.Measures[i]; {
		case m.Kind != Distinct && r.MayStray(s, m):
			row += max(access, strayShift)
		case m.Kind != Distinct:
			row += access
		case groups <= MostWarmGroups:
			row, patientDay = row+access, patientDay+sharedCacheShift
		case groups <= MostMarkedGroups:
			row, patientDay = row+access, patientDay+coldShift
		default: // a table gives the row's group, which has a counter
			row += listedShift + access + loneShift
		}
	}
	return row, patientDay
}

// GridShift is Shift for adding every row to a cell of so many words, in a grid with so many axes.
// Each cache line of a cell may have to come from memory.
func (c *Checked) GridShift(axes, cellWords int) time.Duration {
	const lineWords = 8
	row := tileShift + time.Duration(c.Planes()/planesPerNanosecond)
	lines := 1 + (cellWords+lineWords-2)/lineWords
	row += time.Duration(axes)*warmShift + time.Duration(cellWords)*strayShift + time.Duration(lines)*loneShift
	return time.Duration(c.Table.Unit.RowsPerDay)*row + patientDayShift
}
