package slab

import "ration/internal/lanes/circuit"

// A lane is what one patient, or nobody, puts into a table's slots.
type lane struct {
	rows  []uint64
	empty int // the number of slots before the rows
	// The day of empty slot n is (firstDay + n×dayStep) / 2³². They rise evenly, and never pass that of the first row.
	firstDay, dayStep uint64
}

// layLanes returns the lanes of a slab that has these patients in its first ones, and writes the table's real plane.
func (p *packedRows) layLanes(isReal circuit.Plane, patients []uint32, random *filler, proceed func() bool) (*[circuit.Lanes]lane, error) {
	clear(isReal.Vectors)
	lanes := new([circuit.Lanes]lane)
	for i := range lanes {
		var rows []uint64
		if i < len(patients) && patients[i] != nobody {
			if rows = p.sorted(patients[i]); !p.keepsLimits(rows) {
				return nil, errPastLimits
			}
		}
		if lanes[i] = p.newLane(rows, isReal.Rows, random); len(rows) > 0 {
			isReal.Set(i, lanes[i].empty, 1)
		}
		if !proceed() {
			return nil, ErrStopped
		}
	}
	spreadDown(isReal.Vectors)
	return lanes, nil
}

// spreadDown sets each lane's bit in all rows after the first that has it.
func spreadDown(rows []circuit.Vector) {
	for row := 1; row < len(rows); row++ {
		for i, above := range &rows[row-1] {
			rows[row][i] |= above
		}
	}
}

// fill writes some rows of the table's other planes of one slab.
func (p *packedRows) fill(planes []circuit.Plane, lanes *[circuit.Lanes]lane, first, end int, random *filler, proceed func() bool) error {
	var square square
	for row := first; row < end; row++ {
		mask := planes[0].At(row, 0)
		for word := range p.width {
			p.gather(&square, lanes, row, word)
			square.transpose()
			for i, f := range p.fields {
				if f.word != word {
					continue
				}
				bits := square[f.shift:][:f.Bits]
				if isColumn := i > 0; isColumn {
					random.scramble(bits, mask)
				}
				write(planes[1+i], row, bits)
			}
		}
		if !proceed() {
			return ErrStopped
		}
	}
	return nil
}

func (p *packedRows) newLane(rows []uint64, height int, random *filler) lane {
	l, lastDay := lane{rows: rows, empty: height - len(rows)/p.width}, uint64(p.layout.lastDay(p.table))
	if len(rows) > 0 {
		lastDay = rows[0] >> p.fields[0].shift
	}
	l.dayStep = (lastDay + 1) << 32 / uint64(max(l.empty, 1))
	l.firstDay = random.word() % l.dayStep
	return l
}

// gather sets a square to one word of one row of each lane. An empty slot has only its day.
func (p *packedRows) gather(s *square, lanes *[circuit.Lanes]lane, row, word int) {
	width, dayShift := p.width, p.fields[0].shift
	for i := range lanes {
		l, value := &lanes[i], uint64(0)
		if row >= l.empty {
			value = l.rows[(row-l.empty)*width+word]
		} else if word == 0 {
			value = (l.firstDay + uint64(row)*l.dayStep) >> 32 << dayShift
		}
		s[i%64][i/64] = value
	}
}

func write(plane circuit.Plane, row int, bits []circuit.Vector) {
	for bit := range bits {
		plane.Vectors[bit*plane.Rows+row] = bits[bit]
	}
}
