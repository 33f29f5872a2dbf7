package layout

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/cluster/transport"
)

// stragglerTime is how long a write is waited for before another node is
// asked in its place, or it is given up because there are enough copies.
const stragglerTime = 2 * time.Second

// Replicate writes to the head of a ranking, and moves down it for each node that is down, fails
// or is slow. It returns nil once the copies survive what the ledger survives.
func (l *Layout) Replicate(
	ctx context.Context, ranking []transport.NodeID, isUp func(transport.NodeID) bool, write func(context.Context, transport.NodeID) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		node transport.NodeID
		err  error
	}
	ranking = append(slices.DeleteFunc(slices.Clone(ranking), func(node transport.NodeID) bool { return !l.IsActive(node) }), l.Draining...)
	outcomes, flying := make(chan outcome, len(ranking)), 0
	startNext := func() {
		if next := slices.IndexFunc(ranking, isUp); next >= 0 && ctx.Err() == nil {
			node := ranking[next]
			ranking, flying = ranking[next+1:], flying+1
			go func() { outcomes <- outcome{node, write(ctx, node)} }()
		}
	}
	for range l.Durable {
		startNext()
	}
	var synced []transport.NodeID
	cause := transport.ErrUnreachable
	ticker := time.NewTicker(stragglerTime)
	defer ticker.Stop()
	for flying > 0 && (len(synced) < l.Durable || !l.Survives(synced)) {
		select {
		case o := <-outcomes:
			if flying--; o.err == nil {
				synced = append(synced, o.node)
			} else {
				cause = o.err
			}
			if o.err != nil || flying == 0 && !l.Survives(synced) {
				startNext()
			}
		case <-ticker.C:
			if l.Survives(synced) {
				return nil
			}
			startNext()
		}
	}
	if !l.Survives(synced) {
		return fmt.Errorf("only %d nodes stored the rows, and %d in %d or more zones must: %w", len(synced), l.Quorum, l.QuorumZones, cause)
	}
	return nil
}
