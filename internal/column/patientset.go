package column

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// patientSet is an exact set of (group, patient) pairs.
//
// One large hash table would miss the cache on every row. So pairs are appended
// to one of many parts, and a part's repeats are removed, in a table that fits
// the cache, when the part is full or is read.
//
// The top partBits of the spread patient hash choose the part, which frees as
// many bits of an entry for the group. The rest of the group chooses among
// further parts. No bit of either is lost.
//
// Rows that a scan leaves out are added too, to the group numbered groups, so
// that they cost what other rows cost. That group is never counted or sent.
type patientSet struct {
	groups int
	parts  [][]uint64
	table  []uint64 // scratch for add
}

const (
	partBits = 9
	partMask = 1<<partBits - 1

	// spread is odd, so multiplying by it permutes the hashes.
	spread = 0x9e3779b97f4a7c15

	// A full part is given partGrowth times the room of its distinct entries.
	partGrowth     = 4
	leastPartWords = 64
)

func newPatientSet(groups int) *patientSet {
	return &patientSet{groups: groups, parts: make([][]uint64, (groups|partMask)+1)}
}

// add records that each stored patient is in the group at the same position.
func (s *patientSet) add(patients []byte, groups []uint32) {
	parts := s.parts
	for i, group := range groups {
		hash := binary.LittleEndian.Uint64(patients[8*i:]) * spread
		part := &parts[uint64(group&^partMask)|hash>>(64-partBits)]
		if len(*part) == cap(*part) {
			kept := dropRepeats(*part, &s.table)
			*part = slices.Grow(kept, max(leastPartWords, (partGrowth-1)*len(kept)))
		}
		*part = append(*part, hash<<partBits|uint64(group&partMask))
	}
}

// dropRepeats keeps the first of equal entries, in place.
func dropRepeats(entries []uint64, scratch *[]uint64) []uint64 {
	tableBits := bits.Len(uint(2 * len(entries)))
	*scratch = slices.Grow((*scratch)[:0], 1<<tableBits)
	table := (*scratch)[:1<<tableBits]
	clear(table)
	kept, sawZero := 0, false
	for _, entry := range entries {
		if entry == 0 { // which marks an empty slot
			sawZero = true
			continue
		}
		at := entry * spread >> (64 - tableBits)
		for table[at] != 0 && table[at] != entry {
			at = (at + 1) & uint64(len(table)-1)
		}
		entries[kept] = entry
		if table[at] == 0 {
			kept++
		}
		table[at] = entry
	}
	if sawZero {
		return append(entries[:kept], 0)
	}
	return entries[:kept]
}

// eachPart visits every part once, on all cores. Workers count from 0.
func (s *patientSet) eachPart(workers int, visit func(worker, part int)) {
	var wait sync.WaitGroup
	for worker := range workers {
		wait.Go(func() {
			for part := worker; part < len(s.parts); part += workers {
				visit(worker, part)
			}
		})
	}
	wait.Wait()
}

func partWorkers() int { return min(8, runtime.GOMAXPROCS(0)) }

func entryGroup(part int, entry uint64) int { return part&^partMask | int(entry&partMask) }

func (s *patientSet) merge(other *patientSet) {
	tables := make([][]uint64, partWorkers())
	s.eachPart(len(tables), func(worker, part int) {
		entries, more := s.parts[part], other.parts[part]
		if len(entries)+len(more) > cap(entries) {
			entries = dropRepeats(entries, &tables[worker])
			entries = slices.Grow(entries, len(more)+(partGrowth-1)*len(entries))
		}
		s.parts[part] = append(entries, more...)
	})
}

// compact drops repeats, and the rows that were left out.
func (s *patientSet) compact() {
	tables := make([][]uint64, partWorkers())
	s.eachPart(len(tables), func(worker, part int) {
		entries, kept := dropRepeats(s.parts[part], &tables[worker]), 0
		for _, entry := range entries {
			entries[kept] = entry
			if entryGroup(part, entry) < s.groups {
				kept++
			}
		}
		s.parts[part] = entries[:kept]
	})
}

// count sets each group's cell to its number of patients.
func (s *patientSet) count(cells []Cell) {
	s.compact()
	clear(cells)
	for part, entries := range s.parts {
		for _, entry := range entries {
			cells[entryGroup(part, entry)].Low++
		}
	}
}

// append writes each part as a varint count and that many little-endian entries.
func (s *patientSet) append(data []byte) []byte {
	s.compact()
	size := 0
	for _, entries := range s.parts {
		size += binary.MaxVarintLen32 + 8*len(entries)
	}
	data = slices.Grow(data, size)
	for _, entries := range s.parts {
		data = binary.AppendUvarint(data, uint64(len(entries)))
		for _, entry := range entries {
			data = binary.LittleEndian.AppendUint64(data, entry)
		}
	}
	return data
}

func (s *patientSet) read(r *reader) {
	for part := range s.parts {
		data := r.words(r.varint())
		entries := make([]uint64, len(data)/8)
		for i := range entries {
			entries[i] = binary.LittleEndian.Uint64(data[8*i:])
		}
		s.parts[part] = entries
	}
}
