package catalog

import (
	"cmp"
	"context"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// fewestLowered is the least that replicas can be lowered to. Fewer survive no failure.
const fewestLowered = 3

// SetReplicas gives every group, block and answer another number of replicas. Asking for the present number changes nothing.
// ready lists the active nodes of a View that could take copies now. A lower number marks the others as lost, so that nothing
// is left to dead nodes. journal/healing.md says why that loses nothing.
func (c *Catalog) SetReplicas(ctx context.Context, actor string, wanted apitypes.Replicas, ready func(*View) []transport.NodeID) error {
	return c.retryConflicts(ctx, func(view *View) error {
		change, err := view.withReplicas(wanted, ready(view))
		if err != nil {
			return cmp.Or(c.checkNodesAreCurrent(ctx, view), err)
		}
		_, err = c.obey(ctx, actor, view, &catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: change}})
		return err
	})
}

// withReplicas returns the change from v to another number of replicas, or the reason to refuse it.
func (v *Members) withReplicas(wanted apitypes.Replicas, ready []transport.NodeID) (*catalogpb.Arrange, error) {
	replicas := wanted.Replicas
	switch {
	case replicas == v.Replicas:
		return v.sameArrangement(), nil
	case replicas < min(v.Replicas, fewestLowered) || replicas > MaxReplicas:
		return nil, refuse(CodeInvalid, "the cluster has %d replicas, which can be raised to at most %d, and lowered to no fewer than %d", v.Replicas, MaxReplicas, fewestLowered)
	case replicas < v.Replicas && !wanted.MayLower:
		return nil, refuse(CodeInvalid, "the cluster has %d replicas: to have fewer, also give may_lower", v.Replicas)
	case replicas > len(ready): // writes need a majority of the new number at once
		return nil, refuse(CodeTooFewNodes, "%d replicas need as many active nodes that are ready, and there are %d: add or start nodes first", replicas, len(ready))
	}
	changed, nodes := *v, slices.Clone(v.Nodes)
	changed.Replicas = replicas
	for i, node := range nodes {
		if replicas < v.Replicas && node.State == Active && !slices.Contains(ready, node.ID) {
			nodes[i] = node.OutOfService()
		}
	}
	change, err := changed.arrangement(nodes)
	if err != nil {
		return nil, err
	}
	change.Replicas = uint32(replicas)
	return change, nil
}
