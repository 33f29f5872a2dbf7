package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/server/health"
)

const frozenCheckInterval = 5 * time.Second

// A FrozenWatch knows which of this node's groups have lost too many disks.
type FrozenWatch struct {
	*health.Survey
	frozenGroups atomic.Pointer[[]replica.GroupID]
}

// Run keeps the watch up to date for the groups that are placed
// on this node. It asks the other nodes only while one of those has no leader.
func (w *FrozenWatch) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(frozenCheckInterval):
		}
		view := w.Catalog.View()
		var groups []replica.GroupID
		for group, members := range view.Placement {
			if slices.Contains(members, w.Transport.Self()) && w.Host.Leader(group) == 0 {
				groups = append(groups, group)
			}
		}
		if len(groups) > 0 {
			reports := w.Gather(ctx, view)
			groups = slices.DeleteFunc(groups, func(group replica.GroupID) bool { return !health.Frozen(view, group, reports) })
		}
		w.frozenGroups.Store(&groups)
	}
}

// IsFrozen is as of the last look.
func (w *FrozenWatch) IsFrozen(group replica.GroupID) bool {
	groups := w.frozenGroups.Load()
	return groups != nil && slices.Contains(*groups, group)
}
