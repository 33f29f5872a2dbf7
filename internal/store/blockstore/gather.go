package blockstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/store/blockstore/blockstorepb"
	"ration/internal/store/scanning"
)

// gather collects one scan from several nodes.
//
// A block is in one call at a time, and is asked for again only after that call has
// failed. So it is counted once, a charge pays for the time of one scan, and slow
// nodes never cause more work. The transport fails a call when its node falls silent.
type gather struct {
	store        *Store
	dataset      *catalog.Dataset
	scan         *column.Scan
	checked      checkedScan
	blocks       int
	patientBytes int64

	mutex   sync.Mutex
	total   *column.Partial
	stalled bool  // some node has left blocks out for a slow disk
	putOff  []key // for the last resort, since no node has read them
}

// A scan may call as many nodes at once as helpersBytes has room for their results, and at least leastCallsAtOnce.
const leastCallsAtOnce = 2

// collect adds blocks to the total, from nodes that were not tried for them.
func (g *gather) collect(ctx context.Context, keys []key, tried []transport.NodeID) error {
	batches, unfound := g.assign(keys, tried)
	var calls errgroup.Group
	calls.SetLimit(max(leastCallsAtOnce, int(helpersBytes/max(1, g.checked.cost.PartialBytes()))))
	for node, batch := range batches {
		if node != g.store.self {
			calls.Go(bug.Contained(func() error { return g.collectFrom(ctx, node, batch, tried) }))
		}
	}
	var err error
	if own := batches[g.store.self]; own != nil {
		err = g.collectFrom(ctx, g.store.self, own, tried)
	}
	if unfound != nil && !g.putOffIfStalled(unfound) {
		g.store.sightings.noteUnfound(unfound)
		err = unavailable(unfound[0])
	}
	return cmp.Or(err, calls.Wait())
}

// putOffIfStalled reports whether blocks that no node has read are worth another round of calls.
func (g *gather) putOffIfStalled(keys []key) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.stalled || g.checked.lastResort {
		return false
	}
	g.putOff = append(g.putOff, keys...)
	return true
}

// assign picks a node for each block. This node takes what it holds, unless it is
// spared and a holder that isn't can be asked.
func (g *gather) assign(keys []key, tried []transport.NodeID) (batches map[transport.NodeID][]key, unfound []key) {
	s := g.store
	placement := s.placementOf(s.catalog.View())
	choice := scanning.Choice{
		Holders: placement.holders, Favourite: int(s.self), Spared: s.spared,
		Usable: func(node transport.NodeID) bool {
			return node != s.self && !slices.Contains(tried, node) && s.transport.Up(node)
		},
		Called: func(node transport.NodeID) bool { return batches[node] != nil },
	}
	if len(tried) > 0 {
		choice.Favourite = 0 // the head of a ranking is the first to get a new block
	}
	batches = map[transport.NodeID][]key{}
	for _, group := range byStripe(keys) {
		node, willing := s.peers.Choose(placement.ranking(group), choice)
		if !slices.Contains(tried, s.self) && (!willing || !s.spared(s.self)) {
			copies, absent := s.shelf.find(group)
			for _, c := range copies {
				batches[s.self] = append(batches[s.self], c.key)
			}
			group = absent
		}
		if node == 0 {
			unfound = append(unfound, group...)
		} else if len(group) > 0 {
			batches[node] = append(batches[node], group...)
		}
	}
	return batches, unfound
}

// collectFrom asks one node, which may be this one, and then others for what it left out.
func (g *gather) collectFrom(ctx context.Context, node transport.NodeID, keys []key, tried []transport.NodeID) error {
	var result scanned
	var err error
	if node == g.store.self {
		result, err = g.store.scanHeld(ctx, g.dataset, g.checked, keys)
	} else {
		result, err = g.scanRemote(ctx, node, keys, len(tried))
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == errTooLarge && len(keys) > 1:
		if err := g.collectFrom(ctx, node, keys[:len(keys)/2], tried); err != nil {
			return err
		}
		return g.collectFrom(ctx, node, keys[len(keys)/2:], tried)
	case err != nil:
		result.skipped = keys
	default:
		if err := g.merge(ctx, result); err != nil {
			return err
		}
	}
	if len(result.skipped) == 0 {
		return nil
	}
	g.store.peers.Failed(node)
	return g.collect(ctx, result.skipped, append(slices.Clip(tried), node))
}

func (g *gather) merge(ctx context.Context, result scanned) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.stalled = g.stalled || result.stalled
	if g.total == nil {
		g.total = result.partial
		return nil
	}
	return g.store.overCells(ctx, g.checked.cost, func() { g.total.Merge(result.partial) })
}

func (g *gather) scanRemote(ctx context.Context, node transport.NodeID, keys []key, tries int) (scanned, error) {
	encoded, err := g.scan.MarshalBinary()
	if err != nil {
		return scanned{}, err
	}
	loaded, _ := g.dataset.Version(g.scan.Days)
	request := &blockstorepb.ScanRequest{
		Keys: encodeKeys(keys), Scan: encoded, CatalogVersion: loaded, LastResort: g.checked.lastResort,
		User: admission.UserOf(ctx), PatientBytes: g.patientBytes * int64(len(keys)) / int64(g.blocks),
	}
	reply, err := g.call(ctx, node, request, tries)
	if err != nil {
		return scanned{}, err
	}
	if reply.Outcome == blockstorepb.ScanReply_TOO_LARGE {
		return scanned{}, errTooLarge
	}
	result := scanned{skipped: decodeKeys(reply.Skipped), stalled: reply.Stalled}
	ended := g.store.code(ctx, g.checked, request.PatientBytes, func() {
		result.partial, err = g.checked.DecodePartial(reply.Partial)
	})
	return result, errors.Join(ended, err)
}

// mostStuckCalls is how many nodes are given up for a block, if they are alive but make no
// progress. The last is waited for, since its reply may only be slow to arrive.
const mostStuckCalls = 2

func (g *gather) call(
	ctx context.Context, node transport.NodeID, request *blockstorepb.ScanRequest, tries int,
) (*blockstorepb.ScanReply, error) {
	s, began, reply := g.store, time.Now(), new(blockstorepb.ScanReply)
	if tries < min(mostStuckCalls, s.placementOf(s.catalog.View()).holders-1) {
		var end func()
		ctx, end = scanning.WhileAdvancing(ctx, s.limits.stuck, func(ctx context.Context) bool { return s.isAdvancing(ctx, node) })
		defer end()
	}
	s.peers.Begin(node)
	err := s.call(ctx, node, transport.Scan, request, reply)
	s.peers.End(node, time.Since(began)-time.Duration(reply.WorkedMicros)*time.Microsecond)
	return reply, err
}
