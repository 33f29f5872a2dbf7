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
	partBits = 10
	partMask = 1<<partBits - 1

	// spread is odd, so multiplying by it permutes the hashes.
	spread = 0x9e3779b97f4a7c15

	// A full part is given partGrowth times the room of its distinct entries.
	partGrowth    = 4
	leastPartRoom = 32
)

func newPatientSet(groups int) *patientSet {
	return &patientSet{groups: groups, parts: make([][]uint64, (groups|partMask)+1)}
}

// add records that each stored patient is in the group at the same position.
func (s *patientSet) add(patients []byte, groups []uint32) {
	parts := s.parts
	for i, group := range groups {
		hash := binary.LittleEndian.Uint64(patients[8*i:8*i+8]) * spread
		part := &parts[int(group&^partMask)|int(hash>>(64-partBits))]
		if len(*part) == cap(*part) {
			*part = makeRoom(*part, leastPartRoom, &s.table)
		}
		*part = append(*part, hash<<partBits|uint64(group&partMask))
	}
}

// makeRoom drops a full part's repeats, and grows it unless that frees half.
func makeRoom(entries []uint64, needed int, table *[]uint64) []uint64 {
	if entries = dropRepeats(entries, table); needed+2*len(entries) <= cap(entries) {
		return entries
	}
	return slices.Grow(entries, needed+(partGrowth-1)*len(entries))
}

// dropRepeats keeps one of equal entries, in place.
func dropRepeats(entries []uint64, scratch *[]uint64) []uint64 {
	tableBits := bits.Len(uint(2*len(entries)) | 1)
	*scratch = slices.Grow((*scratch)[:0], 1<<tableBits)
	table, shift := (*scratch)[:1<<tableBits], uint(64-tableBits)%64
	clear(table)
	kept, sawZero := uint64(0), false
	for _, entry := range entries {
		if entry == 0 { // which marks an empty slot
			sawZero = true
			continue
		}
		// Whether an entry is new cannot be predicted, so nothing branches on it.
		at := entry * spread >> shift
		for isZero(table[at])|isZero(table[at]^entry) == 0 {
			at = (at + 1) & uint64(len(table)-1)
		}
		entries[kept] = entry
		kept += isZero(table[at])
		table[at] = entry
	}
	if sawZero {
		return append(entries[:kept], 0)
	}
	return entries[:kept]
}

func isZero(word uint64) uint64 { return (word - 1) &^ word >> 63 }

// eachPart visits every part once, on several cores, each with its own scratch table.
func (s *patientSet) eachPart(visit func(part int, table *[]uint64)) {
	const mostCores = 8
	var wait sync.WaitGroup
	cores := min(mostCores, runtime.GOMAXPROCS(0))
	for core := range cores {
		wait.Go(func() {
			var table []uint64
			for part := core; part < len(s.parts); part += cores {
				visit(part, &table)
			}
		})
	}
	wait.Wait()
}

func entryGroup(part int, entry uint64) int { return part&^partMask | int(entry&partMask) }

func (s *patientSet) merge(other *patientSet) {
	s.eachPart(func(part int, table *[]uint64) {
		entries, more := s.parts[part], other.parts[part]
		if len(entries)+len(more) > cap(entries) {
			entries = makeRoom(entries, len(more), table)
		}
		s.parts[part] = append(entries, more...)
	})
}

// compact drops repeats, and the rows that were left out.
func (s *patientSet) compact() {
	s.eachPart(func(part int, table *[]uint64) {
		entries, kept := dropRepeats(s.parts[part], table), uint64(0)
		for _, entry := range entries {
			entries[kept] = entry
			kept += uint64(entryGroup(part, entry)-s.groups) >> 63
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
