package leader

import (
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

const (
	// The counters of a node's shards may take one part in counterParts of its memory.
	counterParts = 8
	// A node is taken to have replicas of at most so many shards.
	shardsOnNode     = 4
	crowdingInterval = 200 * time.Millisecond
)

// logCrowding bounds the memory of slices. Every replica must charge alike, so the leader judges that by its own node, and logs it.
func (l *leader) logCrowding() {
	if l.isLoggingCrowding || l.now.Sub(l.weighedAt).Abs() < crowdingInterval {
		return
	}
	l.weighedAt = l.now
	if crowding, isDue := l.DueCrowding(l.env.MemoryBytes() / counterParts / int64(min(l.shards, shardsOnNode))); isDue {
		l.isLoggingCrowding = true
		l.propose(&pb.Command{Kind: &pb.Command_Crowding{Crowding: crowding}}, func(state.Result) {
			l.isLoggingCrowding = false
			l.wakeDormant()
		})
	}
}
