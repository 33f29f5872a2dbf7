package answerstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/cluster/transport"
	pb "ration/internal/server/answerstore/answerstorepb"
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
// context's error or with ErrUnavailable.
func (s *Store) Get(ctx context.Context, key Key) ([]byte, error) {
	l := s.layoutOf(s.config.Catalog.View())
	ranking, keepers := l.Rankings[key.stripe()], l.Keepers(key.stripe())
	if slices.Contains(keepers, s.self) {
		isSelf := func(node transport.NodeID) bool { return node == s.self }
		ranking = append([]transport.NodeID{s.self}, slices.DeleteFunc(slices.Clone(ranking), isSelf)...)
	}
	// A copy that is handed over during the search is with the keepers at its end.
	for _, nodes := range [][]transport.NodeID{ranking, keepers} {
		if answer, found := s.search(ctx, key, nodes, len(keepers)); found {
			return answer, nil
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	s.noteFailedRead(key, ranking)
	return nil, fmt.Errorf("%w: none has a copy of this answer; retry, or use another node", ErrUnavailable)
}

// FailedReads counts the calls of Get that found no copy on any reachable node.
func (s *Store) FailedReads() uint64 { return s.failedReads.Load() }

// noteFailedRead is the only sign that an answer has lost every copy, since no list of all answers exists.
func (s *Store) noteFailedRead(key Key, asked []transport.NodeID) {
	s.failedReads.Add(1)
	s.readWarning.Do(func() {
		s.config.Logger.Error("no reachable node has a copy of a stored answer",
			"charged", time.UnixMilli(key.Millis).UTC(),
			"nodes_down", slices.DeleteFunc(slices.Clone(asked), s.config.Transport.Up))
	})
}

// search asks the nodes in order, the first few of them one at a time. It ends
// when all have answered or are down.
func (s *Store) search(ctx context.Context, key Key, nodes []transport.NodeID, singly int) ([]byte, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		node   transport.NodeID
		answer []byte
		found  bool
	}
	results := make(chan result, len(nodes))
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	var flying []transport.NodeID
	for asked := 0; asked < len(nodes) || slices.ContainsFunc(flying, s.config.Transport.Up); {
		for more := asked < len(nodes); more; more = asked > singly && asked < len(nodes) && len(flying) < searchWidth {
			node := nodes[asked]
			asked, flying = asked+1, append(flying, node)
			go func() {
				answer, found := s.getFrom(ctx, node, key)
				results <- result{node, answer, found}
			}()
		}
		select {
		case r := <-results:
			if r.found {
				return r.answer, true
			}
			flying = slices.DeleteFunc(flying, func(node transport.NodeID) bool { return node == r.node })
		case <-hedge.C:
		case <-ctx.Done():
			return nil, false
		}
	}
	return nil, false
}

func (s *Store) getFrom(ctx context.Context, node transport.NodeID, key Key) ([]byte, bool) {
	reply, err := s.call(ctx, node, &pb.Request{Verb: pb.Request_FETCH, Keys: key.appendTo(nil)})
	if err != nil {
		return nil, false
	}
	r := firstRecord(reply.Records)
	if r == nil {
		return nil, false
	}
	var answer []byte
	ended := s.config.Cores.Compute(ctx, time.Duration(r.answerBytes())*unpackTime, func() { answer, err = r.answer(key) })
	return answer, ended == nil && err == nil
}
