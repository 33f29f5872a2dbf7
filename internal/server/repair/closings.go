package repair

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/health"
)

// closingPatience is how long no node may be heard to pay for lanes or delete a dataset before it is given up. It outlasts a few late reports.
const closingPatience = 3 * health.ReportTimeout

// EndAbandonedClosings opens each dataset whose payment for lanes or deletion was cut off, as by a crash, while this node leads the catalog.
func EndAbandonedClosings(ctx context.Context, survey *health.Survey, closings *catalog.Closings, logger *slog.Logger) {
	lastHeard, isClosed := time.Now(), func(d *catalog.Dataset) bool { return d.Closed != 0 }
	Repeat(ctx, ChoreInterval, func() {
		view := survey.Catalog.View()
		if !survey.LeadsCatalog() || !slices.ContainsFunc(view.Datasets(), isClosed) ||
			slices.ContainsFunc(survey.Gather(ctx, view), func(r health.Report) bool { return r.IsPaying }) {
			lastHeard = time.Now()
		}
		for _, dataset := range view.Datasets() {
			if isClosed(dataset) && time.Since(lastHeard) > closingPatience && closings.GiveUp(ctx, catalog.ClusterActor, dataset) == nil {
				logger.Warn("a payment for lanes or a deletion was cut off, so it changed nothing, and the dataset takes jobs again", "dataset", dataset.Schema.Name)
			}
		}
	})
}
