package slab

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"ration/internal/lanes/circuit"
)

// wordsPerPause are moved between two chances to pause.
const wordsPerPause = 4096

// Earlier are slabs that have the same first rows as those being built, which are then copied and not read again.
// A lane's rows end at its last slot, so new rows push the kept ones up. The lanes of a word that go equally far move together.
// journal/derived-slabs.md has the argument.
type Earlier struct {
	Slabs []Slab   // of a layout that the new one Extends
	Seats []uint32 // as their Builder left them
	// KeptDays has, for each table, the number of the layout's first days whose rows are kept. The sources have only the later ones.
	KeptDays []int

	laneOf []uint32 // by patient
	kept   []slots  // by patient, and then by table
}

// slots are those of one lane from first up to end.
type slots struct{ first, end int32 }

func (s slots) count() int { return int(s.end - s.first) }

// Extends reports whether an earlier layout's planes mean the same in this one.
func (l *Layout) Extends(earlier *Layout) bool {
	return slices.Equal(l.Tables, earlier.Tables) && l.Days.First == earlier.Days.First && bits.Len(uint(l.Days.Len()-1)) == bits.Len(uint(earlier.Days.Len()-1))
}

// findKept finds each patient's lane, and the slots of the rows that are kept.
func (b *Builder) findKept(patients int) error {
	e, tables := b.Earlier, len(b.Layout.Tables)
	e.laneOf, e.kept = make([]uint32, patients), make([]slots, patients*tables)
	return atOnce((len(e.Seats)+circuit.Lanes-1)/circuit.Lanes, 2*b.Cores, func(slab int) error {
		return b.Do(func(proceed func() bool) error {
			for table, days := range e.KeptDays {
				if days == 0 {
					continue
				}
				planes := e.Slabs[slab].Planes
				kept := keptSlots(planes[b.Layout.Real(table).Position], planes[b.Layout.Day(table).Position], days, proceed)
				for lane, patient := range lanesOf(e.Seats, slab, slab+1) {
					if patient == nobody || kept[lane].count() == 0 {
						continue
					} else if int(patient) >= patients {
						return errMiscounted
					}
					e.laneOf[patient], e.kept[int(patient)*tables+table] = uint32(slab*circuit.Lanes+lane), kept[lane]
				}
				if !proceed() {
					return ErrStopped
				}
			}
			return nil
		})
	})
}

// keptSlots returns each lane's slots that have a row of the layout's first days.
func keptSlots(isReal, days circuit.Plane, keptDays int, proceed func() bool) (kept [circuit.Lanes]slots) {
	for lane := range kept {
		kept[lane] = slots{int32(isReal.Rows), int32(isReal.Rows)}
	}
	var above circuit.Vector
	for row := range paced(isReal.Rows, proceed) {
		for word, lanes := range isReal.At(row, 0) {
			for first := lanes &^ above[word]; first != 0; first &= first - 1 {
				kept[64*word+bits.TrailingZeros64(first)].first = int32(row)
			}
			above[word] = lanes
		}
	}
	// A lane's later rows come last, so the search ends at the first row that has none in any lane.
	for row, isFound := isReal.Rows-1, true; row >= 0 && isFound && proceed(); row-- {
		isFound = false
		for word, lanes := range isReal.At(row, 0) {
			for later := lanes & atLeast(days, row, word, keptDays); later != 0; later &= later - 1 {
				kept[64*word+bits.TrailingZeros64(later)].end, isFound = int32(row), true
			}
		}
	}
	return kept
}

// atLeast returns the lanes of one word of a row whose number is at least another.
func atLeast(plane circuit.Plane, row, word, number int) uint64 {
	if number>>plane.Bits != 0 {
		return 0
	}
	lanes := uint64(math.MaxUint64)
	for bit := range plane.Bits {
		if number>>bit&1 == 1 {
			lanes &= plane.At(row, bit)[word]
		} else {
			lanes |= plane.At(row, bit)[word]
		}
	}
	return lanes
}

// A route leads from the lanes of one word of an earlier slab to those of one word of a new slab.
type route struct {
	slab, fromWord, toWord int
	rotation               int // of the word, to the left
	rise                   int // a slot's earlier row, less its new one
}

// A shift is the kept rows that take one route.
type shift struct {
	route
	lanes      uint64 // in the new word
	first, end int    // the new rows in which any of those lanes has a kept one
}

// A derivation is one table of one slab.
type derivation struct {
	*Earlier
	rows   *packedRows
	shifts []shift
	added  [circuit.Lanes][]uint64 // the packed rows that follow each lane's kept ones
	// By row, the lanes that have any real row there, and those that have an added one.
	isReal, isAdded []circuit.Vector
}

// derive is fill for a table whose first rows are kept.
func (b *Builder) derive(rows *packedRows, slab int, patients []uint32, planes []circuit.Plane) error {
	d := &derivation{Earlier: b.Earlier, rows: rows, isReal: planes[0].Vectors}
	if err := b.Do(func(proceed func() bool) error { return d.lay(patients, proceed) }); err != nil {
		return err
	}
	write := func(field int, proceed func() bool) error {
		return d.write(planes[1+field], field, newFiller(b.Seed, rows.table, slab, field), proceed)
	}
	if len(d.isReal) > bandRows {
		return atOnce(len(rows.fields), b.Cores, func(field int) error {
			return b.Do(func(proceed func() bool) error { return write(field, proceed) })
		})
	}
	return b.Do(func(proceed func() bool) (err error) {
		for field := 0; field < len(rows.fields) && err == nil; field++ {
			err = write(field, proceed)
		}
		return err
	})
}

// lay finds where each lane's rows come from, and writes the real plane.
func (d *derivation) lay(patients []uint32, proceed func() bool) error {
	height, found := len(d.isReal), map[route]int{}
	clear(d.isReal)
	d.isAdded = make([]circuit.Vector, height)
	// These reads miss the cache. In a short loop of their own, many of them overlap.
	var keptOf [circuit.Lanes]slots
	var earlierLanes [circuit.Lanes]uint32
	for lane, patient := range patients {
		if patient != nobody {
			keptOf[lane], earlierLanes[lane], d.added[lane] = d.kept[int(patient)*len(d.KeptDays)+d.rows.table], d.laneOf[patient], d.rows.of(patient)
		}
	}
	last := -1 // the shift of the lane before, which is mostly this one's too
	for lane, patient := range patients {
		word, bit, kept := lane/64, uint64(1)<<(lane%64), keptOf[lane]
		if len(d.added[lane]) > 0 && !d.rows.keepsLimits(d.rows.sorted(patient)) {
			return errPastLimits
		}
		end := height - len(d.added[lane])/d.rows.width
		first := end - kept.count()
		if end < height {
			d.isAdded[end][word] |= bit
		}
		if first < height {
			d.isReal[first][word] |= bit
		}
		if (lane%64 == 0 || end < height) && !proceed() {
			return ErrStopped
		}
		if first == end {
			continue
		}
		from := int(earlierLanes[lane])
		r := route{from / circuit.Lanes, from % circuit.Lanes / 64, word, (lane - from) & 63, int(kept.end) - end}
		if last < 0 || d.shifts[last].route != r {
			var isKnown bool
			if last, isKnown = found[r]; !isKnown {
				last, found[r], d.shifts = len(d.shifts), len(d.shifts), append(d.shifts, shift{route: r, first: first})
			}
		}
		s := &d.shifts[last]
		s.lanes, s.first, s.end = s.lanes|bit, min(s.first, first), max(s.end, end)
	}
	spreadDown(d.isReal)
	spreadDown(d.isAdded)
	return nil
}

// write overwrites the plane of one field. No bit outlasts its row.
func (d *derivation) write(plane circuit.Plane, field int, random *filler, proceed func() bool) error {
	position, isDay, moved := d.rows.fields[field].Position, field == 0, 0
	for bit := range plane.Bits {
		to := plane.Vectors[bit*plane.Rows:][:plane.Rows]
		clear(to)
		for _, s := range d.shifts {
			from := d.Slabs[s.slab].Planes[position]
			s.copy(to[s.first:s.end], from.Vectors[bit*from.Rows+s.rise+s.first:])
			if moved += s.end - s.first; moved > wordsPerPause {
				if moved = 0; !proceed() {
					return ErrStopped
				}
			}
		}
		if isDay {
			d.keepOnlyRows(to)
		} else {
			d.finishColumn(to, random)
		}
		if !proceed() {
			return ErrStopped
		}
	}
	f, width := d.rows.fields[field], d.rows.width
	for lane := range d.added {
		added := d.added[lane]
		for i, row := f.word, plane.Rows-len(added)/width; i < len(added); i, row = i+width, row+1 {
			for value := added[i] >> f.shift & (1<<f.Bits - 1); value != 0; value &= value - 1 {
				plane.At(row, bits.TrailingZeros64(value))[lane/64] |= 1 << (lane % 64)
			}
		}
		if len(added) > 0 && !proceed() {
			return ErrStopped
		}
	}
	if isDay {
		return d.dateEmptySlots(plane, proceed)
	}
	return nil
}

func (s *shift) copy(to, from []circuit.Vector) {
	from = from[:len(to)]
	toWord, fromWord, rotation, lanes := s.toWord&7, s.fromWord&7, s.rotation, s.lanes
	for row := range to {
		to[row][toWord] |= bits.RotateLeft64(from[row][fromWord], rotation) & lanes
	}
}

// keepOnlyRows clears the slots that have no kept row.
func (d *derivation) keepOnlyRows(vectors []circuit.Vector) {
	for row := range vectors {
		vector, isReal, isAdded := &vectors[row], &d.isReal[row], &d.isAdded[row]
		for i := range vector {
			vector[i] &= isReal[i] &^ isAdded[i]
		}
	}
}

// dateEmptySlots gives them days that rise evenly through the kept days, and stop at that of their lane's first row.
// Their earlier days would show which tiers a patient has had. See journal/bugs/lanes-moved.md.
func (d *derivation) dateEmptySlots(days circuit.Plane, proceed func() bool) error {
	first := circuit.Plane{Rows: 1, Bits: days.Bits, Vectors: make([]circuit.Vector, days.Bits)}
	for bit := range first.Vectors {
		lanes := &first.Vectors[bit]
		for i := range lanes {
			lanes[i] = math.MaxUint64
		}
		for row := days.Rows - 1; row >= 0; row-- {
			vector, isReal := days.At(row, bit), &d.isReal[row]
			for i := range lanes {
				lanes[i] = lanes[i]&^isReal[i] | vector[i]
			}
		}
		proceed()
	}
	for row := range days.Rows {
		rising := row * d.KeptDays[d.rows.table] / days.Rows
		var rises circuit.Vector
		for i := range rises {
			rises[i] = atLeast(first, 0, i, rising)
		}
		for bit := range first.Vectors {
			vector, isReal, stopped, set := days.At(row, bit), &d.isReal[row], &first.Vectors[bit], -uint64(rising>>bit&1)
			for i := range vector {
				vector[i] |= (set&rises[i] | stopped[i]&^rises[i]) &^ isReal[i]
			}
		}
		if !proceed() {
			return ErrStopped
		}
	}
	return nil
}

// finishColumn clears the added rows' slots, and gives the empty ones new random bits.
func (d *derivation) finishColumn(vectors []circuit.Vector, random *filler) {
	for row := range vectors {
		vector, isReal, isAdded, bytes := &vectors[row], &d.isReal[row], &d.isAdded[row], (*[circuit.VectorBytes]byte)(random.take(circuit.VectorBytes))
		for i := range vector {
			vector[i] = vector[i]&isReal[i]&^isAdded[i] | binary.LittleEndian.Uint64(bytes[8*i:])&^isReal[i]
		}
	}
}
