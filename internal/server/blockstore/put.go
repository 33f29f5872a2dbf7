package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/server/blockstore/blockstorepb"
)

const (
	parallelBatches = 4
	// stragglerTime is how long a write is waited for before another node is
	// asked in its place, or it is given up because there are enough copies.
	stragglerTime = 2 * time.Second
	// A step of a load that lacks nodes is tried for this long. A busy node can
	// seem down for a moment, and a failure would cost the steward the whole load.
	patience   = 5 * time.Second
	retryPause = 250 * time.Millisecond
)

// Put stores blocks of a load that is not yet committed, as column.Build made
// them. It returns once each is synced on enough nodes to survive what the
// ledger survives. It may be repeated with the same bytes, through any node.
func (s *Store) Put(ctx context.Context, dataset *catalog.Dataset, load uint64, blocks map[day.Day][]byte) error {
	var keys []key
	for _, d := range slices.Sorted(maps.Keys(blocks)) {
		if len(blocks[d]) > MaxBlockBytes {
			return fmt.Errorf("%s: %w", d, ErrBlockTooLarge)
		}
		keys = append(keys, key{dataset.ID, d, load})
	}
	placement := s.placementOf(s.catalog.View())
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(parallelBatches)
	for _, group := range byStripe(keys) {
		for len(group) > 0 {
			count, size := 0, 0
			for count < len(group) && hasRoom(count, size, len(blocks[group[count].day])) {
				count, size = count+1, size+len(blocks[group[count].day])
			}
			batch := group[:count]
			group = group[count:]
			batches.Go(func() error {
				request := &blockstorepb.BlockRequest{Verb: blockstorepb.BlockRequest_STORE, Keys: encodeKeys(batch)}
				for _, k := range batch {
					request.Files = append(request.Files, seal(k, blocks[k.day]))
				}
				return persist(ctx, func() error { return s.replicate(ctx, placement, placement.ranking(batch), request) })
			})
		}
	}
	return batches.Wait()
}

// persist repeats an attempt that fails for lack of nodes, with limited patience.
func persist(ctx context.Context, attempt func() error) error {
	err := attempt()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrIncomplete)); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryPause):
			err = attempt()
		}
	}
	return err
}

// replicate writes to the head of the stripe's ranking, and moves down it for
// each node that is down, fails or is slow. Maintenance moves such copies home.
func (s *Store) replicate(ctx context.Context, p *placement, ranking []transport.NodeID, request *blockstorepb.BlockRequest) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	type outcome struct {
		node transport.NodeID
		err  error
	}
	outcomes, flying := make(chan outcome, len(ranking)), 0
	startNext := func() {
		for ; len(ranking) > 0; ranking = ranking[1:] {
			if node := ranking[0]; p.IsActive(node) && s.transport.Up(node) {
				ranking, flying = ranking[1:], flying+1
				go func() {
					_, err := s.transport.Call(ctx, node, transport.Block, payload)
					outcomes <- outcome{node, err}
				}()
				return
			}
		}
	}
	for range p.Durable {
		startNext()
	}
	var synced []transport.NodeID
	cause := transport.ErrUnreachable
	ticker := time.NewTicker(stragglerTime)
	defer ticker.Stop()
	for flying > 0 {
		select {
		case o := <-outcomes:
			flying--
			if o.err == transport.RemoteError(ErrAltered.Error()) {
				return ErrAltered // a substitute would take it, and copies would differ
			}
			if o.err == nil {
				synced = append(synced, o.node)
			} else {
				cause = o.err
			}
			if o.err != nil && ctx.Err() == nil || flying == 0 && !p.Survives(synced) {
				startNext()
			}
		case <-ticker.C:
			if p.Survives(synced) {
				return nil
			}
			startNext()
		}
		if len(synced) >= p.Durable && p.Survives(synced) {
			return nil
		}
	}
	if !p.Survives(synced) {
		return fmt.Errorf("%w: only %d nodes stored the blocks, and %d in %d or more zones must: %w", ErrUnavailable, len(synced), p.Quorum, p.QuorumZones, cause)
	}
	return nil
}

// Confirm checks that a load has enough synced copies of every day, and renews
// their lease. The load must be committed right afterwards, or confirmed again.
func (s *Store) Confirm(ctx context.Context, dataset *catalog.Dataset, load uint64, days day.Range) error {
	return persist(ctx, func() error { return s.countCopies(ctx, dataset, load, days) })
}

func (s *Store) countCopies(ctx context.Context, dataset *catalog.Dataset, load uint64, days day.Range) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	view := s.catalog.View()
	p, keys := s.placementOf(view), appendKeys(nil, dataset.ID, load, days)
	type holding struct {
		node transport.NodeID
		keys []key
	}
	nodes := view.NodesIn(catalog.Active, catalog.Draining)
	holdings := make(chan holding, len(nodes))
	for _, node := range nodes {
		go func() {
			held, _ := s.request(ctx, node.ID, blockstorepb.BlockRequest_RENEW, keys, 0)
			holdings <- holding{node.ID, held}
		}()
	}
	holders, short := make([][]transport.NodeID, len(keys)), 0
	for range nodes {
		h := <-holdings
		for _, k := range h.keys {
			holders[k.day-days.First] = append(holders[k.day-days.First], h.node)
		}
		for short < len(keys) && p.Survives(holders[short]) {
			short++
		}
		if short == len(keys) {
			return nil
		}
	}
	up := slices.DeleteFunc(slices.Clone(nodes), func(node catalog.Node) bool { return !s.transport.Up(node.ID) })
	if 2*len(up) <= len(nodes) { // this node may be cut off, and another can then confirm the same uploads
		return fmt.Errorf("%w: %d of %d", ErrUnavailable, len(up), len(nodes))
	}
	return fmt.Errorf("%w: %s has %d reachable copies and needs %d", ErrIncomplete, keys[short].day, len(holders[short]), p.Quorum)
}
