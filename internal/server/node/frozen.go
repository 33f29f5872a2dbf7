package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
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

// frozenShards asks the nodes now.
func (n *node) frozenShards(ctx context.Context) (shards []int) {
	view := n.catalog.View()
	reports := n.gather(ctx, view)
	for shard := range view.Shards {
		if len(unready(view, reports)) == 0 && frozen(view, catalog.ShardGroup(shard), reports) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// unready lists the nodes that cannot say which replicas they have. A shard may have moved to them.
func unready(view *catalog.View, reports []report) []transport.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(view.Peers())), func(id transport.NodeID) bool { return reports[id-1].isReady() })
}

func (n *node) isFrozen(group replica.GroupID) bool {
	groups := n.frozenGroups.Load()
	return groups != nil && slices.Contains(*groups, group)
}
