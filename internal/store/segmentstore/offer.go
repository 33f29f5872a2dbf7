package segmentstore

import (
	"context"
	"math"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// Long scans are too few for a node to know from its own calls which holders are busy, so it asks them.
// journal/scan-routing.md argues why that tells nothing of the rows.

const (
	mostSubstitutes = 4
	// A holder that is spared for its shard's sake is offered a scan only if each other holder has this many for each core.
	// Spared nodes are not spread evenly over the groups, so a group may have only one or two others.
	backlogForSpared = 2
)

// isLong goes by public and noisy numbers alone.
func (g *gather) isLong(base *catalog.Checkpoint, one batch) bool {
	if g.scan.InLanes() { // which runs on all of a bucket's days
		return true
	}
	m := g.store.knownManifest(g.dataset, base, one.buckets[0])
	if m == nil {
		return false
	}
	return time.Duration(len(one.buckets))*g.newLocalScan(base).bucketTime(m.state.Numbers()) >= g.store.limits.longScan
}

// substitutesFor returns the next best holders of all of a batch's buckets. Those that are spared come last, and none is slow.
func (s *Store) substitutesFor(one batch, p *placement, choice scanning.Choice) (nodes []transport.NodeID) {
	holders := func(b bucketID) []transport.NodeID { return p.ranking(b)[:choice.Holders] }
	isUsable := choice.Usable
	choice.Usable = func(node transport.NodeID) bool {
		lacks := func(b bucketID) bool { return !slices.Contains(holders(b), node) }
		return !choice.Called(node) && !slices.Contains(nodes, node) && !slices.ContainsFunc(one.buckets, lacks) && isUsable(node) && !s.config.Network.Slow(node)
	}
	for len(nodes) < mostSubstitutes {
		node, _ := s.peers.Choose(holders(one.buckets[0]), choice)
		if node == 0 {
			break
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// offer has a request served by the first of a batch's holders that has a free core, or else by the least busy one.
// The batch must be the request's first. Its node becomes the one that was called last.
func (g *gather) offer(ctx context.Context, first *batch, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	call := func(node transport.NodeID, isOffer bool) (*segmentstorepb.ScanReply, error) {
		first.node, request.Batches[0].Node, request.IsOffer = node, uint32(node), isOffer
		return g.call(ctx, node, request)
	}
	best, fewest := first.node, int64(math.MaxInt64)
	if len(first.substitutes) > 0 {
		for _, node := range append([]transport.NodeID{first.node}, first.substitutes...) {
			isSpared := node != best && g.store.config.Spared(node)
			if isSpared && fewest < backlogForSpared {
				continue
			}
			reply, err := call(node, true)
			if err != nil || reply.ScansPerCore == 0 {
				return reply, err
			}
			if reply.ScansPerCore < fewest && !isSpared {
				best, fewest = node, reply.ScansPerCore
			}
		}
	}
	return call(best, false)
}

// scansPerCore is 0 if one of this node's cores has no scan.
func (s *Store) scansPerCore() int64 {
	return s.scansUnderWay.Load() / int64(s.config.Admission.Cores.Count())
}
