package segmentstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

const (
	// A step of a load that lacks nodes is tried for this long. A busy node can
	// seem down for a moment, and a failure would cost the steward the whole load.
	loadPatience = 5 * time.Second
	retryPause   = 250 * time.Millisecond
	// A node writes so many parcels at once. The others wait, and leave its memory as soon as their senders give up.
	parallelStores = 32
)

// Put stores one parcel of a load that is not yet committed, and returns the parcel with its name and size. Of the load it
// reads only the ID and the days. It returns once the parcel is in the vault, if there is one, and is synced on
// enough nodes to survive what the ledger survives. It may be repeated, through any node.
func (s *Store) Put(ctx context.Context, dataset *catalog.Dataset, load catalog.Load, parcel catalog.Parcel, data []byte) (catalog.Parcel, error) {
	defer s.BeginStep(dataset.ID, load.ID)()
	parcel.Name, parcel.SizeBytes = sha256.Sum256(data), int64(len(data))
	file, b := parcelFileOf(dataset.ID, &load, parcel), bucketWith(dataset, parcel.FirstHash)
	writes, ctx := errgroup.WithContext(ctx)
	writes.Go(func() error { return s.putParcelInVault(ctx, file, data) })
	writes.Go(func() error { return s.replicate(ctx, dataset, b, file.key, data) })
	return parcel, writes.Wait()
}

// replicate syncs a file on enough nodes to survive what the ledger survives.
func (c *common) replicate(ctx context.Context, dataset *catalog.Dataset, b bucketID, k key, data []byte) error {
	request := about(segmentstorepb.FileRequest_STORE, b, k)
	request.Data = data
	return persist(ctx, func() error {
		p := c.placementOf(c.view(), dataset)
		err := p.Replicate(ctx, p.ranking(b), c.config.Network.Up, func(ctx context.Context, node transport.NodeID) error {
			_, err := c.ask(ctx, node, request)
			return err
		})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		return nil
	})
}

// storeParcel leaves room for the merges that are owed.
func (d *localDisk) storeParcel(ctx context.Context, k key, data []byte, owedBytes int) error {
	release, err := hold(ctx, d.storing)
	if err != nil {
		return err
	}
	defer release()
	switch err = d.checkRoom(len(data)+owedBytes, wholeReserve); {
	case !k.matches(data):
		err = errDamaged
	case err == nil:
		if err = d.localFiles.write(k, data); err == nil {
			err = d.localFiles.secureAll(k)
		}
	}
	if err != nil {
		d.config.Logger.Error("cannot store a load's rows", "error", err)
	}
	return err
}

// persist repeats an attempt that fails for lack of nodes, with limited patience.
func persist(ctx context.Context, attempt func() error) error {
	var deadline time.Time // counted from the first failure
	for {
		// An attempt asks only the nodes that are up when it begins, so a slow one says nothing of the present.
		isLast := !deadline.IsZero() && time.Now().After(deadline)
		err := attempt()
		if deadline.IsZero() {
			deadline = time.Now().Add(loadPatience)
		}
		if isLast || !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrIncomplete) {
			return err
		}
		if err := sleep(ctx, retryPause); err != nil {
			return err
		}
	}
}

// Confirm checks that each of a load's parcels has enough synced copies and is in the vault, and renews their lease.
// The load must be committed soon afterwards, with the catalog's version from before this call as the time of the count.
func (s *Store) Confirm(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) error {
	parcels := map[bucketID][]liveFile{}
	for _, parcel := range load.Parcels {
		b := bucketWith(dataset, parcel.FirstHash)
		parcels[b] = append(parcels[b], parcelFileOf(dataset.ID, &load, parcel))
	}
	counts, counting := errgroup.WithContext(ctx)
	for b, files := range parcels {
		counts.Go(func() error {
			return persist(counting, func() error {
				err := s.countCopies(counting, dataset, b, keysOf(files))
				if errors.Is(err, ErrIncomplete) && dataset.Held.WithID(load.ID).KeepsRows(dataset) {
					return cmp.Or(putAgain(counting, s, dataset, load, b), s.countCopies(counting, dataset, b, keysOf(files)))
				}
				return err
			})
		})
	}
	if err := counts.Wait(); err != nil {
		return err
	}
	return s.confirmInVault(ctx, dataset, &load, parcels)
}

// ReadParcel returns a parcel's file, from any node or the vault.
func (s *Store) ReadParcel(ctx context.Context, dataset *catalog.Dataset, load catalog.Load, parcel catalog.Parcel) ([]byte, error) {
	file := parcelFileOf(dataset.ID, &load, parcel)
	if data, err := s.localFiles.read(file.key); err == nil {
		return data, nil
	}
	return s.download(ctx, dataset, bucketWith(dataset, parcel.FirstHash), file)
}

// putAgain copies a bucket's parcels of a held load from any node or the vault. Its sender has gone, and nodes may have been replaced since.
func putAgain(ctx context.Context, s *Store, dataset *catalog.Dataset, load catalog.Load, b bucketID) error {
	for _, parcel := range those(load.Parcels, func(parcel catalog.Parcel) bool { return bucketWith(dataset, parcel.FirstHash) == b }) {
		data, err := s.ReadParcel(ctx, dataset, load, parcel)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrIncomplete, err)
		}
		if _, err := s.Put(ctx, dataset, load, parcel, data); err != nil {
			return err
		}
	}
	return nil
}

// countCopies asks a bucket's keepers for some parcels, and all nodes if that is not enough.
func (s *Store) countCopies(ctx context.Context, dataset *catalog.Dataset, b bucketID, keys []key) error {
	view := s.view()
	p := s.placementOf(view, dataset)
	areEnough := func(replies map[transport.NodeID]*fileReply) bool {
		nodes := namedBy(dataset.ID, replies)
		return !slices.ContainsFunc(keys, func(k key) bool { return !p.Survives(nodes[k]) })
	}
	everyone := append(those(p.ranking(b), p.IsActive), p.Draining...)
	for _, nodes := range [][]transport.NodeID{p.keepers(b), everyone} {
		if replies, _ := s.askUntil(ctx, nodes, about(segmentstorepb.FileRequest_RENEW, b, keys...), areEnough); areEnough(replies) {
			return nil
		}
	}
	if up := those(everyone, s.config.Network.Up); 2*len(up) <= len(everyone) {
		// This node may be cut off, and another can then confirm the same uploads.
		return fmt.Errorf("%w: %d of %d", ErrUnavailable, len(up), len(everyone))
	}
	return fmt.Errorf("%w: some of its rows have fewer than %d reachable copies", ErrIncomplete, p.Quorum)
}

// Discard tells the nodes that a load will never be committed, and deletes its parcels from the vault. A node that doesn't hear deletes its parcels when their lease ends.
func (s *Store) Discard(dataset *catalog.Dataset, load catalog.Load) {
	nodes := slices.Collect(maps.Keys(s.view().Peers()))
	s.askEach(s.ctx, nodes, &fileRequest{Verb: segmentstorepb.FileRequest_DISCARD, Dataset: dataset.ID, Load: load.ID})
	_ = s.discardFromVault(liveFile{key: key{dataset: dataset.ID, owner: load.ID, kind: parcelFile}, days: load.SentDays()}) // or else the cleaner does, after the lease
}

func (s *Store) endLease(dataset uint32, load uint64) {
	for _, c := range s.localFiles.list() {
		if c.key.kind == parcelFile && c.key.dataset == dataset && c.key.owner == load {
			c.renewed.Store(new(time.Time))
		}
	}
	s.maintenance.ring()
}
