package planes

import (
	"slices"
	"unsafe"

	"ration/internal/scan"
)

// A bucket has all rows of its patients, and numbers them densely. So a pass over a bucket counts
// distinct patients by itself, and the counts of different buckets add up.

// distinctCounter gives each row's patient and slot to the state of its measure.
type distinctCounter struct {
	noTotals
	measure         int
	cells           []int32
	slots, patients []maskedOperand // a slot lies above one bit that says whether the row counts
}

// distinctState remembers which patients a pass has seen in which groups.
type distinctState interface {
	// add takes some rows. A row is in the group offset+cells[lane>>1], and counts if lane&1 is 1.
	add(patients, lanes []uint32, cells []int32, offset uint32)
	// keepWarm is called for each tile.
	keepWarm()
	// finish adds each group's number of patients to its cell, unless the pacer has stopped.
	finish(cells []scan.Cell)
	// scatteredBytes returns the size of the memory that add reaches at random.
	scatteredBytes() int
}

func newDistinctState(groups int, patients uint32, pacer *Pacer) distinctState {
	if groups > scan.MostMarkedGroups {
		return newPatientLists(groups, patients, pacer)
	}
	return newPatientMarks(groups, patients, pacer)
}

func distinctBytes(groups int, patients uint32, rows int64) int64 {
	if groups > scan.MostMarkedGroups {
		return listBytes(groups, patients, rows)
	}
	return 8 * int64(markWords(groups, patients))
}

func (c *compiler) newDistinct(t *tally, s slots) counter {
	return &distinctCounter{
		measure:  t.measures[scan.Count],
		cells:    s.allCells(),
		slots:    slices.Concat(c.masked(number{high}, s.mask), c.masked(s.number, c.present)),
		patients: c.masked(c.patientPlanes(), c.present),
	}
}

func (d *distinctCounter) add(w *worker, t *totals) {
	state := w.distinct[d.measure]
	if state == nil { // another round takes this measure
		return
	}
	state.keepWarm()
	if w.warm && len(d.cells) > 1 {
		t.keepWarm(unsafe.Slice((*uint64)(unsafe.Pointer(&d.cells[0])), len(d.cells)/2))
	}
	w.dealt[0].set(d.slots, w.operands)
	w.dealt[1].set(d.patients, w.operands)
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		lanes := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		patients := w.lanes[stepRows:][:len(lanes)]
		w.kernels.deal(&w.dealt[0], first/chunkRows, lanes)
		w.kernels.deal(&w.dealt[1], first/chunkRows, patients)
		w.whileFetching(first, len(lanes), func(row int) {
			state.add(patients[row:row+fetchRows], lanes[row:row+fetchRows], d.cells, uint32(t.offset))
		})
		t.workedStep(4*len(d.cells) + state.scatteredBytes())
	}
}

// tagOf returns a row's group above the bit that says whether it counts. A row that fails the
// filter keeps its group. One with no group goes to the first, and doesn't count.
func tagOf(lane uint32, cells []int32, offset uint32) uint32 {
	cell := cells[lane>>1]
	return ((uint32(cell)+offset)<<1 | lane&1) &^ uint32(cell>>31)
}
