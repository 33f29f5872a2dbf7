package segmentstore

import (
	"slices"
	"time"

	"ration/internal/privacy"
)

// A scan cannot pause while it waits for the disk, and other requests can notice its reads. So a read shows when the rows before
// it ended, unless a delay comes in between. A scan for whose sections the cache has no room therefore runs in legs:
// a delay, then some reads, then their rows. journal/scans-in-legs.md has the argument.
const (
	// A node's scans may together borrow this much beyond the cache, or one part in lentParts of its size if that is more, to make their legs longer than a segment.
	leastLentBytes, lentParts = 32 << 20, 16
	// One leg may borrow a part of that, or an equal share if more cores run legs.
	legParts = 4
	// A core takes so many pieces at a time: see joinsPieces.
	legPieces = 32
	// For this long after a scan has lacked room, none joins a convoy. Each of its legs would have the whole convoy's delay.
	shortageLife = time.Minute
)

// A lateSection is one that a scan will have to read after its first row.
type lateSection struct {
	span
	stop  *stop
	check func([]byte) error
}

func (s lateSection) isSame(other lateSection) bool { return s.span == other.span }

// A leg is one core's sections from its last delay to its next.
type leg struct {
	delay     func()
	upcoming  []lateSection // in the order in which the scan asked for them when it prepared
	sections  map[span]*section
	lentBytes int64
}

// section returns one that the scan does not hold. It begins the next leg unless this one has it.
// It does so even if the cache has it by now, or else another job could test how far the scan has got.
func (l *leg) section(r *reading, wanted lateSection) (*section, error) {
	if read := l.sections[wanted.span]; read != nil {
		return read, nil
	}
	s := r.localFiles
	l.delay()
	l.end(s)
	reads := []lateSection{wanted}
	if at := slices.IndexFunc(l.upcoming, func(one lateSection) bool { return one.span == wanted.span }); at >= 0 {
		reads = l.upcoming[at:]
	}
	l.sections = map[span]*section{}
	s.legs.Add(1)
	began, allowance := time.Now(), time.Duration(0)
	defer func() { waitOut(wanted.stop.files.ctx, wanted.stop.files.store, began, allowance) }()
	for _, next := range reads {
		if next.file != wanted.file && !l.borrow(s, int64(next.length)) {
			break
		}
		if next.file.header.Load().IsPacked() { // whose read follows its exact rows, and not its noisy length
			allowance += allowanceFor(next.length)
		}
		read, err := r.fetch(next)
		if err != nil {
			return nil, err
		}
		l.sections[next.span] = read
	}
	return l.sections[wanted.span], nil
}

func (l *leg) borrow(s *localFiles, bytes int64) bool {
	if l.lentBytes+bytes > s.mostLentBytes/max(legParts, s.legs.Load()) {
		return false
	}
	if s.lentBytes.Add(bytes) > s.mostLentBytes {
		s.lentBytes.Add(-bytes)
		return false
	}
	l.lentBytes += bytes
	return true
}

// end returns what the leg has borrowed. Other scans can notice that, so it comes after a delay.
func (l *leg) end(s *localFiles) {
	if l.sections != nil {
		s.legs.Add(-1)
	}
	s.lentBytes.Add(-l.lentBytes)
	l.sections, l.lentBytes = nil, 0
}

// isShortOfRoom follows from what scans have found before their first rows.
func (s *localFiles) isShortOfRoom() bool {
	last := s.lastShortage.Load()
	return last != nil && time.Since(*last) < shortageLife
}

// beginLegs is called on each core before its first row.
func (l *localScan) beginLegs(w *worker, delay func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w.leg.delay, l.legs = delay, append(l.legs, &w.leg)
}

// endLegs is called once all cores have ended.
func (l *localScan) endLegs() {
	for _, last := range l.legs {
		last.end(l.store.localFiles)
	}
}

// joinsPieces reports whether legs should span several pieces. Whole buckets are left to several cores, unless a delay takes longer than one of them.
func (l *localScan) joinsPieces() bool {
	return l.hasLate && (!l.followsPatients() || l.time < time.Duration(len(l.pieces))*privacy.MeanDelay(l.scan.Jitter))
}

// take has a core's legs read the late sections of some pieces.
func (l *leg) take(pieces []piece) {
	l.upcoming = l.upcoming[:0]
	for _, p := range pieces {
		p.reading.leg, l.upcoming = l, append(l.upcoming, p.reading.late...)
	}
}
