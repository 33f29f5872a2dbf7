package node

import (
	"context"
	"slices"
	"time"

	"ration/internal/catalog"
)

// paymentPatience is how long no node may be heard to make a payment for lanes before it is given up. It outlasts a few late reports.
const paymentPatience = 3 * reportTimeout

// endAbandonedPayments opens each dataset whose payment for lanes was cut off, as by a crash, while this node leads the catalog.
func (n *node) endAbandonedPayments(ctx context.Context) {
	lastHeard := time.Now()
	repeat(ctx, choreInterval, func() {
		view := n.catalog.View()
		if n.host.Leader(catalog.Group) != n.transport.Self() || !slices.ContainsFunc(view.Datasets(), (*catalog.Dataset).IsClosedToPay) ||
			slices.ContainsFunc(n.gather(ctx, view), func(r report) bool { return r.IsPaying }) {
			lastHeard = time.Now()
		}
		for _, dataset := range view.Datasets() {
			if dataset.IsClosedToPay() && time.Since(lastHeard) > paymentPatience && n.payments.GiveUp(ctx, catalog.ClusterActor, dataset) == nil {
				n.logger.Warn("a payment for lanes was cut off, so nothing was paid, and the dataset takes jobs again", "dataset", dataset.Schema.Name)
			}
		}
	})
}
