package blockstore

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/pagecache"
	"ration/internal/store/blockstore/blockstorepb"
	"ration/internal/store/scanning"
)

const (
	forever = time.Duration(math.MaxInt64)
	// Each full scrub reads this many bytes of files not read for limits.scrubAge.
	scrubBytes = 64 << 20
	// A full scrub looks at every file, so they are one pause further apart for
	// each this many blocks.
	blocksPerPause = 2000
	// Superseded blocks that may no longer exist are looked for once in this many rounds.
	roundsPerSearch = 12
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
func (s *Store) nudge() { signal(s.wake) }

// signal wakes whoever waits on a channel of capacity one, now or next time.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (s *Store) round(view *catalog.View, scrubAll bool) Status {
	last := s.report.Load()
	rearranged := s.steering.Swap(view).Arranged != view.Arranged
	s.noteStripesDown()
	retired := s.superseded.follow(view)
	kept := s.collect(view, retired)
	absent, unwanted := s.survey(view, retired, kept)
	status := Status{Version: view.Version, Blocks: len(kept), Surplus: len(unwanted), Damaged: last.Damaged}

	seekDoubtful := rearranged || time.Since(s.soughtAt) > roundsPerSearch*s.limits.round
	var wanted, sought []key
	for _, k := range absent {
		r, isRetired := retired[k]
		switch {
		case !isRetired || r.need == needed:
			wanted = append(wanted, k)
		case r.need == unasked:
			status.Version = last.Version // the count is not complete until the ledger has been asked
		case seekDoubtful:
			sought, s.soughtAt = append(sought, k), time.Now()
		}
	}
	// Waiting for a lost block would never end. A current one must be loaded again.
	s.sightings.suspect(wanted)
	lostKeys := s.sightings.lostAmong(wanted)
	wanted, status.Lost = without(wanted, lostKeys), lostDays(view, lostKeys)
	status.Missing = len(wanted) + len(sought)
	s.report.Store(new(status))

	s.warm(view, kept)
	for _, keys := range byDatasetAndStripe(wanted) {
		status.Missing -= s.fetch(view, keys)
		s.report.Store(new(status))
	}
	for _, keys := range byDatasetAndStripe(sought) {
		s.fetch(view, keys)
		status.Missing -= len(keys)
	}
	for _, keys := range byDatasetAndStripe(unwanted) {
		status.Surplus -= s.handOver(view, keys, kept)
	}
	status.Damaged = s.scrub(kept, scrubAll)
	s.report.Store(new(status))
	return status
}

// survey returns the current and retired blocks that are wanted here and absent,
// and those that are here and unwanted.
func (s *Store) survey(view *catalog.View, retired map[key]retirement, kept map[key]*blockCopy) (absent, unwanted []key) {
	keys := append(slices.SortedFunc(maps.Keys(retired), compareKeys), allCurrentKeys(view)...)
	p := s.placementOf(view)
	for _, k := range keys {
		c, wanted := kept[k], p.wants(s.self, view.DatasetByID(k.dataset), k)
		switch {
		case wanted && (c == nil || c.damaged.Load()):
			absent = append(absent, k)
		case !wanted && c != nil:
			unwanted = append(unwanted, k)
		}
	}
	return absent, unwanted
}

func allCurrentKeys(view *catalog.View) (keys []key) {
	for _, dataset := range datasetsOf(view) {
		for _, span := range dataset.Spans() {
			keys = appendKeys(keys, dataset.ID, span.Load.ID, span.Days)
		}
	}
	return keys
}

// lostDays joins the days of those of the blocks that are current.
func lostDays(view *catalog.View, keys []key) (runs []LostDays) {
	for _, k := range keys {
		dataset, last := view.DatasetByID(k.dataset), len(runs)-1
		switch {
		case !isCurrent(dataset, k):
		case last >= 0 && runs[last].Dataset == dataset.Schema.Name && runs[last].Days.Last+1 == k.day:
			runs[last].Days.Last = k.day
		default:
			runs = append(runs, LostDays{dataset.Schema.Name, day.Range{First: k.day, Last: k.day}})
		}
	}
	return runs
}

func byDataset(keys []key) map[uint32][]key {
	groups := map[uint32][]key{}
	for _, k := range keys {
		groups[k.dataset] = append(groups[k.dataset], k)
	}
	return groups
}

func byDatasetAndStripe(keys []key) (groups [][]key) {
	datasets := byDataset(keys)
	for _, dataset := range slices.Sorted(maps.Keys(datasets)) {
		groups = append(groups, byStripe(datasets[dataset])...)
	}
	return groups
}

// collect deletes the copies that no job will read again, and returns those of
// current and retired blocks.
func (s *Store) collect(view *catalog.View, retired map[key]retirement) map[key]*blockCopy {
	// A copy of the catalog that is behind would take a committed load for an
	// abandoned one. This one was the newest long after any lease that has run
	// out was last renewed, and so after the commit that may have followed.
	fresh := s.catalog.Age() < s.limits.lease/4 && s.catalog.View() == view
	committed := map[key][]day.Range{}
	for _, dataset := range datasetsOf(view) {
		for _, load := range dataset.Loads {
			k := key{dataset: dataset.ID, load: load.ID}
			committed[k] = append(committed[k], load.Days)
		}
	}
	kept := map[key]*blockCopy{}
	var garbage []*blockCopy
	for _, c := range s.shelf.list() {
		_, isRetired := retired[c.key]
		covers := func(days day.Range) bool { return c.key.isIn(c.key.dataset, days) }
		switch {
		case hasMigrated(view, c.key):
			garbage = append(garbage, c)
		case !slices.ContainsFunc(committed[key{dataset: c.key.dataset, load: c.key.load}], covers):
			if s.shelf.overtaken(view, c.key) || fresh && s.shelf.idle(c.key.load) > s.limits.lease {
				garbage = append(garbage, c)
			}
		case isRetired || isCurrent(view.DatasetByID(c.key.dataset), c.key):
			kept[c.key] = c
		default:
			garbage = append(garbage, c)
		}
	}
	s.shelf.remove(garbage)
	return kept
}

func isCurrent(dataset *catalog.Dataset, k key) bool {
	spans, _, _ := dataset.Resolve(day.Range{First: k.day, Last: k.day})
	return len(spans) == 1 && spans[0].Load.ID == k.load
}

// warm keeps the newest blocks in memory, as many as fit, and reads them in on
// several cores. Scans read the others from disk each time.
func (s *Store) warm(view *catalog.View, kept map[key]*blockCopy) {
	age := func(c *blockCopy) day.Day { return view.DatasetByID(c.key.dataset).Newest - c.key.day }
	copies := slices.SortedFunc(maps.Values(kept), func(a, b *blockCopy) int {
		return cmp.Or(cmp.Compare(age(a), age(b)), cmp.Compare(a.key.dataset, b.key.dataset))
	})
	open := func(c *blockCopy) (size int) {
		if s.ctx.Err() == nil && !c.damaged.Load() {
			if opened, err := c.open(view.DatasetByID(c.key.dataset), s.memory, scanning.StallChecks); err == nil {
				return len(opened.file)
			}
		}
		return 0
	}
	room, largest, evicted := s.memory.Limit(), 0, false
	for i, c := range copies {
		// Only near the end of memory does it matter which copy is read first.
		if wave := copies[i:min(i+s.admission.Cores.Count(), len(copies))]; largest > 0 && c.image.Load() == nil && !c.damaged.Load() &&
			room >= 0 && s.memory.HasRoom(2*largest*len(wave)) {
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
func (s *Store) scrub(kept map[key]*blockCopy, all bool) (damaged int) {
	budget := int64(scrubBytes)
	for _, c := range kept {
		maxAge, last := forever, c.checked.Load()
		if !all && last != nil {
			continue
		}
		if budget > 0 && last != nil && time.Since(last.at) > s.limits.scrubAge {
			maxAge, budget = 0, budget-last.info.Size()
			pagecache.Drop(vfs.Default, c.path())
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
				if !s.cannotStore {
					s.shelf.logger.Error("cannot store blocks", "error", err)
				}
				s.cannotStore = true
				return fetched
			}
			s.cannotStore = false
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
func (s *Store) handOver(view *catalog.View, keys []key, kept map[key]*blockCopy) int {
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
		s.shelf.remove([]*blockCopy{kept[k]})
		delete(kept, k) // or the scrub would miss the file, and write it again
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
	vouched, _ := s.shelf.sound(slices.DeleteFunc(keys, func(k key) bool {
		dataset := view.DatasetByID(k.dataset)
		return dataset == nil || !p.wants(s.self, dataset, k)
	}))
	return vouched
}
