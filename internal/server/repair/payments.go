package repair

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/health"
)

// paymentPatience is how long no node may be heard to make a payment for lanes before it is given up. It outlasts a few late reports.
const paymentPatience = 3 * health.ReportTimeout

// EndAbandonedPayments opens each dataset whose payment for lanes was cut off, as by a crash, while this node leads the catalog.
func EndAbandonedPayments(ctx context.Context, survey *health.Survey, payments *catalog.Payments, logger *slog.Logger) {
	lastHeard := time.Now()
	Repeat(ctx, ChoreInterval, func() {
		view := survey.Catalog.View()
		if !survey.LeadsCatalog() || !slices.ContainsFunc(view.Datasets(), (*catalog.Dataset).IsClosedToPay) ||
			slices.ContainsFunc(survey.Gather(ctx, view), func(r health.Report) bool { return r.IsPaying }) {
			lastHeard = time.Now()
		}
		for _, dataset := range view.Datasets() {
			if dataset.IsClosedToPay() && time.Since(lastHeard) > paymentPatience && payments.GiveUp(ctx, catalog.ClusterActor, dataset) == nil {
				logger.Warn("a payment for lanes was cut off, so nothing was paid, and the dataset takes jobs again", "dataset", dataset.Schema.Name)
			}
		}
	})
}
