package column

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
)

// patientSet counts each group's different patients, exactly.
//
// It keeps an entry for every row, whether or not the row passes the filter,
// and only the patient decides where an entry goes. So its size, and the steps
// that counting takes, are the same for every filter and every key.
//
// An entry is a patient's spread hash and a tag: the row's group above one bit
// that says whether the row counts. One large hash table would miss the cache
// on every row, so the hash's top partBits put the entry in a part, and parts
// are counted one at a time. That frees as many bits for the tag.
type patientSet struct {
	groups  int
	portion Portion
	batches []batch
	staged  *staging // nil if every entry is in a batch
	// mostStaged is drawn for each batch, and so is the room that slices grow by,
	// so that no one row decides whether another is needed.
	mostStaged int
}

const (
	partBits = 11
	parts    = 1 << partBits
	partMask = parts - 1

	// spread is odd, so multiplying by it permutes the hashes.
	spread = 0x9e3779b97f4a7c15

	batchEntries  = 1 << 18
	stagingGrowth = 8
)

// batch holds entries in the order of their parts, in the form that is sent.
type batch struct {
	ends      []byte // a uint32 for each part
	entries   []byte // a uint64 each: the hash without its part, above the tag's low bits
	upperTags []byte // a uint16 each, if a tag can have more bits than that
}

// staging holds the entries of the next batch.
type staging struct {
	hashes []uint64
	tags   []uint32
}

var stagings = sync.Pool{New: func() any { return new(staging) }}

func (s *patientSet) upperTagBytes() int {
	if 2*s.groups > parts {
		return 2
	}
	return 0
}

// add records a tag for each stored patient who is in the set's portion.
func (s *patientSet) add(patients []byte, tags []uint32) {
	if s.staged != nil && len(s.staged.tags)+len(tags) > s.mostStaged {
		s.seal()
	}
	if s.staged == nil {
		s.staged, s.mostStaged = stagings.Get().(*staging), batchEntries-rand.IntN(batchEntries/2)
	}
	count := len(s.staged.tags)
	if cap(s.staged.tags) < count+max(stepRows, len(tags)) {
		room := min(batchEntries+stepRows, dithered(stagingGrowth*(count+max(stepRows, len(tags)))))
		*s.staged = staging{append(make([]uint64, 0, room), s.staged.hashes...), append(make([]uint32, 0, room), s.staged.tags...)}
	}
	hashes, kept := s.staged.hashes[:count+len(tags)], s.staged.tags[:count+len(tags)]
	portions, index := uint64(s.portion.Last)+1, uint64(s.portion.Index)
	for i, tag := range tags {
		hash := binary.LittleEndian.Uint64(patients[8*i:8*i+8]) * spread
		hashes[count], kept[count] = hash, tag
		count += int(isZero(uint64(uint32(hash>>(32-partBits)))*portions>>32 ^ index))
	}
	*s.staged = staging{hashes[:count], kept[:count]}
}

func isZero(word uint64) uint64 { return (word - 1) &^ word >> 63 }

// seal turns the staged entries into a batch.
func (s *patientSet) seal() {
	if s.staged == nil {
		return
	}
	hashes, tags := s.staged.hashes, s.staged.tags
	b := batch{make([]byte, 4*parts), make([]byte, 8*len(hashes)), make([]byte, s.upperTagBytes()*len(hashes))}
	var next [parts]uint32
	for _, hash := range hashes {
		next[hash>>(64-partBits)]++
	}
	end := uint32(0)
	for part, count := range &next {
		next[part], end = end, end+count
		binary.LittleEndian.PutUint32(b.ends[4*part:], end)
	}
	for i, hash := range hashes {
		at := int(next[hash>>(64-partBits)])
		next[hash>>(64-partBits)]++
		binary.LittleEndian.PutUint64(b.entries[8*at:8*at+8], hash<<partBits|uint64(tags[i]&partMask))
		if len(b.upperTags) > 0 {
			binary.LittleEndian.PutUint16(b.upperTags[2*at:], uint16(tags[i]>>partBits))
		}
	}
	*s.staged = staging{hashes[:0], tags[:0]}
	stagings.Put(s.staged)
	s.batches, s.staged = append(s.batches, b), nil
}

// part returns the range of a part's entries.
func (b *batch) part(part int) (first, end int) {
	if part > 0 {
		first = int(binary.LittleEndian.Uint32(b.ends[4*part-4:]))
	}
	return first, int(binary.LittleEndian.Uint32(b.ends[4*part:]))
}

// entry returns a patient, as a number that is unique in the part and never 0, and a tag.
func (b *batch) entry(at int) (patient uint64, tag uint32) {
	entry := binary.LittleEndian.Uint64(b.entries[8*at : 8*at+8])
	if len(b.upperTags) > 0 {
		tag = uint32(binary.LittleEndian.Uint16(b.upperTags[2*at:])) << partBits
	}
	return entry | partMask, tag | uint32(entry&partMask)
}

func (s *patientSet) merge(other *patientSet) {
	other.seal()
	s.batches = append(s.batches, other.batches...)
}

// count sets each group's cell to its number of patients.
func (s *patientSet) count(cells []Cell) {
	s.seal()
	clear(cells)
	if len(s.batches) == 0 {
		return
	}
	c := partCounter{groups: resident[groupCount](s.groups)}
	for part := range parts {
		c.countPart(s.batches, part)
	}
	c.addTo(cells)
}

// partCounter counts one part after another. It brings each patient's entries
// together, so that a group need only remember the last patient it counted.
type partCounter struct {
	groups []groupCount

	entries []uint64
	tags    []uint32
	table   []uint64 // the part's patients; a position in it names one
	next    []uint32 // by position
	sorted  []uint64 // a position above a tag
}

type groupCount struct{ lastPatient, patients uint64 }

func resized[T any](scratch []T, length int) []T {
	if cap(scratch) < length {
		return make([]T, length, dithered(length))
	}
	return scratch[:length]
}

func (c *partCounter) countPart(batches []batch, part int) {
	c.gather(batches, part)
	c.sortByPatient()
	c.count(part)
}

func (c *partCounter) addTo(cells []Cell) {
	for group := range c.groups {
		cells[group].Low += c.groups[group].patients
	}
}

func (c *partCounter) gather(batches []batch, part int) {
	size := 0
	for i := range batches {
		first, end := batches[i].part(part)
		size += end - first
	}
	entries, tags := resized(c.entries, size)[:0], resized(c.tags, size)[:0]
	for i := range batches {
		b := &batches[i]
		first, end := b.part(part)
		for at := first; at < end; at++ {
			patient, tag := b.entry(at)
			entries, tags = append(entries, patient), append(tags, tag)
		}
	}
	c.entries, c.tags = entries, tags
}

func (c *partCounter) sortByPatient() {
	entries := c.entries
	size := 2*len(entries) + 1
	c.table, c.next, c.sorted = resized(c.table, size), resized(c.next, size), resized(c.sorted, len(entries))
	table, next, sorted := c.table, c.next, c.sorted
	clear(table)
	clear(next)
	for i, entry := range entries {
		// Whether a patient is new cannot be predicted, so nothing branches on it.
		at, _ := bits.Mul64(entry*spread, uint64(size))
		for isZero(table[at])|isZero(table[at]^entry) == 0 {
			at = (at + 1) & (isZero(at+1-uint64(size)) - 1)
		}
		table[at], entries[i] = entry, at
		next[at]++
	}
	end := uint32(0)
	for at, count := range next {
		next[at], end = end, end+count
	}
	for i, tag := range c.tags[:len(entries)] {
		at := entries[i]
		sorted[next[at]] = at<<32 | uint64(tag)
		next[at]++
	}
}

func (c *partCounter) count(part int) {
	groups, ofPart := c.groups, uint64(part+1)<<32
	for _, entry := range c.sorted {
		group := &groups[uint32(entry)>>1]
		change := ((ofPart | entry>>32) ^ group.lastPatient) & -(entry & 1)
		group.lastPatient ^= change
		group.patients += 1 - isZero(change)
	}
}

// append writes the number of batches as a varint, and then each batch's three fields.
func (s *patientSet) append(data []byte) []byte {
	s.seal()
	size := binary.MaxVarintLen64
	for _, b := range s.batches {
		size += len(b.ends) + len(b.entries) + len(b.upperTags)
	}
	data = binary.AppendUvarint(slices.Grow(data, size), uint64(len(s.batches)))
	for _, b := range s.batches {
		data = append(append(append(data, b.ends...), b.entries...), b.upperTags...)
	}
	return data
}

// read refers to the reader's bytes, and fails it if counting them could go out of bounds.
func (s *patientSet) read(r *reader) {
	for range r.varint() {
		b := batch{ends: r.bytes(4 * parts)}
		if r.failed {
			return
		}
		_, count := b.part(parts - 1)
		b.entries, b.upperTags = r.words(uint64(count)), r.bytes(s.upperTagBytes()*count)
		if r.failed = r.failed || !b.fits(s.groups); r.failed {
			return
		}
		s.batches = append(s.batches, b)
	}
}

func (b *batch) fits(groups int) bool {
	for part := range parts {
		if first, end := b.part(part); first > end {
			return false
		}
	}
	var beyond uint64 // its top bit is set by a tag past the last
	for at := range len(b.entries) / 8 {
		_, tag := b.entry(at)
		beyond |= uint64(2*groups-1) - uint64(tag)
	}
	return beyond>>63 == 0
}
