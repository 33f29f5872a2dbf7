package pipeline

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/sharedtable/stock"
)

// freeOffer returns the most accurate request, in the unit of the given one, that would be free: from a match
// of shared tables, which may be nil, or from an earlier answer. It returns nil if there is none.
func (s *Service) freeOffer(ctx context.Context, p prepared, m *stock.Match, earlier client.Prospect, request apitypes.JobRequest) *apitypes.FreeOffer {
	if m == nil && earlier.Coarser == nil && earlier.CoarserWholes == nil {
		return nil
	}
	isShared := func(plan *query.Plan) bool { return m != nil && m.SufficesFor(plan) }
	isFree := func(plan *query.Plan) bool {
		wholes := free.AsAccurateWholes(plan, p.dataset.FirstDeclared)
		return isShared(plan) || len(plan.Searches) > 0 && anyWithin(earlier.Coarser, plan.Searches[0].Limits) || anyWithin(earlier.CoarserWholes, wholes.Limits)
	}
	if isFree(p.Plan) { // yet it was not, so that answer cannot be read
		earlier.Coarser, earlier.CoarserWholes = nil, nil
	}
	field, direction, shortfall := &request.Error, largerIsCheaper, 1.0
	if m != nil {
		shortfall = m.Shortfall()
	}
	if request.Epsilon != "" {
		field, direction = &request.Epsilon, smallerIsCheaper
	} else if request.Rho != "" {
		field, direction, shortfall = &request.Rho, smallerIsCheaper, shortfall*shortfall
	}
	*field = nearestAffordable(*field, direction, shortfall, func(amount json.Number) bool {
		*field = amount
		plan, err := s.planner.planOn(ctx, p.dataset, request)
		return err == nil && !isFree(plan)
	})
	plan, err := s.planner.planOn(ctx, p.dataset, request)
	if err != nil || !isFree(plan) {
		return nil
	}
	errors := plan.Errors()
	if isShared(plan) {
		errors = m.Errors()
	}
	return &apitypes.FreeOffer{Error: request.Error, Epsilon: request.Epsilon, Rho: request.Rho, Errors: columnErrors(errors)}
}

func anyWithin(answers []privacy.Scales, limits privacy.Scales) bool {
	return slices.ContainsFunc(answers, func(scales privacy.Scales) bool { return scales.Within(limits) })
}

// withFree joins an offer and a free one, either of which may be nil.
func withFree(offer *apitypes.Offer, free *apitypes.FreeOffer) *apitypes.Offer {
	if free != nil {
		offer = cmp.Or(offer, &apitypes.Offer{})
		offer.Free = free
	}
	return offer
}
