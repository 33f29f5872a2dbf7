package pipeline

import (
	"context"
	"errors"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
)

// offerTimeout keeps a slow shard from delaying a refusal that is decided.
const offerTimeout = 250 * time.Millisecond

// Quote tells what a job would cost and when it would run. It reads no rows.
func (s *Service) Quote(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (apitypes.Quote, error) {
	p, err := s.prepare(ctx, request)
	if err != nil {
		return apitypes.Quote{}, err
	}
	quote := apitypes.Quote{Cost: p.Cost, From: p.Days.First, To: p.Days.Last, Notes: p.Notes, Errors: []apitypes.ColumnError{}}
	for _, column := range p.Errors() {
		quote.Errors = append(quote.Errors, apitypes.ColumnError(column))
	}
	claim := p.claim(user)
	book, err := s.readBook(ctx, p.dataset, p.Days, user.ID, pb.Freshness_FRESHNESS_LOOSE, required)
	if err != nil {
		return quote, err
	}
	verdict := book.Check(claim)
	if verdict == nil {
		quote.RunsNow, quote.WaitSeconds = true, new(0.0)
		return quote, nil
	}
	quote.Reason, quote.Offer = explain(&pb.Obstacle{Verdict: verdict}, claim, request.PatienceOrDefault(), book.Settings()), s.offer(ctx, p.dataset, claim)
	if !verdict.Final() {
		quote.WaitSeconds = &quote.Reason.WaitSeconds
	}
	return quote, nil
}

// DryRun answers a job from rows made up from the schema, at no cost.
func (s *Service) DryRun(ctx context.Context, user *catalog.User, request apitypes.JobRequest) apitypes.Reply {
	p, err := s.prepare(ctx, request)
	if missing, ok := errors.AsType[notInCatalog](err); ok && missing.plan != nil {
		p.Plan, err = missing.plan, nil // made-up rows need no loaded days
	}
	if err != nil {
		return failure(err)
	}
	turn, err := s.admission.admit(ctx, user.ID, p.Plan)
	if err != nil {
		return failure(err)
	}
	defer turn.end()
	answer, err := p.Rehearse()
	if err != nil {
		return failure(refusal(err))
	}
	return apitypes.Reply{Status: http.StatusOK, Body: append(openAnswer("dry-run", p.Days, answer, 0, 0), '}')}
}

// offer returns what would run now in place of a claim, as far as the shards
// that answer promptly can tell, or nil.
func (s *Service) offer(ctx context.Context, dataset *catalog.Dataset, claim budget.Claim) *apitypes.Offer {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	book, _ := s.readBook(ctx, dataset, loadedDays(dataset), uint32(claim.Analyst), pb.Freshness_FRESHNESS_LOOSE, optional)
	cost, days := scheduler.Offer(book, claim)
	if days.Len() > 0 {
		return &apitypes.Offer{Rho: cost, From: &days.First, To: &days.Last}
	}
	if cost > 0 {
		return &apitypes.Offer{Rho: cost}
	}
	return nil
}

// offerIfIdle is offer, unless the node is refusing jobs faster than it can
// read every shard for them.
func (s *Service) offerIfIdle(ctx context.Context, dataset *catalog.Dataset, claim budget.Claim) *apitypes.Offer {
	select {
	case s.offers <- struct{}{}:
		time.AfterFunc(offerTimeout, func() { <-s.offers })
		return s.offer(ctx, dataset, claim)
	default:
		return nil
	}
}

// loadedDays returns the range from a dataset's first loaded day to its last.
func loadedDays(dataset *catalog.Dataset) day.Range {
	spans := dataset.Spans()
	if len(spans) == 0 {
		return day.Range{First: 1}
	}
	return day.Range{First: spans[0].Days.First, Last: dataset.Newest}
}

// readBook joins the shards' balances for days, with one analyst's spend. After
// an error the book has the days of the shards that answered.
func (s *Service) readBook(ctx context.Context, dataset *catalog.Dataset, days day.Range, analyst uint32, freshness pb.Freshness, patience patience) (*budget.Book, error) {
	read := readOf(dataset, days, freshness)
	read.Analysts = []uint32{analyst}
	replies, err := s.ledger.callEach(ctx, ledger.ShardsOf(days, s.shards), patience, readRequest(read))
	return assemble(replies), err
}
