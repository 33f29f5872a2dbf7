package pipeline

import (
	"context"
	"errors"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/ledger/scheduler"
	"ration/internal/query"
)

// Quote tells what a job would cost and when it would run. It reads no rows, and its days need not be loaded yet.
func (s *Service) Quote(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (apitypes.Quote, error) {
	p, err := s.planner.prepare(ctx, user, request)
	var unloaded *apitypes.Reason
	if err != nil {
		err = s.planner.confirmMissing(ctx, user, request, err)
		if unloaded = p.awaitedLoad(err); unloaded == nil {
			return apitypes.Quote{}, err
		}
	}
	request = p.asked
	end, err := s.Admission.Read(ctx)
	if err != nil {
		return apitypes.Quote{}, err
	}
	defer end()
	quote := apitypes.Quote{Cost: p.Cost, From: p.Days.First, To: p.Days.Last, Notes: p.Notes, Errors: columnErrors(p.Errors())}
	if p.Wide.Cost > 0 {
		quote.DailyCost = p.DailyCost
	}
	quote.ViewsDigest = digestOfViews(request.Views)
	if unloaded != nil {
		quote.Price, quote.Reason = s.Accounts.Price(p.dataset, p.claim(user), 0), unloaded
		s.describePrice(ctx, &quote, p, request)
		return quote, nil
	}
	match, err := s.shared.quoteShared(ctx, &quote, p, user, request)
	if err != nil {
		return quote, err
	}
	prospect, err := s.Ledger.Check(ctx, user, p.dataset, p.request(user, ""))
	if err != nil {
		return quote, err
	}
	quote, err = s.quoteBudget(ctx, quote, prospect, p, user, request)
	if quote.Reused {
		quote.NotFree = ""
	} else {
		quote.Offer = withFree(quote.Offer, s.freeOffer(ctx, p, match, prospect, request))
	}
	return quote, err
}

// awaitedLoad returns a refusal as a reason, if only a load stands between the job and its days. Its price is then known already. Otherwise it returns nil.
func (p prepared) awaitedLoad(refusal error) *apitypes.Reason {
	failure, ok := errors.AsType[*apitypes.Error](refusal)
	if !ok || failure.Code != scheduler.CodeDayNotLoaded || p.Plan == nil || p.dataset.Closed != 0 || p.dataset.IsRetired(p.Days.First) {
		return nil
	}
	return &apitypes.Reason{Code: failure.Code, Message: failure.Message}
}

// quoteBudget completes a quote with what the ledger says of its job.
func (s *Service) quoteBudget(
	ctx context.Context, quote apitypes.Quote, prospect client.Prospect, p prepared, user *catalog.User, request apitypes.JobRequest,
) (apitypes.Quote, error) {
	claim := p.claim(user)
	quote.Reused, quote.Available = prospect.Reusable || quote.FromSharedTables, prospect.Available
	quote.Price = s.Accounts.Price(p.dataset, claim, prospect.Share)
	s.describePrice(ctx, &quote, p, request)
	awaitsFree := s.shared.stock.AwaitsCells(p.dataset, p.Days, p.sharedQuestion(user, request))
	if prospect.Stored != nil && !quote.FromSharedTables {
		_, err := s.readAnswer(ctx, *prospect.Stored, time.Time{})
		if err != nil && !errors.Is(err, errNoAnswer) {
			return quote, err
		}
		quote.Reused, awaitsFree = err == nil, true
	}
	if prospect.Whole != nil && !quote.Reused {
		if err := s.quoteWholes(ctx, &quote, user, p, prospect.Whole); errors.Is(err, errNoAnswer) {
			awaitsFree = true
		} else if err != nil {
			return quote, err
		}
	}
	if !quote.Reused && request.ReuseOnly {
		quote.Reason = explain(client.Obstacle{Verdict: budget.NotFree()}, claim, 0, p.dataset.Settings)
		return quote, nil
	}
	if !quote.Reused && prospect.Verdict == nil && !s.Rows.ReachableByAny(p.dataset, p.Days) {
		quote.Reason = explain(client.Obstacle{NoData: true}, claim, request.PatienceOrDefault(), p.dataset.Settings)
		return quote, nil
	}
	if !quote.Reused && prospect.Verdict == nil && awaitsFree {
		quote.Reason = explain(client.Obstacle{Unchecked: true}, claim, request.PatienceOrDefault(), p.dataset.Settings)
		return quote, nil
	}
	if quote.Reused || prospect.Verdict == nil {
		quote.RunsNow, quote.WaitSeconds = true, new(0.0)
		quote.MoreLikeThis = int64(prospect.Open)
		if !quote.Reused {
			quote.MoreLikeThis = max(0, quote.MoreLikeThis-1)
		}
		return quote, nil
	}
	quote.Reason = explain(client.Obstacle{Verdict: prospect.Verdict}, claim, request.PatienceOrDefault(), p.dataset.Settings)
	quote.Offer = s.offer(ctx, user, p.dataset, claim, request)
	if quote.Reason.WaitSeconds > 0 {
		quote.WaitSeconds = &quote.Reason.WaitSeconds
	}
	return quote, nil
}

// DryRun answers a job from rows made up from the schema, at no cost.
func (s *Service) DryRun(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (Outcome, error) {
	p, err := s.planner.prepare(ctx, user, request)
	if missing, ok := errors.AsType[notInCatalog](err); ok && missing.plan != nil {
		err = nil // made-up rows need no loaded days
	}
	if err != nil {
		return Outcome{}, s.planner.confirmMissing(ctx, user, request, err)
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

func columnErrors(errors []query.ColumnError) []apitypes.ColumnError {
	shown := []apitypes.ColumnError{}
	for _, column := range errors {
		shown = append(shown, apitypes.ColumnError(column))
	}
	return shown
}
