package slab

import (
	"math/rand/v2"

	"ration/internal/lanes/circuit"
)

// A lane is what one patient, or nobody, puts into a table's slots.
type lane struct {
	rows  []uint64
	empty int // the number of slots before the rows
	// The day of empty slot n is (firstDay + n×dayStep) / 2³². They rise evenly, and never pass that of the first row.
	firstDay, dayStep uint64
}

// fill writes the table's planes of one slab, which has these patients in its first lanes.
func (p *packedRows) fill(slab Slab, patients []uint32, random *rand.ChaCha8) {
	height, isReal := slab.Heights[p.table], slab.Planes[p.layout.Real(p.table).Position]
	var lanes [circuit.Lanes]lane
	for i := range lanes {
		var rows []uint64
		if i < len(patients) {
			rows = p.sorted(patients[i])
		}
		if lanes[i] = p.newLane(rows, height, random); len(rows) > 0 {
			isReal.Set(i, lanes[i].empty, 1)
		}
	}
	var square square
	for row := range height {
		mask := isReal.At(row, 0)
		for i, above := range isReal.At(max(row-1, 0), 0) {
			mask[i] |= above
		}
		for word := range p.width {
			p.gather(&square, &lanes, row, word)
			square.transpose()
			for i, f := range p.fields {
				if f.word == word {
					write(slab.Planes[f.Position], row, square[f.shift:][:f.Bits])
					if isColumn := i > 0; isColumn {
						scramble(slab.Planes[f.Position], row, mask, random)
					}
				}
			}
		}
	}
}

func (p *packedRows) newLane(rows []uint64, height int, random *rand.ChaCha8) lane {
	l, lastDay := lane{rows: rows, empty: height - len(rows)/p.width}, uint64(p.layout.lastDay(p.table))
	if len(rows) > 0 {
		lastDay = rows[0] >> p.fields[0].shift
	}
	l.dayStep = (lastDay + 1) << 32 / uint64(max(l.empty, 1))
	l.firstDay = random.Uint64() % l.dayStep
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
		*plane.At(row, bit) = bits[bit]
	}
}

// scramble sets random bits in the empty slots of a row. Set bits slow a processor a little, so zeros would show how many are empty.
func scramble(plane circuit.Plane, row int, isReal *circuit.Vector, random *rand.ChaCha8) {
	for bit := range plane.Bits {
		vector := plane.At(row, bit)
		for i := range vector {
			vector[i] |= random.Uint64() &^ isReal[i]
		}
	}
}

// A square is eight matrices of 64 by 64 bits, side by side.
type square [64]circuit.Vector

// transpose swaps bit j of word i with bit i of word j, in each matrix. It swaps blocks of 32 by 32 bits, then of 16 by 16, and so on.
func (s *square) transpose() {
	for size, low := 32, uint64(1<<32-1); size > 0; size, low = size/2, low^low<<(size/2) {
		for i := 0; i < len(s); i = (i + size + 1) &^ size {
			a, b := &s[i&63], &s[(i+size)&63]
			for w := range a {
				differing := (a[w]>>(size&63) ^ b[w]) & low
				a[w] ^= differing << (size & 63)
				b[w] ^= differing
			}
		}
	}
}
