package pipeline

import (
	"context"
	"errors"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

// Quote tells what a job would cost and when it would run. It reads no rows.
func (s *Service) Quote(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (apitypes.Quote, error) {
	p, err := s.prepare(ctx, request)
	if err != nil {
		return apitypes.Quote{}, err
	}
	end, err := s.Admission.Read(ctx)
	if err != nil {
		return apitypes.Quote{}, err
	}
	defer end()
	quote := apitypes.Quote{Cost: p.Cost, From: p.Days.First, To: p.Days.Last, Notes: p.Notes, Errors: columnErrors(p.Errors())}
	match := s.matchTables(ctx, p, request)
	if match != nil && match.Suffices() {
		quote.RunsNow, quote.WaitSeconds, quote.Reused, quote.FromTables = true, new(0.0), true, true
		quote.Errors = columnErrors(match.Errors())
		return quote, nil
	}
	claim := p.claim(user)
	prospect, err := s.Ledger.Check(ctx, user, p.dataset, p.request(user, "", request))
	if err != nil {
		return quote, err
	}
	quote.Reused = prospect.Reusable != nil && s.lastsForReuse(prospect.Reusable.ChargedMillis)
	if request.EarlierLoad != 0 && !quote.Reused {
		quote.Reason = noEarlierAnswer()
		return quote, nil
	}
	if quote.Reused || prospect.Verdict == nil {
		quote.RunsNow, quote.WaitSeconds = true, new(0.0)
		quote.MoreLikeThis = int64(prospect.Open / p.Cost)
		if !quote.Reused {
			quote.MoreLikeThis, quote.Offer = max(0, quote.MoreLikeThis-1), withFree(nil, match.offer(p, request))
		}
		return quote, nil
	}
	quote.Reason = explain(client.Obstacle{Verdict: prospect.Verdict}, claim, request.PatienceOrDefault(), p.dataset.Settings)
	quote.Offer = withFree(s.Accounts.Offer(ctx, user, p.dataset, claim), match.offer(p, request))
	quote.Offer = withEarlier(quote.Offer, s.earlier(ctx, user, p, request))
	if quote.Reason.WaitSeconds > 0 {
		quote.WaitSeconds = &quote.Reason.WaitSeconds
	}
	return quote, nil
}

// DryRun answers a job from rows made up from the schema, at no cost.
func (s *Service) DryRun(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (Outcome, error) {
	p, err := s.prepare(ctx, request)
	if missing, ok := errors.AsType[notInCatalog](err); ok && missing.plan != nil {
		err = nil // made-up rows need no loaded days
	}
	if err != nil {
		return Outcome{}, err
	}
	if err := s.Admission.Reserve(ctx, p.RehearsalBytes()); err != nil {
		return Outcome{}, err
	}
	var rehearsed []byte
	if ended := s.Admission.Cores.Compute(ctx, query.RehearsalTime, func() { rehearsed, err = p.Rehearse() }); ended != nil {
		return Outcome{}, ended
	}
	if err != nil {
		return Outcome{}, refusal(err)
	}
	job := apitypes.Job{ID: "dry-run", State: apitypes.Answered, From: &p.Days.First, To: &p.Days.Last}
	return Outcome{Job: job, Answer: rehearsed}, nil
}

// offerIfIdle makes an offer, unless reading every shard for it would have to wait.
func (s *Service) offerIfIdle(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim) *apitypes.Offer {
	turn := s.Admission.TryRead(ctx)
	if turn == nil {
		return nil
	}
	defer turn.Release()
	return s.Accounts.Offer(ctx, user, dataset, claim)
}
