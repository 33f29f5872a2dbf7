package answerstore

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/tally"
)

// handOver gives a selection's answers to their keepers, and drops those that all
// of their keepers vouch for.
func (r *round) handOver(chosen selection, level int) {
	tallies := r.tallies(chosen, level)
	inOrder := func(a, b tally.Period) int { return cmp.Compare(a.Number, b.Number) }
	for _, p := range slices.SortedFunc(maps.Keys(tallies), inOrder) {
		// Listing passes over the keys of the kept stripes too, so it pays only where the surplus is dense.
		held := r.tallies(allTime(everyStripe).within(p), level)[p].Count
		if level > 0 && held > pageKeys && held > stripes*tallies[p].Count {
			r.handOver(chosen.within(p), level-1)
		} else if !r.handOverListed(chosen.within(p)) {
			r.keptSurplus = true
		}
	}
}

func (r *round) handOverListed(chosen selection) (droppedAll bool) {
	droppedAll = true
	var page []recordKey
	for r.interrupted(0) == nil {
		var err error
		page, _, err = r.shelf.index.page(chosen, page)
		if r.shelf.checked(err) != nil {
			return false
		}
		offers, held := map[transport.NodeID][]recordKey{}, without(page, r.beyondRepair)
		for _, key := range held {
			for _, node := range r.layout.Keepers(key.stripe()) {
				offers[node] = append(offers[node], key)
			}
		}
		safe := held
		for node, keys := range offers {
			safe = without(safe, r.offer(node, keys))
		}
		if r.shelf.remove(safe) != nil {
			return false
		}
		if droppedAll = droppedAll && len(safe) == len(held); len(page) < pageKeys || len(safe) == 0 && len(held) > 0 {
			return droppedAll
		}
		r.status.Surplus = max(1, r.status.Surplus-len(safe))
	}
	return false
}

// offer sends a keeper the answers that it lacks, and returns those that it does not vouch for.
func (r *round) offer(node transport.NodeID, keys []recordKey) []recordKey {
	lacking, err := r.unvouched(node, keys)
	if err == nil && len(lacking) > 0 && r.push(node, lacking) {
		lacking, _ = r.unvouched(node, lacking)
	}
	return lacking
}

// unvouched returns the keys that a keeper does not vouch for: after an error, all of them.
func (r *round) unvouched(node transport.NodeID, keys []recordKey) ([]recordKey, error) {
	request := &pb.Request{Verb: pb.Request_VOUCH, Keys: encodeKeys(keys), CatalogVersion: r.layout.Arranged}
	reply, err := r.call(node, request)
	if err != nil {
		return keys, err
	}
	return without(keys, decodeKeys(reply.Keys)), nil
}

// push stores answers on a node, and reports whether it took all that are readable.
func (r *round) push(node transport.NodeID, keys []recordKey) bool {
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
