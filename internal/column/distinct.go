package column

import (
	"math"
	"math/bits"
	"slices"
)

// A bucket has all rows of its patients, and numbers them densely. So a pass over a bucket counts
// distinct patients by itself, and the counts of different buckets add up.

// distinctCounter gives each row's patient and slot to the state of its measure.
type distinctCounter struct {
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
	// finish adds each group's number of patients to its cell, unless proceed stops it.
	finish(cells []Cell, proceed func() bool) bool
}

const (
	// mostMarkedGroups is the most groups for which every patient gets a bit in every group.
	mostMarkedGroups = 128
	// With up to mostWarmGroups, those bits are few enough to be kept in the cache.
	mostWarmGroups = 2
)

func newDistinctState(groups int, patients uint32) distinctState {
	if groups > mostMarkedGroups {
		return newPatientLists(groups, patients)
	}
	return &patientMarks{
		seen: resident[uint64](markWords(groups, patients)), groupBits: uint(bits.Len(uint(groups - 1))), warm: groups <= mostWarmGroups,
	}
}

func distinctBytes(groups int, patients uint32, rows int64) int64 {
	if groups > mostMarkedGroups {
		return listBytes(groups, patients, rows)
	}
	return 8 * int64(markWords(groups, patients))
}

func (c *compiler) newDistinct(t *tally, s slots) counter {
	return &distinctCounter{
		measure:  t.measures[Count],
		cells:    s.allCells(),
		slots:    slices.Concat(c.masked(number{high}, s.mask), c.masked(s.number, c.present)),
		patients: c.masked(c.patientPlanes(), c.present),
	}
}

func (d *distinctCounter) size() counterSize { return counterSize{0, math.MaxInt / 2} }

func (d *distinctCounter) flush(*totals) {}

func (d *distinctCounter) add(w *worker, t *totals) {
	state := w.distinct[d.measure]
	state.keepWarm()
	w.dealt[0].set(d.slots, w.operands)
	w.dealt[1].set(d.patients, w.operands)
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		lanes := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		patients := w.lanes[stepRows:][:len(lanes)]
		w.kernels.deal(&w.dealt[0], first/chunkRows, lanes)
		w.kernels.deal(&w.dealt[1], first/chunkRows, patients)
		for ahead := w.takeShare(first); len(lanes) > 0; lanes, patients = lanes[fetchRows:], patients[fetchRows:] {
			next := min(1, len(ahead))
			w.kernels.prefetch(ahead[:next])
			ahead = ahead[next:]
			state.add(patients[:fetchRows], lanes[:fetchRows], d.cells, uint32(t.offset))
		}
	}
}

// tagOf returns a row's group above the bit that says whether it counts. A row that fails the
// filter keeps its group. One with no group goes to the first, and doesn't count.
func tagOf(lane uint32, cells []int32, offset uint32) uint32 {
	cell := cells[lane>>1]
	return ((uint32(cell)+offset)<<1 | lane&1) &^ uint32(cell>>31)
}

// patientMarks has a bit for each patient and group. A patient's bits share a cache line, so all
// of a patient's rows lead to one place, whether or not they count.
type patientMarks struct {
	seen      []uint64 // bit patient<<groupBits + group
	groupBits uint
	warm      bool
	warmed    int    // the next word for keepWarm
	warmth    uint64 // what keepWarm read, so that the compiler keeps the reads
}

// markWords leaves room for every number that the patients' planes can spell. It is a power of two.
func markWords(groups int, patients uint32) int {
	return max(mostMarkedGroups, 1<<(PatientPlanes(patients)+bits.Len(uint(groups-1)))) / 64
}

func (m *patientMarks) add(patients, lanes []uint32, cells []int32, offset uint32) {
	seen, groupBits := m.seen, m.groupBits&63
	patients = patients[:len(lanes)]
	if len(cells) == 1 && cells[0] == 0 {
		for i, lane := range lanes {
			bit := uint64(patients[i])<<groupBits + uint64(offset)
			seen[bit/64] |= uint64(lane) << (bit % 64)
		}
		return
	}
	for i, lane := range lanes {
		tag := uint64(tagOf(lane, cells, offset))
		bit := uint64(patients[i])<<groupBits + tag>>1
		seen[bit/64] |= tag & 1 << (bit % 64)
	}
}

// keepWarm reads the next lines of the marks, so that a patient whose neighbours have no rows is no slower than others.
func (m *patientMarks) keepWarm() {
	const linesPerTile, lineWords = 256, chunkBytes / 8
	if !m.warm {
		return
	}
	at, sum := m.warmed, m.warmth
	for range linesPerTile {
		at = (at + lineWords) & (len(m.seen) - 1)
		sum += m.seen[at]
	}
	m.warmed, m.warmth = at, sum
}

// finish counts the set bits at each of 128 positions. It adds every eighth bit of a word
// at once, in bytes, which it empties before they can overflow.
func (m *patientMarks) finish(cells []Cell, proceed func() bool) bool {
	const everyEighth, wordsPerRound, roundsPerPause = 0x0101010101010101, 2 * math.MaxUint8, 128
	var counts [mostMarkedGroups]uint64
	for round := 0; round*wordsPerRound < len(m.seen); round++ {
		if round%roundsPerPause == 0 && !proceed() {
			return false
		}
		words := m.seen[round*wordsPerRound : min(len(m.seen), (round+1)*wordsPerRound)]
		for half := range 2 {
			var s0, s1, s2, s3, s4, s5, s6, s7 uint64
			for at := half; at < len(words); at += 2 {
				w := words[at]
				s0, s1, s2, s3 = s0+w&everyEighth, s1+w>>1&everyEighth, s2+w>>2&everyEighth, s3+w>>3&everyEighth
				s4, s5, s6, s7 = s4+w>>4&everyEighth, s5+w>>5&everyEighth, s6+w>>6&everyEighth, s7+w>>7&everyEighth
			}
			for bit, sum := range [...]uint64{s0, s1, s2, s3, s4, s5, s6, s7} {
				for position := 64*half + bit; position < 64*(half+1); position, sum = position+8, sum>>8 {
					counts[position] += sum & math.MaxUint8
				}
			}
		}
	}
	for position, count := range counts {
		if group := position & (1<<m.groupBits - 1); group < len(cells) {
			cells[group].Low += count
		}
	}
	return true
}
