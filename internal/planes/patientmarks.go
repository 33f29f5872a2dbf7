package planes

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"ration/internal/scan"
)

// patientMarks has a bit for each patient and group. A patient's bits share a cache line, so all
// of a patient's rows lead to one place.
type patientMarks struct {
	seen      []uint64  // bit patient<<groupBits + group
	kept      *[]uint64 // seen, as spareMarks holds it
	used      int       // the words of seen in which a patient can have a bit
	groupBits uint
	warmer    warmer
	pacer     *Pacer
	queue     *markQueue // nil if the marks are few enough to be kept in the cache
}

// spareMarks keeps marks that are all zeros, by the bits of their length.
var spareMarks [64]sync.Pool

func newPatientMarks(groups int, patients uint32, pacer *Pacer) *patientMarks {
	words := markWords(groups, patients)
	kept, _ := spareMarks[bits.Len(uint(words))].Get().(*[]uint64)
	if kept == nil || len(*kept) != words {
		kept = new(Fresh[uint64](pacer, words))
	}
	m := &patientMarks{seen: *kept, kept: kept, pacer: pacer, groupBits: uint(bits.Len(uint(groups - 1)))}
	if m.used = ceilingDivide(int(patients)<<m.groupBits, 64*markBlockWords) * markBlockWords; groups > scan.MostWarmGroups {
		m.queue = newMarkQueue(m.seen)
	} else {
		Cleared(pacer, m.seen) // which brings spare marks into the cache
	}
	return m
}

// markWords leaves room for every number that the patients' planes can spell. A row that
// has no group may name a bit of the next patient, and leave it as it is, so there is room for one more.
func markWords(groups int, patients uint32) int {
	return ceilingDivide(1<<PatientPlanes(patients)<<bits.Len(uint(groups-1)), 64*markBlockWords)*markBlockWords + markBlockWords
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

func (m *patientMarks) scatteredBytes() int { return 8 * len(m.seen) }

// finish counts the set bits at each of a cache line's 512 positions. It clears the marks meanwhile, and keeps them for another pass.
func (m *patientMarks) finish(cells []scan.Cell) {
	if m.queue != nil {
		m.queue.flush()
	}
	var counts [scan.MostMarkedGroups]uint64
	for round := range slices.Chunk(m.seen[:m.used], markRoundWords) {
		if !m.pacer.Pause() {
			return
		}
		countPositions(&counts, round)
	}
	spareMarks[bits.Len(uint(len(m.seen)))].Put(m.kept)
	for position, count := range counts {
		if group := position & (1<<m.groupBits - 1); group < len(cells) {
			cells[group].Low += count
		}
	}
}

const (
	markLineWords = scan.MostMarkedGroups / 64
	// A block is eight lines, and a round has few enough blocks for a byte to count them.
	markBlockWords = 8 * markLineWords
	markRoundWords = 128 * markBlockWords
)

// countPositions takes whole blocks, and clears them. It adds each block's lines with gates, into
// counters of three bits for each position. What those carry is counted in bytes, for every eighth bit of a word at once.
func countPositions(counts *[scan.MostMarkedGroups]uint64, words []uint64) {
	const everyEighth = 0x0101010101010101
	var low [markLineWords]struct{ ones, twos, fours uint64 }
	var eights [markLineWords][8]uint64
	for ; len(words) > 0; words = words[markBlockWords:] {
		block := (*[markBlockWords]uint64)(words)
		for word := range markLineWords {
			l, sums := &low[word], &eights[word]
			ones, twoA := addBits(l.ones, block[word], block[word+8])
			ones, twoB := addBits(ones, block[word+16], block[word+24])
			twos, fourA := addBits(l.twos, twoA, twoB)
			ones, twoA = addBits(ones, block[word+32], block[word+40])
			ones, twoB = addBits(ones, block[word+48], block[word+56])
			twos, fourB := addBits(twos, twoA, twoB)
			fours, eight := addBits(l.fours, fourA, fourB)
			l.ones, l.twos, l.fours = ones, twos, fours
			sums[0], sums[1], sums[2], sums[3] = sums[0]+eight&everyEighth, sums[1]+eight>>1&everyEighth, sums[2]+eight>>2&everyEighth, sums[3]+eight>>3&everyEighth
			sums[4], sums[5], sums[6], sums[7] = sums[4]+eight>>4&everyEighth, sums[5]+eight>>5&everyEighth, sums[6]+eight>>6&everyEighth, sums[7]+eight>>7&everyEighth
		}
		clear(block[:])
	}
	for position := range counts {
		l, bit := &low[position/64], position%64
		counts[position] += l.ones>>bit&1 + l.twos>>bit&1<<1 + l.fours>>bit&1<<2 + eights[position/64][bit%8]>>(bit&^7)&math.MaxUint8<<3
	}
}

func addBits(a, b, c uint64) (sum, carry uint64) { return a ^ b ^ c, a&b | (a^b)&c }

// markCounter is a quicker distinctCounter for simple keys. Gates work out each row's group, so that
// one number names the row's bit of the patientMarks, above the bit that says whether the row counts.
type markCounter struct {
	noTotals
	measure int
	lanes   []maskedOperand
}

// newMarkCounter returns nil if the keys would take many gates, or if the number would not fit a lane.
func (c *compiler) newMarkCounter(t *tally, keys []scan.Digit) counter {
	const mostBands = 8
	groupBits := bits.Len(uint(c.Groups - 1))
	if c.Groups > scan.MostMarkedGroups || 1+groupBits+c.patients > 32 || slices.ContainsFunc(keys, func(d scan.Digit) bool { return len(d.Bands) > mostBands }) {
		return nil
	}
	var cell number
	counts := t.mask
	for _, d := range keys {
		g := c.grouping(d.Key)
		cell, counts = c.addTimes(cell, g.group, uint64(d.Stride)), c.and(counts, g.found)
	}
	return &markCounter{measure: t.measures[scan.Count], lanes: c.masked(slices.Concat(number{counts}, cell.resized(groupBits), c.patientPlanes()), c.present)}
}

func (m *markCounter) add(w *worker, t *totals) {
	marks := w.distinct[m.measure].(*patientMarks)
	marks.keepWarm()
	w.dealt[0].set(m.lanes, w.operands)
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		lanes := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		w.kernels.deal(&w.dealt[0], first/chunkRows, lanes)
		w.whileFetching(first, len(lanes), func(row int) { marks.set(lanes[row:row+fetchRows], uint64(t.offset)) })
		t.workedStep(marks.scatteredBytes())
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
