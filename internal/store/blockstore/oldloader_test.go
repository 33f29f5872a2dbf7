package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

// Only nodes of release 0.3.0 load day blocks. This file makes the requests that they send, so that tests can check the replies.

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

var (
	// ErrIncomplete means that a load must not be committed.
	ErrIncomplete = errors.New("the load is incomplete, so run it again")
	// ErrBlockTooLarge is for a steward's eyes only.
	ErrBlockTooLarge = errors.New("one day's rows take more than 255 MiB: split the dataset, or declare fewer columns")
)

// Put stores blocks of a draft, as column.Build made
// them. It returns once each is synced on enough nodes to survive what the
// ledger survives. It may be repeated with the same bytes, through any node.
func (s *Store) Put(ctx context.Context, dataset *catalog.Dataset, draft Draft, blocks map[day.Day][]byte) error {
	var keys []key
	for _, d := range slices.Sorted(maps.Keys(blocks)) {
		if len(blocks[d]) > MaxBlockBytes {
			return fmt.Errorf("%s: %w", d, ErrBlockTooLarge)
		}
		keys = append(keys, key{dataset.ID, d, draft.ID})
	}
	placement := s.placementOf(s.catalog.View())
	base := &blockstorepb.Base{FirstDay: int32(draft.Days.First), LastDay: int32(draft.Days.Last), Begun: draft.Base.Begun, Alone: draft.Base.Alone}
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
				request := &blockstorepb.BlockRequest{Verb: blockstorepb.BlockRequest_STORE, Keys: encodeKeys(batch), Base: base}
				for _, k := range batch {
					request.Files = append(request.Files, seal(k, blocks[k.day]))
				}
				return s.persist(ctx, dataset, draft, func() error { return s.replicate(ctx, placement, placement.ranking(batch), request) })
			})
		}
	}
	return batches.Wait()
}

// persist repeats an attempt that fails for lack of nodes, with limited patience, unless the draft is overtaken.
func (s *Store) persist(ctx context.Context, dataset *catalog.Dataset, draft Draft, attempt func() error) error {
	var deadline time.Time // counted from the first failure
	for {
		now := s.catalog.View().DatasetByID(dataset.ID)
		if now != nil && now.Overtaken(draft.Days, draft.Base) {
			return now.CheckBase(draft.Days, draft.Base)
		}
		// An attempt asks only the nodes that are up when it begins, so a slow one says nothing of the present.
		isLast := !deadline.IsZero() && time.Now().After(deadline)
		err := attempt()
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
		}
		if isLast || !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrIncomplete) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryPause):
		}
	}
}

// replicate writes to the head of the stripe's ranking, and moves down it for
// each node that is down, fails or is slow. Maintenance moves such copies home.
func (s *Store) replicate(ctx context.Context, p *placement, ranking []transport.NodeID, request *blockstorepb.BlockRequest) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = p.Replicate(ctx, ranking, s.transport.Up, func(ctx context.Context, node transport.NodeID) error {
		_, err := s.transport.CallWithin(ctx, transferTimeout, node, transport.Block, payload)
		if err == transport.RemoteError(ErrAltered.Error()) {
			cancel(ErrAltered) // a substitute would take it, and copies would differ
		}
		return err
	})
	switch {
	case context.Cause(ctx) == ErrAltered:
		return ErrAltered
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// Confirm checks that a draft has enough synced and equal copies of every day, renews their lease,
// and returns catalog.Load.Digests. The load must be committed right afterwards, or confirmed again.
func (s *Store) Confirm(ctx context.Context, dataset *catalog.Dataset, draft Draft) (digests string, err error) {
	err = s.persist(ctx, dataset, draft, func() (err error) {
		digests, err = s.countCopies(ctx, appendKeys(nil, dataset.ID, draft.ID, draft.Days))
		return err
	})
	return digests, err
}

// countCopies takes the keys of consecutive days.
func (s *Store) countCopies(ctx context.Context, keys []key) (digests string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	view := s.catalog.View()
	type holding struct {
		node    transport.NodeID
		keys    []key
		digests [][]byte
	}
	p, nodes := s.placementOf(view), view.NodesIn(catalog.Active, catalog.Draining)
	holdings := make(chan holding, len(nodes))
	for _, node := range nodes {
		go func() {
			held, digests := s.request(ctx, node.ID, blockstorepb.BlockRequest_RENEW, keys, 0)
			holdings <- holding{node.ID, held, digests}
		}()
	}
	type variant struct {
		day    day.Day
		digest string
	}
	holders, safe := map[variant][]transport.NodeID{}, make([]string, len(keys))
	for left := len(nodes) - 1; left >= 0; left-- {
		h := <-holdings
		for i, k := range h.keys {
			v, chosen := variant{k.day, string(h.digests[i])}, &safe[k.day-keys[0].day]
			holders[v] = append(holders[v], h.node)
			if !p.Survives(holders[v]) {
				continue
			}
			if *chosen != "" && *chosen != v.digest {
				return "", ErrAltered
			}
			*chosen = v.digest
		}
		switch {
		case slices.Contains(safe, ""):
		case left < p.Quorum:
			return strings.Join(safe, ""), nil
		default:
			// The others are enough to have taken other rows for this load, so they get a moment to say so.
			defer time.AfterFunc(stragglerTime, cancel).Stop()
		}
	}
	up := slices.DeleteFunc(slices.Clone(nodes), func(node catalog.Node) bool { return !s.transport.Up(node.ID) })
	if 2*len(up) <= len(nodes) { // this node may be cut off, and another can then confirm the same uploads
		return "", fmt.Errorf("%w: %d of %d", ErrUnavailable, len(up), len(nodes))
	}
	return "", fmt.Errorf("%w: %s has fewer than %d reachable copies", ErrIncomplete, keys[slices.Index(safe, "")].day, p.Quorum)
}

// EverKept returns column.Block.EverKept for each day of a range. A day has nil if it isn't
// loaded, and is also among the unread if no node that can be reached has its block.
func (s *Store) EverKept(ctx context.Context, dataset *catalog.Dataset, days day.Range, filter column.PatientFilter) (lists [][]byte, unread []day.Day) {
	spans, _, _ := dataset.Resolve(days)
	var keys []key
	digests := map[key]string{}
	for _, span := range spans {
		for _, k := range appendKeys(nil, dataset.ID, span.Load.ID, span.Days) {
			keys, digests[k] = append(keys, k), span.Load.Digest(k.day)
		}
	}
	lists = make([][]byte, days.Len())
	placement, groups := s.placementOf(s.catalog.View()), byStripe(keys)
	var readers errgroup.Group
	readers.SetLimit(parallelBatches)
	for i, group := range groups {
		readers.Go(func() error {
			for _, node := range slices.Concat([]transport.NodeID{s.self}, placement.ranking(group)) {
				for len(group) > 0 {
					found, listed := s.askEverKept(ctx, node, group, digests, filter)
					if len(found) == 0 {
						break
					}
					for j, k := range found {
						lists[k.day-days.First] = listed[j]
					}
					group = without(group, found)
				}
			}
			groups[i] = group
			return nil
		})
	}
	_ = readers.Wait() // none fails
	for _, k := range slices.Concat(groups...) {
		unread = append(unread, k.day)
	}
	return lists, unread
}

func (s *Store) askEverKept(ctx context.Context, node transport.NodeID, keys []key, digests map[key]string, filter column.PatientFilter) ([]key, [][]byte) {
	request := &blockstorepb.BlockRequest{Verb: blockstorepb.BlockRequest_EVER_KEPT, Keys: encodeKeys(keys), PatientFilter: filter}
	// The other node's catalog may lack them, and any lacks those of the load that is being checked.
	for _, k := range keys {
		request.Digests = append(request.Digests, []byte(digests[k]))
	}
	if node == s.self {
		return s.readEverKept(keys, request)
	}
	reply := new(blockstorepb.BlockReply)
	if !s.transport.Up(node) || s.ask(ctx, askTimeout, node, request, reply) != nil {
		return nil, nil
	}
	return decodeKeys(reply.Keys), reply.Files
}

// seal returns the file for a block.
func seal(k key, block []byte) []byte {
	file := appendLabel(append(make([]byte, 0, len(block)+trailerBytes), block...), k)
	return binary.LittleEndian.AppendUint32(file, crc32.Checksum(file, castagnoli))
}
