package answerstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/vault"
)

// This file gives the vault the answers that were stored without it: during an outage, or before it was attached.

// CopyToVault makes sure that the vault has some answers. It returns those of which it found no copy.
func (s *Store) CopyToVault(ctx context.Context, keys []Key) (unfound []Key, err error) {
	var sought []recordKey
	fullKeys := map[recordKey]Key{}
	for _, key := range keys {
		sought, fullKeys[key.recordKey()] = append(sought, key.recordKey()), key
	}
	left, err := s.copyFromNodes(ctx, sought, silence{})
	if err != nil {
		return nil, err
	}
	unfound = make([]Key, len(left))
	var readers errgroup.Group
	readers.SetLimit(parallelPacks / 2) // the rest are for clients
	for i, key := range left {
		readers.Go(func() error {
			if _, err := s.getFromVault(vault.Scrubbing(ctx), fullKeys[key]); !vault.IsLost(err) {
				return err
			}
			unfound[i] = fullKeys[key]
			return nil
		})
	}
	err = readers.Wait()
	return slices.DeleteFunc(unfound, func(key Key) bool { return key == Key{} }), err
}

// silence is the set of nodes that have failed to answer.
type silence map[transport.NodeID]bool

// copyFromNodes packs those of the answers that some node can read, and returns the other keys.
func (s *Store) copyFromNodes(ctx context.Context, keys []recordKey, silent silence) (left []recordKey, err error) {
	for node := range s.config.Catalog.View().Peers() {
		for len(keys) > 0 {
			reply, err := s.call(ctx, node, &pb.Request{Verb: pb.Request_FETCH, Keys: encodeKeys(keys)})
			records, damage := splitRecords(reply.GetRecords())
			if err != nil || damage != nil {
				silent[node] = true
			}
			if len(records) == 0 {
				break
			}
			if err := writePacks(ctx, s.config.Vault, records); err != nil {
				return nil, err
			}
			keys = without(keys, keysOf(records))
		}
	}
	return keys, ctx.Err()
}

// A Backfill copies all of the cluster's answers to the vault, in order of time. It is for one goroutine.
type Backfill struct {
	store   *Store
	heading []byte // of its note
	last    []byte // the key up to which that is done
}

const (
	// backfillNote is the vault's file by which another node carries on. It has a Backfill's heading, and then its last.
	backfillNote = "scrub/backfill"
	pagesPerNote = 4
)

// NewBackfill returns one that goes on from where any other with the same number has got to.
func (s *Store) NewBackfill(number uint64) *Backfill {
	return &Backfill{store: s, heading: binary.BigEndian.AppendUint64(nil, number)}
}

func (b *Backfill) readNote(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, packTimeout)
	defer cancel()
	note, _, err := b.store.config.Vault.Get(ctx, backfillNote)
	if last, isOwn := bytes.CutPrefix(note, b.heading); err == nil && isOwn && len(last) == keyBytes {
		b.last = last
	}
	if vault.IsLost(err) {
		return nil
	}
	return err
}

// Run returns nil once the vault has every readable answer that was stored before the first call of any Backfill with its number.
// After an error, the next call carries on. The caller names the nodes that have no answer which the others lack.
func (b *Backfill) Run(ctx context.Context, unneeded []transport.NodeID) error {
	if b.last == nil {
		if err := b.readNote(ctx); err != nil {
			return err
		}
	}
	for pages, more := 1, true; more; pages++ {
		var page []recordKey
		silent := silence{}
		page, more = b.nextPage(ctx, silent)
		left, err := b.store.copyFromNodes(ctx, page, silent)
		if err == nil {
			_, err = b.store.copyFromNodes(ctx, left, silent) // in case they were being handed over
		}
		if err == nil {
			err = silent.check(unneeded)
		}
		if err != nil {
			return err
		}
		if more {
			b.last = page[len(page)-1].appendTo(nil)
		}
		if more && pages%pagesPerNote == 0 {
			noting, cancel := context.WithTimeout(ctx, packTimeout)
			_ = b.store.config.Vault.Put(noting, backfillNote, slices.Concat(b.heading, b.last)) // it only saves time
			cancel()
		}
	}
	return nil
}

// nextPage merges the next keys of all nodes. It asks each twice, since one sweep can miss an answer that is being handed over.
func (b *Backfill) nextPage(ctx context.Context, silent silence) (page []recordKey, more bool) {
	request := allTime(everyStripe).request(pb.Request_LIST)
	request.Keys = b.last
	nodes := slices.Collect(maps.Keys(b.store.config.Catalog.View().Peers()))
	for _, node := range slices.Repeat(nodes, 2) {
		reply, err := b.store.call(ctx, node, request)
		if err != nil {
			silent[node] = true
			continue
		}
		page = append(page, decodeKeys(reply.Keys)...)
		slices.SortFunc(page, compareKeys)
		page = slices.Compact(page)
		page = page[:min(len(page), pageKeys)] // a node may have left out any key beyond these
	}
	return page, len(page) == pageKeys
}

// check fails if a node that is needed was silent.
func (s silence) check(unneeded []transport.NodeID) error {
	for node := range s {
		if !slices.Contains(unneeded, node) {
			return fmt.Errorf("%w: node %d may have the only copies of some", ErrUnavailable, node)
		}
	}
	return nil
}
