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
	// A holder that is spared, or slow, counts as having this many more scans for each core. So it gets none while another is idle.
	// Spared nodes are not spread evenly over the groups, so a group may have only one or two others.
	sparedScans = 0.75
	// A holder that lacks a scan's slabs, or has just restarted, counts as having this many.
	scansWhileUnready = 1 << 20
	// Once a busy holder has given its standing, the others have this long to give theirs.
	standingPatience = 40 * time.Millisecond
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

// cheapest returns the first of the holders on which a scan adds least to all waits. It shares a core with the scans there, so it waits
// for each of them, and each waits for it. A holder whose speed is unknown counts as the slowest, so that it draws no more than its share.
func cheapest(holders []standing) *standing {
	slowest := slices.MaxFunc(holders, func(a, b standing) int { return cmp.Compare(a.slowness, b.slowness) }).slowness
	cost := func(holder standing) float64 {
		scans := float64(holder.scans)
		if holder.isSpared {
			scans += sparedScans
		}
		return (1 + 2*scans) * cmp.Or(holder.slowness, slowest, 1)
	}
	return &holders[slices.Index(holders, slices.MinFunc(holders, func(a, b standing) int { return cmp.Compare(cost(a), cost(b)) }))]
}

// offer has a request served by the cheapest holder of its first batch. The batch's node becomes the one that was called last.
// A holder that was idle declines if another scan has come first, and the choice is then made again.
func (g *gather) offer(ctx context.Context, first *batch, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	if len(first.substitutes) == 0 {
		return g.call(ctx, first.node, request)
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	holders := g.store.askHolders(asking, *first, request)
	for holders.await() {
		best := cheapest(holders.known)
		first.node, request.Batches[0].Node, request.IsOffer = best.node, uint32(best.node), best.scans == 0
		reply, err := g.call(ctx, first.node, request)
		if err != nil || reply.ScansPerCore == 0 {
			return reply, err
		}
		*best = g.store.standingOf(first.node, reply)
	}
	return g.call(ctx, first.node, request)
}

// askedHolders are those of one batch, whose standings are on their way.
type askedHolders struct {
	known    []standing
	arriving chan standing // with a zero one for each call that has failed
	awaited  int
	until    time.Time // is zero until a holder that is ready has answered
}

// askHolders starts no scan. So a holder that has just been lost costs no timeout, and no further pass with a longer delay.
func (s *Store) askHolders(ctx context.Context, one batch, scan *segmentstorepb.ScanRequest) *askedHolders {
	request := &segmentstorepb.ScanRequest{
		OnlyProgress: true, Dataset: scan.Dataset, PinVersion: scan.PinVersion, Batches: encodeBatches([]batch{{buckets: one.buckets}}),
		NeedsSlabs: scan.NeedsSlabs, FirstDay: scan.FirstDay, LastDay: scan.LastDay,
	}
	nodes := append([]transport.NodeID{one.node}, one.substitutes...)
	asked := &askedHolders{arriving: make(chan standing, len(nodes)), awaited: len(nodes)}
	for _, node := range nodes {
		go func() {
			var said standing
			if reply, err := s.callForScan(ctx, node, request); err == nil {
				said = s.standingOf(node, reply)
			}
			asked.arriving <- said
		}()
	}
	return asked
}

// await returns once a holder that is not spared is known to be idle, or no more standings are worth a wait. It reports whether any is known.
func (a *askedHolders) await() bool {
	isFree := func(holder standing) bool { return holder.scans == 0 && !holder.isSpared }
	for ; a.awaited > 0 && !slices.ContainsFunc(a.known, isFree); a.awaited-- {
		var patience <-chan time.Time
		if !a.until.IsZero() && len(a.arriving) == 0 {
			patience = time.After(time.Until(a.until))
		}
		select {
		case <-patience:
			return true
		case next := <-a.arriving:
			if next.node == 0 {
				continue
			}
			if a.known = append(a.known, next); a.until.IsZero() && next.scans < scansWhileUnready {
				a.until = time.Now().Add(standingPatience)
			}
		}
	}
	return len(a.known) > 0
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
