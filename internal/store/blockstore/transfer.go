package blockstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

const (
	// A batch of files is no larger than this, unless it is a single file.
	maxBatchBytes  = 8 << 20
	maxBatchBlocks = 256

	// These bound silence, and not the time that a slow link takes.
	askTimeout      = 10 * time.Second // for a call that neither moves files nor checks a load's
	transferTimeout = 2 * time.Minute
)

// hasRoom reports whether a batch of count files and size bytes takes one more.
func hasRoom(count, size, next int) bool {
	return count == 0 || count < maxBatchBlocks && size+next <= maxBatchBytes
}

// Get returns a day's current block from any node.
func (s *Store) Get(ctx context.Context, dataset *catalog.Dataset, d day.Day) (*column.DayBlock, error) {
	keys, err := currentKeys(dataset, day.Range{First: d, Last: d})
	if err != nil {
		return nil, err
	}
	file := s.fetchFromNodes(ctx, keys[0], dataset.LoadOf(keys[0].load, d).Digest(d))
	if file != nil {
		return column.Open(dataset.Schema.Tables[0], file[:len(file)-trailerBytes])
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.sightings.noteUnfound(keys)
	return nil, unavailable(keys[0])
}

// fetchFromNodes returns a block's file, or nil if no node that can be reached has it.
func (s *Store) fetchFromNodes(ctx context.Context, k key, digest string) []byte {
	keys := []key{k}
	for _, node := range slices.Concat([]transport.NodeID{s.self}, s.placementOf(s.catalog.View()).ranking(keys)) {
		if _, files := s.request(ctx, node, blockstorepb.BlockRequest_FETCH, keys, 0); len(files) > 0 && isFile(k, digest, files[0]) {
			return files[0]
		}
	}
	return nil
}

// isFile reports whether a file is sound, and has a key and a digest. An empty digest stands for any.
func isFile(k key, digest string, file []byte) bool {
	_, err := unseal(k, file)
	return err == nil && (digest == "" || digest == digestOf(file))
}

// request returns the keys for which a node carried out a verb, in their order,
// and any files. A node that is down or fails has done so for none.
func (s *Store) request(ctx context.Context, node transport.NodeID, verb blockstorepb.BlockRequest_Verb, keys []key, version uint64) ([]key, [][]byte) {
	if !s.transport.Up(node) {
		return nil, nil
	}
	timeout := askTimeout
	if verb == blockstorepb.BlockRequest_FETCH || verb == blockstorepb.BlockRequest_RENEW {
		timeout = transferTimeout
	}
	reply := new(blockstorepb.BlockReply)
	if s.ask(ctx, timeout, node, &blockstorepb.BlockRequest{Verb: verb, Keys: encodeKeys(keys), CatalogVersion: version}, reply) != nil {
		return nil, nil
	}
	return decodeKeys(reply.Keys), reply.Files
}

func (s *Store) call(ctx context.Context, node transport.NodeID, kind transport.Kind, request, reply proto.Message) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	if payload, err = s.transport.Call(ctx, node, kind, payload); err != nil {
		return err
	}
	return proto.Unmarshal(payload, reply)
}

func (s *Store) ask(ctx context.Context, silence time.Duration, node transport.NodeID, request *blockstorepb.BlockRequest, reply *blockstorepb.BlockReply) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	if payload, err = s.transport.CallWithin(ctx, silence, node, transport.Block, payload); err != nil {
		return err
	}
	return proto.Unmarshal(payload, reply)
}

func (s *Store) serveBlock(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	request, reply := new(blockstorepb.BlockRequest), new(blockstorepb.BlockReply)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	keys := decodeKeys(request.Keys)
	var done []key
	switch request.Verb {
	case blockstorepb.BlockRequest_STORE:
		if err := s.storeDraft(keys, request); err != nil {
			s.shelf.logger.Error("cannot store blocks", "error", err)
			return nil, err
		}
	case blockstorepb.BlockRequest_FETCH:
		done, reply.Files = s.readBatch(keys)
	case blockstorepb.BlockRequest_EVER_KEPT:
		done, reply.Files = s.readEverKept(keys, request)
	case blockstorepb.BlockRequest_RENEW:
		s.shelf.renew(keys)
		done, reply.Files = s.shelf.sound(keys)
	case blockstorepb.BlockRequest_VOUCH:
		done = s.vouch(keys, request.CatalogVersion)
	case blockstorepb.BlockRequest_SEEK, blockstorepb.BlockRequest_SEEK_STRAYS:
		done = s.serveSeek(request.Verb, keys)
	case blockstorepb.BlockRequest_SEEK_ONWARD:
		done = s.serveSeekOnward(ctx, keys)
	case blockstorepb.BlockRequest_UNFOUND:
		done = s.sightings.unfoundAmong(keys)
	case blockstorepb.BlockRequest_TURN:
		// A node of 0.3.0 asks loaders of day blocks to wait. This node has none.
	default:
		return nil, fmt.Errorf("node %d does not know the request: upgrade it", s.self)
	}
	reply.Keys, reply.Arranged = encodeKeys(done), s.catalog.View().Arranged
	return proto.Marshal(reply)
}

// readBatch returns one batch of the files that this node has for the keys.
func (s *Store) readBatch(keys []key) (found []key, files [][]byte) {
	copies, _ := s.shelf.find(keys)
	size := 0
	for _, c := range copies {
		file, err := c.file()
		if err != nil {
			continue
		}
		if !hasRoom(len(files), size, len(file)) {
			break
		}
		found, files, size = append(found, c.key), append(files, file), size+len(file)
	}
	return found, files
}
