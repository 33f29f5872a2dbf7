package planes

import "ration/internal/scan"

// directCounter takes each row straight to its cell. It serves what running
// totals cannot hold: sums of very wide codes.
type directCounter struct {
	noTotals
	cells  []int32
	slots  []operand // above one bit that says whether the row counts
	values []operand // 0 in rows that don't count
}

// directCostFactor is its cost as a multiple of a scatterCounter's.
const directCostFactor = 8

func (c *compiler) newDirect(t *tally, s slots) counter {
	d := &directCounter{cells: s.allCells(), slots: append([]operand{c.output(s.mask)}, c.outputs(s.number, high)...)}
	if t.column != noColumn {
		d.values = c.outputs(c.codes(t.column), s.mask)
	}
	return d
}

func (d *directCounter) add(w *worker, t *totals) {
	w.decodeSteps(d.slots, w.present, func(firstRow int, lanes []uint32) {
		t.workedStep(scan.CellBytes * len(d.cells))
		w.kernels.prefetch(w.takeAhead(stepRows / fetchRows))
		lanes = lanes[:w.rowsOf(firstRow, lanes)]
		values := w.decodeBeside(d.values, w.present, firstRow)
		for i, lane := range lanes {
			if cell, value := d.cells[lane>>1], uint64(values[i]); cell != scan.NoCell {
				t.creditAll(cell, uint64(lane&1), value, value*value)
			}
		}
	})
}
