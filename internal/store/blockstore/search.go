package blockstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/blockstore/blockstorepb"
)

const (
	searchTimeout = 2 * time.Second
	// pausePerCall spaces out the searches that refused jobs set off, to 100 calls a second.
	pausePerCall = 10 * time.Millisecond
)

// learnUnfound asks the keepers which blocks they cannot find. A node that has just started
// would otherwise charge jobs on those, until it heard of their next search.
func (s *Store) learnUnfound(view *catalog.View) {
	ctx, cancel := context.WithTimeout(s.ctx, s.limits.learning)
	defer cancel()
	_, absent := s.shelf.find(allCurrentKeys(view))
	var questions sync.WaitGroup
	for _, keys := range byDatasetAndStripe(absent) {
		for _, node := range s.placementOf(view).Keepers(keys[0].stripe()) {
			questions.Go(func() {
				unfound, _ := s.request(ctx, node, blockstorepb.BlockRequest_UNFOUND, keys, 0)
				s.sightings.noteUnfound(unfound)
			})
		}
	}
	questions.Wait()
}

// searchForever looks for the listed blocks, whenever there is news and once in a round.
func (s *Store) searchForever() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.sightings.wake:
		case <-time.After(s.limits.round):
		}
		view := s.catalog.View()
		s.doubtStripesDown(view)
		calls := 0
		for _, keys := range byDataset(s.sightings.sought(view, roundsPerSearch*s.limits.round)) {
			calls += s.search(view, keys)
		}
		s.sightings.sought(view, roundsPerSearch*s.limits.round) // so that Reachable is quick again
		select {
		case <-s.ctx.Done():
		case <-time.After(time.Duration(calls) * pausePerCall):
		}
	}
}

// doubtStripesDown lists the blocks whose holders are all down. They then stay out of
// reach until a copy is seen, since the holders may return with empty disks.
func (s *Store) doubtStripesDown(view *catalog.View) {
	stripesDown := s.sightings.stripesDown.Load()
	if stripesDown == 0 {
		return
	}
	keys := slices.DeleteFunc(allCurrentKeys(view), func(k key) bool { return stripesDown&(1<<k.stripe()) == 0 })
	_, absent := s.shelf.find(keys)
	s.sightings.update(absent, func(last *sighting) {
		if last.standing == suspected {
			last.standing = unfound
		}
	})
}

// search asks the keepers for some blocks of one dataset, and then all nodes for those
// that are left. It returns the number of calls.
func (s *Store) search(view *catalog.View, keys []key) (calls int) {
	keepers := map[transport.NodeID]bool{s.self: true}
	for _, group := range byStripe(keys) {
		for _, node := range s.placementOf(view).Keepers(group[0].stripe()) {
			keepers[node] = true
		}
	}
	keys, _ = s.seek(s.ctx, view, slices.Collect(maps.Keys(keepers)), blockstorepb.BlockRequest_SEEK, keys, s.sightings.noteSeen)
	if len(keys) == 0 {
		return len(keepers)
	}
	everyone := slices.Collect(maps.Keys(view.Peers()))
	keys, allReplied := s.seek(s.ctx, view, everyone, blockstorepb.BlockRequest_SEEK_STRAYS, keys, s.sightings.noteSeen)
	isNews := false
	s.sightings.update(keys, func(last *sighting) {
		isNews = isNews || allReplied && last.standing != lost
		switch {
		case !allReplied:
			last.standing = unfound
		case last.standing < denied:
			last.standing = denied
		default:
			last.standing = lost
		}
	})
	if isNews {
		signal(s.sightings.wake)
		s.nudge()
	}
	return len(keepers) + len(everyone) + s.seekOnward(view, everyone, keys)
}

// seekOnward finds out whether others reach the holders that are down for this node. It returns the number of calls.
func (s *Store) seekOnward(view *catalog.View, everyone []transport.NodeID, unfound []key) (calls int) {
	stripesDown := s.sightings.stripesDown.Load()
	keys := slices.DeleteFunc(slices.Clone(unfound), func(k key) bool { return stripesDown&(1<<k.stripe()) == 0 })
	if len(keys) > 0 {
		left, _ := s.seek(s.ctx, view, everyone, blockstorepb.BlockRequest_SEEK_ONWARD, keys, s.sightings.noteVia)
		unfound, calls = without(unfound, without(keys, left)), len(everyone)
	}
	s.sightings.noteVia(0, unfound)
	return calls
}

// serveSeekOnward returns the blocks that some holder names now. That this node has no doubt of a block would prove nothing.
func (s *Store) serveSeekOnward(ctx context.Context, keys []key) []key {
	view := s.catalog.View()
	p, holders := s.placementOf(view), map[transport.NodeID]bool{}
	for _, group := range byStripe(keys) {
		for _, node := range p.ranking(group)[:p.Holders] {
			holders[node] = true
		}
	}
	left, _ := s.seek(ctx, view, slices.Collect(maps.Keys(holders)), blockstorepb.BlockRequest_SEEK, keys, func(transport.NodeID, []key) {})
	return without(keys, left)
}

// seek notes which blocks some nodes name, and returns the others. A node that knows of
// a later arrangement counts as silent, since a copy may be on a node that was not asked.
func (s *Store) seek(
	ctx context.Context, view *catalog.View, nodes []transport.NodeID, verb blockstorepb.BlockRequest_Verb, keys []key, note func(transport.NodeID, []key),
) (left []key, allReplied bool) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	request := &blockstorepb.BlockRequest{Verb: verb, Keys: encodeKeys(keys)}
	replies := make([]*blockstorepb.BlockReply, len(nodes))
	var questions sync.WaitGroup
	for i, node := range nodes {
		questions.Go(func() {
			reply := new(blockstorepb.BlockReply)
			if s.transport.Up(node) && s.call(ctx, node, transport.Block, request, reply) == nil {
				replies[i] = reply
				note(node, decodeKeys(reply.Keys))
			}
		})
	}
	questions.Wait()
	found := map[key]bool{}
	allReplied = true
	for _, reply := range replies {
		allReplied = allReplied && reply != nil && reply.Arranged <= view.Arranged
		for _, k := range decodeKeys(reply.GetKeys()) {
			found[k] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(keys), func(k key) bool { return found[k] }), allReplied
}

// serveSeek returns the blocks that this node has. A search for strays means that their
// keepers lack them, so this node searches too, before it charges a job on them.
func (s *Store) serveSeek(verb blockstorepb.BlockRequest_Verb, keys []key) []key {
	_, absent := s.shelf.find(keys)
	if verb == blockstorepb.BlockRequest_SEEK_STRAYS {
		view := s.catalog.View()
		s.sightings.suspect(slices.DeleteFunc(slices.Clone(absent), func(k key) bool {
			dataset := view.DatasetByID(k.dataset)
			return dataset == nil || !isCurrent(dataset, k) // or nodes would keep each other's interest alive
		}))
	}
	return without(keys, absent)
}
