package blockstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
)

// need says what is known of whether a charge may still read a superseded block.
type need int

const (
	unasked need = iota
	needed       // by the last answer from OldestPin
	// OldestPin failed, so the block is kept, but it may have been rightly deleted
	// everywhere long ago. Its absence is no fault.
	doubtful
)

// A retirement is the state of one superseded block.
type retirement struct {
	by   uint64 // the version of the load that superseded it
	need need
}

// superseded lists the blocks that are no longer current, and are not yet known to
// be needed by no charge. It is safe for concurrent use.
type superseded struct {
	mutex     sync.Mutex
	blocks    map[key]retirement
	histories map[uint32]*history // by dataset
	wake      chan struct{}       // blocks were added
}

// A history has replayed a dataset's first loads.
type history struct {
	loads   int
	current map[day.Day]uint64 // each day's load
}

// follow replays the loads that are new in a view, and returns a copy of the list.
func (x *superseded) follow(view *catalog.View) map[key]retirement {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, dataset := range datasetsOf(view) {
		h := x.histories[dataset.ID]
		if h == nil {
			h = &history{current: map[day.Day]uint64{}}
			x.histories[dataset.ID] = h
		}
		for ; h.loads < len(dataset.Loads); h.loads++ {
			load := dataset.Loads[h.loads]
			for d := load.Days.First; d <= load.Days.Last; d++ {
				if old, loaded := h.current[d]; loaded {
					x.blocks[key{dataset.ID, d, old}] = retirement{by: load.Version}
					signal(x.wake)
				}
				h.current[d] = load.ID
				delete(x.blocks, key{dataset.ID, d, load.ID})
			}
		}
	}
	maps.DeleteFunc(x.blocks, func(k key, _ retirement) bool { return hasMigrated(view, k) })
	return maps.Clone(x.blocks)
}

// ranges returns the days of a dataset's listed blocks: all in one range, and in one for each run.
func (x *superseded) ranges(dataset uint32) (whole day.Range, runs []day.Range) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var days []day.Day
	for k := range x.blocks {
		if k.dataset == dataset {
			days = append(days, k.day)
		}
	}
	slices.Sort(days)
	for i, d := range days {
		if i == 0 || d.Run() != days[i-1].Run() {
			runs = append(runs, day.Range{First: d})
		}
		runs[len(runs)-1].Last = d
		whole = day.Range{First: days[0], Last: d}
	}
	return whole, runs
}

// release forgets the blocks of some days that a pin has passed, and reports
// whether there were any.
func (x *superseded) release(dataset uint32, days day.Range, pin uint64) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	before := len(x.blocks)
	maps.DeleteFunc(x.blocks, func(k key, r retirement) bool { return k.isIn(dataset, days) && r.by <= pin })
	return len(x.blocks) < before
}

// mark sets the need of the blocks of some days that were superseded up to a
// version, and reports whether that changed any.
func (x *superseded) mark(dataset uint32, days day.Range, version uint64, now need) (changed bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for k, r := range x.blocks {
		if k.isIn(dataset, days) && r.by <= version && r.need != now {
			x.blocks[k], changed = retirement{r.by, now}, true
		}
	}
	return changed
}

func (k key) isIn(dataset uint32, days day.Range) bool {
	return k.dataset == dataset && days.First <= k.day && k.day <= days.Last
}

// followPins asks which superseded blocks can go, for as long as any is listed.
// The pause is a tenth of the time since the list last grew, within bounds.
func (s *Store) followPins() {
	const (
		pauseDivisor     = 10
		leastPauseOfEach = 50 // in a round
	)
	var grewAt time.Time
	var due <-chan time.Time
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.superseded.wake:
			grewAt = time.Now()
		case <-due:
		}
		due = nil
		view := s.catalog.View()
		for _, dataset := range datasetsOf(view) {
			if s.askPins(dataset, view.Version) {
				due = time.After(min(max(time.Since(grewAt)/pauseDivisor, s.limits.round/leastPauseOfEach), s.limits.round))
			}
		}
	}
}

// askPins reports whether some of a dataset's blocks are still listed. One question
// usually settles them all. If it doesn't, a pin on some days must not keep the
// blocks of others, so it asks again for each run.
func (s *Store) askPins(dataset *catalog.Dataset, version uint64) bool {
	ask := func(days day.Range) need {
		ctx, cancel := context.WithTimeout(s.ctx, askTimeout)
		defer cancel()
		pin, err := s.oldestPin(ctx, dataset, days)
		if err != nil {
			return doubtful
		}
		// A later load may have added days, and so homes that were not asked.
		if s.superseded.release(dataset.ID, days, min(pin, version)) {
			s.nudge()
		}
		return needed
	}
	whole, runs := s.superseded.ranges(dataset.ID)
	if len(runs) == 0 {
		return false
	}
	wholeNeed := ask(whole)
	_, runs = s.superseded.ranges(dataset.ID)
	var questions sync.WaitGroup
	for _, days := range runs {
		questions.Go(func() {
			now := wholeNeed
			if days != whole {
				now = ask(days)
			}
			if s.superseded.mark(dataset.ID, days, version, now) {
				s.nudge()
			}
		})
	}
	questions.Wait()
	return len(runs) > 0
}
