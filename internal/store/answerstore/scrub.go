package answerstore

import (
	"time"

	"ration/internal/pagecache"
	"ration/internal/stall"
)

const (
	// firstScrubWait is how long a node that has just started is not counted as
	// healthy for want of a scrub. A longer scrub goes on behind.
	firstScrubWait = time.Second
	// scrubRestFactor then leaves most of a core, and of the disk, to jobs.
	scrubRestFactor = 15
)

// scrub reads every record, so that damage is repaired while other copies are sound.
func (s *shelf) scrub() {
	start := time.Now()
	for segment := range s.index.segmentUsages() {
		pagecache.Drop(s.segments.fs, s.segments.path(segment))
	}
	var page []recordKey
	salvaged := map[uint32]bool{}
	for s.ctx.Err() == nil {
		began := time.Now()
		var locations []location
		var err error
		page, locations, err = s.index.page(allTime(everyStripe), page)
		if s.checked(err) != nil {
			return
		}
		v := s.visit()
		for i, key := range page {
			if _, err := v.reader.read(key, locations[i]); err == nil || s.read(v, key) != nil {
				continue // the second read notes the damage, unless the record has moved
			}
			if segment := locations[i].segment; !salvaged[segment] {
				salvaged[segment] = true
				s.salvage(segment)
			}
		}
		v.close()
		if len(page) < pageKeys {
			return
		}
		if time.Since(start) > firstScrubWait {
			stall.Rest(s.ctx, scrubRestFactor, began)
		}
		// Repairs make room for the damage that is yet to be found.
		for tries := 0; tries < repairWaits && s.damagedCount() > maxDamaged-pageKeys; tries++ {
			sleep(s.ctx, time.Second)
		}
	}
}

// salvage stores again whatever intact records a file has that the index lacks, as it may be another file of that name.
func (s *shelf) salvage(segment uint32) {
	data, _ := s.segments.readAll(segment) // one that is gone or unreadable has none
	var records []record
	for _, r := range intactRecords(data) {
		records = append(records, r)
	}
	if err := s.write(records); err != nil {
		s.refused.Store(&records)
	}
}

// scrubSoon starts the next scrub early, since a whole file is in doubt.
func (s *shelf) scrubSoon() {
	select {
	case s.scrubDue <- struct{}{}:
	default:
	}
}

// repairWaits is how many seconds a scrub gives repairs that it has overtaken.
const repairWaits = 30

func (s *shelf) damagedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.damaged)
}
