package blockstore

import (
	"context"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/store/blockstore/blockstorepb"
)

// A commit spoils the drafts of its days, and under days_per_year all, so a long load would never finish
// beside a frequent feed. It therefore asks for a turn, and other loaders wait. That is only a courtesy,
// kept in memory: a node that misses it, or a loader that ignores it, costs the long load a try.

// turnTime is how long a request for a turn holds, unless it is repeated.
const turnTime = 5 * time.Second

// AskForTurn tells the nodes that are up that a load of the dataset is overdue.
func (s *Store) AskForTurn(ctx context.Context, dataset *catalog.Dataset) {
	ctx, cancel := context.WithTimeout(ctx, turnTime/4)
	defer cancel()
	request := &blockstorepb.BlockRequest{Verb: blockstorepb.BlockRequest_TURN, Keys: &blockstorepb.Keys{Dataset: dataset.ID}}
	var calls sync.WaitGroup
	for node := range s.catalog.View().Peers() {
		if s.transport.Up(node) {
			calls.Go(func() { _ = s.ask(ctx, askTimeout, node, request, new(blockstorepb.BlockReply)) })
		}
	}
	calls.Wait()
}

// IsTurnAsked reports whether some load of the dataset is overdue.
func (s *Store) IsTurnAsked(dataset *catalog.Dataset) bool {
	at, found := s.turnsAsked.Load(dataset.ID)
	return found && time.Since(at.(time.Time)) < turnTime
}
