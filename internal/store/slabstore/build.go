package slabstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/segment"
	"ration/internal/store/scanning"
)

// A build's allowance is the sum of these, in time of one core. It is about 1.4 times what the work took on a very busy machine.
const (
	leastAllowance = 5 * time.Millisecond
	// For each word of each slot, as if it held a row.
	allowedPerWord = 50 * time.Nanosecond
	// For each slot and column, in each pass over its table.
	allowedPerValue   = 5 * time.Nanosecond
	allowedPerSegment = 500 * time.Microsecond
	// For each of the bucket's patient numbers, in each pass.
	allowedPerPatient = 100 * time.Nanosecond
	// For each vector of a table that is derived. Its segments that are read count rereadWeight times.
	allowedPerDerived = 160 * time.Nanosecond
	rereadWeight      = 2
	// For each vector that goes to a file.
	allowedPerWritten = 100 * time.Nanosecond
)

const (
	// Each seat needs its own counts of every patient's rows.
	mostSeats = 8
	// Fewer slots are not worth a further seat.
	slotsPerSeat = 1 << 20
	// Seats take turns with the tables that would need a larger buffer than this.
	mostBufferBytes = 128 << 20
	wordBytes       = 8
)

// Rows are what a set is built from. All but the segments' contents must be public or paid for.
type Rows struct {
	Layout   *slab.Layout
	Shape    shape.Shape
	Patients int         // is above every patient's number
	Segments [][]Segment // by table, the oldest first
	// Lost has, for each table, the days that have been given up or left out.
	Lost [][]day.Range
}

// A Segment is opened once for each pass over its table.
type Segment struct {
	Days day.Range
	// Name is the hash of its bytes, or zero. Whether two are equal must follow from no row.
	Name Name
	Open func(withColumns bool) (*segment.Decoder, error)
}

// A Name is that of a segment's file.
type Name = [32]byte

// A site is one build under way.
type site struct {
	*Rows
	store *Store
	set   *Set
	crew  *scanning.Crew
	// base is nil unless the set is derived from it. kept counts each table's first segments, whose rows come from there.
	base *Set
	kept []int

	buffer       *buffer // is nil unless the set has a file
	hasHungWrite atomic.Bool

	mutex      sync.Mutex
	unreadable map[*Segment]bool // when their rows were counted
}

// build makes a set, and shows it at the end of its allowance.
func (s *Store) build(order Order) error {
	rows, end, err := order.Open(s.ctx)
	if err != nil {
		return err
	}
	defer end()
	cores, seats := s.config.Admission.Cores, min(s.config.Admission.Cores.Count(), mostSeats, 1+rows.Shape.Slots()/slotsPerSeat)
	if err := s.seats.Acquire(s.ctx, int64(seats)); err != nil {
		return err
	}
	defer s.seats.Release(int64(seats))

	b := &site{Rows: rows, store: s, set: newSet(order.State, rows.Layout, rows.Shape), unreadable: map[*Segment]bool{}}
	defer b.findBase()()
	least, most := slab.Words(rows.Layout, rows.Shape)
	words := min(most, max(least, int(s.config.Memory.Limit()/workParts/wordBytes)*seats/cores.Count()))
	if err = s.makeRoom(b); err != nil {
		err = fmt.Errorf("%w: %w", errNoRoom, err)
	} else {
		b.crew = &scanning.Crew{Cores: cores, Progress: s.config.Progress, Seats: seats}
		if !s.config.ShowsBuildTime {
			b.crew.Allowance = b.allowance(words)
		}
		err = b.crew.Run(s.ctx, func() error { return b.fill(words) })
	}
	s.mutex.Lock()
	if err != nil {
		s.free(b.set)
	} else if b.crew.Overran() {
		s.status.Overruns++
	}
	s.mutex.Unlock()
	if err == nil {
		s.show(b.set)
	}
	return err
}

// makeRoom gives a new set its memory, or else a file.
func (s *Store) makeRoom(b *site) error {
	fits, err := s.allocate(b.set)
	if fits || err != nil {
		return err
	}
	if b.set.file, err = s.newFile(b.set.sizeBytes()); err != nil {
		return err
	}
	for _, c := range b.set.columns {
		c.sums = make([]uint32, len(b.set.heights))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.FileBytes += b.set.sizeBytes()
	return nil
}

// allowance follows from the shape, the layout, the numbers of segments that are kept and read, and the bound on the patients' numbers.
func (b *site) allowance(words int) time.Duration {
	allowance := leastAllowance
	for table, declared := range b.Layout.Tables {
		slots, passes := 0, len(slab.Passes(b.Layout, b.Shape, table, words))
		for _, tier := range b.Shape {
			slots += tier.Slabs * circuit.Lanes * tier.Heights[table]
		}
		read := len(b.Segments[table]) - b.kept[table]
		if b.kept[table] > 0 {
			for _, place := range b.Layout.Places(table) {
				allowance += time.Duration(slots/circuit.Lanes*place.Bits) * allowedPerDerived
			}
			slots = slots * rereadWeight * read / len(b.Segments[table])
		}
		allowance += time.Duration(slots*b.Layout.RowWords(table))*allowedPerWord + time.Duration(slots*passes*(1+len(declared.Columns)))*allowedPerValue
		allowance += time.Duration(1+passes) * (time.Duration(read)*allowedPerSegment + time.Duration(b.Patients)*allowedPerPatient)
	}
	if b.set.file != nil {
		allowance += time.Duration(b.set.sizeBytes()/circuit.VectorBytes) * allowedPerWritten
	}
	return allowance
}

func (b *site) fill(words int) error {
	working, release, err := b.store.config.Memory.Take(words * wordBytes)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	defer release()
	if b.set.file != nil {
		length := bufferLength(b.set, b.crew.Seats, mostBufferBytes/circuit.VectorBytes)
		bytes, release, lack := b.store.config.Memory.Take(length * circuit.VectorBytes)
		if lack != nil {
			return fmt.Errorf("%w: %w", errNoRoom, lack)
		}
		b.buffer = newBuffer(asVectors(bytes), b.crew.Seats)
		defer func() {
			if b.hasHungWrite.Load() { // which may yet read it
				clear(bytes)
			} else {
				release()
			}
		}()
	}
	builder := slab.Builder{Layout: b.Layout, Shape: b.Shape, Cores: b.crew.Seats, Do: b.crew.Do, Place: b.place, Earlier: b.earlier()}
	builder.Words = unsafe.Slice((*uint64)(unsafe.Pointer(unsafe.SliceData(working))), words)
	_, _ = rand.Read(builder.Seed[:]) // it never fails
	for part := range b.crew.Seats {
		builder.Sources = append(builder.Sources, source{b, part})
	}
	counts, err := slab.Count(b.Layout, builder.Sources...)
	if err != nil {
		return err
	}
	b.noteSegments()
	err = builder.Build(counts)
	b.set.seats = builder.Seats
	return err
}

// place has one table of one slab filled, where it will stay or else for the file.
func (b *site) place(table, index int, fill slab.Fill) error {
	first, end := b.Layout.PlanesOf(table)
	columns, planes := b.set.columns[first:end], make([]circuit.Plane, end-first)
	if b.set.file == nil {
		for i, c := range columns {
			planes[i] = b.set.plane(c, index, c.vectors[c.starts[index]:])
		}
		return fill(planes)
	}
	length := 0
	for _, c := range columns {
		length += c.length(index)
	}
	buffer, giveBack := b.buffer.take(length)
	defer giveBack()
	stretches, rest := make([]stretch, len(columns)), buffer
	for i, c := range columns {
		planes[i], rest = b.set.plane(c, index, rest), rest[c.length(index):]
		stretches[i] = stretch{c, index, asBytes(planes[i].Vectors)}
	}
	if err := fill(planes); err != nil {
		return err
	}
	err := b.crew.Do(func(proceed func() bool) error {
		for _, p := range stretches {
			p.column.sums[index] = b.set.file.crypt(p, false, proceed)
		}
		if !proceed() {
			return slab.ErrStopped
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err = b.store.write(b.set, stretches); err != nil {
		b.hasHungWrite.CompareAndSwap(false, errors.Is(err, scanning.ErrDiskHangs))
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	return nil
}

// A source is one seat's part of each table's segments. It reads them without a seat, and decodes them on one.
type source struct {
	*site
	part int
}

func (s source) Patients() int { return s.Rows.Patients }

// Owners leaves out a segment that can't be read. So one lost file stops only the jobs on its days.
func (s source) Owners(table int, use func([]uint32)) error {
	return s.decode(table, false, func(batch slab.Batch) error {
		use(batch.Patients)
		return nil
	})
}

func (s source) Batches(table int, use func(slab.Batch) error) error {
	return s.decode(table, true, use)
}

func (s source) decode(table int, withColumns bool, use func(slab.Batch) error) error {
	all := s.Segments[table][s.kept[table]:]
	for i := len(all) * s.part / s.crew.Seats; i < len(all)*(s.part+1)/s.crew.Seats; i++ {
		if withColumns && s.unreadable[&all[i]] { // which no longer changes
			continue
		}
		decoder, err := all[i].Open(withColumns)
		if err != nil && !withColumns {
			s.mutex.Lock()
			s.unreadable[&all[i]] = true
			s.mutex.Unlock()
			continue
		}
		if err == nil {
			err = s.crew.Do(func(proceed func() bool) error { return give(decoder.On(s.Layout.DaysOf(table)), use, proceed) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func give(decoded iter.Seq2[day.Day, segment.Rows], use func(slab.Batch) error, proceed func() bool) error {
	for of, rows := range decoded {
		if !proceed() {
			return slab.ErrStopped
		}
		if err := use(slab.Batch{Day: of, Patients: rows.Patients, Values: rows.Values}); err != nil {
			return err
		}
	}
	return nil
}
