package blockstore

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
)

// Nearly always every block is where it should be, and a node keeps no list. It lists a
// block that it has a reason to doubt, and asks the other nodes until one has a copy.

// A standing is what a node knows of a listed block.
type standing int

const (
	// suspected is for a block that has yet to be searched for. It counts as reachable.
	suspected standing = iota
	seen               // on some node
	unfound            // on the nodes that could be asked
	denied             // by every node, in the last search
	// lost is denied twice in a row. One search could miss a copy that is being handed over.
	lost
)

type sighting struct {
	standing standing
	node     transport.NodeID // that has the copy, if one was seen
	via      transport.NodeID // that reached a copy in the last search, if only others did
	askedAt  time.Time        // when somebody last wanted to know
}

// sightings is the list. It is safe for concurrent use.
type sightings struct {
	// While both are 0, every block counts as reachable.
	stripesDown atomic.Uint32 // a bit for each stripe whose holders are all down
	count       atomic.Int64  // of blocks

	mutex  sync.Mutex
	blocks map[key]sighting
	wake   chan struct{}
}

// Reachable reports whether a scan of some days can be expected to work now. The Dataset
// value may be an earlier one. It is false if some block's holders are all down, or the
// last scan or search found no copy, until one is seen. It sends no message, and while
// all is well it only reads two numbers.
func (s *Store) Reachable(dataset *catalog.Dataset, days day.Range) bool {
	return len(s.outOfReach(dataset, days)) == 0
}

// ReachableByAny is also true if only this node's own links are at fault, so that another can scan the days.
func (s *Store) ReachableByAny(dataset *catalog.Dataset, days day.Range) bool {
	keys := s.outOfReach(dataset, days)
	if len(keys) == 0 {
		return true
	}
	x := &s.sightings
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return !slices.ContainsFunc(keys, func(k key) bool { return x.blocks[k].via == 0 || !s.transport.Up(x.blocks[k].via) })
}

func (s *Store) outOfReach(dataset *catalog.Dataset, days day.Range) []key {
	x := &s.sightings
	stripesDown := x.stripesDown.Load()
	if stripesDown == 0 && x.count.Load() == 0 {
		return nil
	}
	absent := s.absentKeys(dataset, days)
	x.mutex.Lock()
	outOfReach := slices.DeleteFunc(absent, func(k key) bool {
		last := x.blocks[k]
		if stripesDown&(1<<k.stripe()) == 0 {
			return last.standing < unfound
		}
		return last.standing == seen && s.transport.Up(last.node)
	})
	x.mutex.Unlock()
	x.noteUnfound(outOfReach)
	return outOfReach
}

// Lost reports whether every node has said that it has no sound copy of some day's block.
// The Dataset value may be an earlier one. Lost sends no message, but starts a search, so
// a later call may know more. A node that is silent may have a copy until it is removed.
func (s *Store) Lost(dataset *catalog.Dataset, days day.Range) bool {
	absent := s.absentKeys(dataset, days)
	s.sightings.suspect(absent)
	return len(s.sightings.lostAmong(absent)) > 0
}

// absentKeys returns the keys of the blocks that this node lacks. A day that is not
// loaded is the caller's to refuse.
func (s *Store) absentKeys(dataset *catalog.Dataset, days day.Range) []key {
	var keys []key
	spans, _, _ := dataset.Resolve(days)
	for _, span := range spans {
		keys = appendKeys(keys, dataset.ID, span.Load.ID, span.Days)
	}
	_, absent := s.shelf.find(keys)
	return absent
}

// lostAmong keeps the order of the keys.
func (x *sightings) lostAmong(keys []key) []key {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(keys), func(k key) bool { return x.blocks[k].standing != lost })
}

// unfoundAmong returns those of the keys that count as out of reach.
func (x *sightings) unfoundAmong(keys []key) []key {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.DeleteFunc(keys, func(k key) bool { return x.blocks[k].standing < unfound })
}

// suspect starts a search for those of the blocks that are not listed.
func (x *sightings) suspect(keys []key) {
	now, isNews := time.Now(), false
	x.update(keys, func(last *sighting) {
		isNews = isNews || last.standing == suspected
		last.askedAt = now
	})
	if isNews {
		signal(x.wake)
	}
}

// noteUnfound starts a search for blocks that count as out of reach until it finds them.
func (x *sightings) noteUnfound(keys []key) {
	if len(keys) == 0 {
		return
	}
	now := time.Now()
	x.update(keys, func(last *sighting) { last.standing, last.askedAt = max(last.standing, unfound), now })
	signal(x.wake)
}

func (x *sightings) noteSeen(node transport.NodeID, keys []key) {
	x.update(keys, func(last *sighting) { last.standing, last.node, last.via = seen, node, 0 })
}

func (x *sightings) noteVia(node transport.NodeID, keys []key) {
	x.update(keys, func(last *sighting) { last.via = node })
}

func (x *sightings) update(keys []key, change func(*sighting)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, k := range keys {
		last := x.blocks[k]
		change(&last)
		x.blocks[k] = last
	}
	x.count.Store(int64(len(x.blocks)))
}

// noteStripesDown runs whenever a node goes up or down, or the nodes change.
func (s *Store) noteStripesDown() {
	s.sightings.mutex.Lock() // so that the last to look is the last to store
	defer s.sightings.mutex.Unlock()
	p := s.placementOf(s.catalog.View())
	var down uint32
	for stripe, ranking := range p.Rankings {
		if !slices.ContainsFunc(ranking[:p.Holders], s.transport.Up) {
			down |= 1 << stripe
		}
	}
	s.sightings.stripesDown.Store(down)
	signal(s.sightings.wake)
}

// sought forgets what no longer matters, and returns the keys to search for, in order.
// A superseded block matters for a while after somebody has asked about it.
func (x *sightings) sought(view *catalog.View, interest time.Duration) (keys []key) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	stripesDown := x.stripesDown.Load()
	maps.DeleteFunc(x.blocks, func(k key, last sighting) bool {
		dataset := view.DatasetByID(k.dataset)
		isWanted := dataset != nil && isCurrent(dataset, k) || time.Since(last.askedAt) < interest
		return !isWanted || last.standing == seen && stripesDown&(1<<k.stripe()) == 0
	})
	x.count.Store(int64(len(x.blocks)))
	for k, last := range x.blocks {
		if last.standing != seen {
			keys = append(keys, k)
		}
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}
