package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/server/admission"
	"ration/internal/server/blockstore/blockstorepb"
)

// servingBytes is the memory of even the smallest scan: the vectors that it works on.
const servingBytes = 256 << 10

var errTooLarge = errors.New("the partial result is too large for one reply")

// Scan returns the exact result of a scan over the blocks that are current in
// this Dataset value. It counts each of them exactly once, or fails: with
// ErrUnavailable, because the context has ended or may queue no longer, or because
// the scan is invalid. Its work counts against the context's user, on every node.
func (s *Store) Scan(ctx context.Context, dataset *catalog.Dataset, scan *column.Scan) (*column.Partial, error) {
	if sets := patientSets(scan); sets > 0 {
		return s.scanInShares(ctx, dataset, scan, sets)
	}
	return s.scanOnce(ctx, dataset, scan, 0)
}

// scanOnce makes one pass over the blocks. patientBytes estimates its sets of patients.
func (s *Store) scanOnce(
	ctx context.Context, dataset *catalog.Dataset, scan *column.Scan, patientBytes int64,
) (*column.Partial, error) {
	program, err := s.compile(ctx, dataset.Schema, scan)
	if err != nil {
		return nil, err
	}
	keys, err := currentKeys(dataset, scan.Days)
	if err != nil {
		return nil, err
	}
	if copies, absent := s.shelf.find(keys); len(absent) == 0 {
		partial, skipped, err := s.scanLocal(ctx, dataset.Schema, program, copies)
		if len(skipped) == 0 {
			return partial, err
		}
	}
	encoded, err := scan.MarshalBinary()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g := &gather{
		store: s, dataset: dataset, program: program, encodedScan: encoded, placement: s.placementOf(s.catalog.View()),
		keys: keys, counted: make([]bool, len(keys)), ended: make(chan *call, stripes), patientBytes: patientBytes,
	}
	if patientSets(scan) > 0 {
		g.patience = patientHedgeDelay
	}
	return g.run(ctx)
}

// gather collects one scan from several nodes.
//
// Any block may be asked of several nodes, but a reply is merged only if none
// of its blocks is counted yet. Each uncounted block is always in a call, or
// has been tried on every node that is up.
type gather struct {
	store        *Store
	dataset      *catalog.Dataset
	program      compiled
	encodedScan  []byte
	placement    *placement
	patientBytes int64
	patience     time.Duration // added to the usual wait before a hedge

	keys    []key  // of consecutive days
	counted []bool // by position in keys
	total   *column.Partial
	flying  []*call
	ended   chan *call
}

// call asks one node, which may be this one, for some blocks.
type call struct {
	node    transport.NodeID
	keys    []key
	tried   []transport.NodeID // earlier nodes that were asked for all of keys
	hedgeAt time.Time
	hedged  bool // its blocks have been asked elsewhere as well

	partial *column.Partial
	skipped []key
	err     error
}

func (g *gather) run(ctx context.Context) (*column.Partial, error) {
	g.ask(ctx, g.keys, nil)
	ticker := time.NewTicker(minHedgeDelay / 2)
	defer ticker.Stop()
	for len(g.flying) > 0 && slices.Contains(g.counted, false) {
		select {
		case c := <-g.ended:
			g.flying = slices.DeleteFunc(g.flying, func(other *call) bool { return other == c })
			if ctx.Err() == nil {
				g.receive(ctx, c)
			}
		case now := <-ticker.C:
			g.hedge(ctx, now)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	switch lacking := slices.Index(g.counted, false); {
	case lacking < 0:
		return g.total, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	default:
		g.store.sightings.noteUnfound(slices.DeleteFunc(slices.Clone(g.keys), g.isCounted))
		return nil, unavailable(g.keys[lacking])
	}
}

// ask starts calls for the uncounted keys, to nodes that were not tried.
func (g *gather) ask(ctx context.Context, keys []key, tried []transport.NodeID) {
	s := g.store
	keys = slices.DeleteFunc(slices.Clone(keys), g.isCounted)
	if !slices.Contains(tried, s.self) {
		_, absent := s.shelf.find(keys)
		g.start(ctx, s.self, without(keys, absent), tried)
		keys = absent
	}
	usable := func(node transport.NodeID) bool {
		return node != s.self && !slices.Contains(tried, node) && s.transport.Up(node)
	}
	favourite := int(s.self)
	if len(tried) > 0 {
		favourite = 0 // the head of a ranking is the first to get a new block
	}
	var nodes []transport.NodeID
	batches := map[transport.NodeID][]key{}
	for _, group := range byStripe(keys) {
		if node := s.peers.choose(g.placement.ranking(group), g.placement.holders, favourite, usable, nodes); node != 0 {
			nodes, batches[node] = append(nodes, node), append(batches[node], group...)
		}
	}
	for node, batch := range batches {
		g.start(ctx, node, batch, tried)
	}
}

func (g *gather) isCounted(k key) bool { return g.counted[k.day-g.keys[0].day] }

func (g *gather) start(ctx context.Context, node transport.NodeID, keys []key, tried []transport.NodeID) {
	if len(keys) == 0 {
		return
	}
	s, began := g.store, time.Now()
	c := &call{node: node, keys: keys, tried: tried}
	if node != s.self {
		c.hedgeAt = began.Add(g.patience + s.peers.begin(node, len(keys)))
	}
	g.flying = append(g.flying, c)
	go func() {
		if node == s.self {
			c.partial, c.skipped, c.err = s.scanHeld(ctx, g.dataset, g.program, keys)
		} else {
			c.partial, c.skipped, c.err = g.scanRemote(ctx, node, keys)
			s.peers.end(node, len(keys), time.Since(began))
		}
		select {
		case g.ended <- c:
		case <-ctx.Done():
		}
	}()
}

func (g *gather) receive(ctx context.Context, c *call) {
	if c.err == errTooLarge && len(c.keys) > 1 {
		g.start(ctx, c.node, c.keys[:len(c.keys)/2], c.tried)
		g.start(ctx, c.node, c.keys[len(c.keys)/2:], c.tried)
		return
	}
	if c.err != nil {
		c.skipped = c.keys
	}
	switch scanned := without(c.keys, c.skipped); {
	case slices.ContainsFunc(scanned, g.isCounted):
		// A rival was faster on some blocks, and a sum cannot be taken apart.
		g.ask(ctx, scanned, c.tried)
	case len(scanned) > 0:
		if g.total == nil {
			g.total = c.partial
		} else if g.store.overCells(ctx, g.program.cost, func() { g.total.Merge(c.partial) }) != nil {
			return // the context has ended
		}
		for _, k := range scanned {
			g.counted[k.day-g.keys[0].day] = true
		}
	}
	if len(c.skipped) > 0 && !c.hedged {
		g.passOver(ctx, c, c.skipped)
	}
}

// hedge asks elsewhere for the blocks of the calls that are overdue.
func (g *gather) hedge(ctx context.Context, now time.Time) {
	for _, c := range g.flying {
		if c.node == g.store.self || c.hedged || now.Before(c.hedgeAt) {
			continue
		}
		if !g.store.transport.Up(c.node) || g.store.peers.allowHedge() {
			c.hedged = true
			g.passOver(ctx, c, c.keys)
		}
	}
}

// passOver asks the next nodes for blocks that a call has not delivered.
func (g *gather) passOver(ctx context.Context, c *call, keys []key) {
	g.store.peers.shun(c.node)
	g.ask(ctx, keys, append(slices.Clip(c.tried), c.node))
}

func (g *gather) scanRemote(ctx context.Context, node transport.NodeID, keys []key) (*column.Partial, []key, error) {
	request := &blockstorepb.ScanRequest{
		Keys: encodeKeys(keys), Scan: g.encodedScan, CatalogVersion: g.dataset.Loads[0].Version,
		User: admission.UserOf(ctx), PatientBytes: g.patientBytes * int64(len(keys)) / int64(len(g.keys)),
	}
	reply := new(blockstorepb.ScanReply)
	if err := g.store.call(ctx, node, transport.Scan, request, reply); err != nil {
		return nil, nil, err
	}
	if reply.Outcome == blockstorepb.ScanReply_TOO_LARGE {
		return nil, nil, errTooLarge
	}
	var partial *column.Partial
	var damaged error
	ended := g.store.admission.Cores.Compute(ctx, codingTime(g.program.cost, request.PatientBytes), func() {
		partial, damaged = g.program.DecodePartial(reply.Partial)
	})
	return partial, decodeKeys(reply.Skipped), errors.Join(ended, damaged)
}

// scanHeld scans those of the blocks that this node has, and returns the keys
// of the others in their order.
func (s *Store) scanHeld(ctx context.Context, dataset *catalog.Dataset, program compiled, keys []key) (*column.Partial, []key, error) {
	copies, absent := s.shelf.find(keys)
	partial, unreadable, err := s.scanLocal(ctx, dataset.Schema, program, copies)
	if len(unreadable) > 0 {
		absent = without(keys, without(without(keys, absent), unreadable))
	}
	return partial, absent, err
}

func (s *Store) serveScan(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	request, scan := new(blockstorepb.ScanRequest), new(column.Scan)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if err := errors.Join(scan.UnmarshalBinary(request.Scan), s.catalog.Await(ctx, request.CatalogVersion)); err != nil {
		return nil, err
	}
	dataset := s.catalog.View().DatasetByID(request.Keys.GetDataset())
	if dataset == nil {
		return nil, fmt.Errorf("there is no dataset %d", request.Keys.GetDataset())
	}
	ctx = admission.For(ctx, request.User)
	memory, err := s.admission.Serving.Take(ctx, servingBytes+s.ScanBytes(scan.Cost())+partialCopies*request.PatientBytes)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	program, err := s.compile(ctx, dataset.Schema, scan)
	if err != nil {
		return nil, err
	}
	partial, skipped, err := s.scanHeld(ctx, dataset, program, decodeKeys(request.Keys))
	if err != nil {
		return nil, err
	}
	var reply []byte
	ended := s.admission.Cores.Compute(ctx, codingTime(program.cost, request.PatientBytes), func() {
		reply, err = encodeScanReply(partial, skipped)
	})
	return reply, errors.Join(ended, err)
}

// codingTime estimates the work of encoding or decoding a partial result.
func codingTime(cost column.Cost, patientBytes int64) time.Duration {
	return time.Duration(int64(cost.Cells)+patientBytes/entryBytes) * cellTime
}

func encodeScanReply(partial *column.Partial, skipped []key) ([]byte, error) {
	encoded, err := partial.MarshalBinary()
	if err != nil {
		return nil, err
	}
	reply := &blockstorepb.ScanReply{Partial: encoded, Skipped: encodeKeys(skipped)}
	if proto.Size(reply) > transport.MaxPayloadBytes {
		reply = &blockstorepb.ScanReply{Outcome: blockstorepb.ScanReply_TOO_LARGE}
	}
	return proto.Marshal(reply)
}
