package scan

import (
	"time"

	"ration/internal/schema"
)

// What earlier releases took one more row to add to a scan of day blocks, beside the figures in shift.go.
const (
	// rowShift is the row's own share of the counts, and of fewInstructions.
	rowShift, fewInstructions = 10 * time.Nanosecond, 1000
	// planeShift is a cache line at 12 GB/s: one row in chunkRows starts one in each plane.
	planeShift, chunkRows = 5 * time.Nanosecond, 512
	// Such a row also moves the planes apart, and so among the cache's sets.
	chunkShift, spansPerNanosecond = 70 * time.Nanosecond, 4
	// patientShift is an entry in a set of patients: stored, sent, sorted and counted.
	patientShift = 3 * coldShift
)

// ShiftOnBlocks is what earlier releases took Shift to be on day blocks. Their stored charges and answers rest on it, so it must never change.
func (s *Scan) ShiftOnBlocks(table *schema.Schema) time.Duration {
	r := s.usage(table)
	planes := r.Planes()
	row, warm := rowShift+time.Duration(r.lookups)*coldShift, r.tableBytes(s, false) <= mostWarmBytes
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
	return time.Duration(rows)*row + time.Duration((rows+chunkRows-1)/chunkRows)*chunk
}

func accessShift(warm bool) time.Duration {
	if warm {
		return warmShift
	}
	return coldShift
}
