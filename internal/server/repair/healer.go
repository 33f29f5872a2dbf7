package repair

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
)

// A Healer moves the work of dead nodes to the others.
type Healer struct {
	*health.Survey
	ReplaceAfter time.Duration
	Logger       *slog.Logger
}

// Run takes nodes out of service that stay silent, and puts them
// back when they return. It acts only while this node leads the catalog, and a
// new leader starts its count afresh, which errs on the side of moving nothing.
func (h *Healer) Run(ctx context.Context) {
	lastHeard := map[transport.NodeID]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(h.ReplaceAfter/5, 10*time.Second)):
		}
		if !h.LeadsCatalog() {
			clear(lastHeard)
			continue
		}
		silence := map[transport.NodeID]time.Duration{}
		asked := h.Catalog.View()
		reports := h.Gather(ctx, asked)
		h.recordRelease(ctx, asked, reports)
		for i, report := range reports {
			id := transport.NodeID(i + 1)
			// A node whose disk has failed answers, and is of no more use than one that doesn't.
			if _, seen := lastHeard[id]; !seen || report.IsReady() {
				lastHeard[id] = time.Now()
			}
			if !report.IsReady() {
				silence[id] = time.Since(lastHeard[id])
			}
		}
		view := h.Catalog.View()
		judge := func(nodes []catalog.Node) ([]catalog.Node, error) {
			if len(nodes) != len(reports) { // nothing is known of a node that is newer than the survey
				return nodes, nil
			}
			return judgeSilence(nodes, silence, h.ReplaceAfter, h.Catalog.View().Replicas), nil
		}
		if judged, _ := judge(slices.Clone(view.Nodes)); !slices.Equal(judged, view.Nodes) {
			view, err := h.Catalog.Arrange(ctx, catalog.ClusterActor, judge)
			if err != nil {
				h.Logger.Warn("cannot record which nodes are lost", "error", err)
				continue
			}
			h.Logger.Warn("the set of lost nodes changed", "lost", view.NodesIn(catalog.Lost), "standing_in", slices.DeleteFunc(slices.Clone(view.Nodes), func(n catalog.Node) bool { return !n.StandsIn() }))
		}
	}
}

// recordRelease notes in the catalog that the last node has been upgraded.
func (h *Healer) recordRelease(ctx context.Context, view *catalog.View, reports []health.Report) {
	if oldest := oldestRelease(view, reports); oldest > view.Release {
		if err := h.Catalog.RaiseRelease(ctx, catalog.ClusterActor, view, oldest); err != nil {
			h.Logger.Warn("cannot record that every node has been upgraded", "error", err)
		}
	}
}

// oldestRelease is 0 if a node did not answer, as it may come back with any release.
func oldestRelease(view *catalog.View, reports []health.Report) catalog.Release {
	oldest := catalog.ThisRelease
	for id := range view.Peers() {
		oldest = min(oldest, catalog.Release(reports[id-1].Node.Release))
	}
	return oldest
}
