package slabstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/segment"
	"ration/internal/store/scanning"
)

const (
	// Each seat needs its own counts of every patient's rows.
	mostSeats = 8
	// Fewer slots are not worth a further seat, which spins during all work on the patients' numbers.
	slotsPerSeat, slotsPerPatient = 1 << 20, 8
	// Seats take turns with the tables that would need a larger buffer than this.
	mostBufferBytes = 128 << 20
	wordBytes       = 8
	// The next build may begin so long before an allowance can end, since it first waits for ticks.
	overlap = 250 * time.Millisecond
)

// Rows are what a set is built from. All but the segments' contents must be public or paid for.
type Rows struct {
	Layout   *slab.Layout
	Shape    shape.Shape
	Patients int         // is above every patient's number
	Segments [][]Segment // by table, the oldest first
	// Lost has, for each table, the days that have been given up or left out.
	Lost [][]day.Range
	// MorePatients adds to Patients, for a trial. It is not paid for, so no allowance follows from it.
	MorePatients int
	// Follows, if set, reports whether these rows come from a trial's state, by no loads or by further ones.
	Follows func(tried State) bool
}

// A Segment is opened once for each pass over its table.
type Segment struct {
	Days day.Range
	// Name is the hash of its bytes, or zero. Whether two are equal must follow from no row.
	Name Name
	// SizeBytes is that of its file, or zero. It only divides the work among the seats.
	SizeBytes int64
	Open      func(withColumns bool) (*segment.Decoder, error)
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
func (s *Store) build(order Order, nearsEnd func()) error {
	rows, end, err := order.Open(s.ctx)
	if err != nil {
		return err
	}
	defer end()
	if s.adopt(order.State, rows) {
		return nil
	}
	cores := s.config.Admission.Cores
	seats := min(cores.Count(), mostSeats, 1+rows.Shape.Slots()/max(slotsPerSeat, slotsPerPatient*rows.Patients))
	if err := s.seats.Acquire(s.ctx, int64(seats)); err != nil {
		return err
	}
	defer s.seats.Release(int64(seats))

	b := &site{Rows: rows, store: s, set: newSet(order.State, rows.Layout, rows.Shape), unreadable: map[*Segment]bool{}}
	defer b.findBase()()
	least, most := slab.Words(rows.Layout, rows.Shape)
	words := min(most, max(least, int(eighths(s.config.Memory, workEighths)/wordBytes)*seats/cores.Count()))
	allowances := 1
	if err = s.makeRoom(b); err != nil {
		err = fmt.Errorf("%w: %w", errNoRoom, err)
	} else {
		allowances, err = b.run(seats, words, nearsEnd)
	}
	s.mutex.Lock()
	if err != nil {
		s.free(b.set)
	}
	if allowances > 1 {
		s.status.Overruns++
	}
	if allowances > 1 || err == nil {
		s.slack.note(b.kind(), allowances, time.Now())
	}
	s.mutex.Unlock()
	if err == nil {
		s.show(b.set)
	}
	return err
}

// makeRoom gives a new set its memory, or else a file and memory for some columns.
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
	s.allocateSome(b.set)
	return nil
}

// run does a build's work on so many seats, and returns the allowances that it took.
func (b *site) run(seats, words int, nearsEnd func()) (allowances int, _ error) {
	s := b.store
	working, release, err := s.config.Memory.Take(words * wordBytes)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errNoRoom, err)
	}
	defer release()
	fresh := [][]byte{working[:min(words, b.likelyWords())*wordBytes]}
	for _, c := range b.set.columns {
		fresh = append(fresh, asBytes(c.vectors))
	}
	if b.set.file != nil {
		length := bufferLength(b.set, seats, mostBufferBytes/circuit.VectorBytes)
		bytes, release, lack := s.config.Memory.Take(length * circuit.VectorBytes)
		if lack != nil {
			return 0, fmt.Errorf("%w: %w", errNoRoom, lack)
		}
		b.buffer, fresh = newBuffer(asVectors(bytes), seats), append(fresh, bytes)
		defer func() {
			if b.hasHungWrite.Load() { // which may yet read it
				clear(bytes)
			} else {
				release()
			}
		}()
	}
	if err := touch(s.ctx, s.newCrew(seats), fresh); err != nil {
		return 0, err
	}
	if b.crew = s.newCrew(seats); !s.config.ShowsBuildTime {
		b.crew.Allowance = b.allowance(seats, words) * time.Duration(s.slack.factor(b.kind()))
		defer time.AfterFunc(b.crew.Allowance-overlap, nearsEnd).Stop()
	}
	err = b.crew.Run(s.ctx, func() error { return b.fill(unsafe.Slice((*uint64)(unsafe.Pointer(unsafe.SliceData(working))), words)) })
	return b.crew.Allowances(), err
}

func (s *Store) newCrew(seats int) *scanning.Crew {
	return &scanning.Crew{Cores: s.config.Admission.Cores, Progress: s.config.Progress, Seats: seats, Leisure: &s.leisure}
}

// touch has the system find the pages of fresh memory. That can be the slowest part of a build, and follows from no row.
func touch(ctx context.Context, crew *scanning.Crew, fresh [][]byte) error {
	return crew.Run(ctx, func() error {
		var seats errgroup.Group
		for seat := range crew.Seats {
			seats.Go(func() error {
				return crew.Do(func(proceed func() bool) error {
					for _, bytes := range fresh {
						part := bytes[len(bytes)*seat/crew.Seats : len(bytes)*(seat+1)/crew.Seats]
						for i := 0; i < len(part) && proceed(); i += os.Getpagesize() {
							part[i] = 0
						}
					}
					return nil
				})
			})
		}
		return seats.Wait()
	})
}

func (b *site) fill(words []uint64) error {
	builder := slab.Builder{Layout: b.Layout, Shape: b.Shape, Cores: b.crew.Seats, Do: b.crew.Do, Place: b.place, Earlier: b.earlier(), Words: words}
	_, _ = rand.Read(builder.Seed[:]) // it never fails
	parts := b.sources(b.crew.Seats)
	for part := range parts {
		builder.Sources = append(builder.Sources, source{b, part, parts})
	}
	counts, err := builder.Count()
	if err != nil {
		return err
	}
	b.noteSegments()
	err = builder.Build(counts)
	b.set.seats = builder.Seats
	return err
}

// sources returns how many seats can read segments at once. Each needs its own counts of every patient's rows.
func (b *site) sources(seats int) int {
	most := 1
	for table, segments := range b.Segments {
		most = max(most, len(segments)-b.kept[table])
	}
	return min(seats, most)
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
			p.keep(proceed)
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
	part, parts int
}

func (s source) Patients() int { return s.Rows.Patients + s.MorePatients }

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
	for i, end := startOfPart(all, s.part, s.parts), startOfPart(all, s.part+1, s.parts); i < end; i++ {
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

// startOfPart returns the first of some segments that is in one of so many parts, which have about equally many bytes.
func startOfPart(segments []Segment, part, parts int) int {
	var all, before int64
	for _, one := range segments {
		all += 1 + one.SizeBytes
	}
	for i, one := range segments {
		if size := 1 + one.SizeBytes; (before+size/2)*int64(parts) < all*int64(part) {
			before += size
		} else {
			return i
		}
	}
	return len(segments)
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
