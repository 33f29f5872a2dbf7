package pipeline

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/syntax"
)

// A PostgreSQL client cannot name its jobs, so a request has a series of IDs, numbered from 0, that
// follow from the request alone. A job is obsolete once it has ended uncharged, or its days have been
// loaded again since its charge. A request runs under the first ID whose job is not obsolete.
//
// An obsolete job stays so, and no node uses an ID before it has seen that the previous one is
// obsolete. So a series has one live job at most, and pays once at most for each version of the data.

// SubmitUnnamed is Submit for a request without an ID. It does not wait for budget.
func (s *Service) SubmitUnnamed(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (Outcome, error) {
	for number := 0; ; {
		stored, err := s.submitCaughtUp(ctx, user, idInSeries(request, number), request)
		if err == nil && !stored.Created && stored.Draw != nil {
			err = s.Accounts.ConfirmDays(ctx, user, stored.Claim.Days) // or a node that missed a load would give an old answer
		}
		if err != nil {
			return Outcome{}, known(err)
		}
		if stored.Created || !s.isObsolete(stored.Job) {
			outcome, err := s.outcomeBy(ctx, user, stored, time.Now())
			outcome.Repeated = !stored.Created && stored.State != client.Waiting
			return outcome, err
		}
		if number, err = s.firstLive(ctx, user, request, number); err != nil {
			return Outcome{}, err
		}
	}
}

// HasUnnamed reports whether SubmitUnnamed would repeat a job, and so pay nothing more.
func (s *Service) HasUnnamed(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (bool, error) {
	stored, err := s.findInSeries(ctx, user, request, 0)
	if stored != nil && s.isObsolete(stored) {
		var number int
		if number, err = s.firstLive(ctx, user, request, 0); err == nil {
			stored, err = s.findInSeries(ctx, user, request, number)
		}
	}
	return stored != nil, err
}

func idInSeries(request apitypes.JobRequest, number int) string {
	hash := sha256.Sum256(identityOf(request))
	return apitypes.BindID(fmt.Sprintf("pg-%x-%d", hash[:10], number), request)
}

// findInSeries returns nil if the ID is unused.
func (s *Service) findInSeries(ctx context.Context, user *catalog.User, request apitypes.JobRequest, number int) (*client.Job, error) {
	stored, err := s.inTurn(ctx, user, idInSeries(request, number), s.Ledger.Find)
	if errors.Is(err, client.ErrUnknownJob) {
		return nil, nil
	}
	return stored, err
}

// firstLive returns the first number whose job is not obsolete, given one whose job is.
func (s *Service) firstLive(ctx context.Context, user *catalog.User, request apitypes.JobRequest, obsolete int) (int, error) {
	return firstFailing(obsolete, func(number int) (bool, error) {
		stored, err := s.findInSeries(ctx, user, request, number)
		return err == nil && stored != nil && s.isObsolete(stored), err
	})
}

func (s *Service) isObsolete(stored *client.Job) bool {
	if stored.State == client.Refused || stored.State == client.Cancelled || stored.State == client.Expired {
		return true
	}
	dataset := s.Catalog.View().DatasetByID(stored.Dataset)
	if stored.State == client.Waiting || dataset == nil {
		return false
	}
	pinned := stored.Data
	if stored.Draw != nil {
		pinned = stored.Draw.Data
	}
	version, _ := dataset.Version(stored.Claim.Days)
	return version > pinned.Version
}

// firstFailing returns the first number that fails a test, which all numbers up to some point pass.
// It starts after one that is known to pass, doubles its step until one fails, and then halves the gap.
func firstFailing(passing int, test func(int) (bool, error)) (int, error) {
	failing := -1
	for failing != passing+1 {
		next := 2*passing + 1
		if failing >= 0 {
			next = passing + (failing-passing)/2
		}
		passes, err := test(next)
		if err != nil {
			return 0, err
		}
		if passes {
			passing = next
		} else {
			failing = next
		}
	}
	return failing, nil
}

// AtLeastCost gives a request the least power of ten that it can have as its rho. Nearly any
// earlier answer to the same question is as accurate as that.
func (s *Service) AtLeastCost(ctx context.Context, request apitypes.JobRequest) apitypes.JobRequest {
	for exponent := -12; exponent <= 0; exponent++ {
		request.Rho = json.Number(fmt.Sprint("1e", exponent))
		_, err := s.Plan(ctx, request)
		if !apitypes.HasCode(err, syntax.CostTooLow) && !apitypes.HasCode(err, syntax.BadCost) {
			break
		}
	}
	return request
}

// Plan returns a request's plan, free of charge.
func (s *Service) Plan(ctx context.Context, request apitypes.JobRequest) (*query.Plan, error) {
	plan, _, err := s.plan(ctx, s.Catalog.View(), request)
	return plan, err
}
