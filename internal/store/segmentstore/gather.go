package segmentstore

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

const (
	// A scan may call as many nodes at once as helpersBytes has room for their results, and at least leastCallsAtOnce.
	leastCallsAtOnce = 2
	// A scan that needs more nodes calls only some, which each call a few others and add up their results.
	mostDirectCalls = 12
	// mostStuckCalls is how many nodes are given up for a bucket, if they are alive but make no
	// progress. The last is waited for, since its reply may only be slow to arrive.
	mostStuckCalls = 2
)

// gather collects the answer to one question from several nodes.
//
// A bucket is in one call at a time, and is asked for again only after that call has
// failed. So it is counted once, and slow nodes never cause more work. The transport fails a call when its
// node falls silent. If a failed call may have read rows, the next pass has a longer delay: see journal/repeated-scans.md.
type gather struct {
	*question
	store                            *Store
	dataset                          uint32
	revision, pinVersion, pinHistory uint64
	// isLastResort has nodes fetch the files that they lack, and wait longer for their disks.
	isLastResort bool
	isServed     bool // for another node, so no job here has reserved its memory
	isPatient    bool // see mostStuckCalls
	onlyIfWarm   bool // or else the scan fails with errCold

	first *question // as pass 0 asked it
	pass  uint64

	mutex      sync.Mutex
	total      *scan.Partial // nil until some bucket is answered
	worked     time.Duration // by the node that worked longest
	workedHere time.Duration
	// longestQueue is the most scans for each core that a batch has found on its node.
	longestQueue int64
}

// A batch is the buckets that one node is asked for.
type batch struct {
	node    transport.NodeID
	buckets []bucketID
	// substitutes are other holders of all those buckets. Only a long scan has any: see offer.
	substitutes []transport.NodeID
	// isDispatched has the node choose among itself and the substitutes: see dispatch.go.
	isDispatched bool
	// isUntouched says of a batch that was skipped that none of its rows was read.
	isUntouched bool
}

// collect adds buckets to the total. It returns those that none of their holders has answered.
func (g *gather) collect(ctx context.Context, buckets []bucketID) (unanswered []bucketID, err error) {
	s := g.store
	tried := map[bucketID][]transport.NodeID{}
	for round := 0; len(buckets) > 0; round++ {
		view := s.view()
		dataset := view.DatasetByID(g.dataset)
		at, err := pointFor(dataset, g.days, g.pinVersion)
		if err != nil {
			return nil, err
		}
		p := s.placementOf(view, dataset)
		if round == 0 && !g.isLastResort && !at.isDerived() && !g.scan.InLanes() {
			if popular := s.popularOf(view, dataset); popular.isNear(g.days) {
				p = popular.near
			}
		}
		batches, unassigned := g.assign(dataset, p, at, buckets, tried)
		g.isPatient = round >= min(mostStuckCalls, p.Holders-1)
		perCall := 1
		if round == 0 {
			perCall = batchesPerCall(batches)
		}
		skipped, err := g.run(ctx, batches, perCall)
		if err == nil {
			err = g.beginPassAfter(ctx, skipped)
		}
		if err != nil {
			return nil, err
		}
		buckets, unanswered = nil, append(unanswered, unassigned...)
		for _, left := range skipped {
			buckets = append(buckets, left.buckets...)
			s.peers.Failed(left.node)
			for _, b := range left.buckets {
				tried[b] = append(tried[b], left.node)
			}
		}
	}
	return unanswered, nil
}

// collectThroughOthers is collect for buckets whose keepers only other nodes can reach. No one node need reach all of a job's buckets.
func (g *gather) collectThroughOthers(ctx context.Context, buckets []bucketID) (unanswered []bucketID, err error) {
	s := g.store
	for _, b := range buckets {
		view, via, isLeft := s.view(), s.doubts.of(bucketKey{g.dataset, b}).via, true
		for _, keeper := range s.placementOf(view, view.DatasetByID(g.dataset)).keepers(b) {
			if !isLeft || via == 0 || via == keeper || !s.config.Network.Up(via) {
				continue
			}
			skipped, err := g.run(ctx, []batch{{node: via}, {node: keeper, buckets: []bucketID{b}}}, 2)
			if err == nil {
				err = g.beginPassAfter(ctx, skipped)
			}
			if err != nil {
				return nil, err
			}
			isLeft = len(skipped) > 0
		}
		if isLeft {
			unanswered = append(unanswered, b)
		}
	}
	return unanswered, nil
}

// beginPassAfter gives the question the jitter that the next share of its price pays for, if rows of any skipped batch may have been read.
func (g *gather) beginPassAfter(ctx context.Context, skipped []batch) (err error) {
	if !slices.ContainsFunc(skipped, func(left batch) bool { return !left.isUntouched }) {
		return nil
	}
	g.pass++
	spec := *g.first.scan
	spec.Jitter = privacy.RepeatJitter(spec.Jitter, privacy.NewestShares, g.pass)
	if g.first.program == nil {
		g.question, err = plainQuestion(g.first.schema, g.first.table, &spec)
		return err
	}
	program := *g.first.program
	program.Scan = &spec
	g.question, err = g.store.programQuestion(ctx, g.first.schema, &program)
	return err
}

// assign picks a node for each bucket. This node takes what it can scan, unless it is spared and a holder that isn't can be asked.
func (g *gather) assign(
	dataset *catalog.Dataset, p *placement, at point, buckets []bucketID, tried map[bucketID][]transport.NodeID,
) (batches []batch, unassigned []bucketID) {
	s := g.store
	var b bucketID
	indexOf := func(node transport.NodeID) int {
		return slices.IndexFunc(batches, func(other batch) bool { return other.node == node })
	}
	choice := scanning.Choice{
		Holders: p.Holders, Favourite: int(s.self), Spared: s.config.Spared,
		Usable: func(node transport.NodeID) bool {
			return node != s.self && !slices.Contains(tried[b], node) && s.config.Network.Up(node)
		},
		Called: func(node transport.NodeID) bool { return indexOf(node) >= 0 },
	}
	if at.isDerived() || len(tried) > 0 || g.isLastResort {
		choice.Holders = p.Durable // the keepers apply loads, and are the first to have new files
	}
	for _, b = range currentBuckets(dataset, buckets) {
		var node transport.NodeID
		mayTake := !slices.Contains(tried[b], s.self)
		canTake := mayTake && (g.isLastResort && p.isKeeper(s.self, b) || (g.isLastResort || !g.isOnlyShardCopy(dataset, p, b)) && g.isReady(dataset, p, at, b))
		isWilling := false
		if !canTake || s.config.Spared(s.self) {
			node, isWilling = s.peers.Choose(p.ranking(b)[:choice.Holders], choice)
		}
		if canTake && !isWilling {
			node = s.self
		} else if node == 0 && g.isLastResort {
			node = s.lastResortFor(p, b, tried[b])
		}
		if i := indexOf(node); node == 0 {
			unassigned = append(unassigned, b)
		} else if i < 0 {
			batches = append(batches, batch{node: node, buckets: []bucketID{b}})
		} else {
			batches[i].buckets = append(batches[i].buckets, b)
		}
	}
	// The copies of the newest days are there to save calls, so their larger groups have no dispatchers.
	mayDispatch := len(tried) == 0 && p.groups == groupsOf(s.view(), dataset) && s.hasDispatchers(p) && g.cost.PartialBytes() <= mostDispatchedBytes
	var placed []batch
	for _, one := range batches {
		switch {
		case g.isLastResort || one.node == s.self && len(batches) == 1 || !g.isLong(at.base, one):
			placed = append(placed, one) // a node keeps its own long batch only if that spares the job all calls
		case mayDispatch:
			placed = append(placed, s.forDispatchers(one, p, choice.Holders)...)
		default:
			one.substitutes = s.substitutesFor(one, p, choice, tried)
			placed = append(placed, one)
		}
	}
	return placed, unassigned
}

// run adds the results of some batches to the total, and returns what they left out. Each call carries up to perCall batches.
func (g *gather) run(ctx context.Context, batches []batch, perCall int) (skipped []batch, err error) {
	note := func(left []batch, err error) error {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		skipped = append(skipped, those(left, func(one batch) bool { return len(one.buckets) > 0 })...)
		return err
	}
	isOwn := func(one batch) bool { return one.node == g.store.self && len(one.substitutes) == 0 }
	if len(batches) == 1 && isOwn(batches[0]) {
		err = note(g.scanHere(ctx, batches[0]))
		return skipped, cmp.Or(context.Cause(ctx), err)
	}
	var calls errgroup.Group
	calls.SetLimit(1 + max(leastCallsAtOnce, int(helpersBytes/max(1, g.cost.PartialBytes()))))
	for _, own := range those(batches, isOwn) {
		calls.Go(bug.Contained(func() error { return note(g.scanHere(ctx, own)) }))
	}
	for _, carried := range g.store.inCalls(slices.DeleteFunc(batches, isOwn), perCall) {
		calls.Go(bug.Contained(func() error { return note(g.scanThrough(ctx, carried)) }))
	}
	err = calls.Wait()
	return skipped, cmp.Or(context.Cause(ctx), err)
}

func batchesPerCall(batches []batch) int {
	if len(batches) <= mostDirectCalls {
		return 1
	}
	return int(math.Sqrt(float64(len(batches))))
}

// inCalls divides some batches among calls, and reorders them. Nodes differ in the dispatchers that they have pass the others on.
func (c *common) inCalls(batches []batch, perCall int) (calls [][]batch) {
	for carried := range slices.Chunk(batches, perCall) {
		if relay := int(c.self) % len(carried); carried[0].isDispatched {
			carried[0], carried[relay] = carried[relay], carried[0]
		}
		calls = append(calls, carried)
	}
	return calls
}

// scanThrough calls the node of the first batch, which passes the others on.
func (g *gather) scanThrough(ctx context.Context, batches []batch) (skipped []batch, err error) {
	s := g.store
	request, err := g.request(batches)
	if err != nil {
		return nil, err
	}
	reply := caller{s, g.isPatient}.send(ctx, request)
	g.noteQueue(reply.LongestQueue)
	if len(reply.Skipped) > 0 { // perhaps for a change that this node has yet to hear of
		_, _ = s.awaitDataset(ctx, g.dataset, reply.CatalogVersion)
	}
	if len(reply.Partial) > 0 {
		err = s.overCells(ctx, g.cost, func() error {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.worked = max(g.worked, time.Duration(reply.WorkedMicros)*time.Microsecond)
			if g.total == nil {
				g.total = g.result.NewPartial()
			}
			return g.total.MergeBinary(reply.Partial)
		})
	}
	return decodeBatches(reply.Skipped), err
}

func (g *gather) request(batches []batch) (request *segmentstorepb.ScanRequest, err error) {
	// A node whose catalog is a little behind can still answer, once it has the loads, the schema and the buckets.
	view := g.store.view()
	request = &segmentstorepb.ScanRequest{
		Dataset: g.dataset, CatalogVersion: max(g.pinVersion, g.revision, view.DatasetByID(g.dataset).Storage.Changed),
		PinVersion: g.pinVersion, PinHistory: g.pinHistory, Revision: g.revision, Table: uint32(g.table),
		Batches: encodeBatches(batches), LastResort: g.isLastResort,
		NeedsSlabs: g.scan.InLanes(), FirstDay: int32(g.days.First), LastDay: int32(g.days.Last),
	}
	if g.program != nil {
		request.Program, err = g.program.MarshalBinary()
	} else {
		request.Scan, err = g.scan.MarshalBinary()
	}
	return request, err
}

func encodeBatches(batches []batch) (encoded []*segmentstorepb.Batch) {
	for _, one := range batches {
		encoded = append(encoded, &segmentstorepb.Batch{
			Node: uint32(one.node), Buckets: convert[uint32](one.buckets), Substitutes: convert[uint32](one.substitutes),
			IsDispatched: one.isDispatched, IsUntouched: one.isUntouched,
		})
	}
	return encoded
}

func decodeBatches(encoded []*segmentstorepb.Batch) (batches []batch) {
	for _, message := range encoded {
		batches = append(batches, batch{
			node: transport.NodeID(message.Node), buckets: convert[bucketID](message.Buckets), substitutes: convert[transport.NodeID](message.Substitutes),
			isDispatched: message.IsDispatched, isUntouched: message.IsUntouched,
		})
	}
	return batches
}

func convert[To, From ~uint32](numbers []From) []To {
	converted := make([]To, len(numbers))
	for i, number := range numbers {
		converted[i] = To(number)
	}
	return converted
}
