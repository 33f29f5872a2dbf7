package planes

import (
	"unsafe"

	"ration/internal/day"
	"ration/internal/scan"
)

// window is the rows that a worker takes tile by tile: some days of a period.
// Rows are counted from the window's start, which is the start of a chunk.
type window struct {
	columns  []Planes // only those that the program reads
	patients Planes

	start uint32 // the period's row at which the window starts
	// The rows from first up to end are the days' own. The others are masked.
	first, end int
	// length is the number of rows that are worked on. It is at least end.
	length int

	firstDay  uint32 // as a code of DayColumn
	days      int
	dayStarts []uint32 // the period's, from the first day on
	runStarts []uint32 // likewise
	runs      int      // of each day
}

// mostWindowDays bounds the lists of runs that a worker keeps for a window.
const mostWindowDays = 32

// planeRow returns a column's first plane in a tile, and the bytes from each plane to the next.
func (w *window) planeRow(column, tile int) (first unsafe.Pointer, step int) {
	return w.column(column).vectorsAt(int(w.start/8) + tile*tileBytes)
}

func (w *window) column(column int) Planes {
	if column == patientColumn {
		return w.patients
	}
	return w.columns[column]
}

// planes appends all of a column's planes in a tile.
func (w *window) planes(list []*vector, column, tile int) []*vector {
	first, step := w.planeRow(column, tile)
	for bit := range w.column(column).Count {
		list = append(list, (*vector)(unsafe.Add(first, bit*step)))
	}
	return list
}

// runRows returns the first row of each of some runs, for one day after another. It reuses the memory of rows.
func (w *window) runRows(rows, runs []uint32) []uint32 {
	rows = resized(rows, w.days*len(runs))
	for d := range w.days {
		starts, ofDay := w.runStarts[d*w.runs:], rows[d*len(runs):][:len(runs)]
		for i, run := range runs {
			ofDay[i] = starts[run] - w.start
		}
	}
	return rows
}

// addPeriod adds the days of a period that the scan asks for. It fetches all its sections before it reads a row.
func (w *worker) addPeriod(p *Period, sections PlaneSections) error {
	runStarts, err := w.fetch(w.Program, sections)
	defer w.leave()
	if err != nil {
		return err
	}
	if w.runs = int(w.lastRun) + 1; w.runs == 1 {
		runStarts = p.DayStarts
	}
	for left := p.Days.Intersect(w.Scan.Days); left.Len() > 0; left.First += day.Day(w.days) {
		w.firstDay, w.days = uint32(left.First-w.Scan.Days.First), 1
		w.moveCells(w.firstDay)
		for w.days < min(left.Len(), mostWindowDays) && w.keepsCells(w.firstDay+uint32(w.days)) {
			w.days++
		}
		skipped := p.hiddenDays + int(left.First-p.Days.First)
		w.dayStarts, w.runStarts = p.DayStarts[skipped:], runStarts[min(len(runStarts), skipped*w.runs):]
		if !w.addTiles(w.enterDays(skipped)) {
			return scan.ErrStopped
		}
	}
	return nil
}

// fetch puts the planes that a program reads in the window.
func (w *window) fetch(p *Program, sections PlaneSections) (runStarts []uint32, err error) {
	*w = window{columns: resized(w.columns, len(p.Reads))}
	for _, plane := range p.stored {
		switch {
		case w.column(plane.column).Data != nil:
		case plane.column == patientColumn:
			w.patients, err = sections.Patients()
		default:
			w.columns[plane.column], err = sections.Column(p.order, plane.column)
		}
		if err != nil {
			return nil, err
		}
	}
	if !p.readsRuns || p.lastRun == 0 {
		return nil, nil
	}
	return sections.RunStarts(p.order)
}

// leave lets go of the period's sections, and keeps the list for the next.
func (w *window) leave() {
	clear(w.columns)
	*w = window{columns: w.columns}
}

// moveCells points the tallies at a day's cells.
func (w *worker) moveCells(dayCode uint32) {
	for i := range w.totals {
		if offset := scan.SumOffsets(w.tallies[i].days, dayCode); offset != w.totals[i].offset {
			w.flush(i)
			w.totals[i].offset = offset
		}
	}
}

// keepsCells reports whether moveCells would do nothing.
func (w *worker) keepsCells(dayCode uint32) bool {
	for i := range w.totals {
		if scan.SumOffsets(w.tallies[i].days, dayCode) != w.totals[i].offset {
			return false
		}
	}
	return true
}
