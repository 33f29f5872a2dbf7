package node

import (
	"context"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/repair"
)

// A node that restarts with rows reads them all to build its slabs, and any job that it touches meanwhile waits for its
// disk and its cores. In a large cluster every job touches a node of a zone that has returned. So it counts as slow
// from its first word until its first builds have ended, and other nodes do what they can in its place.
const (
	warmingInterval = 100 * time.Millisecond
	// Its first build begins within firstBuildWithin of its start. It is not spared for longer than longestWarming.
	firstBuildWithin, longestWarming = 10 * time.Second, 3 * time.Minute
)

// warmUp ends the warming in which each node starts.
func (n *node) warmUp(ctx context.Context) {
	defer n.transport.SetWarming(false)
	hasSlabs := func(dataset *catalog.Dataset) bool {
		return dataset.HasDays() && !dataset.IsDeleted() && dataset.Lanes() != nil
	}
	if !slices.ContainsFunc(n.catalog.View().Datasets(), hasSlabs) {
		return
	}
	ctx, end := context.WithTimeout(ctx, longestWarming)
	defer end()
	began := time.Now()
	repair.Repeat(ctx, warmingInterval, func() {
		if slabs := n.segments.Status().Slabs; slabs.Building == 0 && (slabs.Builds > 0 || time.Since(began) > firstBuildWithin) {
			end()
		}
	})
}
