package slabstore

import (
	"slices"
	"time"
	"unsafe"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
)

// A column that is in a file makes way in memory once no job has used it for so long.
const columnLife = 5 * time.Second

// A Set is all slabs of one state of a bucket. Its planes never change.
type Set struct {
	state  State
	layout *slab.Layout
	shape  shape.Shape
	// lacks has, for each table, the days whose rows are lost or could not be read. The set is of no use to a job that reads one.
	lacks   [][]day.Range
	heights [][]int   // by slab, and then by table
	columns []*column // by the position of their planes
	// parts has each table's segments, and seats each lane's patient, for sets that are derived from this one.
	parts [][]part
	seats []uint32
	file  *file // is nil if all columns stay in memory

	users  int
	usedAt time.Time
}

// A column is one plane of all slabs, one after another. A job reads it in order.
type column struct {
	table, bits int
	// starts has the vectors before each slab's plane, and then the number of all.
	starts []int
	// These are set only if the set has a file. sums has the checksum of each slab's plane.
	offset int64
	sums   []uint32

	vectors  []circuit.Vector // is nil unless it is in memory
	release  func()
	isComing bool // whether it is being read into memory
	users    int
	usedAt   time.Time
}

func newSet(state State, layout *slab.Layout, tiers shape.Shape) *Set {
	set := &Set{state: state, layout: layout, shape: tiers}
	for _, tier := range tiers {
		set.heights = append(set.heights, slices.Repeat([][]int{tier.Heights}, tier.Slabs)...)
	}
	var offset int64
	for table := range layout.Tables {
		for _, place := range layout.Places(table) {
			c := &column{table: table, bits: place.Bits, starts: []int{0}, offset: offset}
			for i, heights := range set.heights {
				c.starts = append(c.starts, c.starts[i]+heights[table]*c.bits)
			}
			set.columns, offset = append(set.columns, c), offset+c.sizeBytes()
		}
	}
	return set
}

func (set *Set) sizeBytes() int64 {
	last := set.columns[len(set.columns)-1]
	return last.offset + last.sizeBytes()
}

func (set *Set) realColumn(table int) *column { return set.columns[set.layout.Real(table).Position] }

func (c *column) sizeBytes() int64 { return int64(c.starts[len(c.starts)-1]) * circuit.VectorBytes }

// length returns the vectors of one slab's plane.
func (c *column) length(slab int) int { return c.starts[slab+1] - c.starts[slab] }

// plane returns a column's plane of one slab, which is at the start of some vectors.
func (set *Set) plane(c *column, slab int, vectors []circuit.Vector) circuit.Plane {
	return circuit.Plane{Rows: set.heights[slab][c.table], Bits: c.bits, Vectors: vectors[:c.length(slab)]}
}

func (set *Set) hasAll(reads []day.Range) bool {
	for table, lacking := range set.lacks {
		if table < len(reads) && slices.ContainsFunc(lacking, func(days day.Range) bool { return days.Intersect(reads[table]).Len() > 0 }) {
			return false
		}
	}
	return true
}

func asVectors(bytes []byte) []circuit.Vector {
	return unsafe.Slice((*circuit.Vector)(unsafe.Pointer(unsafe.SliceData(bytes))), len(bytes)/circuit.VectorBytes)
}

func asBytes(vectors []circuit.Vector) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(vectors))), len(vectors)*circuit.VectorBytes)
}

// reserve counts some bytes as in memory, if all fit some eighths once idle columns have made way. It needs the mutex.
func (s *Store) reserve(sizeBytes, mostEighths int64) bool {
	var idle []*column
	room := eighths(s.config.Memory, mostEighths) - s.status.MemoryBytes
	possible := room
	for _, sets := range s.sets {
		for _, set := range sets {
			for _, c := range set.columns {
				if set.file != nil && c.release != nil && c.users == 0 && time.Since(c.usedAt) > columnLife {
					idle, possible = append(idle, c), possible+c.sizeBytes()
				}
			}
		}
	}
	if sizeBytes > possible {
		return false
	}
	slices.SortFunc(idle, func(a, b *column) int { return a.usedAt.Compare(b.usedAt) })
	for ; room < sizeBytes; idle = idle[1:] {
		room += idle[0].sizeBytes()
		s.evict(idle[0])
	}
	s.status.MemoryBytes += sizeBytes
	return true
}

// evict needs the mutex.
func (s *Store) evict(c *column) {
	if c.release != nil {
		c.release()
		c.vectors, c.release = nil, nil
		s.status.MemoryBytes -= c.sizeBytes()
	}
}

// allocate gives all columns of a new set their memory, if they fit.
func (s *Store) allocate(set *Set) (fits bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A stream of loads leaves sets behind that no further job will pin. Without them there is room, and fewer pages are touched for the first time.
	if earlier := slices.Clone(s.sets[set.state.Bucket]); len(earlier) > 0 && earlier[len(earlier)-1].state.isBefore(set.state) {
		for _, other := range earlier[:len(earlier)-1] {
			if other.users == 0 {
				s.drop(other)
			}
		}
	}
	if !s.reserve(set.sizeBytes(), wholeEighths) {
		return false, nil
	}
	for _, c := range set.columns {
		bytes, release, err := s.config.Memory.Take(int(c.sizeBytes()))
		if err != nil {
			s.status.MemoryBytes -= set.sizeBytes() - c.offset
			return false, err
		}
		c.vectors, c.release = asVectors(bytes), release
	}
	return true, nil
}

// allocateSome gives memory to as many columns of a new set with a file as a whole set could have had, so that its first jobs need not
// wait for the disk. The widest come last, since they are mostly amounts, which few jobs read. It needs the mutex.
func (s *Store) allocateSome(set *Set) {
	for _, c := range slices.SortedStableFunc(slices.Values(set.columns), func(a, b *column) int { return a.bits - b.bits }) {
		if !s.reserve(c.sizeBytes(), wholeEighths) {
			continue
		}
		if bytes, release, err := s.config.Memory.Take(int(c.sizeBytes())); err == nil {
			c.vectors, c.release = asVectors(bytes), release
		} else {
			s.status.MemoryBytes -= c.sizeBytes()
		}
	}
}

// free needs the mutex.
func (s *Store) free(set *Set) {
	s.marks.forget(set)
	for _, c := range set.columns {
		s.evict(c)
	}
	if set.file != nil {
		s.status.FileBytes -= set.sizeBytes()
		set.file.close()
	}
}

// hold returns, by position, those of some columns that are in memory. They stay there until release.
// The others are read into memory for later jobs, if there is room.
func (s *Store) hold(set *Set, positions []int) (resident [][]circuit.Vector, release func()) {
	resident = make([][]circuit.Vector, len(set.columns))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range positions {
		set.columns[position].users++
	}
	for _, position := range positions {
		c := set.columns[position]
		if resident[position] = c.vectors; c.release == nil && !c.isComing && s.ctx.Err() == nil && s.reserve(c.sizeBytes(), columnEighths) {
			c.isComing, set.users = true, set.users+1
			s.background.Go(func() { s.bring(set, c) })
		}
	}
	return resident, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, position := range positions {
			c := set.columns[position]
			c.users, c.usedAt = c.users-1, time.Now()
		}
	}
}

// bring reads a column into memory that was reserved for it, and ends one use of its set.
func (s *Store) bring(set *Set, c *column) {
	defer s.Release(set)
	bytes, release, err := s.config.Memory.Take(int(c.sizeBytes()))
	if err == nil {
		if err = s.readColumn(set, c, asVectors(bytes)); err != nil {
			release()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isComing = false; err != nil {
		s.status.MemoryBytes -= c.sizeBytes()
		return
	}
	c.vectors, c.release, c.usedAt = asVectors(bytes), release, time.Now()
}
