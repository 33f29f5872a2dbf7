package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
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
	// Loads leave one of this many parts of a disk free, and at most so many bytes.
	reservedParts, mostReservedBytes = 10, 1 << 30
)

var errNoRoom = errors.New("a node's disk is nearly full")

// A Draft is a load that is not yet committed. Once it is overtaken its blocks are deleted.
type Draft struct {
	ID   uint64
	Days day.Range
	Base catalog.LoadBase
}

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

// storeDraft leaves the ledger and the catalog room on the disk. Without them no load could be
// decided, and so none of these blocks could ever be deleted.
func (s *Store) storeDraft(keys []key, request *blockstorepb.BlockRequest) error {
	size := int64(proto.Size(request))
	arriving := s.shelf.arrivingBytes.Add(size)
	defer s.shelf.arrivingBytes.Add(-size)
	disk, err := s.shelf.disk.GetDiskUsage(s.shelf.dir)
	if err == nil && disk.AvailBytes < uint64(arriving)+min(disk.TotalBytes/reservedParts, mostReservedBytes) {
		return errNoRoom
	}
	if base := request.Base; base != nil && len(keys) > 0 {
		days := day.Range{First: day.Day(base.FirstDay), Last: day.Day(base.LastDay)}
		s.shelf.noteDraft(Draft{keys[0].load, days, catalog.LoadBase{Begun: base.Begun, Alone: base.Alone}})
	}
	return s.shelf.write(keys, request.Files)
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
