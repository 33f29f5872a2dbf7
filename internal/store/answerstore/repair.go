package answerstore

import (
	"cmp"
	"fmt"
	"slices"

	"ration/internal/cluster/database"
	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/tally"
)

func (s selection) request(verb pb.Request_Verb) *pb.Request {
	return &pb.Request{
		Verb: verb, Stripes: s.stripes[:], FirstMillis: s.firstMillis, LastMillis: s.lastMillis,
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
		p := tally.Period{Level: level, Number: theirs.Period}
		switch {
		case own[p] == tally.Tally{Count: theirs.Count, Sum: theirs.Sum}:
		case level == 0 || theirs.Count <= pageKeys || own[p].Count == 0:
			err = r.fetchListed(node, chosen.within(p), int(theirs.Count)-int(own[p].Count))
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
		if left, denied := r.fetch(node, lacking); !denied { // a list also has the copies that can't be read
			r.status.Missing += len(left)
		}
		if r.status.Fault != nil || len(page) < pageKeys {
			return r.status.Fault
		}
		expected -= len(lacking)
		request.Keys = page[len(page)-1].appendTo(nil)
	}
}

// fetch copies answers from a node, and returns the keys that it did not get. denied says that the node has no intact copy of those.
func (r *round) fetch(node transport.NodeID, keys []recordKey) (left []recordKey, denied bool) {
	for len(keys) > 0 && r.status.Fault == nil {
		reply, err := r.call(node, &pb.Request{Verb: pb.Request_FETCH, Keys: encodeKeys(keys)})
		if err != nil {
			break
		}
		records, err := splitRecords(reply.Records)
		if err != nil || len(records) == 0 {
			return keys, err == nil
		}
		if err := r.shelf.write(records); err != nil {
			r.noteFault(err)
			break
		}
		keys = without(keys, keysOf(records))
	}
	return keys, false
}

// repairDamage replaces unreadable copies with their keepers'. If every keeper denies one, waiting for it would never end.
// It is then for a Checker to report, and each round still tries it.
func (r *round) repairDamage() {
	damaged := r.shelf.stillDamaged()
	var hopeless int
	for _, keys := range byStripe(damaged) {
		isBeyondRepair := true
		for _, node := range r.layout.Keepers(keys[0].stripe()) {
			if node != r.store.self {
				left, denied := r.fetch(node, keys)
				keys, isBeyondRepair = left, isBeyondRepair && denied
			}
		}
		if isBeyondRepair {
			hopeless += len(keys)
		}
		if isBeyondRepair && len(damaged) < maxDamaged { // or else they hide other damage
			r.beyondRepair = append(r.beyondRepair, keys...)
		} else {
			r.status.Missing += len(keys)
		}
	}
	if hopeless >= maxDamaged && r.shelf.mayReindex() {
		r.shelf.fail(fmt.Errorf("%w: it names too many answers that no node has", database.ErrDamaged))
	}
}

func keysOf(records []record) []recordKey {
	keys := make([]recordKey, len(records))
	for i, r := range records {
		keys[i] = r.key()
	}
	return keys
}

func byStripe(keys []recordKey) map[int][]recordKey {
	groups := map[int][]recordKey{}
	for _, key := range keys {
		groups[key.stripe()] = append(groups[key.stripe()], key)
	}
	return groups
}

// without returns the keys that are not in removed.
func without(keys, removed []recordKey) []recordKey {
	isRemoved := make(map[recordKey]bool, len(removed))
	for _, key := range removed {
		isRemoved[key] = true
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key recordKey) bool { return isRemoved[key] })
}
