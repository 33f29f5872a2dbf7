package answerstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/store/layout"
	"ration/internal/vault"
)

const (
	// hedgeDelay is how long a read waits for a node before it asks another too.
	hedgeDelay = 25 * time.Millisecond
	// searchWidth is how many nodes are asked at once after the keepers.
	searchWidth = 8
	// readWarningGap keeps a client that retries from flooding the log.
	readWarningGap = time.Second
)

// Get returns an answer, checked against the key's hash. It fails with the
// context's error, with ErrUnavailable or ErrLost.
func (s *Store) Get(ctx context.Context, key Key) ([]byte, error) {
	view := s.config.Catalog.View()
	l := s.layoutOf(view)
	stripe := key.recordKey().stripe()
	ranking, keepers := l.Rankings[stripe], l.Keepers(stripe)
	if slices.Contains(keepers, s.self) {
		isSelf := func(node transport.NodeID) bool { return node == s.self }
		ranking = append([]transport.NodeID{s.self}, slices.DeleteFunc(slices.Clone(ranking), isSelf)...)
	}
	// A copy that is handed over during the search is with the keepers at its end.
	var unsure []transport.NodeID
	for _, nodes := range [][]transport.NodeID{ranking, keepers} {
		answer, found, silent := s.search(ctx, key, l, nodes)
		if found {
			return answer, nil
		}
		unsure = append(unsure, silent...)
	}
	answer, err := s.getFromVault(ctx, key)
	if err == nil {
		return answer, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	s.noteFailedRead(key, ranking)
	if !vault.IsLost(err) || len(unsure) > 0 {
		return nil, fmt.Errorf("%w: none has a copy of this answer; retry, or use another node", ErrUnavailable)
	}
	return nil, ErrLost
}

// FailedReads counts the calls of Get that found no copy on any reachable node.
func (s *Store) FailedReads() uint64 { return s.failedReads.Load() }

func (s *Store) noteFailedRead(key Key, asked []transport.NodeID) {
	s.failedReads.Add(1)
	s.readWarning.Do(func() {
		s.config.Logger.Error("no reachable node has a copy of a stored answer",
			"charged", time.UnixMilli(key.Millis).UTC(),
			"nodes_down", slices.DeleteFunc(slices.Clone(asked), s.config.Transport.Up))
	})
}

// A finding is what one node made of a read.
type finding struct {
	node   transport.NodeID
	answer []byte
	found  bool
	denied bool // the node has no copy, and knows of no nodes that the reader doesn't
}

// search asks the nodes in order, the first few of them one at a time. It ends when
// all have answered or are down. Then it returns those that may yet have the answer.
func (s *Store) search(ctx context.Context, key Key, l *layout.Layout, nodes []transport.NodeID) (answer []byte, found bool, unsure []transport.NodeID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	findings := make(chan finding, len(nodes))
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	var flying []transport.NodeID
	for asked := 0; asked < len(nodes) || slices.ContainsFunc(flying, s.config.Transport.Up); {
		for more := asked < len(nodes); more; more = asked > l.Durable && asked < len(nodes) && len(flying) < searchWidth {
			node := nodes[asked]
			asked, flying = asked+1, append(flying, node)
			go func() { findings <- s.getFrom(ctx, node, key, l.Arranged) }()
		}
		select {
		case f := <-findings:
			if f.found {
				return f.answer, true, nil
			}
			if !f.denied {
				unsure = append(unsure, f.node)
			}
			flying = slices.DeleteFunc(flying, func(node transport.NodeID) bool { return node == f.node })
		case <-hedge.C:
		case <-ctx.Done():
			return nil, false, nodes
		}
	}
	return nil, false, append(unsure, flying...)
}

func (s *Store) getFrom(ctx context.Context, node transport.NodeID, key Key, arranged uint64) finding {
	f := finding{node: node}
	reply, err := s.call(ctx, node, &pb.Request{Verb: pb.Request_FETCH, Keys: key.recordKey().appendTo(nil)})
	if err != nil {
		return f
	}
	r := firstRecord(reply.Records)
	if r == nil {
		f.denied = len(reply.Records) == 0 && !reply.Unreadable && reply.Arranged <= arranged
		return f
	}
	f.answer, err = s.unpack(ctx, r, key)
	f.found = err == nil
	return f
}

func (s *Store) unpack(ctx context.Context, r record, key Key) (answer []byte, err error) {
	ended := s.config.Cores.Compute(ctx, time.Duration(r.answerBytes())*unpackTime, func() { answer, err = r.answer(key) })
	return answer, cmp.Or(ended, err)
}
