package segmentstore

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"ration/internal/bucket"
	"ration/internal/column"
	"ration/internal/planes"
	"ration/internal/segment"
	"ration/internal/store/scanning"
)

// Scans read private memory that was checked after it was filled. A mapping of the file would be
// cheaper to set up, but damage done to the file later would show through it, into answers.
//
// A section stays in memory if there is room when a scan reads it, and makes way only once it has not been used for a
// round of maintenance. So a scan of more than fits keeps what it has, and reads the same rest from the disk each time.

// A span is a part of a file, such as one column of a segment.
type span struct {
	file           *fileCopy
	offset, length int
}

// wholeFile is the length of the span that readCopy reads.
const wholeFile = -1

// pieceOf returns the length of the span that readPiece reads. No scan shares such a read, since it is not checked.
func pieceOf(length int) int { return wholeFile - 1 - length }

// A section is a span's checked bytes. They are valid only while the section itself is reachable.
type section struct {
	data   []byte
	used   atomic.Int64 // localFiles.clock when a scan last asked for it
	isWarm atomic.Bool  // whether a scan has waited for it: see cold.go
}

// A reading holds the sections that one piece of a scan is using. It is for one goroutine at a time, which reads one segment at a time.
type reading struct {
	localFiles *localFiles
	mostChecks int64 // see scanning.Reader.Read
	isEarly    bool  // whether the scan is only preparing, and so reads nothing
	hasWaited  bool  // for cold work, which it does only once
	cold       coldWork
	late       []lateSection
	leg        *leg // is set once the scan may have read a row
	current    *fileCopy
	held       []*section // of the current file
}

// openFile returns one of a bucket's segments, and first fetches it if the node lacks it. It becomes the route's last stop.
func (r *reading) openFile(files *bucketFiles, file bucket.File, route *route) (*segment.Segment, error) {
	c := r.localFiles.find(key{name: file.Name, dataset: files.dataset.ID})
	if c == nil {
		if _, err := files.Read(file.Name); err != nil {
			return nil, err
		}
		if c = r.localFiles.find(key{name: file.Name, dataset: files.dataset.ID}); c == nil {
			return nil, errAbsent
		}
	}
	here := &stop{file: c, files: files, fullRows: route.fullRows}
	opened, err := r.open(here)
	// A scan checks only the sections that it reads, against the header. So the header must be that of this very segment.
	if err == nil && (c.sizeBytes != file.SizeBytes || opened.Table != file.Table || opened.Days != file.Days || bucket.Range(opened.Bucket) != files.bucket.hashes()) {
		return nil, r.localFiles.noteDamage(c, errDamaged)
	}
	if errors.Is(err, column.ErrDamaged) {
		return nil, r.localFiles.noteDamage(c, err)
	}
	if err == nil {
		route.add(here)
	}
	return opened, err
}

// open returns a segment that reads through r.
func (r *reading) open(here *stop) (*segment.Segment, error) {
	c := here.file
	source := func(offset, length int, check func([]byte) error) (_ []byte, err error) {
		if r.current != c {
			r.release()
			r.current = c
		}
		read, err := r.section(lateSection{span{c, offset, length}, here, check})
		if err != nil {
			return nil, err
		}
		r.held = append(r.held, read)
		return read.data, nil
	}
	header := c.header.Load()
	if header == nil {
		opened, err := segment.OpenFrom(int(c.sizeBytes), source)
		if err != nil {
			return nil, err
		}
		memory := r.localFiles.memory
		header = opened.From(nil)
		header.OnSpread(func(values []uint32) { scanning.Count(memory, &values[0], 4*len(values)) })
		c.header.Store(header)
	}
	return header.From(source), nil
}

func (r *reading) delay() { r.leg.delay() }

// section returns what a segment asks for. A scan holds on to all that it finds or reads while it prepares, whatever the cache then drops.
func (r *reading) section(wanted lateSection) (*section, error) {
	if read := wanted.stop.held(wanted.span); read != nil {
		return read, nil
	}
	if r.leg != nil {
		return r.leg.section(r, wanted)
	}
	if !r.isEarly { // the header, or a table of patients
		return r.fetch(wanted)
	}
	switch read := r.localFiles.keptSection(wanted.span); {
	case read != nil && read.isWarm.Load():
		wanted.stop.hold(wanted.span, read)
		return read, nil
	case !r.hasWaited && (read != nil || r.localFiles.memory.HasRoom(wanted.length)):
		r.needSection(wanted)
	case !slices.ContainsFunc(r.late, wanted.isSame):
		r.late = append(r.late, wanted)
	}
	return nil, planes.ErrNoRoom
}

// fetch returns a section from the cache, or else from the disk.
func (r *reading) fetch(wanted lateSection) (*section, error) {
	if kept := r.localFiles.keptSection(wanted.span); kept != nil {
		return kept, nil
	}
	r.localFiles.readAhead(wanted.stop, wanted.offset)
	return r.readOrBorrow(wanted)
}

// release says that the bytes read so far are no longer in use.
func (r *reading) release() {
	clear(r.held)
	r.held = r.held[:0]
}

// keptSection returns nil unless the section is in memory.
func (s *localFiles) keptSection(wanted span) *section {
	read := wanted.file.sections.find(wanted)
	if read == nil {
		return nil
	}
	if now := s.clock.Load(); read.used.Load() != now {
		read.used.Store(now)
	}
	return read
}

func (s *localFiles) readSection(wanted span, mostChecks int64, check func([]byte) error) (*section, error) {
	return s.reader.Read(wanted, mostChecks, func(step func()) (*section, error) {
		return s.newSection(wanted, func(data []byte) error {
			_, err := s.readAt(wanted.file, data, wanted.offset, step)
			if err == nil {
				err = check(data)
			}
			if err != nil {
				return s.noteDamage(wanted.file, err)
			}
			return nil
		})
	})
}

// newSection returns a section that fill has written, and keeps it if there is room.
func (s *localFiles) newSection(wanted span, fill func(data []byte) error) (_ *section, err error) {
	read, keep := new(section), s.memory.HasRoom(wanted.length)
	if !keep {
		s.wantedBytes.Add(int64(wanted.length))
		read.data = make([]byte, wanted.length)
	} else if read.data, err = scanning.Allocate(s.memory, read, wanted.length); err != nil {
		return nil, err
	}
	if err := fill(read.data); err != nil {
		return nil, err
	}
	if keep {
		read.used.Store(s.clock.Load())
		wanted.file.sections.set(wanted, read)
	}
	return read, nil
}

// evict begins a new round of the cache. If scans have lacked room, it first frees the sections that have been idle longest.
// Slabs take their room without asking, so even sections in use make way for what is over the limit.
func (s *localFiles) evict() {
	now, wanted, excess := s.clock.Add(1)-1, s.wantedBytes.Swap(0), s.memory.Excess()
	if wanted+excess == 0 {
		return
	}
	type usedSpan struct {
		span
		used int64
	}
	var all []usedSpan
	for _, c := range s.list() {
		for _, kept := range c.sections.all() {
			all = append(all, usedSpan{span{c, kept.offset, kept.length}, kept.used.Load()})
		}
	}
	slices.SortFunc(all, func(a, b usedSpan) int { return cmp.Compare(a.used, b.used) })
	for freed := int64(0); len(all) > 0 && (freed < excess || freed < wanted+excess && all[0].used < now); all = all[1:] {
		all[0].file.sections.set(all[0].span, nil)
		freed += int64(all[0].length)
	}
	runtime.GC() // which frees their memory, and that of deleted files
}
