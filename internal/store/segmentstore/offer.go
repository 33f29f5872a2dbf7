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

// Long scans are too few for a node to know from its own calls which holders are busy, so it asks them.
// journal/scan-routing.md argues why that tells nothing of the rows.

const (
	mostSubstitutes = 4
	// A holder that is spared, or slow, counts as having this many more scans for each core. So it shares only a backlog.
	// Spared nodes are not spread evenly over the groups, so a group may have only one or two others.
	sparedScans = 1.5
	// A holder that lacks a scan's slabs, or has just restarted, counts as having this many.
	scansWhileUnready = 1 << 20
	// Once one holder has given its standing, the others have so long to give theirs.
	patienceWhileBusy, patienceOnceIdle = 50 * time.Millisecond, 5 * time.Millisecond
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

// A standing is what a holder has said of itself.
type standing struct {
	node     transport.NodeID
	scans    int64   // for each core
	slowness float64 // is 0 until it has measured that
	isSpared bool
}

// standingOf takes a slow node that has yet to measure its speed for one that has just restarted. Its columns are as cold as its slabs.
func (s *Store) standingOf(node transport.NodeID, reply *segmentstorepb.ScanReply) standing {
	if reply.Slowness == 0 && s.config.Network.Slow(node) {
		return standing{node: node, scans: scansWhileUnready}
	}
	return standing{node, reply.ScansPerCore, reply.Slowness, s.config.Spared(node)}
}

// soonest returns the first of the holders that should finish a scan soonest. Each shares its cores among all
// the scans that it has. One whose speed is unknown counts as the slowest, so that it draws no more than its share.
func soonest(holders []standing) *standing {
	slowest := slices.MaxFunc(holders, func(a, b standing) int { return cmp.Compare(a.slowness, b.slowness) }).slowness
	finish := func(holder standing) float64 {
		scans := float64(holder.scans + 1)
		if holder.isSpared {
			scans += sparedScans
		}
		return scans * cmp.Or(holder.slowness, slowest, 1)
	}
	return &holders[slices.Index(holders, slices.MinFunc(holders, func(a, b standing) int { return cmp.Compare(finish(a), finish(b)) }))]
}

// offer has a request served by the holder of its first batch that should finish it soonest. The batch's node becomes the one that was called last.
// A holder that was idle declines if another scan has come first, and the choice is then made again.
func (g *gather) offer(ctx context.Context, first *batch, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	holders := g.askHolders(ctx, *first, request)
	if len(holders) == 0 {
		return g.call(ctx, first.node, request)
	}
	for {
		best := soonest(holders)
		first.node, request.Batches[0].Node, request.IsOffer = best.node, uint32(best.node), best.scans == 0
		reply, err := g.call(ctx, first.node, request)
		if err != nil || reply.ScansPerCore == 0 {
			return reply, err
		}
		*best = g.store.standingOf(first.node, reply)
	}
}

// askHolders returns the standings of those of a batch's holders that give one in time, in the batch's order. It asks none if there is no choice.
// The question starts no scan. So a holder that has just been lost costs no timeout, and no further pass with a longer delay.
func (g *gather) askHolders(ctx context.Context, one batch, scan *segmentstorepb.ScanRequest) (holders []standing) {
	if len(one.substitutes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request := &segmentstorepb.ScanRequest{
		OnlyProgress: true, Dataset: scan.Dataset, PinVersion: scan.PinVersion, Batches: encodeBatches([]batch{{buckets: one.buckets}}),
		NeedsSlabs: scan.NeedsSlabs, FirstDay: scan.FirstDay, LastDay: scan.LastDay,
	}
	nodes := append([]transport.NodeID{one.node}, one.substitutes...)
	standings := make(chan standing, len(nodes))
	for _, node := range nodes {
		go func() {
			var said standing
			if reply, err := g.store.callForScan(ctx, node, request); err == nil {
				said = g.store.standingOf(node, reply)
			}
			standings <- said
		}()
	}
	for range nodes { // each call ends with the context
		next := <-standings
		if next.node == 0 {
			continue
		}
		if holders = append(holders, next); next.scans < scansWhileUnready {
			patience := patienceWhileBusy
			if next.scans == 0 && !next.isSpared {
				patience = patienceOnceIdle
			}
			defer time.AfterFunc(patience, cancel).Stop()
		}
	}
	slices.SortFunc(holders, func(a, b standing) int { return slices.Index(nodes, a.node) - slices.Index(nodes, b.node) })
	return holders
}

// standingFor says how well this node could take a request's first batch.
func (s *Store) standingFor(request *segmentstorepb.ScanRequest) *segmentstorepb.ScanReply {
	standing := &segmentstorepb.ScanReply{ScansPerCore: s.scansPerCore(), Slowness: s.progress.Slowness()}
	days := day.Range{First: day.Day(request.FirstDay), Last: day.Day(request.LastDay)}
	lacksSlabs := func(b uint32) bool {
		return !s.slabs.Has(slabKeeper{s}.need(request.Dataset, bucketID(b), days, request.PinVersion))
	}
	if request.NeedsSlabs && len(request.Batches) > 0 && slices.ContainsFunc(request.Batches[0].Buckets, lacksSlabs) {
		standing.ScansPerCore = scansWhileUnready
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
