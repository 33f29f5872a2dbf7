package node

import (
	"context"
	"slices"
	"time"

	"ration/internal/cluster/replica"
)

const frozenCheckInterval = 5 * time.Second

// watchForFrozenGroups keeps n.frozenGroups up to date for the groups that are placed
// on this node. It asks the other nodes only while one of those has no leader.
func (n *node) watchForFrozenGroups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(frozenCheckInterval):
		}
		view := n.catalog.View()
		var groups []replica.GroupID
		for group, members := range view.Placement {
			if slices.Contains(members, n.transport.Self()) && n.host.Leader(group) == 0 {
				groups = append(groups, group)
			}
		}
		if len(groups) > 0 {
			reports := n.gather(ctx, view)
			groups = slices.DeleteFunc(groups, func(group replica.GroupID) bool { return !frozen(view, group, reports) })
		}
		n.frozenGroups.Store(&groups)
	}
}

func (n *node) isFrozen(group replica.GroupID) bool {
	groups := n.frozenGroups.Load()
	return groups != nil && slices.Contains(*groups, group)
}
