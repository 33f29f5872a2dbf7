package pipeline

import (
	"context"
	"errors"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/account"
)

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
	verdict, err := s.Accounts.Check(ctx, user, p.dataset, claim)
	if err != nil {
		return quote, err
	}
	if verdict == nil {
		quote.RunsNow, quote.WaitSeconds = true, new(0.0)
		return quote, nil
	}
	quote.Reason = explain(&pb.Obstacle{Verdict: verdict}, claim, request.PatienceOrDefault(), p.dataset.Settings)
	quote.Offer = s.Accounts.Offer(ctx, user, p.dataset, claim)
	if quote.Reason.WaitSeconds > 0 {
		quote.WaitSeconds = &quote.Reason.WaitSeconds
	}
	return quote, nil
}

// DryRun answers a job from rows made up from the schema, at no cost.
func (s *Service) DryRun(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (Outcome, error) {
	p, err := s.prepare(ctx, request)
	if missing, ok := errors.AsType[notInCatalog](err); ok && missing.plan != nil {
		p.Plan, err = missing.plan, nil // made-up rows need no loaded days
	}
	if err != nil {
		return Outcome{}, err
	}
	turn, err := s.admission.admit(ctx, user.ID, p.Plan)
	if err != nil {
		return Outcome{}, err
	}
	defer turn.end()
	rehearsed, err := p.Rehearse()
	if err != nil {
		return Outcome{}, refusal(err)
	}
	job := apitypes.Job{ID: "dry-run", State: apitypes.Answered, From: &p.Days.First, To: &p.Days.Last}
	return Outcome{Job: job, Answer: rehearsed}, nil
}

// offerIfIdle makes an offer, unless the node is refusing jobs faster than it can
// read every shard for them.
func (s *Service) offerIfIdle(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim) *apitypes.Offer {
	select {
	case s.offers <- struct{}{}:
		time.AfterFunc(account.OfferTimeout, func() { <-s.offers })
		return s.Accounts.Offer(ctx, user, dataset, claim)
	default:
		return nil
	}
}
