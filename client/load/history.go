package load

import (
	"context"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
)

// limitDays applies days_per_year. It needs every day that the file's patients were ever kept
// on, as of the ticket, which can be committed only if no other load has come since.
func (l *loader) limitDays(ctx context.Context, ticket apitypes.LoadTicket) error {
	protectsPatient := ticket.Schema.Unit.ProtectsPatient()
	if !protectsPatient && !l.options.DryRun {
		return nil
	}
	history, err := l.rows.NewHistory(ctx)
	if err != nil {
		return err
	}
	defer history.Close()
	if protectsPatient {
		if err := l.fetchKept(ctx, ticket, history); err != nil {
			return err
		}
	}
	begins := l.days.First
	if len(ticket.Loaded) > 0 {
		begins = min(begins, ticket.Loaded[0].From)
	}
	return history.Limit(ctx, begins, l.options.DryRun)
}

func (l *loader) fetchKept(ctx context.Context, ticket apitypes.LoadTicket, history *ingest.History) error {
	filter, err := l.rows.Filter(apitypes.MaxFilterPatients)
	if err != nil {
		return err
	}
	// A filter makes each request large, and each day of its reply small.
	step := day.Day(apitypes.MaxKeptDays)
	if filter == nil {
		step = apitypes.MaxUnfilteredKeptDays
	}
	requests, running := errgroup.WithContext(ctx)
	requests.SetLimit(parallelRequests())
	for _, span := range ticket.Loaded {
		for first := span.From; first <= span.To; first += step {
			requests.Go(func() error {
				request := apitypes.KeptRequest{From: first, To: min(first+step-1, span.To), Filter: filter}
				kept, err := l.cluster.KeptPatients(running, l.dataset, ticket.ID, request)
				for i := 0; i < len(kept.Days) && err == nil; i++ {
					err = history.AddRecord(first+day.Day(i), column.ListedPatients(kept.Days[i]), column.ListedPatients(kept.Doubted[i]))
				}
				for i := 0; i < len(kept.Lost) && err == nil; i++ {
					err = history.AddLost(kept.Lost[i], l.options.Restore)
				}
				return err
			})
		}
	}
	return requests.Wait()
}
