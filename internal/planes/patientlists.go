package planes

import (
	"iter"
	"math/bits"

	"ration/internal/scan"
)

// patientLists counts distinct patients in too many groups for patientMarks.
//
// It keeps an entry of four bytes for every row, whether or not the row counts, and only the
// patient decides where the entry goes. A family is the patients whose numbers differ only in the low bits
// that fit beside a tag. Entries are sorted by family as they come, a batch at a time. At the end, each
// family's entries are sorted by patient, so that a group need only remember its last patient.
type patientLists struct {
	*Pacer
	groups, families int
	tagBits          int
	staged           []uint64 // a patient above a tag. Its capacity is drawn for each batch.
	room             []uint64 // for staged
	batches          []listBatch
}

type listBatch struct {
	starts  []uint32 // each family's first entry, and then their number
	entries []uint32 // a patient's low bits above a tag
}

const (
	leastTagBits = 24

	leastBatchEntries = 1 << 16

	// scatteredTime is the nanoseconds of an entry that goes to a place of its own.
	scatteredTime = 2
)

// tagBits has room for a group, above the bit that says whether the row counts.
func tagBits(groups int) int { return max(leastTagBits, bits.Len(uint(groups-1))+1) }

func families(groups int, patients uint32) int {
	return 1 << max(0, PatientPlanes(patients)+tagBits(groups)-32)
}

// batchSize returns the least size of a batch. It keeps the batch's starts far smaller than its entries.
func batchSize(families int) int { return max(leastBatchEntries, 16*families) }

func listBytes(groups int, patients uint32, rows int64) int64 {
	return 5*rows + 8*int64(groups) + 16*int64(batchSize(families(groups, patients)))
}

func newPatientLists(groups int, patients uint32, pacer *Pacer) *patientLists {
	l := &patientLists{Pacer: pacer, groups: groups, families: families(groups, patients), tagBits: tagBits(groups)}
	l.room = Fresh[uint64](pacer, 2*batchSize(l.families))
	// Entries that count for nothing keep one row from deciding which size of memory the last batch takes.
	l.staged = l.room[: dithered(tileRows)-tileRows : dithered(batchSize(l.families))]
	return l
}

func (l *patientLists) keepWarm() {}

func (l *patientLists) scatteredBytes() int { return 0 }

func (l *patientLists) add(patients, lanes []uint32, cells []int32, offset uint32) {
	if len(l.staged)+len(lanes) > cap(l.staged) {
		l.seal()
	}
	added, tagBits := l.staged[len(l.staged):][:len(lanes)], l.tagBits&31
	for i, lane := range lanes {
		added[i] = uint64(patients[i])<<tagBits | uint64(tagOf(lane, cells, offset))
	}
	l.staged = l.staged[:len(l.staged)+len(lanes)]
}

// seal turns the staged entries into a batch.
func (l *patientLists) seal() {
	next, entries := Fresh[uint32](l.Pacer, l.families+2), Fresh[uint32](l.Pacer, len(l.staged))
	for from, to := range l.Parts(len(l.staged), 1) {
		for _, entry := range l.staged[from:to] {
			next[entry>>32+2]++
		}
	}
	accumulate(next)
	for from, to := range l.Parts(len(l.staged), scatteredTime) {
		for _, entry := range l.staged[from:to] {
			at := &next[entry>>32+1]
			entries[*at] = uint32(entry)
			*at++
		}
	}
	l.batches, l.staged = append(l.batches, listBatch{next, entries}), l.room[:0:dithered(batchSize(l.families))]
}

// accumulate replaces counts by their running totals.
func accumulate(counts []uint32) {
	total := uint32(0)
	for i, count := range counts {
		total += count
		counts[i] = total
	}
}

type listedGroup struct{ lastPatient, patients uint32 } // the last patient's number plus 1

func (l *patientLists) finish(cells []scan.Cell) {
	l.seal()
	groups := Fresh[listedGroup](l.Pacer, l.groups)
	var sorted []uint32
	for family := 0; family < l.families && !l.stopped; family++ {
		sorted = l.sortFamily(sorted, family)
		for from, to := range l.Parts(len(sorted), scatteredTime) {
			l.countSorted(groups, sorted[from:to], family)
		}
	}
	for from, to := range l.Parts(len(groups), 1) {
		for i, g := range groups[from:to] {
			cells[from+i].Low += uint64(g.patients)
		}
	}
}

func (l *patientLists) countSorted(groups []listedGroup, sorted []uint32, family int) {
	tagBits := l.tagBits & 31
	first := uint32(family) << (32 - tagBits)
	for _, entry := range sorted {
		g := &groups[entry&(1<<tagBits-1)>>1]
		change := ((first + entry>>tagBits + 1) ^ g.lastPatient) & -(entry & 1)
		g.lastPatient ^= change
		g.patients += 1 - uint32(isZero(uint64(change)))
	}
}

// sortFamily returns a family's entries in order of their patients. It reuses the memory of sorted.
func (l *patientLists) sortFamily(sorted []uint32, family int) []uint32 {
	var next [1<<(32-leastTagBits) + 1]uint32
	tagBits := l.tagBits & 31
	for entries := range l.partsOf(family) {
		for _, entry := range entries {
			next[entry>>tagBits+1]++
		}
	}
	accumulate(next[:])
	l.Worked(len(next))
	count := int(next[len(next)-1])
	if cap(sorted) < count {
		sorted = Fresh[uint32](l.Pacer, dithered(count))
	}
	room := sorted[:count]
	for entries := range l.partsOf(family) {
		for _, entry := range entries {
			room[next[entry>>tagBits]] = entry
			next[entry>>tagBits]++
		}
	}
	return room
}

// partsOf yields a family's entries, with pauses.
func (l *patientLists) partsOf(family int) iter.Seq[[]uint32] {
	return func(yield func([]uint32) bool) {
		for i := range l.batches {
			b := &l.batches[i]
			left := b.entries[b.starts[family]:b.starts[family+1]]
			for len(left) > 0 {
				part := min(len(left), PauseTime)
				if !yield(left[:part]) {
					return
				}
				left = left[part:]
				l.Worked(part)
			}
		}
	}
}
