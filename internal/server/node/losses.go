package node

import (
	"context"
	"time"

	"ration/internal/catalog"
)

const lossReportInterval = 250 * time.Millisecond

// reportLosses puts in the catalog what this node has found to be lost for good, so that
// the cluster is not healthy until a steward has seen it, whichever nodes restart. It also
// finishes a removal that has left the removed node with the receipt key.
func (n *node) reportLosses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(lossReportInterval):
		}
		if lost := n.lostAnswer.Load(); lost != 0 && (!n.isNewLoss(lost) || n.catalog.ReportLoss(ctx, catalog.LostAnswers) == nil) {
			n.lostAnswer.CompareAndSwap(lost, 0)
		}
		if n.host.Leader(catalog.Group) == n.transport.Self() {
			_ = n.catalog.RetireExposedKey(ctx) // the next turn tries again
		}
	}
}
