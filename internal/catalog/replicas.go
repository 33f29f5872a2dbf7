package catalog

import (
	"cmp"
	"context"

	"ration/internal/catalog/catalogpb"
)

// RaiseReplicas gives every group, block and answer more replicas. Asking for the present number
// changes nothing. The number never falls, so what was confirmed on a majority of an earlier number
// keeps at least that many copies. ready counts the active nodes of a View that could take copies now.
func (c *Catalog) RaiseReplicas(ctx context.Context, actor string, replicas int, ready func(*View) int) error {
	return c.retryConflicts(ctx, func(view *View) error {
		change, err := view.raising(replicas, ready(view))
		if err != nil {
			return cmp.Or(c.checkNodesAreCurrent(ctx, view), err)
		}
		_, err = c.obey(ctx, actor, view, &catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: change}})
		return err
	})
}

// raising returns the change from v to more replicas, or the reason to refuse it.
func (v *Members) raising(replicas, readyNodes int) (*catalogpb.Arrange, error) {
	switch {
	case replicas == v.Replicas:
		return v.sameArrangement(), nil
	case replicas < v.Replicas || replicas > MaxReplicas:
		return nil, refuse(CodeInvalid, "the cluster has %d replicas, and that can only be raised, up to %d", v.Replicas, MaxReplicas)
	case replicas > readyNodes:
		// Writes need a majority of the new number at once, and the change cannot be undone.
		return nil, refuse(CodeTooFewNodes, "%d replicas need as many active nodes that are ready, and there are %d: add or start nodes first", replicas, readyNodes)
	}
	raised := *v
	raised.Replicas = replicas
	change, err := raised.arrangement(v.Nodes)
	if err != nil {
		return nil, err
	}
	change.Replicas = uint32(replicas)
	return change, nil
}
