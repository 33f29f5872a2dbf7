package column

import (
	"math"
	"math/bits"
	"slices"
)

// patientMarks has a bit for each patient and group. A patient's bits share a cache line, so all
// of a patient's rows lead to one place.
type patientMarks struct {
	seen      []uint64 // bit patient<<groupBits + group
	used      int      // the words of seen in which a patient can have a bit
	groupBits uint
	warmer    warmer
	queue     *markQueue // nil if the marks are few enough to be kept in the cache
}

func newPatientMarks(groups int, patients uint32) *patientMarks {
	m := &patientMarks{seen: resident[uint64](markWords(groups, patients)), groupBits: uint(bits.Len(uint(groups - 1)))}
	if m.used = ceilingDivide(int(patients)<<m.groupBits, 64); groups > mostWarmGroups {
		m.queue = newMarkQueue(m.seen)
	}
	return m
}

// markWords leaves room for every number that the patients' planes can spell. A row that
// has no group may name a bit of the next patient, and leave it as it is, so there is room for one more.
func markWords(groups int, patients uint32) int {
	return ceilingDivide((1<<PatientPlanes(patients)+1)<<bits.Len(uint(groups-1)), 64)
}

func (m *patientMarks) add(patients, lanes []uint32, cells []int32, offset uint32) {
	seen, groupBits := m.seen, m.groupBits&63
	patients = patients[:len(lanes)]
	if q := m.queue; q != nil {
		length := q.length
		for i, lane := range lanes {
			tag := uint64(tagOf(lane, cells, offset))
			q.entries[length%queueRoom], length = uint64(patients[i])<<groupBits<<1+tag, length+uint(tag&1)
		}
		q.reach(length)
		return
	}
	for i, lane := range lanes {
		tag := uint64(tagOf(lane, cells, offset))
		bit := uint64(patients[i])<<groupBits + tag>>1
		seen[bit/64] |= tag & 1 << (bit % 64)
	}
}

func (m *patientMarks) keepWarm() {
	if m.queue == nil {
		m.warmer.keepWarm(m.seen)
	}
}

// finish counts the set bits at each of a cache line's 512 positions. It adds every eighth bit of a word
// at once, in bytes, which it empties before they can overflow.
func (m *patientMarks) finish(cells []Cell, proceed func() bool) bool {
	const lineWords = mostMarkedGroups / 64
	const everyEighth, wordsPerRound, roundsPerPause = 0x0101010101010101, lineWords * math.MaxUint8, 32
	if m.queue != nil {
		m.queue.flush()
	}
	var counts [mostMarkedGroups]uint64
	for round := 0; round*wordsPerRound < m.used; round++ {
		if round%roundsPerPause == 0 && !proceed() {
			return false
		}
		words := m.seen[round*wordsPerRound : min(m.used, (round+1)*wordsPerRound)]
		for word := range lineWords {
			var s0, s1, s2, s3, s4, s5, s6, s7 uint64
			for at := word; at < len(words); at += lineWords {
				w := words[at]
				s0, s1, s2, s3 = s0+w&everyEighth, s1+w>>1&everyEighth, s2+w>>2&everyEighth, s3+w>>3&everyEighth
				s4, s5, s6, s7 = s4+w>>4&everyEighth, s5+w>>5&everyEighth, s6+w>>6&everyEighth, s7+w>>7&everyEighth
			}
			for bit, sum := range [...]uint64{s0, s1, s2, s3, s4, s5, s6, s7} {
				for position := 64*word + bit; position < 64*(word+1); position, sum = position+8, sum>>8 {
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

// markCounter is a quicker distinctCounter for simple keys. Gates work out each row's group, so that
// one number names the row's bit of the patientMarks, above the bit that says whether the row counts.
type markCounter struct {
	noTotals
	measure int
	lanes   []maskedOperand
}

// newMarkCounter returns nil if the keys would take many gates, or if the number would not fit a lane.
func (c *compiler) newMarkCounter(t *tally, keys []digit) counter {
	const mostBands = 8
	groupBits := bits.Len(uint(c.groups - 1))
	if c.groups > mostMarkedGroups || 1+groupBits+c.patients > 32 || slices.ContainsFunc(keys, func(d digit) bool { return len(d.Bands) > mostBands }) {
		return nil
	}
	var cell number
	counts := t.mask
	for _, d := range keys {
		g := c.grouping(d.Key)
		cell, counts = c.addTimes(cell, g.group, uint64(d.stride)), c.and(counts, g.found)
	}
	return &markCounter{measure: t.measures[Count], lanes: c.masked(slices.Concat(number{counts}, cell.resized(groupBits), c.patientPlanes()), c.present)}
}

func (m *markCounter) add(w *worker, t *totals) {
	marks := w.distinct[m.measure].(*patientMarks)
	marks.keepWarm()
	w.dealt[0].set(m.lanes, w.operands)
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		lanes := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		w.kernels.deal(&w.dealt[0], first/chunkRows, lanes)
		w.whileFetching(first, len(lanes), func(row int) { marks.set(lanes[row:row+fetchRows], uint64(t.offset)) })
	}
}

func (m *patientMarks) set(lanes []uint32, offset uint64) {
	if q := m.queue; q != nil {
		length := q.length
		for _, lane := range lanes {
			q.entries[length%queueRoom], length = uint64(lane)+offset<<1, length+uint(lane&1)
		}
		q.reach(length)
		return
	}
	seen := m.seen
	for _, lane := range lanes {
		bit := uint64(lane>>1) + offset
		seen[bit/64] |= uint64(lane&1) << (bit % 64)
	}
}
