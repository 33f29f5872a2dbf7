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
	needs := func(other apitypes.JobRequest, days day.Range, most privacy.Rho) bool {
		plan, _, err := s.plan(ctx, s.Catalog.View(), other)
		return err == nil && plan.Days == days && plan.Cost <= most
	}
	cheaper := apitypes.JobRequest{SQL: request.SQL, From: request.From, To: request.To, Rho: json.Number(offer.Rho.String())}
	if offer.Rho > 0 && !needs(cheaper, claim.Days, offer.Rho) {
		offer.Rho = 0
	}
	if offer.From != nil {
		if request.From, request.To = *offer.From, *offer.To; !needs(request, request.Days(), claim.Cost) {
			offer.From, offer.To = nil, nil
		}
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
