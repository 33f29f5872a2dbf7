package answerstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/tally"
)

const (
	// A message's records are no larger than this, unless there is only one.
	maxMessageBytes = 2 << 20
	// maxUnsyncedBytes bounds the memory that a slow disk can tie up. Writes then go elsewhere.
	maxUnsyncedBytes = 128 << 20
	callTimeout      = 20 * time.Second // of silence
	parallelReads    = 128
)

// hasRoom reports whether a message with size bytes of records takes one more.
func hasRoom(size int, next record) bool { return size == 0 || size+len(next) <= maxMessageBytes }

// call asks a node, which may be this one. One that is down is not waited for.
func (s *Store) call(ctx context.Context, node transport.NodeID, request *pb.Request) (*pb.Reply, error) {
	if node == s.self {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return s.carryOut(ctx, request)
	}
	if !s.config.Transport.Up(node) {
		return nil, fmt.Errorf("node %d: %w", node, transport.ErrUnreachable)
	}
	payload, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	payload, err = s.config.Transport.CallWithin(ctx, callTimeout, node, transport.Answer, payload)
	if err != nil {
		return nil, err
	}
	reply := new(pb.Reply)
	return reply, proto.Unmarshal(payload, reply)
}

func (s *Store) serve(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	request := new(pb.Request)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	reply, err := s.carryOut(ctx, request)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(reply)
}

func (s *Store) carryOut(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	if request.Verb == pb.Request_PASS_ON && request.Request != nil {
		return s.call(ctx, transport.NodeID(request.Node), request.Request)
	}
	reply := new(pb.Reply)
	if request.Verb == pb.Request_STORE {
		if request.Hurried {
			s.incoming.hurry()
		}
		return reply, s.accept(ctx, request.Records, request.CatalogVersion)
	}
	keys := decodeKeys(request.Keys)
	chosen := selection{firstMillis: request.FirstMillis, lastMillis: request.LastMillis}
	copy(chosen.stripes[:], request.Stripes)
	return reply, s.readShelf(ctx, func(shelf *shelf) error {
		switch request.Verb {
		case pb.Request_FETCH:
			reply.Records = readMessage(shelf, keys)
			reply.Arranged = s.config.Catalog.View().Arranged
			if len(reply.Records) > 0 {
				return nil
			}
			lacking, err := shelf.lacking(keys)
			reply.Unreadable = len(lacking) < len(keys)
			return err
		case pb.Request_VOUCH:
			vouched, err := s.vouch(shelf, keys, request.CatalogVersion)
			reply.Keys = encodeKeys(vouched)
			return err
		case pb.Request_HAS:
			reply.Keys = encodeKeys(shelf.intact(keys))
			return context.Cause(shelf.ctx)
		case pb.Request_TALLY:
			tallies, err := shelf.intactTallies(chosen, int(min(request.Level, tally.TopLevel)))
			for p, t := range tallies {
				reply.Tallies = append(reply.Tallies, &pb.Reply_Tally{Period: p.Number, Count: t.Count, Sum: t.Sum})
			}
			return shelf.checked(err)
		case pb.Request_LIST:
			page, _, err := shelf.index.page(chosen, keys)
			reply.Keys = encodeKeys(page)
			return shelf.checked(err)
		default:
			return fmt.Errorf("node %d does not know the request: upgrade it", s.self)
		}
	})
}

// readShelf is withShelf for requests, of which any number may come while the disk hangs.
func (s *Store) readShelf(ctx context.Context, read func(*shelf) error) error {
	return s.readers.Run(ctx, func() error { return s.withShelf(read) })
}

// readMessage returns as many of the keys' records as fit one message.
func readMessage(shelf *shelf, keys []recordKey) (records []byte) {
	shelf.readEach(keys, func(r record) bool {
		if !hasRoom(len(records), r) {
			return false
		}
		records = append(records, r...)
		return true
	})
	return records
}

// An arrival is the records of one call, waiting for a sync.
type arrival struct {
	records []record
	bytes   int
	result  chan error // has room for the one result
}

// accept returns once the records are durable here.
func (s *Store) accept(ctx context.Context, data []byte, begun uint64) error {
	if err := s.checkStaying(begun); err != nil {
		return err
	}
	records, err := splitRecords(data)
	if err != nil {
		return err
	}
	if s.unsyncedBytes.Load() > maxUnsyncedBytes {
		return fmt.Errorf("the disk of node %d is not keeping up", s.self)
	}
	s.unsyncedBytes.Add(int64(len(data)))
	a := &arrival{records: records, bytes: len(data), result: make(chan error, 1)}
	if s.ctx.Err() == nil {
		s.incoming.add(a)
	}
	select {
	case err := <-a.result:
		return cmp.Or(err, s.checkStaying(begun))
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return errClosed
	}
}

// checkStaying refuses writes on a node that is out of service, which may be removed as soon
// as it is found empty. It is asked after a write too, since the node may be found so meanwhile.
//
// A draining node may still vote, so it takes any write that needs a second copy. Nodes are removed
// one at a time, and a node that has the second copy is examined only after this one has gone. That copy may
// be gone already if the write began before a removal, so begun is its writer's version of the catalog, or 0 if that is unknown.
func (s *Store) checkStaying(begun uint64) error {
	view := s.config.Catalog.View()
	self := view.Node(s.self)
	hasSecondCopy := func() bool { return s.layoutOf(view).Quorum > 1 && (begun == 0 || view.StillHasCopiesOf(begun)) }
	if self == nil || self.State == catalog.Active || self.State == catalog.Draining && hasSecondCopy() || s.awaitsRelief(view) {
		return nil
	}
	return fmt.Errorf("node %d is %s", s.self, self.State)
}

// awaitsRelief reports whether this node is draining, and has yet to see enough active nodes up to
// take a write. Until then it takes any write, and no round of its maintenance is complete.
// Once it is false for an arrangement it stays so, so no answer's only copy comes after the node is found empty.
func (s *Store) awaitsRelief(view *catalog.View) bool {
	if self := view.Node(s.self); self == nil || self.State != catalog.Draining {
		return false
	}
	var up []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active) {
		if s.config.Transport.Up(node.ID) {
			up = append(up, node.ID)
		}
	}
	s.relieving.Lock()
	defer s.relieving.Unlock()
	if s.layoutOf(view).Survives(up) {
		s.relieved = max(s.relieved, view.Arranged)
	}
	return s.relieved < view.Arranged
}

// sync writes what has arrived.
func (s *Store) sync(arrivals []*arrival) {
	var records []record
	for _, a := range arrivals {
		records = append(records, a.records...)
	}
	err := s.withShelf(func(shelf *shelf) error {
		err := shelf.write(records)
		if err != nil && shelf.refused.Swap(&records) == nil {
			s.nudge()
		}
		return err
	})
	if err == nil {
		s.countStandIns(records)
	}
	for _, a := range arrivals {
		s.unsyncedBytes.Add(-int64(a.bytes))
		a.result <- err
	}
}

// countStandIns shows in Status the records that were written in the place of a keeper.
func (s *Store) countStandIns(records []record) {
	l := s.layoutOf(s.config.Catalog.View())
	var count int64
	for _, r := range records {
		if !slices.Contains(l.Keepers(r.key().stripe()), s.self) {
			count++
		}
	}
	hadSurplus := s.Status().Surplus > 0 // and so the next round is near
	s.standIns.Add(count)
	if count > 0 && !hadSurplus {
		s.nudge()
	}
}

// vouch returns the keys whose records this node has intact and will keep.
//
// It vouches only if it steers by a catalog at least as new as the asker's, and
// keeps the stripe by that. So it can drop its own copy only under a newer one
// still, on the word of other keepers: no two nodes ever drop an answer on each
// other's word.
func (s *Store) vouch(shelf *shelf, keys []recordKey, version uint64) ([]recordKey, error) {
	view := s.steering.Load()
	if view.Version < version {
		return nil, fmt.Errorf("node %d has yet to act on version %d of the catalog", s.self, version)
	}
	l := s.layoutOf(view)
	keys = slices.DeleteFunc(keys, func(key recordKey) bool { return !slices.Contains(l.Keepers(key.stripe()), s.self) })
	return shelf.intact(keys), nil
}
