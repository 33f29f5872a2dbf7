package segmentstore

import (
	"slices"
	"sync"
)

// A scan that reads a section from the disk will soon want the same section of its next segments. It has the system fetch
// those meanwhile, so that the disk and the core work at once. journal/scans-at-scale.md argues why that shows nothing of the rows.
const (
	// segmentsAhead is how far a scan reads ahead, beyond one segment for each core that may share it.
	segmentsAhead = 6
	// prefetchBytes is asked for at a time, since the system cuts a longer request short.
	prefetchBytes = 128 << 10
	// mostPrefetches bounds the threads that a disk which hangs can hold.
	mostPrefetches = 64
)

// A stop is one of the files that a scan reads of a table, in their order.
type stop struct {
	file     *fileCopy
	files    *bucketFiles
	next     *stop
	asked    sync.Map        // has each span that was prefetched
	prepared []listedSection // that the scan has held since before its first row
	fullRows int
}

func (s *stop) hold(at span, read *section) {
	s.prepared = append(s.prepared, listedSection{at.offset, at.length, read})
}

// held returns nil unless hold was called for the span.
func (s *stop) held(wanted span) *section {
	if at := slices.IndexFunc(s.prepared, func(one listedSection) bool { return one.offset == wanted.offset }); at >= 0 {
		return s.prepared[at].section
	}
	return nil
}

// A route links the stops of one table and bucket.
type route struct {
	last     *stop
	fullRows int // see localScan.fullRows
}

func (r *route) add(next *stop) {
	if r.last != nil {
		r.last.next = next
	}
	r.last = next
}

// readAhead prefetches the counterparts of a stop's section in the stops after it. It never waits for the disk.
func (s *localFiles) readAhead(from *stop, offset int) {
	header := from.file.header.Load()
	for at, left := from.next, s.ahead; at != nil && left > 0 && header != nil; at, left = at.next, left-1 {
		wanted := span{file: at.file}
		if wanted.offset, wanted.length = at.file.header.Load().Counterpart(header, offset); wanted.length == 0 {
			continue
		}
		if at.file.sections.find(wanted) != nil {
			continue
		}
		if _, wasAsked := at.asked.LoadOrStore(wanted, nil); !wasAsked {
			s.prefetches.TryGo(func() error { return s.prefetch(wanted) })
		}
	}
}

// prefetch is only advice. The read that follows reports any fault.
func (s *localFiles) prefetch(wanted span) error {
	file, err := s.disk.Open(s.path(wanted.file.key))
	if err != nil {
		return err
	}
	defer file.Close()
	for done := 0; done < wanted.length && err == nil; done += prefetchBytes {
		err = file.Prefetch(int64(wanted.offset+done), int64(min(prefetchBytes, wanted.length-done)))
	}
	return err
}
