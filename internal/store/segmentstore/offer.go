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
	// A holder that lacks a scan's slabs says that it has this many scans for each core.
	scansWithoutSlabs = 1 << 20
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
	node  transport.NodeID
	scans int64 // for each core
	// finish is how many times its estimate a scan should take there, since the holder shares its cores among all that it has.
	finish float64
}

func (g *gather) standingOf(node transport.NodeID, reply *segmentstorepb.ScanReply) standing {
	scans := float64(reply.GetScansPerCore() + 1)
	if g.store.config.Spared(node) {
		scans += sparedScans
	}
	return standing{node, reply.GetScansPerCore(), scans * reply.GetSlowness()}
}

// offer has a request served by the holder of its first batch that should finish it soonest. The batch's node becomes the one that was called last.
// A holder that was idle declines if another scan has come first, and the choice is then made again.
func (g *gather) offer(ctx context.Context, first *batch, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	holders := g.askHolders(ctx, *first, request)
	if len(holders) == 0 {
		return g.call(ctx, first.node, request)
	}
	for {
		slices.SortStableFunc(holders, func(a, b standing) int { return cmp.Compare(a.finish, b.finish) })
		first.node, request.Batches[0].Node, request.IsOffer = holders[0].node, uint32(holders[0].node), holders[0].scans == 0
		reply, err := g.call(ctx, first.node, request)
		if err != nil || reply.ScansPerCore == 0 {
			return reply, err
		}
		holders[0] = g.standingOf(first.node, reply)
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
			reply, _ := g.store.callForScan(ctx, node, request)
			standings <- g.standingOf(node, reply)
		}()
	}
	for range nodes { // each call ends with the context
		next := <-standings
		if next.finish == 0 { // as from a failed call, or from release 0.5.0
			continue
		}
		if holders = append(holders, next); next.scans < scansWithoutSlabs {
			patience := patienceWhileBusy
			if next.scans == 0 && !g.store.config.Spared(next.node) {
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
