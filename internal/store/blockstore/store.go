// Package blockstore reads the day blocks of release 0.3.0 and earlier, so that package migration can move their rows to segments.
//
// A block is immutable, and is named by its dataset, day and load. The store never writes, copies or repairs one. It leaves
// each copy where an earlier release put it, takes the first sound one that it finds, and deletes them all after the migration.
// Blocks travel only between nodes, and no error or log line from this package depends on a block's rows.
package blockstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

// patience bounds a node's silence in a call. One that takes longer to check its files goes on, and knows more at the next call.
const patience = 20 * time.Second

// mostReaders bounds the threads that a hung disk can keep.
const mostReaders = 32

// Store is one node's part of the block store. It is safe for concurrent use, except for Sweep.
type Store struct {
	transport *transport.Transport
	view      func() *catalog.View
	folder    folder
	readers   *semaphore.Weighted
	// supplier is the node that had the last block. The next day's is usually there too.
	supplier atomic.Uint32
	// swept is how many datasets had migrated when Sweep last succeeded, or -1.
	swept int
}

// New starts to serve the blocks in a folder to the other nodes.
func New(dir string, network *transport.Transport, view func() *catalog.View, logger *slog.Logger) *Store {
	s := &Store{transport: network, view: view, folder: folder{dir: dir, logger: logger}, readers: semaphore.NewWeighted(mostReaders), swept: -1}
	s.supplier.Store(uint32(network.Self()))
	network.Serve(transport.Block, s.serve)
	return s
}

// Sweep deletes this node's blocks of the datasets that have migrated. It does nothing unless there is a new one.
func (s *Store) Sweep() error {
	view, migrated := s.view(), 0
	for _, dataset := range view.AllDatasets() {
		if hasMigrated(dataset) {
			migrated++
		}
	}
	if migrated == s.swept {
		return nil
	}
	err := s.folder.sweep(view)
	if err == nil {
		s.swept = migrated
	}
	return err
}

// Get returns all that a day's block holds. The block is the one that is current in the Dataset value, which may be an earlier one.
func (s *Store) Get(ctx context.Context, dataset *catalog.Dataset, of day.Day) (column.Rows, error) {
	keys := currentKeys(dataset, day.Range{First: of, Last: of})
	if keys == nil {
		return column.Rows{}, fmt.Errorf("%s is not loaded", of)
	}
	supplier := transport.NodeID(s.supplier.Load())
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(s.view().Peers())), func(node transport.NodeID) bool { return node == supplier })
	for _, node := range slices.Insert(others, 0, supplier) {
		for _, file := range s.ask(ctx, node, blockstorepb.BlockRequest_FETCH, keys).GetFiles() {
			if block, err := unseal(dataset, keys[0], file); err == nil {
				s.supplier.Store(uint32(node))
				return decode(dataset.Schema.Tables[0], block)
			}
		}
	}
	return column.Rows{}, errors.Join(ctx.Err(), fmt.Errorf("no node that can be reached has a sound copy of %s", of))
}

// Absent returns those of some days whose block no node has named, and whether every node has answered. Only then are they lost,
// since a silent node may have a copy until it is removed. The Dataset value may be an earlier one.
func (s *Store) Absent(ctx context.Context, dataset *catalog.Dataset, days day.Range) (absent []day.Range, areLost bool) {
	keys := currentKeys(dataset, days)
	holders, allAnswered := s.seek(ctx, keys)
	for _, k := range keys {
		if last := len(absent) - 1; holders[k] == nil && last >= 0 && absent[last].Last+1 == k.day {
			absent[last].Last = k.day
		} else if holders[k] == nil {
			absent = append(absent, day.Range{First: k.day, Last: k.day})
		}
	}
	return absent, absent != nil && allAnswered
}

// NeedsNode reports whether a node may have the only copy of some block of a dataset that has yet to migrate.
// A replaced block that nobody names does not count, since earlier releases deleted those that no job needed.
func (s *Store) NeedsNode(ctx context.Context, dataset *catalog.Dataset, node transport.NodeID) bool {
	var keys []key
	for _, load := range dataset.Loads {
		keys = appendKeys(keys, dataset.ID, load.ID, load.Days)
	}
	holders, allAnswered := s.seek(ctx, keys)
	isOnlyThere := func(k key) bool { return slices.Equal(holders[k], []transport.NodeID{node}) }
	isUnseen := func(k key) bool { return holders[k] == nil && !allAnswered }
	return slices.ContainsFunc(keys, isOnlyThere) || slices.ContainsFunc(currentKeys(dataset, dataset.LoadedDays()), isUnseen)
}

// seek asks every node which of some blocks it has. One that knows of a later arrangement of nodes
// has not answered, since a copy may then be on a node that was not asked.
func (s *Store) seek(ctx context.Context, keys []key) (holders map[key][]transport.NodeID, allAnswered bool) {
	view := s.view()
	holders, allAnswered = map[key][]transport.NodeID{}, true
	var mutex sync.Mutex
	var questions sync.WaitGroup
	for node := range view.Peers() {
		questions.Go(func() {
			reply := s.ask(ctx, node, blockstorepb.BlockRequest_SEEK, keys)
			mutex.Lock()
			defer mutex.Unlock()
			allAnswered = allAnswered && reply != nil && reply.Arranged <= view.Arranged
			for _, k := range decodeKeys(reply.GetKeys()) {
				holders[k] = append(holders[k], node)
			}
		})
	}
	questions.Wait()
	return holders, allAnswered
}

// ask returns nil if the node is down or fails.
func (s *Store) ask(ctx context.Context, node transport.NodeID, verb blockstorepb.BlockRequest_Verb, keys []key) *blockstorepb.BlockReply {
	payload, err := proto.Marshal(&blockstorepb.BlockRequest{Verb: verb, Keys: encodeKeys(keys)})
	if err != nil || !s.transport.Up(node) {
		return nil
	}
	reply := new(blockstorepb.BlockReply)
	if payload, err = s.transport.CallWithin(ctx, patience, node, transport.Block, payload); err != nil || proto.Unmarshal(payload, reply) != nil {
		return nil
	}
	return reply
}

// serve returns when its call ends, even if the disk hangs. A node's call to itself would otherwise outlast all patience.
func (s *Store) serve(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	if err := s.readers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	var reply []byte
	ended, request := make(chan error, 1), bytes.Clone(payload)
	go func() {
		defer s.readers.Release(1)
		var err error
		reply, err = s.answer(request)
		ended <- err
	}()
	select {
	case err := <-ended:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Store) answer(payload []byte) ([]byte, error) {
	request, view := new(blockstorepb.BlockRequest), s.view()
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	keys, dataset := decodeKeys(request.Keys), view.DatasetByID(request.Keys.GetDataset())
	if dataset == nil && keys != nil {
		return nil, errors.New("this node's catalog is behind")
	}
	var held []key
	reply := &blockstorepb.BlockReply{Arranged: view.Arranged}
	switch request.Verb {
	case blockstorepb.BlockRequest_FETCH:
		for i := 0; i < len(keys) && held == nil; i++ {
			if file := s.folder.read(dataset, keys[i]); file != nil {
				held, reply.Files = keys[i:i+1], [][]byte{file}
			}
		}
	case blockstorepb.BlockRequest_SEEK:
		held = slices.DeleteFunc(keys, func(k key) bool { return !s.folder.has(dataset, k) })
	default:
	}
	reply.Keys = encodeKeys(held)
	return proto.Marshal(reply)
}
