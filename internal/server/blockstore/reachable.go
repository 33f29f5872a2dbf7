package blockstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/server/blockstore/blockstorepb"
)

const (
	searchTimeout = 2 * time.Second
	// searchPause bounds the searches that refused jobs can set off.
	searchPause = 100 * time.Millisecond
)

// sightings is what this node knows of blocks that are hard to find.
type sightings struct {
	// While both are 0, every block counts as reachable.
	stripesDown atomic.Uint32 // a bit for each stripe whose holders are all down
	count       atomic.Int64  // of where

	mutex sync.Mutex
	where map[key]transport.NodeID // the node last seen with a copy, or 0 if none was found
	wake  chan struct{}
}

// Reachable is false if some day's block in this Dataset value is known to have no
// usable copy: its holders are all down, or the last scan or search found none, and
// none has been seen since. While all is well it only reads two numbers.
func (s *Store) Reachable(dataset *catalog.Dataset, days day.Range) bool {
	x := &s.sightings
	stripesDown := x.stripesDown.Load()
	if stripesDown == 0 && x.count.Load() == 0 {
		return true
	}
	keys, _ := currentKeys(dataset, days) // a day that is not loaded is the caller's to refuse
	_, absent := s.shelf.find(keys)
	x.mutex.Lock()
	unfound := slices.DeleteFunc(absent, func(k key) bool {
		node, known := x.where[k]
		if stripesDown&(1<<k.stripe()) == 0 {
			return !known || node != 0
		}
		return node != 0 && s.transport.Up(node)
	})
	x.mutex.Unlock()
	x.noteUnfound(unfound)
	return len(unfound) == 0
}

// noteUnfound starts a search for blocks of which no copy was found.
func (x *sightings) noteUnfound(keys []key) {
	if len(keys) > 0 {
		x.note(keys, 0)
		signal(x.wake)
	}
}

func (x *sightings) note(keys []key, node transport.NodeID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, k := range keys {
		x.where[k] = node
	}
	x.count.Store(int64(len(x.where)))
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

// searchForUnfound asks every node for the blocks that were not found, until they
// are found or no longer current.
func (s *Store) searchForUnfound() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.sightings.wake:
		case <-time.After(s.limits.round):
		}
		view := s.catalog.View()
		unfound := s.sightings.unfound(view)
		if len(unfound) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, searchTimeout)
		var questions sync.WaitGroup
		for node := range view.Peers() {
			for _, keys := range unfound {
				questions.Go(func() {
					held, _ := s.request(ctx, node, blockstorepb.BlockRequest_RENEW, keys, 0)
					s.sightings.note(held, node)
				})
			}
		}
		questions.Wait()
		cancel()
		select {
		case <-s.ctx.Done():
		case <-time.After(searchPause):
		}
	}
}

// unfound forgets what no longer matters, and returns the keys to search for, by dataset.
func (x *sightings) unfound(view *catalog.View) map[uint32][]key {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	stripesDown := x.stripesDown.Load()
	maps.DeleteFunc(x.where, func(k key, node transport.NodeID) bool {
		dataset := view.DatasetByID(k.dataset)
		return dataset == nil || !isCurrent(dataset, k) || node != 0 && stripesDown&(1<<k.stripe()) == 0
	})
	x.count.Store(int64(len(x.where)))
	unfound := map[uint32][]key{}
	for _, k := range slices.SortedFunc(maps.Keys(x.where), compareKeys) {
		if x.where[k] == 0 {
			unfound[k.dataset] = append(unfound[k.dataset], k)
		}
	}
	return unfound
}
