package pipeline

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/server/account"
	"ration/internal/sharedtable/stock"
)

// offer returns what would run now in place of a request, or nil. The ledger goes by the claim alone, so
// each part is planned: the query may rule out other days, cost more on them, or have a least price.
func (s *Service) offer(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim, request apitypes.JobRequest) *apitypes.Offer {
	asked, err := s.planner.planOn(ctx, dataset, request)
	if err != nil {
		return nil
	}
	offer := cmp.Or(s.Accounts.Offer(ctx, user, dataset, claim, readableDays(dataset, asked)), &apitypes.Offer{})
	if claim.IsWide() {
		offer.Daily = s.dailyOffer(ctx, user, dataset.ID, request)
	}
	if offer.Rho > 0 {
		s.offerLessAccuracy(ctx, dataset, offer, claim, request, asked.DailyCost)
	}
	if offer.From != nil {
		request.From, request.To = *offer.From, *offer.To
		offer.From, offer.To = nil, nil
		if plan := s.planWithin(ctx, dataset, request, claim); plan != nil && checkLoaded(dataset, plan, nil) == nil { // its WHERE may narrow the days
			offer.From, offer.To = new(plan.Days.First), new(plan.Days.Last)
		}
	}
	if offer.Rho == 0 && offer.From == nil && offer.Daily == 0 {
		return nil
	}
	return offer
}

// readableDays tells on which days all the tables of events that a plan reads are loaded.
func readableDays(dataset *catalog.Dataset, plan *query.Plan) func(day.Day) bool {
	reads := plan.Reads()
	return func(of day.Day) bool {
		return !dataset.IsRetired(of) && !slices.ContainsFunc(reads, func(read query.TableDays) bool {
			return dataset.Schema.Tables[read.Table].HasEvents() && dataset.MissingDay(read.Table, day.Range{First: of, Last: of}) != nil
		})
	}
}

// planWithin returns a request's plan if it costs no more than a claim that fits, in all, on the base and on the days around. Otherwise it returns nil.
func (s *Service) planWithin(ctx context.Context, dataset *catalog.Dataset, request apitypes.JobRequest, fits budget.Claim) *query.Plan {
	plan, err := s.planner.planOn(ctx, dataset, request)
	if err != nil || isDearer(plan, fits) || plan.Cost-plan.Sliced().Cost > fits.Cost-fits.Sliced.Cost || plan.Wide.Cost > fits.Wide.Cost {
		return nil
	}
	return plan
}

func isDearer(plan *query.Plan, fits budget.Claim) bool {
	return plan.Cost > fits.Cost || fits.IsWide() && plan.Wide.Cost > fits.Wide.Cost
}

// dailyOffer returns the cost at which a request with a wide charge would run now at the daily price, or else 0.
func (s *Service) dailyOffer(ctx context.Context, user *catalog.User, dataset uint32, request apitypes.JobRequest) privacy.Rho {
	ctx, cancel := context.WithTimeout(ctx, account.OfferTimeout)
	defer cancel()
	request.Daily = true
	daily, err := s.planner.prepareOn(ctx, dataset, request)
	if err != nil {
		return 0
	}
	if prospect, err := s.Ledger.Check(ctx, user, daily.dataset, daily.request(user, "")); err != nil || prospect.Verdict != nil {
		return 0
	}
	return daily.Cost
}

// offerLessAccuracy puts an offer's Rho in the unit of the request too. It withdraws a Rho that the query cannot run for.
func (s *Service) offerLessAccuracy(
	ctx context.Context, dataset *catalog.Dataset, offer *apitypes.Offer, claim budget.Claim, request apitypes.JobRequest, dailyCost privacy.Rho,
) {
	fits := claim.Cheaper(offer.Rho)
	timesTooDear := float64(claim.Cost) / float64(fits.Cost)
	// convert tries amounts in a field of a request.
	convert := func(request *apitypes.JobRequest, field *json.Number, direction int, timesTooDear float64) json.Number {
		if *field == "" {
			return ""
		}
		*field = nearestAffordable(*field, direction, timesTooDear, func(amount json.Number) bool {
			*field = amount
			plan, err := s.planner.planOn(ctx, dataset, *request)
			return err == nil && isDearer(plan, fits)
		})
		if s.planWithin(ctx, dataset, *request, fits) == nil {
			return ""
		}
		return *field
	}
	inRho := request
	inRho.Rho, inRho.Epsilon, inRho.Error, inRho.MinGroupSize = json.Number(offer.Rho.String()), "", "", 0
	if claim.IsWide() { // the ledger has offered a charge, and a rho buys the noise of a daily price
		inRho.Rho = json.Number(dailyCost.String())
		offer.Rho, _ = privacy.ParseRho(string(convert(&inRho, &inRho.Rho, smallerIsCheaper, timesTooDear*timesTooDear)))
	}
	if s.planWithin(ctx, dataset, inRho, fits) == nil {
		offer.Rho = 0
		return
	}
	offer.Error = convert(&request, &request.Error, largerIsCheaper, timesTooDear)
	offer.Epsilon = convert(&request, &request.Epsilon, smallerIsCheaper, timesTooDear)
}

// offerIfIdle makes an offer, unless reading every shard for it would have to wait.
func (s *Service) offerIfIdle(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, job *client.Request) *apitypes.Offer {
	turn := s.Admission.TryRead(ctx)
	if turn == nil {
		return nil
	}
	defer turn.Release()
	request := askedOf(job)
	offer := s.offer(ctx, user, dataset, job.Claim, request)
	request.Reuse = &job.Reuse
	p, err := s.planner.prepareOn(ctx, dataset.ID, request)
	if err != nil || !job.Reuse {
		return offer
	}
	var prospect client.Prospect
	if dataset.Settings.GetReuse() != budget.Reuse_REUSE_OFF {
		prospect, _ = s.Ledger.Check(ctx, user, p.dataset, p.request(user, "")) // empty after an error
	}
	var m *stock.Match
	if p.Work.AnswerBytes <= mostDerivedBytes { // to try a larger answer it would wait for memory while its job holds some
		m = s.shared.match(ctx, p, p.sharedQuestion(user, request))
	}
	if m != nil && m.Suffices() { // yet the job was not free
		m = nil
	}
	return withFree(offer, s.freeOffer(ctx, p, m, prospect, request))
}
