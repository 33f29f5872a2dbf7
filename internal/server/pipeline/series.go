package pipeline

import (
	"bytes"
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
// follow from the request alone. A job is obsolete once it has ended uncharged, its days have been loaded again
// since its charge, or its text has come to mean something else. A request runs under the first ID whose job is not obsolete.
//
// An obsolete job stays so, unless its meaning comes back, and no node uses an ID before it has seen that the
// previous one is obsolete. So a series pays once at most for each version of the data and of the schema.

// SubmitUnnamed is Submit for a request without an ID. It does not wait for budget.
func (s *Service) SubmitUnnamed(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (Outcome, error) {
	var asked apitypes.JobRequest
	var number int
	id := func(whole apitypes.JobRequest) string {
		if whole.Days() != asked.Days() { // another range is another series
			number = 0
		}
		asked = whole
		return idInSeries(asked, number)
	}
	for {
		stored, err := s.submitCaughtUp(ctx, user, id, request)
		isObsolete := errors.Is(err, client.ErrConflict) // the ID's job has another home
		if err == nil && !stored.Created && (stored.Draw != nil || stored.State == client.Waiting) {
			err = s.Accounts.ConfirmDays(ctx, user, stored.Claim.Days) // or a node that missed a load or an update would give an old answer
		}
		if err == nil && !stored.Created {
			isObsolete, err = s.isObsolete(ctx, user, stored.Job, request)
		}
		if isObsolete {
			if number, err = s.firstLive(ctx, user, asked, number); err == nil {
				continue
			}
		}
		if err == nil && !stored.Created {
			err = s.checkReadable(ctx, user, stored.Job)
		}
		if err != nil {
			return Outcome{}, known(err)
		}
		outcome, err := s.outcomeBy(ctx, user, stored, time.Now())
		outcome.Repeated = !stored.Created && stored.State != client.Waiting
		return outcome, err
	}
}

// HasUnnamed reports whether SubmitUnnamed would repeat a job, and so pay nothing more.
func (s *Service) HasUnnamed(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (bool, error) {
	r, err := s.resolve(ctx, s.Catalog.View(), user, request)
	if err != nil && lacksRange(r.asked) {
		return false, err
	}
	stored, isObsolete, err := s.findInSeries(ctx, user, r.asked, 0)
	if isObsolete {
		var number int
		if number, err = s.firstLive(ctx, user, r.asked, 0); err == nil {
			stored, _, err = s.findInSeries(ctx, user, r.asked, number)
		}
	}
	return stored != nil, err
}

func idInSeries(request apitypes.JobRequest, number int) string {
	hash := sha256.Sum256(identityOf(request))
	return apitypes.BindID(fmt.Sprintf("pg-%x-%d", hash[:10], number), request)
}

// findInSeries returns nil if the ID is unused.
func (s *Service) findInSeries(ctx context.Context, user *catalog.User, asked apitypes.JobRequest, number int) (stored *client.Job, isObsolete bool, err error) {
	stored, err = s.inTurn(ctx, user, idInSeries(asked, number), s.Ledger.Find)
	if errors.Is(err, client.ErrUnknownJob) {
		return nil, false, nil
	} else if err == nil {
		isObsolete, err = s.isObsolete(ctx, user, stored, asked)
	}
	return stored, isObsolete, err
}

// firstLive returns the first number whose job is not obsolete, given one whose job is.
func (s *Service) firstLive(ctx context.Context, user *catalog.User, asked apitypes.JobRequest, obsolete int) (int, error) {
	return firstFailing(obsolete, func(number int) (bool, error) {
		_, isObsolete, err := s.findInSeries(ctx, user, asked, number)
		return isObsolete, err
	})
}

func (s *Service) isObsolete(ctx context.Context, user *catalog.User, stored *client.Job, request apitypes.JobRequest) (bool, error) {
	if s.isOver(stored) {
		return true, nil
	} else if !s.Catalog.View().MeaningsHaveChanged() {
		return false, nil
	}
	planned, err := s.datasetAsPlanned(ctx, stored)
	if err != nil {
		return false, err
	}
	now, err := s.resolve(ctx, s.Catalog.View(), user, request)
	if err != nil || now.dataset.ID != planned.ID || now.dataset.Revision == planned.Revision {
		return obsoleteIfRefused(err, err == nil && now.dataset.ID != planned.ID)
	}
	plan, err := s.planOn(ctx, planned, now.asked)
	return obsoleteIfRefused(err, err == nil && !bytes.Equal(resolved{plan, now.asked, planned}.fingerprint(), now.fingerprint()))
}

// obsoleteIfRefused leaves it to the next job of the series to say why its request is refused.
func obsoleteIfRefused(err error, differs bool) (bool, error) {
	if isRefusal(err) {
		return true, nil
	}
	return differs, err
}

// isOver reports whether a job has ended uncharged, or its days have been loaded again.
func (s *Service) isOver(stored *client.Job) bool {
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
func (s *Service) AtLeastCost(ctx context.Context, user *catalog.User, request apitypes.JobRequest) apitypes.JobRequest {
	for exponent := -12; exponent <= 0; exponent++ {
		request.Rho = json.Number(fmt.Sprint("1e", exponent))
		_, err := s.Plan(ctx, user, request)
		if !apitypes.HasCode(err, syntax.CostTooLow) && !apitypes.HasCode(err, syntax.BadCost) {
			break
		}
	}
	return request
}

// Plan returns a request's plan, free of charge.
func (s *Service) Plan(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (*query.Plan, error) {
	r, err := s.resolve(ctx, s.Catalog.View(), user, request)
	return r.Plan, err
}
