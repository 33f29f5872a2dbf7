package blockstore

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/blockstore/blockstorepb"
)

const (
	forever = time.Duration(math.MaxInt64)
	// Each full scrub reads this many bytes of files not read for limits.scrubAge.
	scrubBytes = 64 << 20
	// A full scrub looks at every file, so they are one pause further apart for
	// each this many blocks.
	blocksPerPause = 2000
)

// maintain brings this node's copies in line with the catalog, round by round.
// Each node fetches and drops only its own copies, so there is no coordinator.
func (s *Store) maintain() {
	var scrubAt time.Time
	for {
		due := !time.Now().Before(scrubAt)
		status := s.round(s.catalog.View(), due)
		if due {
			scrubAt = time.Now().Add(s.limits.round * time.Duration(1+status.Blocks/blocksPerPause))
		}
		pause := time.Until(scrubAt)
		if status.Missing+status.Surplus > 0 {
			pause = min(pause, s.limits.round/5)
		}
		select {
		case <-s.ctx.Done():
			return
		case <-s.wake:
		case <-time.After(pause):
		}
	}
}

// nudge starts the next round early.
func (s *Store) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *Store) round(view *catalog.View, scrubAll bool) Status {
	s.steering.Store(view)
	current := s.collect(view)
	absent, unwanted := s.survey(view, current)
	status := Status{Version: view.Version, Blocks: len(current), Damaged: s.report.Load().Damaged}
	for _, keys := range absent {
		status.Missing += len(keys)
	}
	for _, keys := range unwanted {
		status.Surplus += len(keys)
	}
	s.report.Store(new(status))

	s.warm(view, current)
	for _, keys := range absent {
		status.Missing -= s.fetch(view, keys)
		s.report.Store(new(status))
	}
	for _, keys := range unwanted {
		status.Surplus -= s.handOver(view, keys, current)
	}
	status.Damaged = s.scrub(current, scrubAll)
	s.report.Store(new(status))
	return status
}

// survey returns the current blocks that are wanted here and absent, and those
// that are here and unwanted, in groups of one dataset and stripe.
func (s *Store) survey(view *catalog.View, current map[key]*blockCopy) (absent, unwanted [][]key) {
	p := s.placementOf(view)
	for _, dataset := range view.Datasets() {
		var lacking, extra []key
		for _, span := range dataset.Spans() {
			for _, k := range appendKeys(nil, dataset.ID, span.Load.ID, span.Days) {
				switch c, wanted := current[k], p.wants(s.self, dataset, k); {
				case wanted && (c == nil || c.damaged.Load()):
					lacking = append(lacking, k)
				case !wanted && c != nil:
					extra = append(extra, k)
				}
			}
		}
		absent, unwanted = append(absent, byStripe(lacking)...), append(unwanted, byStripe(extra)...)
	}
	return absent, unwanted
}

// collect deletes the copies that no job will read again, and returns those of
// current blocks.
func (s *Store) collect(view *catalog.View) map[key]*blockCopy {
	// A copy of the catalog that is behind would take a committed load for an
	// abandoned one. This one was the newest long after any lease that has run
	// out was last renewed, and so after the commit that may have followed.
	fresh := s.catalog.Age() < s.limits.lease/4 && s.catalog.View() == view
	committed := map[key]bool{}
	for _, dataset := range view.Datasets() {
		for _, load := range dataset.Loads {
			committed[key{dataset: dataset.ID, load: load.ID}] = true
		}
	}
	current := map[key]*blockCopy{}
	var garbage []*blockCopy
	for _, c := range s.shelf.list() {
		switch {
		case !committed[key{dataset: c.key.dataset, load: c.key.load}]:
			if fresh && s.shelf.idle(c.key.load) > s.limits.lease {
				garbage = append(garbage, c)
			}
		case isCurrent(view.DatasetByID(c.key.dataset), c.key):
			current[c.key] = c
		case c.supersededAt.IsZero():
			c.supersededAt = time.Now()
			c.image.Store(nil)
		case time.Since(c.supersededAt) > s.limits.grace:
			garbage = append(garbage, c)
		}
	}
	s.shelf.remove(garbage)
	return current
}

func isCurrent(dataset *catalog.Dataset, k key) bool {
	spans, _, _ := dataset.Resolve(day.Range{First: k.day, Last: k.day})
	return len(spans) == 1 && spans[0].Load.ID == k.load
}

// warm keeps the newest blocks in memory, as many as fit, and reads them in on
// several cores. Scans read the others from disk each time.
func (s *Store) warm(view *catalog.View, current map[key]*blockCopy) {
	age := func(c *blockCopy) day.Day { return view.DatasetByID(c.key.dataset).Newest - c.key.day }
	copies := slices.SortedFunc(maps.Values(current), func(a, b *blockCopy) int {
		return cmp.Or(cmp.Compare(age(a), age(b)), cmp.Compare(a.key.dataset, b.key.dataset))
	})
	open := func(c *blockCopy) (size int) {
		if s.ctx.Err() == nil && !c.damaged.Load() {
			if opened, err := c.open(view.DatasetByID(c.key.dataset).Schema, &s.memory); err == nil {
				return len(opened.file)
			}
		}
		return 0
	}
	room, largest, evicted := s.memory.limit, 0, false
	for i, c := range copies {
		// Only near the end of memory does it matter which copy is read first.
		if wave := copies[i:min(i+s.cores.count, len(copies))]; largest > 0 && c.image.Load() == nil && !c.damaged.Load() &&
			room >= 0 && s.memory.hasRoom(2*largest*len(wave)) {
			var readers sync.WaitGroup
			for _, c := range wave {
				readers.Go(func() { open(c) })
			}
			readers.Wait()
		}
		if room >= 0 {
			size := open(c)
			room, largest = room-int64(size), max(largest, size)
		}
		if room < 0 && c.image.Swap(nil) != nil {
			evicted = true
		}
	}
	if evicted {
		runtime.GC() // frees their memory for the next round
	}
}

// scrub checks the files that are not known to be sound. With all, it also checks
// those that have changed, and some not read for long. It rewrites a damaged one
// from memory if it can, and counts the others.
func (s *Store) scrub(current map[key]*blockCopy, all bool) (damaged int) {
	budget := int64(scrubBytes)
	for _, c := range current {
		maxAge, last := forever, c.checked.Load()
		if !all && last != nil {
			continue
		}
		if budget > 0 && last != nil && time.Since(last.at) > s.limits.scrubAge {
			maxAge, budget = 0, budget-last.info.Size()
		}
		if s.ctx.Err() != nil || c.sound(maxAge) {
			continue
		}
		if file, err := c.file(); err != nil || s.shelf.write([]key{c.key}, [][]byte{file}) != nil {
			damaged++
		} else {
			s.rebuilt.Add(1)
			s.nudge()
		}
	}
	return damaged
}

// fetch copies a stripe's blocks from other nodes, and returns how many it got.
// Nodes start at different holders, to spread the work.
func (s *Store) fetch(view *catalog.View, keys []key) (fetched int) {
	p := s.placementOf(view)
	ranking := p.ranking(keys)
	first := int(s.self) % max(1, p.Durable)
	for _, node := range slices.Concat(ranking[first:p.Durable], ranking[:first], ranking[p.Durable:]) {
		for len(keys) > 0 && node != s.self {
			found, files := s.request(s.ctx, node, blockstorepb.BlockRequest_FETCH, keys, 0)
			if len(found) == 0 {
				break
			}
			if err := s.shelf.write(found, files); err != nil {
				s.shelf.logger.Error("cannot store blocks", "error", err)
				break
			}
			keys, fetched = without(keys, found), fetched+len(found)
			s.rebuilt.Add(uint64(len(found)))
			s.nudge() // to bring them into memory
		}
	}
	return fetched
}

// handOver drops those of a stripe's copies that all its keepers vouch for, and
// returns how many.
//
// A keeper vouches only if it steers by a catalog at least as new as this
// node's and wants the block there. So it can drop its own copy only under a
// newer one still, on the word of other keepers: no two nodes ever drop a block
// on each other's word.
func (s *Store) handOver(view *catalog.View, keys []key, current map[key]*blockCopy) int {
	p, safe := s.placementOf(view), keys
	if !p.MayHandOver(s.self) {
		return 0
	}
	for _, node := range p.ranking(keys)[:p.Durable] {
		if len(safe) > 0 {
			safe, _ = s.request(s.ctx, node, blockstorepb.BlockRequest_VOUCH, safe, view.Version)
		}
	}
	for _, k := range safe {
		s.shelf.remove([]*blockCopy{current[k]})
		delete(current, k) // or the scrub would miss the file, and write it again
	}
	return len(safe)
}

// vouch returns the keys whose files this node has intact and will keep.
func (s *Store) vouch(keys []key, version uint64) []key {
	view := s.steering.Load()
	if view.Version < version {
		return nil
	}
	p := s.placementOf(view)
	return s.shelf.soundKeys(slices.DeleteFunc(keys, func(k key) bool {
		dataset := view.DatasetByID(k.dataset)
		return dataset == nil || !p.wants(s.self, dataset, k)
	}))
}
