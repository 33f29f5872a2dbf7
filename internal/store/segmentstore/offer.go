package segmentstore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A long scan goes to the holder on which it adds least to all waits.
// journal/scan-routing.md argues why that tells nothing of the rows.

const (
	mostSubstitutes = 4
	// A holder that lacks a scan's slabs says that it has this many scans for each core.
	scansWhileUnready = 1 << 20
)

// isLong goes by public and noisy numbers alone.
func (g *gather) isLong(base *catalog.Checkpoint, one batch) bool {
	if g.scan.InLanes() { // which runs on all of a bucket's days
		return true
	}
	var patientNumbers uint32 // which only a program's estimate needs. A node lacks the manifests of most buckets that it doesn't hold.
	if m := g.store.knownManifest(g.dataset, base, one.buckets[0]); m != nil {
		patientNumbers = m.state.Numbers()
	} else if g.program != nil {
		return false
	}
	return time.Duration(len(one.buckets))*g.newLocalScan(base).bucketTime(patientNumbers) >= g.store.limits.longScan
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

// offer has a request served by the cheapest holder of its first batch. One that was taken for idle declines if it is not,
// and one that is cold or can't scan the batch turns it away unread. The choice is then made again.
func (c caller) offer(ctx context.Context, request *segmentstorepb.ScanRequest) *segmentstorepb.ScanReply {
	s, first := c.store, request.Batches[0]
	holders := scanning.Candidates{
		Nodes: convert[transport.NodeID](append([]uint32{first.Node}, first.Substitutes...)), Spared: s.config.Spared, Ask: s.askerFor(request),
		ArePartners: first.IsDispatched && transport.NodeID(first.Node) == s.self,
	}
	first.IsDispatched, first.Substitutes = false, nil
	var haveDeclined []transport.NodeID
	for {
		node, isIdle := s.standings.Pick(ctx, holders)
		first.Node, request.IsOffer = uint32(node), isIdle && !slices.Contains(haveDeclined, node)
		request.OnlyIfWarm = len(request.Batches) == 1 && len(holders.Cold) < s.limits.coldHolders && !slices.Contains(holders.Cold, node)
		reply := c.call(ctx, request)
		s.standings.End(node, s.standingOf(node, reply))
		switch {
		case reply.ScansPerCore > 0:
			haveDeclined = append(haveDeclined, node)
		case reply.IsCold:
			holders.Cold = append(holders.Cold, node)
		case isTurnedAway(reply) && len(holders.Nodes) > 1:
			holders.Nodes = slices.DeleteFunc(holders.Nodes, func(other transport.NodeID) bool { return other == node })
		default:
			return reply
		}
	}
}

// askerFor returns a function that asks a holder how well it could take a request's first batch. The question starts no scan.
// So a holder that has just been lost costs no timeout, and no further pass with a longer delay.
func (s *Store) askerFor(scan *segmentstorepb.ScanRequest) func(transport.NodeID) scanning.Standing {
	return s.askerOf(&segmentstorepb.ScanRequest{
		OnlyProgress: true, Dataset: scan.Dataset, PinVersion: scan.PinVersion, Batches: []*segmentstorepb.Batch{{Buckets: scan.Batches[0].Buckets}},
		NeedsSlabs: scan.NeedsSlabs, FirstDay: scan.FirstDay, LastDay: scan.LastDay,
	})
}

func (s *Store) askerOf(request *segmentstorepb.ScanRequest) func(transport.NodeID) scanning.Standing {
	return func(node transport.NodeID) scanning.Standing {
		ctx, cancel := context.WithTimeout(s.ctx, askTimeout) // since later scans use the answer too
		defer cancel()
		reply, err := s.callForScan(ctx, node, request)
		if err != nil {
			return scanning.Standing{}
		}
		reply.Cores = cmp.Or(reply.Cores, 1)
		return s.standingOf(node, reply)
	}
}

// standingOf takes a slow node that has yet to measure its speed for one that has just restarted. Its columns are as cold as its slabs.
func (s *Store) standingOf(node transport.NodeID, reply *segmentstorepb.ScanReply) scanning.Standing {
	standing := scanning.Standing{Scans: reply.Scans, Cores: reply.Cores, Slowness: reply.Slowness}
	if reply.ScansPerCore > 0 && reply.Scans == 0 { // which is all that release 0.6.0 says
		standing.Scans, standing.Cores = reply.ScansPerCore%scansWhileUnready, cmp.Or(reply.Cores, 1)
	}
	standing.IsUnready = reply.ScansPerCore >= scansWhileUnready || isTurnedAway(reply) && !reply.IsCold || reply.Slowness == 0 && s.config.Network.Slow(node)
	return standing
}

// queueFor returns the scans for each core that a request's first batch would meet on this node.
func (s *Store) queueFor(request *segmentstorepb.ScanRequest) int64 {
	days := day.Range{First: day.Day(request.FirstDay), Last: day.Day(request.LastDay)}
	lacksSlabs := func(b uint32) bool {
		return !s.slabs.Has(slabKeeper{s}.need(request.Dataset, bucketID(b), days, request.PinVersion))
	}
	if request.NeedsSlabs && len(request.Batches) > 0 && slices.ContainsFunc(request.Batches[0].Buckets, lacksSlabs) {
		return scansWhileUnready
	}
	return s.scansPerCore()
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
