package column

import (
	"math/bits"
	"time"

	"ration/internal/schema"
)

// What one more row can add to the time of a scan of day blocks, once its steps are evened out.
// They are estimates, from the speed and the latency of memory.
const (
	// rowShift is the row's own share of the counts, and of fewInstructions.
	rowShift = 10 * time.Nanosecond
	// Further instructions take it this long on the slowest processor.
	fewInstructions, instructionsPerNanosecond = 1000, 200
	// planeShift is a cache line at 12 GB/s: every 512th row starts one in each plane.
	planeShift = 5 * time.Nanosecond
	// Such a row also moves the planes apart, and so among the cache's sets. These two
	// cover the most that bench/rowtime has shown for that.
	chunkShift, spansPerNanosecond = 70 * time.Nanosecond, 4
	// warmShift and coldShift are one access to a table, in the core's cache or in memory.
	warmShift, coldShift = 5 * time.Nanosecond, 160 * time.Nanosecond
	// patientShift is an entry in a set of patients: stored, sent, sorted and counted.
	patientShift = 3 * coldShift

	// A scan keeps its tables in the core's cache if they take at most mostWarmBytes. No slot takes more than widestSlotBytes.
	widestSlotBytes = 16 * tableCopies
	mostWarmBytes   = 2048 * widestSlotBytes
)

// Shift bounds how far the rows of one patient-day can move the mean time of a
// scan that has been weighed. It follows from the scan and the schema, and is the same on every processor.
func (s *Scan) Shift(table *schema.Schema) time.Duration { return s.reads(table).periodShift(s) }

func (s *Scan) reads(table *schema.Schema) *reads {
	r := &reads{domains: domains{table, s.Days.Len()}, columns: make([]bool, len(table.Columns))}
	r.scan(s)
	return r
}

// ShiftOnBlocks is what earlier releases took Shift to be on day blocks. Their stored charges and answers rest on it, so it must never change.
func (s *Scan) ShiftOnBlocks(table *schema.Schema) time.Duration {
	r := s.reads(table)
	planes := r.planes()
	row, warm := rowShift+time.Duration(r.lookups)*coldShift, r.keepsWarm(s, false)
	row += time.Duration(max(0, s.Instructions-fewInstructions) / instructionsPerNanosecond)
	for i := range s.Measures {
		if s.Measures[i].Kind == Distinct {
			row += patientShift
		} else {
			row += accessShift(warm && !r.isWide(&s.Measures[i]))
		}
	}
	rows := table.Unit.RowsPerDay
	chunk := time.Duration(min(1, planes))*chunkShift + time.Duration(planes)*planeShift + time.Duration(r.spans/spansPerNanosecond)
	return time.Duration(rows)*row + time.Duration(ceilingDivide(rows, chunkRows))*chunk
}

// isWide reports whether a measure may go straight to its cells, which are not kept warm.
func (d domains) isWide(m *Measure) bool {
	return (m.Kind == Sum || m.Kind == SumOfSquares) && spareBits(bits.Len32(d.null(m.Column)), true) < leastSpareBits
}

// keepsWarm takes every slot of a scan of day blocks to be the widest, since their prices may not change.
func (d domains) keepsWarm(s *Scan, onPeriods bool) bool {
	const countBytes = 4
	bytes := 0
	for i := range s.Measures {
		m := &s.Measures[i]
		if slots := d.mostSlots(s, m); onPeriods && (m.Kind == Count || m.Kind == Histogram) {
			bytes += countBytes * max(slots, tableCopies*min(slots, mostCopiedSlots))
		} else {
			bytes += widestSlotBytes * slots
		}
	}
	return bytes <= mostWarmBytes
}

// mostSlots bounds the slots of a measure's table.
func (d domains) mostSlots(s *Scan, m *Measure) int {
	cells, slotBits := 1, 0
	add := func(k *Key) {
		if k != nil && !k.reads(DayColumn) {
			cells, slotBits = cells*k.Groups, slotBits+d.slotBits(k)
		}
	}
	for i := range s.Keys {
		add(&s.Keys[i])
	}
	add(m.Bins)
	if fitsSideBySide(slotBits, cells, len(s.Measures)) {
		return 1 << slotBits
	}
	return 2 * cells
}

// reads finds what a scan reads of each row.
type reads struct {
	domains
	columns     []bool
	day         bool
	tests       int
	spans       int  // that stored columns are tested for
	lookups     int  // tests that look a code up in a table
	wideLookups bool // whether any such table is too large to be kept warm
}

func (r *reads) scan(s *Scan) {
	r.filter(s.Where)
	for i := range s.Keys {
		r.key(&s.Keys[i])
	}
	for _, m := range s.Measures {
		r.filter(m.Where)
		if m.Kind == Sum || m.Kind == SumOfSquares {
			r.column(m.Column, 0)
		}
		if m.Bins != nil {
			r.key(m.Bins)
		}
	}
}

func (r *reads) planes() (planes int) {
	for column, read := range r.columns {
		if read {
			planes += bits.Len32(r.null(column))
		}
	}
	return planes
}

func (r *reads) lookUp(column, tables int) {
	r.lookups += tables
	r.wideLookups = r.wideLookups || bits.Len32(r.null(column)) > mostWarmLookupBits
}

func (r *reads) column(column, spans int) {
	if column == DayColumn {
		r.day = true
	} else {
		r.columns[column], r.spans = true, r.spans+spans
	}
}

func (r *reads) key(k *Key) {
	for _, kase := range k.Cases {
		r.filter(kase.When)
	}
	if len(k.Cases) > 0 {
		return
	}
	r.column(k.Column, len(k.Bands))
	if r.looksUp(k.Column, len(k.Bands)) {
		r.lookUp(k.Column, 1+bits.Len(uint(k.Groups-1))) // whether a row has a group, and each bit of it
	}
}

func (r *reads) filter(f *Filter) {
	if f == nil {
		return
	}
	r.tests++
	if f.Op == OpIn {
		r.column(f.Column, len(f.Spans))
		if r.looksUp(f.Column, len(f.Spans)) {
			r.lookUp(f.Column, 1)
		}
	}
	for _, term := range f.Terms {
		r.column(term.Column, 0)
	}
	for _, child := range f.Children {
		r.filter(child)
	}
}

func accessShift(warm bool) time.Duration {
	if warm {
		return warmShift
	}
	return coldShift
}
