package blockstore

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"ration/internal/blockstore/blockstorepb"
	"ration/internal/catalog"
	"ration/internal/day"
)

const (
	forever = time.Duration(math.MaxInt64)
	// Each round reads this many bytes of files not read for limits.scrubAge.
	scrubBytes = 64 << 20
)

// maintain brings this node's copies in line with the catalog, round by round.
// Each node fetches and drops only its own copies, so there is no coordinator.
func (s *Store) maintain() {
	for {
		pause := s.limits.round
		if status := s.round(s.catalog.View()); status.Missing+status.Surplus > 0 {
			pause /= 5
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

func (s *Store) round(view *catalog.View) Status {
	s.steering.Store(view)
	p := s.placementOf(view)
	current := s.collect(view)
	s.warm(view, current)
	status := Status{Damaged: s.scrub(current)}
	for _, dataset := range view.Datasets() {
		var wanted, unwanted []key
		for _, span := range dataset.Spans() {
			for _, k := range appendKeys(nil, dataset.ID, span.Load.ID, span.Days) {
				if p.wants(s.self, dataset, k) {
					wanted = append(wanted, k)
				} else if current[k] != nil {
					unwanted = append(unwanted, k)
				}
			}
		}
		_, absent := s.shelf.find(wanted)
		for stripe, keys := range byStripe(absent) {
			status.Missing += s.fetch(p, stripe, keys)
		}
		for stripe, keys := range byStripe(unwanted) {
			status.Surplus += s.handOver(view, stripe, keys, current)
		}
	}
	s.report.Store(&report{view.Version, status})
	return status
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

// warm keeps the newest blocks in memory, as many as fit. Scans read the others
// from disk each time.
func (s *Store) warm(view *catalog.View, current map[key]*blockCopy) {
	age := func(c *blockCopy) day.Day { return view.DatasetByID(c.key.dataset).Newest - c.key.day }
	var copies []*blockCopy
	for _, c := range current {
		copies = append(copies, c)
	}
	slices.SortFunc(copies, func(a, b *blockCopy) int {
		return cmp.Or(cmp.Compare(age(a), age(b)), cmp.Compare(a.key.dataset, b.key.dataset))
	})
	room, evicted := s.memory.limit, false
	for _, c := range copies {
		if room >= 0 && s.ctx.Err() == nil && !c.damaged.Load() {
			if opened, err := c.open(view.DatasetByID(c.key.dataset).Schema, &s.memory); err == nil {
				room -= int64(len(opened.file))
			}
		}
		if room < 0 && c.image.Swap(nil) != nil {
			evicted = true
		}
	}
	if evicted {
		runtime.GC() // frees their memory for the next round
	}
}

// scrub checks the files that have changed, and some of those not read for
// long. It rewrites a damaged one from memory if it can, and counts the others.
func (s *Store) scrub(current map[key]*blockCopy) (damaged int) {
	budget := int64(scrubBytes)
	for _, c := range current {
		maxAge := forever
		if last := c.checked.Load(); budget > 0 && last != nil && time.Since(last.at) > s.limits.scrubAge {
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

// fetch copies a stripe's blocks from other nodes, and returns how many it
// still lacks. Nodes start at different holders, to spread the work.
func (s *Store) fetch(p *placement, stripe int, keys []key) int {
	ranking := p.rankings[stripe]
	first := int(s.self) % max(1, p.durable)
	for _, node := range slices.Concat(ranking[first:p.durable], ranking[:first], ranking[p.durable:]) {
		for len(keys) > 0 && node != s.self {
			found, files := s.request(s.ctx, node, blockstorepb.BlockRequest_FETCH, keys, 0)
			if len(found) == 0 {
				break
			}
			if err := s.shelf.write(found, files); err != nil {
				s.shelf.logger.Error("cannot store blocks", "error", err)
				break
			}
			keys = without(keys, found)
			s.rebuilt.Add(uint64(len(found)))
			s.nudge() // to bring them into memory
		}
	}
	return len(keys)
}

// handOver drops the copies that all the keepers vouch for, and returns how many
// are left.
//
// A keeper vouches only if it steers by a catalog at least as new as this
// node's and wants the block there. So it can drop its own copy only under a
// newer one still, on the word of other keepers: no two nodes ever drop a block
// on each other's word.
func (s *Store) handOver(view *catalog.View, stripe int, keys []key, current map[key]*blockCopy) int {
	p, safe := s.placementOf(view), keys
	// A node that finds itself counted as lost is about to be active again.
	if self := view.Node(s.self); self == nil || self.State == catalog.Lost || p.durable < p.quorum {
		return len(keys)
	}
	for _, node := range p.rankings[stripe][:p.durable] {
		if len(safe) > 0 {
			safe, _ = s.request(s.ctx, node, blockstorepb.BlockRequest_VOUCH, safe, view.Version)
		}
	}
	for _, k := range safe {
		s.shelf.remove([]*blockCopy{current[k]})
	}
	return len(keys) - len(safe)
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
