package account

import (
	"context"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/scheduler"
)

// OfferTimeout keeps a slow shard from delaying a refusal that is decided.
const OfferTimeout = 250 * time.Millisecond

// Offer returns what would run now in place of a user's claim, as far as the
// shards that answer promptly can tell, or nil.
func (s *Service) Offer(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim, canRead func(day.Day) bool) *apitypes.Offer {
	ctx, cancel := context.WithTimeout(ctx, OfferTimeout)
	defer cancel()
	book := s.Glance(ctx, user, dataset, budget.Outlines(claim))
	book.UnlockForArrival(book.Span()) // whichever days the job that takes the offer has
	project := s.catalog.View().ProjectByID(claim.Project)
	cost, days := scheduler.Offer(book, claim, func(of day.Day) bool { return canRead(of) && (project == nil || project.Reserve.Days.Contains(of)) })
	if days.Len() > 0 {
		return &apitypes.Offer{Rho: cost, From: &days.First, To: &days.Last}
	}
	if cost > 0 {
		return &apitypes.Offer{Rho: cost}
	}
	return nil
}
