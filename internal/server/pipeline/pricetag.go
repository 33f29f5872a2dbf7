package pipeline

import (
	"context"
	"fmt"
	"math"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
)

// Price describes the cost that one of a user's jobs asked for. It is no part of the job's own
// reply, because that must be the same on every retry, and a share changes as analysts come and go.
func (s *Service) Price(ctx context.Context, user *catalog.User, id string) (apitypes.Price, error) {
	stored, err := s.ownJob(ctx, user, id, s.Ledger.Find)
	if err != nil {
		return apitypes.Price{}, err
	}
	if stored.Unsent {
		return apitypes.Price{}, client.ErrUnknownJob
	}
	dataset, err := s.planner.datasetOf(ctx, &stored.Request)
	if err != nil {
		return apitypes.Price{}, err
	}
	return s.PriceOf(ctx, user, Outcome{dataset: dataset, claim: stored.Claim}), nil
}

// PriceOf is Price for a job that the caller has just been told of.
func (s *Service) PriceOf(ctx context.Context, user *catalog.User, job Outcome) apitypes.Price {
	// Jobs that take under a millionth of a cap can be many enough for a read each to load the ledger.
	const negligible, patience = 1_000_000, time.Second
	var share privacy.Rho
	if job.claim.Cost > job.dataset.Schema.DayCap()/negligible {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		share, _ = s.Ledger.Share(ctx, user, job.dataset, job.claim) // no answer is held back for this
	}
	return s.Accounts.Price(job.dataset, job.claim, share)
}

// describePrice adds to a quote what helps a person to judge its cost.
func (s *Service) describePrice(ctx context.Context, quote *apitypes.Quote, p prepared, request apitypes.JobRequest) {
	if limitsOf(request) != (query.Limits{}) {
		s.describeSaving(ctx, quote, p, request)
		return
	}
	column := p.ColumnOfOneValue()
	if quote.Hint = p.Expectation(); column == nil || quote.Hint != "" {
		return
	}
	_ = s.Admission.Plan(ctx, func(planning *admission.Planning) error { // a quote is of use without its hint
		statement, err := parse(request, planning)
		if err == nil && p.CostsTheSameGroupedBy(column.Name, asNewJob(statement, p.dataset, request), p.dataset.Schema, askOf(request)) {
			quote.Hint = fmt.Sprintf("All %d values of %s would cost about the same as this one, at the same accuracy: use GROUP BY %[2]s in place of the condition on it.",
				column.Size(), column.Name)
		}
		return err
	})
}

// describeSaving compares a job that lowers its limits with the same job without them.
func (s *Service) describeSaving(ctx context.Context, quote *apitypes.Quote, limited prepared, request apitypes.JobRequest) {
	request.MaxRowsPerDay, request.MaxDays, request.MaxGroups = 0, 0, 0
	if whole, err := s.planner.planOn(ctx, limited.dataset, request); err == nil {
		// The same accuracy costs in inverse proportion to the noise's variance.
		saving := float64(whole.Cost) * whole.Noises[0].Variance() / (float64(limited.Cost) * limited.Noises[0].Variance())
		if saving < math.Inf(1) { // noise can be so narrow that its variance is 0
			quote.Saving = math.Round(10*saving) / 10
			quote.Hint = fmt.Sprintf("Without this job's own limits on a patient, the same accuracy would cost %g times as much.", quote.Saving)
		}
	}
}
