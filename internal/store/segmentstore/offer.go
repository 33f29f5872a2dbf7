package segmentstore

import (
	"context"
	"math"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// Long scans are too few for a node to know from its own calls which holders are busy, so it asks them.
// journal/scan-routing.md argues why that tells nothing of the rows.

const (
	mostSubstitutes = 4
	// A holder that is spared, or slow, counts as having this many more scans for each core. So it shares only a backlog.
	// Spared nodes are not spread evenly over the groups, so a group may have only one or two others.
	sparedScans = 1.5
	// A holder that lacks a scan's slabs says that it has this many scans for each core.
	scansWithoutSlabs = 1 << 20
	// Holders have this long to say how busy they are, beyond the time that the first took to decline.
	standingTimeout = 50 * time.Millisecond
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

// substitutesFor returns the next best holders of all of a batch's buckets, among those that have not been tried for any.
func (s *Store) substitutesFor(one batch, p *placement, choice scanning.Choice, tried map[bucketID][]transport.NodeID) (nodes []transport.NodeID) {
	holders := func(b bucketID) []transport.NodeID { return p.ranking(b)[:choice.Holders] }
	choice.Usable = func(node transport.NodeID) bool {
		isUnfit := func(b bucketID) bool { return !slices.Contains(holders(b), node) || slices.Contains(tried[b], node) }
		return node != s.self && !choice.Called(node) && !slices.Contains(nodes, node) && !slices.ContainsFunc(one.buckets, isUnfit) && s.config.Network.Up(node)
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

// offer has a request served by a batch's node if that has a free core, or else by the holder that should finish it soonest.
// The batch must be the request's first. Its node becomes the one that was called last.
func (g *gather) offer(ctx context.Context, first *batch, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	request.IsOffer = len(first.substitutes) > 0
	began := time.Now()
	reply, err := g.call(ctx, first.node, request)
	if err != nil || reply.ScansPerCore == 0 {
		return reply, err
	}
	asking, cancel := context.WithTimeout(ctx, time.Since(began)+standingTimeout)
	first.node = g.soonest(asking, *first, request, reply)
	cancel()
	request.Batches[0].Node, request.IsOffer = uint32(first.node), false
	return g.call(ctx, first.node, request)
}

// soonest asks all substitutes of a batch whose node has declined. It stops at one that is idle and no slower than that node, or when the context ends.
// A holder that is silent only misses the scan, since the question that it gets starts none.
func (g *gather) soonest(ctx context.Context, one batch, offered *segmentstorepb.ScanRequest, declined *segmentstorepb.ScanReply) transport.NodeID {
	type standing struct {
		node  transport.NodeID
		reply *segmentstorepb.ScanReply // nil if it gave none
	}
	request := &segmentstorepb.ScanRequest{
		OnlyProgress: true, Dataset: offered.Dataset, PinVersion: offered.PinVersion, Batches: encodeBatches([]batch{{buckets: one.buckets}}),
		NeedsSlabs: offered.NeedsSlabs, FirstDay: offered.FirstDay, LastDay: offered.LastDay,
	}
	standings := make(chan standing, len(one.substitutes))
	for _, node := range one.substitutes {
		go func() {
			reply, _ := g.store.callForScan(ctx, node, request)
			standings <- standing{node, reply}
		}()
	}
	best, least := one.node, g.finishTime(one.node, declined)
	for range one.substitutes {
		select {
		case other := <-standings:
			if finish := g.finishTime(other.node, other.reply); finish < least {
				best, least = other.node, finish
			}
		case <-ctx.Done():
			return best
		}
		if least <= declined.Slowness {
			break
		}
	}
	return best
}

// finishTime returns how many times its estimate a scan should take on a node, which shares its cores among all that it has.
func (g *gather) finishTime(node transport.NodeID, standing *segmentstorepb.ScanReply) float64 {
	if standing.GetSlowness() == 0 {
		return math.Inf(1)
	}
	scans := float64(standing.ScansPerCore + 1)
	if g.store.config.Spared(node) {
		scans += sparedScans
	}
	return scans * standing.Slowness
}

// standingFor says how well this node could take a request's first batch.
func (s *Store) standingFor(request *segmentstorepb.ScanRequest) *segmentstorepb.ScanReply {
	standing := &segmentstorepb.ScanReply{ScansPerCore: s.scansPerCore(), Slowness: s.progress.Slowness()}
	days := day.Range{First: day.Day(request.FirstDay), Last: day.Day(request.LastDay)}
	lacksSlabs := func(b uint32) bool {
		return !s.slabs.Has(slabKeeper{s}.need(request.Dataset, bucketID(b), days, request.PinVersion))
	}
	if request.NeedsSlabs && len(request.Batches) > 0 && slices.ContainsFunc(request.Batches[0].Buckets, lacksSlabs) {
		standing.ScansPerCore = scansWithoutSlabs
	}
	return standing
}

// scansPerCore is 0 if one of this node's cores has no scan.
func (s *Store) scansPerCore() int64 {
	return s.scansUnderWay.Load() / int64(s.config.Admission.Cores.Count())
}

func (g *gather) noteQueue(scansPerCore int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.longestQueue = max(g.longestQueue, scansPerCore)
}
