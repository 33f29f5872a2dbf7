package answerstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/transport"
	pb "ration/internal/server/answerstore/answerstorepb"
	"ration/internal/server/layout"
)

// quietTime is how long a round may take before Status shows what it has yet to
// do. Under load every round meets answers that are still on their way.
const quietTime = time.Second

// maintain brings this node's copies in line with the catalog, round by round,
// until the shelf must be closed.
func (s *Store) maintain(shelf *shelf) {
	var scrubber sync.WaitGroup
	defer scrubber.Wait()
	scrubbed := make(chan struct{})
	scrubber.Go(func() { shelf.scrubEvery(s.limits.scrub, sync.OnceFunc(func() { close(scrubbed) })) })
	select {
	case <-scrubbed:
	case <-time.After(firstScrubWait):
	}
	for shelf.ctx.Err() == nil {
		status := s.runRound(shelf)
		s.report.Store(&status)
		pause := s.limits.round
		if status.Version == 0 || status.Missing+status.Surplus > 0 || status.Fault != nil {
			pause = s.limits.retry
		}
		select {
		case <-shelf.ctx.Done():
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

// A round is one pass of maintenance, under one arrangement of the nodes.
type round struct {
	store  *Store
	shelf  *shelf
	layout *layout.Layout
	began  time.Time
	status Status
}

func (s *Store) runRound(shelf *shelf) Status {
	view := s.config.Catalog.View()
	s.steering.Store(view)
	r := &round{store: s, shelf: shelf, layout: s.layoutOf(view), began: time.Now()}
	var kept, others stripeSet
	shared := map[transport.NodeID]stripeSet{}
	for stripe := range stripes {
		keepers := r.layout.Keepers(stripe)
		if !slices.Contains(keepers, s.self) {
			others.add(stripe)
			continue
		}
		kept.add(stripe)
		for _, node := range keepers {
			set := shared[node]
			set.add(stripe)
			shared[node] = set
		}
	}
	delete(shared, s.self)

	r.repairDamage()
	complete := true
	// A map's order differs between nodes, which spreads the work.
	for node, set := range shared {
		if r.fetchLacking(node, allTime(set), topLevel) != nil {
			complete = false
		}
	}
	r.status.Surplus = r.count(others)
	if r.status.Surplus > 0 && r.layout.MayHandOver(s.self) {
		r.handOver(allTime(others), topLevel)
		r.status.Surplus = r.count(others)
	}
	r.noteFault(shelf.reclaim())
	r.status.Answers = r.count(kept) + r.status.Surplus
	if complete && shelf.ctx.Err() == nil {
		r.status.Version = view.Version
	}
	return r.status
}

// interrupted says why the round should be given up, if it should. A long round
// also publishes how many answers it has yet to fetch.
func (r *round) interrupted(missing int) error {
	if time.Since(r.began) > quietTime {
		status := r.store.Status()
		status.Missing, status.Surplus = r.status.Missing+missing, r.status.Surplus
		r.store.report.Store(&status)
	}
	if r.store.config.Catalog.View().Arranged != r.layout.Arranged {
		return context.Canceled
	}
	return context.Cause(r.shelf.ctx)
}

func (r *round) noteFault(err error) {
	if err == nil || r.status.Fault != nil || r.shelf.ctx.Err() != nil {
		return
	}
	r.status.Fault = err
	if r.store.Status().Fault == nil {
		r.shelf.logger.Error("cannot store answers", "error", err)
	}
}

func (r *round) call(node transport.NodeID, request *pb.Request) (*pb.Reply, error) {
	return r.store.call(r.shelf.ctx, node, request)
}

func (r *round) tallies(chosen selection, level int) map[period]tally {
	tallies, err := r.shelf.index.tallies(chosen, level)
	_ = r.shelf.checked(err) // which interrupts the round
	return tallies
}

func (r *round) count(chosen stripeSet) (count int) {
	for _, t := range r.tallies(allTime(chosen), topLevel) {
		count += int(t.count)
	}
	return count
}

func (chosen selection) request(verb pb.Request_Verb) *pb.Request {
	return &pb.Request{
		Verb: verb, Stripes: chosen.stripes[:], FirstMillis: chosen.firstMillis, LastMillis: chosen.lastMillis,
	}
}

// fetchLacking copies what a node has of a selection and this one lacks.
func (r *round) fetchLacking(node transport.NodeID, chosen selection, level int) error {
	request := chosen.request(pb.Request_TALLY)
	request.Level = uint32(level)
	reply, err := r.call(node, request)
	if err != nil {
		return err
	}
	own := r.tallies(chosen, level)
	slices.SortFunc(reply.Tallies, func(a, b *pb.Reply_Tally) int { return cmp.Compare(a.Period, b.Period) })
	for _, theirs := range reply.Tallies {
		p := period{level, theirs.Period}
		switch {
		case own[p] == tally{theirs.Count, theirs.Sum}:
		case level == 0 || theirs.Count <= pageKeys || own[p].count == 0:
			err = r.fetchListed(node, chosen.within(p), int(theirs.Count)-int(own[p].count))
		default:
			err = r.fetchLacking(node, chosen.within(p), level-1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchListed is fetchLacking key by key. About expected of them are lacking.
func (r *round) fetchListed(node transport.NodeID, chosen selection, expected int) error {
	request := chosen.request(pb.Request_LIST)
	for {
		if err := r.interrupted(max(0, expected)); err != nil {
			return err
		}
		reply, err := r.call(node, request)
		if err != nil {
			return err
		}
		page := decodeKeys(reply.Keys)
		lacking, err := r.shelf.lacking(page)
		if err != nil {
			return err
		}
		left := r.fetch(node, lacking)
		r.status.Missing += len(left)
		if r.status.Fault != nil || len(page) < pageKeys {
			return r.status.Fault
		}
		expected -= len(lacking)
		request.Keys = page[len(page)-1].appendTo(nil)
	}
}

// fetch copies answers from a node, and returns the keys that it did not get.
func (r *round) fetch(node transport.NodeID, keys []Key) []Key {
	for len(keys) > 0 && r.status.Fault == nil {
		reply, err := r.call(node, &pb.Request{Verb: pb.Request_FETCH, Keys: encodeKeys(keys)})
		if err != nil {
			break
		}
		records, err := splitRecords(reply.Records)
		if err != nil || len(records) == 0 {
			break
		}
		if err := r.shelf.write(records); err != nil {
			r.noteFault(err)
			break
		}
		keys = without(keys, keysOf(records))
	}
	return keys
}

// repairDamage replaces unreadable copies with their keepers'.
func (r *round) repairDamage() {
	for _, keys := range byStripe(r.shelf.stillDamaged()) {
		for _, node := range r.layout.Keepers(keys[0].stripe()) {
			if node != r.store.self {
				keys = r.fetch(node, keys)
			}
		}
		r.status.Missing += len(keys)
	}
}

// handOver gives a selection's answers to their keepers, and drops those that all
// of their keepers vouch for.
func (r *round) handOver(chosen selection, level int) {
	tallies := r.tallies(chosen, level)
	inOrder := func(a, b period) int { return cmp.Compare(a.number, b.number) }
	for _, p := range slices.SortedFunc(maps.Keys(tallies), inOrder) {
		// Listing passes over the keys of the kept stripes too, so it pays only where the surplus is dense.
		held := r.tallies(allTime(everyStripe).within(p), level)[p].count
		if level > 0 && held > pageKeys && held > stripes*tallies[p].count {
			r.handOver(chosen.within(p), level-1)
		} else {
			r.handOverListed(chosen.within(p))
		}
	}
}

func (r *round) handOverListed(chosen selection) {
	// Nothing can be dropped from a stripe with a keeper that is down.
	var reachable stripeSet
	isDown := func(node transport.NodeID) bool { return !r.store.config.Transport.Up(node) }
	for stripe := range stripes {
		if chosen.stripes.has(stripe) && !slices.ContainsFunc(r.layout.Keepers(stripe), isDown) {
			reachable.add(stripe)
		}
	}
	chosen.stripes = reachable
	var page []Key
	for reachable != (stripeSet{}) && r.interrupted(0) == nil {
		var err error
		page, _, err = r.shelf.index.page(chosen, page)
		if r.shelf.checked(err) != nil {
			return
		}
		offers := map[transport.NodeID][]Key{}
		for _, key := range page {
			for _, node := range r.layout.Keepers(key.stripe()) {
				offers[node] = append(offers[node], key)
			}
		}
		safe := page
		for node, keys := range offers {
			safe = without(safe, r.offer(node, keys))
		}
		if r.shelf.remove(safe) != nil || len(page) < pageKeys || len(safe) == 0 {
			return
		}
		r.status.Surplus = max(1, r.status.Surplus-len(safe))
	}
}

// offer sends a keeper the answers that it lacks, and returns those that it does not vouch for.
func (r *round) offer(node transport.NodeID, keys []Key) []Key {
	lacking, err := r.unvouched(node, keys)
	if err == nil && len(lacking) > 0 && r.push(node, lacking) {
		lacking, _ = r.unvouched(node, lacking)
	}
	return lacking
}

// unvouched returns the keys that a keeper does not vouch for: after an error, all of them.
func (r *round) unvouched(node transport.NodeID, keys []Key) ([]Key, error) {
	request := &pb.Request{Verb: pb.Request_VOUCH, Keys: encodeKeys(keys), CatalogVersion: r.layout.Arranged}
	reply, err := r.call(node, request)
	if err != nil {
		return keys, err
	}
	return without(keys, decodeKeys(reply.Keys)), nil
}

// push stores answers on a node, and reports whether it took all that are readable.
func (r *round) push(node transport.NodeID, keys []Key) bool {
	var message []byte
	var err error
	send := func() {
		_, err = r.call(node, &pb.Request{Verb: pb.Request_STORE, Records: message})
		message = nil
	}
	r.shelf.readEach(keys, func(next record) bool {
		if !hasRoom(len(message), next) {
			send()
		}
		message = append(message, next...)
		return err == nil
	})
	if err == nil && len(message) > 0 {
		send()
	}
	return err == nil
}

func keysOf(records []record) []Key {
	keys := make([]Key, len(records))
	for i, r := range records {
		keys[i] = r.key()
	}
	return keys
}

func byStripe(keys []Key) map[int][]Key {
	groups := map[int][]Key{}
	for _, key := range keys {
		groups[key.stripe()] = append(groups[key.stripe()], key)
	}
	return groups
}

// without returns the keys that are not in removed.
func without(keys, removed []Key) []Key {
	isRemoved := make(map[Key]bool, len(removed))
	for _, key := range removed {
		isRemoved[key] = true
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key Key) bool { return isRemoved[key] })
}
