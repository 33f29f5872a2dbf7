package blockstore

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
	"ration/internal/store/scanning"
)

// EverKept returns column.Block.EverKept for each day of a range. A day has nil if it isn't
// loaded, and is also among the unread if no node that can be reached has its block.
func (s *Store) EverKept(ctx context.Context, dataset *catalog.Dataset, days day.Range, filter column.PatientFilter) (lists [][]byte, unread []day.Day) {
	spans, _, _ := dataset.Resolve(days)
	var keys []key
	digests := map[key]string{}
	for _, span := range spans {
		for _, k := range appendKeys(nil, dataset.ID, span.Load.ID, span.Days) {
			keys, digests[k] = append(keys, k), span.Load.Digest(k.day)
		}
	}
	lists = make([][]byte, days.Len())
	placement, groups := s.placementOf(s.catalog.View()), byStripe(keys)
	var readers errgroup.Group
	readers.SetLimit(parallelBatches)
	for i, group := range groups {
		readers.Go(func() error {
			for _, node := range slices.Concat([]transport.NodeID{s.self}, placement.ranking(group)) {
				for len(group) > 0 {
					found, listed := s.askEverKept(ctx, node, group, digests, filter)
					if len(found) == 0 {
						break
					}
					for j, k := range found {
						lists[k.day-days.First] = listed[j]
					}
					group = without(group, found)
				}
			}
			groups[i] = group
			return nil
		})
	}
	_ = readers.Wait() // none fails
	for _, k := range slices.Concat(groups...) {
		unread = append(unread, k.day)
	}
	return lists, unread
}

func (s *Store) askEverKept(ctx context.Context, node transport.NodeID, keys []key, digests map[key]string, filter column.PatientFilter) ([]key, [][]byte) {
	request := &blockstorepb.BlockRequest{Verb: blockstorepb.BlockRequest_EVER_KEPT, Keys: encodeKeys(keys), PatientFilter: filter}
	// The other node's catalog may lack them, and any lacks those of the load that is being checked.
	for _, k := range keys {
		request.Digests = append(request.Digests, []byte(digests[k]))
	}
	if node == s.self {
		return s.readEverKept(keys, request)
	}
	reply := new(blockstorepb.BlockReply)
	if !s.transport.Up(node) || s.ask(ctx, askTimeout, node, request, reply) != nil {
		return nil, nil
	}
	return decodeKeys(reply.Keys), reply.Files
}

// readEverKept returns one batch of the lists that this node has blocks for.
func (s *Store) readEverKept(keys []key, request *blockstorepb.BlockRequest) (found []key, lists [][]byte) {
	dataset := s.catalog.View().DatasetByID(request.Keys.GetDataset())
	if dataset == nil {
		return nil, nil // this node's catalog is behind
	}
	copies, _ := s.shelf.find(keys)
	size := 0
	for _, c := range copies {
		opened, err := c.open(dataset, s.memory, scanning.StallChecks)
		if digest := string(request.Digests[slices.Index(keys, c.key)]); err != nil || digest != "" && digest != *c.digest.Load() {
			continue
		}
		list := opened.block.EverKept(request.PatientFilter)
		runtime.KeepAlive(opened)
		if !hasRoom(len(lists), size, len(list)) {
			break
		}
		found, lists, size = append(found, c.key), append(lists, list), size+len(list)
	}
	return found, lists
}
