package replica

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
)

const (
	chunkBytes = 2 << 20
	// chunkTimeout is how long either side waits for the other.
	chunkTimeout = time.Minute
	// maxLargeSnapshots, of more than one chunk, are sent at a time.
	maxLargeSnapshots = 2
)

// SendSnapshot streams a store to another node in the background.
func (s *session) SendSnapshot(to NodeID, message []byte, at *pb.SnapshotMetadata, contents core.Export, done func(sent bool)) {
	s.tasks.Go(func() {
		err := s.sendChunks(to, random(), message, at, contents)
		if err != nil && s.ctx.Err() == nil {
			s.host.config.Logger.Warn("could not send a snapshot, and will try again", "peer", to, "error", err)
		}
		done(err == nil)
	})
}

func (s *session) sendChunks(to NodeID, store uint64, message []byte, at *pb.SnapshotMetadata, contents core.Export) (err error) {
	chunk := &SnapshotChunk{Store: store}
	var arena []byte
	keep := func(data []byte) []byte {
		arena = append(arena, data...)
		return arena[len(arena)-len(data):]
	}
	for key, value := range contents.Pairs() {
		chunk.Keys, chunk.Values = append(chunk.Keys, keep(key)), append(chunk.Values, keep(value))
		if len(arena) < chunkBytes {
			continue
		}
		if chunk.Number == 0 {
			s.largeSnapshots <- struct{}{}
			defer func() { <-s.largeSnapshots }()
		}
		if err = s.sendChunk(to, chunk); err != nil {
			break
		}
		chunk.Number, chunk.Keys, chunk.Values, arena = chunk.Number+1, chunk.Keys[:0], chunk.Values[:0], arena[:0]
	}
	if readErr := contents.Close(); readErr != nil {
		s.Fail(readErr)
		return readErr
	}
	if err != nil {
		return err
	}
	chunk.Message = message
	if chunk.Savepoint, err = proto.Marshal(at); err != nil {
		return err
	}
	return s.sendChunk(to, chunk)
}

func (s *session) sendChunk(to NodeID, chunk *SnapshotChunk) error {
	payload, err := proto.Marshal(chunk)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, chunkTimeout)
	defer cancel()
	_, err = s.host.config.Transport.Call(ctx, to, transport.Snapshot, payload)
	return err
}

// arrivals are the snapshots of which some chunks have been stored. A chunk must
// follow one of this session, as a restart deletes what was half received.
type arrivals struct {
	mutex   sync.Mutex
	byStore map[uint64]arrival
}

type arrival struct {
	chunks uint64
	lastAt time.Time
}

// contents returns a nil savepoint unless the chunk is the last.
func (chunk *SnapshotChunk) contents() (pairs iter.Seq2[[]byte, []byte], at *pb.SnapshotMetadata, err error) {
	if len(chunk.Keys) != len(chunk.Values) {
		return nil, nil, errors.New("the chunk has a key without a value")
	}
	if chunk.Savepoint != nil {
		at = new(pb.SnapshotMetadata)
		err = proto.Unmarshal(chunk.Savepoint, at)
	}
	return func(yield func(key, value []byte) bool) {
		for i := 0; i < len(chunk.Keys) && yield(chunk.Keys[i], chunk.Values[i]); i++ {
		}
	}, at, err
}

func (s *session) receiveChunk(from NodeID, chunk *SnapshotChunk) error {
	s.arrivals.mutex.Lock()
	expected := s.arrivals.byStore[chunk.Store].chunks
	delete(s.arrivals.byStore, chunk.Store)
	s.arrivals.mutex.Unlock()
	if chunk.Number != expected {
		return errors.New("the earlier part of the snapshot has been lost")
	}
	pairs, at, err := chunk.contents()
	if err != nil {
		return err
	}
	if err := s.db.Import(chunk.Store, pairs, at); err != nil {
		s.Fail(err)
		return err
	}
	if at == nil {
		s.arrivals.mutex.Lock()
		defer s.arrivals.mutex.Unlock()
		s.arrivals.byStore[chunk.Store] = arrival{chunk.Number + 1, time.Now()}
		return nil
	}
	if _, err := s.db.Flush(s.ctx.Done()); err != nil {
		return err
	}
	s.node.ReceiveSnapshot(from, chunk.Message, chunk.Store)
	return nil
}

// dropAbandoned deletes the snapshots whose senders have given up.
func (s *session) dropAbandoned() {
	s.arrivals.mutex.Lock()
	defer s.arrivals.mutex.Unlock()
	for store, arrival := range s.arrivals.byStore {
		if time.Since(arrival.lastAt) > chunkTimeout {
			delete(s.arrivals.byStore, store)
			s.db.Drop(store)
		}
	}
}
