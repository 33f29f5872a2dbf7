package account

import (
	"context"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
	"ration/internal/server/shardrpc"
)

// OfferTimeout keeps a slow shard from delaying a refusal that is decided.
const OfferTimeout = 250 * time.Millisecond

// Check returns nil if a user's claim would run now, and otherwise says why not.
func (s *Service) Check(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim) (*budget.Verdict, error) {
	book, inDoubt, err := s.readBook(ctx, user, dataset, claim.Days, pb.Freshness_FRESHNESS_LOOSE, shardrpc.Required)
	if err != nil {
		return nil, err
	}
	verdict := book.Check(claim)
	ledger.NoteDoubt(verdict, dataset.ID, inDoubt)
	return verdict, nil
}

// Offer returns what would run now in place of a user's claim, as far as the
// shards that answer promptly can tell, or nil.
func (s *Service) Offer(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim) *apitypes.Offer {
	ctx, cancel := context.WithTimeout(ctx, OfferTimeout)
	defer cancel()
	book, _, _ := s.readBook(ctx, user, dataset, loadedDays(dataset), pb.Freshness_FRESHNESS_LOOSE, shardrpc.Optional)
	cost, days := scheduler.Offer(book, claim)
	if days.Len() > 0 {
		return &apitypes.Offer{Rho: cost, From: &days.First, To: &days.Last}
	}
	if cost > 0 {
		return &apitypes.Offer{Rho: cost}
	}
	return nil
}

// loadedDays returns the range from a dataset's first loaded day to its last.
func loadedDays(dataset *catalog.Dataset) day.Range {
	spans := dataset.Spans()
	if len(spans) == 0 {
		return day.Range{First: 1}
	}
	return day.Range{First: spans[0].Days.First, Last: dataset.Newest}
}

// readBook joins the shards' balances for days, with one user's spend. After an
// error the book has the days of the shards that answered.
func (s *Service) readBook(
	ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range, freshness pb.Freshness, patience shardrpc.Patience,
) (book *budget.Book, inDoubt []*pb.Hold, err error) {
	read := readOf(dataset, days, freshness)
	read.Analysts = []uint32{user.ID}
	request := readRequest(read)
	request.Bearer = shardrpc.BearerOf(user)
	replies, err := s.shards.CallEach(ctx, ledger.ShardsOf(days, s.shards.Count()), patience, request)
	for _, reply := range replies {
		inDoubt = append(inDoubt, reply.GetHolds()...)
	}
	return assemble(replies), inDoubt, err
}
