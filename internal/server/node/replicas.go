package node

import (
	"context"

	"ration/internal/catalog"
)

// RaiseReplicas starts the copying to more replicas. The status shows when it has ended.
func (n *node) RaiseReplicas(ctx context.Context, actor string, replicas int) error {
	return n.catalog.RaiseReplicas(ctx, actor, replicas, func(view *catalog.View) (ready int) {
		reports := n.gather(ctx, view)
		for _, node := range view.NodesIn(catalog.Active) {
			if reports[node.ID-1].isReady() {
				ready++
			}
		}
		return ready
	})
}
