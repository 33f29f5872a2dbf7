package pipeline

import (
	"context"
	"encoding/json"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
)

// offer returns what would run now in place of a request, or nil. The ledger goes by the claim alone, so
// each part is planned: the query may rule out other days, cost more on them, or have a least price.
func (s *Service) offer(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim, request apitypes.JobRequest) *apitypes.Offer {
	offer := s.Accounts.Offer(ctx, user, dataset, claim)
	if offer == nil {
		return nil
	}
	// paying returns the days that would pay for another request, which WHERE may narrow, if it costs no more than most.
	paying := func(other apitypes.JobRequest, most privacy.Rho) (first, last *day.Day) {
		plan, _, err := s.plan(ctx, s.Catalog.View(), other)
		if err != nil || plan.Cost > most {
			return nil, nil
		}
		return new(plan.Days.First), new(plan.Days.Last)
	}
	if offer.Rho > 0 {
		cheaper := apitypes.JobRequest{SQL: request.SQL, From: request.From, To: request.To, Rho: json.Number(offer.Rho.String())}
		if first, _ := paying(cheaper, offer.Rho); first == nil {
			offer.Rho = 0
		}
	}
	if offer.From != nil {
		request.From, request.To = *offer.From, *offer.To
		offer.From, offer.To = paying(request, claim.Cost)
	}
	if offer.Rho == 0 && offer.From == nil {
		return nil
	}
	return offer
}

// offerIfIdle makes an offer, unless reading every shard for it would have to wait.
func (s *Service) offerIfIdle(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, job *client.Request) *apitypes.Offer {
	turn := s.Admission.TryRead(ctx)
	if turn == nil {
		return nil
	}
	defer turn.Release()
	var request apitypes.JobRequest
	_ = json.Unmarshal(job.Text, &request) // identityOf wrote it
	return s.offer(ctx, user, dataset, job.Claim, request)
}
