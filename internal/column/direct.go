package column

import "math"

// directCounter takes each row straight to its cell. It serves what running
// totals cannot hold: distinct patients, and sums of very wide codes.
type directCounter struct {
	cells  []int32
	slots  []operand // above one bit that says whether the row counts
	values []operand // 0 in rows that don't count
}

// directCostFactor is its cost as a multiple of a scatterCounter's.
const directCostFactor = 8

func (c *compiler) newDirect(t *tally, s slots) counter {
	d := &directCounter{cells: s.cells, slots: append([]operand{c.output(s.mask)}, c.outputs(s.number, high)...)}
	if t.column != noColumn {
		d.values = c.outputs(c.codes(t.column), s.mask)
	}
	return d
}

func (d *directCounter) size() counterSize { return counterSize{0, math.MaxInt} }

func (d *directCounter) add(w *worker, t *totals) {
	w.decodeSteps(d.slots, d.values, func(firstRow int, lanes, values []uint32) {
		w.kernels.prefetch(w.takeAhead(stepRows / fetchRows))
		if t.patients == nil {
			for i, lane := range lanes {
				if cell, value := d.cells[lane>>1], uint64(values[i]); cell != noCell {
					t.creditAll(cell, uint64(lane&1), value, value*value)
				}
			}
			return
		}
		cells, offset, leftOut := d.cells, uint32(t.offset), uint32(t.patients.groups)
		for i, lane := range lanes {
			cell := cells[lane>>1]
			counts := -(lane & 1) &^ uint32(cell>>31)
			lanes[i] = (uint32(cell)+offset)&counts | leftOut&^counts
		}
		t.patients.add(w.block.patientBytes(w.tile*tileRows+firstRow), lanes)
	})
}

func (d *directCounter) flush(*totals) {}
