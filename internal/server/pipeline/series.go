package pipeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/syntax"
)

// A PostgreSQL client cannot name its jobs, so a request has a series of IDs, numbered from 0, that follow from the
// request alone. A job is obsolete once it has ended with no answer, its tables have been loaded again on its days since
// its charge, its text has come to mean something else, or a later release mends its answer. A request runs under the first
// ID whose job is not obsolete.
//
// An obsolete job stays so, unless its meaning comes back, and no node uses an ID before it has seen that the
// previous one is obsolete. So a series pays once at most for each version of the data and of the schema.

// SubmitUnnamed is Submit for a request without an ID. It does not wait for budget. Once the
// request has a job, the outcome has its ID, even with an error.
func (s *Service) SubmitUnnamed(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (Outcome, error) {
	var asked apitypes.JobRequest
	var number int
	request.Mark = ledger.ConnectionMark
	id := func(whole apitypes.JobRequest) string {
		if whole.Days() != asked.Days() || !slices.Equal(whole.Views, asked.Views) { // those are another series
			number = 0
		}
		asked = whole
		return idInSeries(asked, number)
	}
	for {
		meanings := s.Catalog.View().Meanings()
		stored, err := s.submitCaughtUp(ctx, user, id, request, longestWaitForFolder)
		isObsolete := errors.Is(err, client.ErrConflict)
		if isObsolete { // the ID's job has another home, so either it or this try has an earlier meaning
			if err := s.Accounts.ConfirmDays(ctx, user, asked.Days()); err != nil {
				return Outcome{}, known(err)
			}
			if s.Catalog.View().Meanings() != meanings {
				continue
			}
		}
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
		outcome.ID, outcome.Repeated = stored.ID, !stored.Created && stored.State != client.Waiting
		return outcome, err
	}
}

// StateOfUnnamed returns the state of the job that SubmitUnnamed would repeat, or nothing if it would make one.
func (s *Service) StateOfUnnamed(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (apitypes.State, error) {
	r, err := s.planner.resolve(ctx, s.Catalog.View(), user, request)
	if err != nil && lacksRange(r.asked) {
		return "", err
	}
	stored, isObsolete, err := s.findInSeries(ctx, user, r.asked, 0)
	if isObsolete {
		var number int
		if number, err = s.firstLive(ctx, user, r.asked, 0); err == nil {
			stored, _, err = s.findInSeries(ctx, user, r.asked, number)
		}
	}
	if stored == nil || err != nil {
		return "", err
	}
	return states[stored.State], nil
}

const seriesPrefix = "pg-"

func idInSeries(request apitypes.JobRequest, number int) string {
	hash := sha256.Sum256(identityOf(request))
	return apitypes.BindID(fmt.Sprintf("%s%x-%d", seriesPrefix, hash[:10], number), request)
}

// findInSeries returns nil if the ID is unused. It needs only the home of the days that the request reads now.
// So it may miss a job on an earlier home that is out of reach, but a submission does not.
func (s *Service) findInSeries(ctx context.Context, user *catalog.User, asked apitypes.JobRequest, number int) (stored *client.Job, isObsolete bool, err error) {
	now, unplanned := s.planner.resolve(ctx, s.Catalog.View(), user, asked)
	stored, err = s.inTurn(ctx, user, idInSeries(asked, number), func(ctx context.Context, user *catalog.User, id string) (*client.Job, error) {
		if unplanned != nil {
			return s.Ledger.Find(ctx, user, id)
		}
		atHome, err := s.Ledger.FindAtHome(ctx, user, id, now.Days)
		if errors.Is(err, client.ErrUnknownJob) && s.mayHaveMoved(user, now, 0) {
			if elsewhere, err := s.Ledger.Find(ctx, user, id); err == nil {
				return elsewhere, nil
			}
		}
		return atHome, err
	})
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
	if isOver, err := s.isOver(ctx, user, stored, request); isOver || err != nil {
		return isOver, err
	}
	if sampler := samplerOf(stored); stored.State != client.Waiting && sampler < newestSampler(s.Catalog.View()) { // one that waits is planned again
		if now, err := s.planner.resolve(ctx, s.Catalog.View(), user, request); apitypes.HasCode(err, syntax.NoRows) {
			return s.hasOtherSchema(ctx, user, stored) // that refusal spares the budget, and says nothing against an answer that is paid for
		} else if err != nil || now.Mends(sampler) {
			return obsoleteIfRefused(err, err == nil)
		}
	}
	if !s.Catalog.View().MeaningsHaveChanged() {
		return false, nil
	}
	planned, err := s.planner.datasetAsPlanned(ctx, stored)
	if err != nil {
		return false, err
	}
	now, err := s.planner.resolve(ctx, s.Catalog.View(), user, request)
	if err != nil || now.dataset.ID != planned.ID || now.dataset.Revision == planned.Revision {
		return obsoleteIfRefused(err, err == nil && now.dataset.ID != planned.ID)
	}
	plan, err := s.planner.planOn(ctx, planned, now.asked)
	return obsoleteIfRefused(err, err == nil && !bytes.Equal(resolved{Plan: plan, asked: now.asked, dataset: planned}.fingerprint(), now.fingerprint()))
}

// hasOtherSchema reports whether a job's tables now name another dataset, or another revision, than it was planned under.
func (s *Service) hasOtherSchema(ctx context.Context, user *catalog.User, stored *client.Job) (bool, error) {
	statement, err := parse(askedOf(&stored.Request), nil)
	if err != nil {
		return false, err
	}
	planned, err := s.planner.datasetAsPlanned(ctx, stored)
	if err != nil {
		return false, err
	}
	now, _ := DatasetWith(s.Catalog.View(), user, statement.Tables()...)
	return now == nil || now.ID != planned.ID || now.Revision != planned.Revision, nil
}

// samplerOf returns the newest sampler under which a job's answer is known to be right.
func samplerOf(stored *client.Job) uint32 {
	if stored.Draw == nil {
		return stored.Sampler
	}
	return max(stored.Sampler, stored.Draw.Request.Sampler)
}

// obsoleteIfRefused leaves it to the next job of the series to say why its request is refused.
func obsoleteIfRefused(err error, differs bool) (bool, error) {
	if isRefusal(err) {
		return true, nil
	}
	return differs, err
}

// isOver reports whether a job has ended with no answer, or the tables that it read have been loaded again on its days.
func (s *Service) isOver(ctx context.Context, user *catalog.User, stored *client.Job, request apitypes.JobRequest) (bool, error) {
	if states[stored.State] != apitypes.Answered {
		return stored.State != client.Waiting, nil
	}
	view, pinned := s.Catalog.View(), stored.Data
	if stored.Draw != nil {
		pinned = stored.Draw.Data
	}
	dataset := view.DatasetByID(stored.Dataset)
	if dataset == nil || !dataset.HasChangedSince(pinned.Version, nil, stored.Claim.Days) {
		return false, nil
	}
	// A record keeps no list of tables. If the request now reads others, its job is obsolete for that.
	now, err := s.planner.resolve(ctx, view, user, request)
	if err != nil {
		return obsoleteIfRefused(err, false)
	}
	return dataset.HasChangedSince(pinned.Version, prepared{resolved: now, release: view.Release}.tablesRead(), stored.Claim.Days), nil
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

// ColumnsOf describes an answered job under the views and the schema that it was planned under, whatever has become of those.
func (s *Service) ColumnsOf(ctx context.Context, answered Outcome) (columns []query.Column, err error) {
	dataset, err := s.planner.datasetAsPlanned(ctx, answered.stored)
	if err != nil {
		return nil, err
	}
	err = s.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := parse(askedOf(&answered.stored.Request), planning)
		if err == nil {
			columns, err = statement.Describe(dataset.Schema)
		}
		return err
	})
	return columns, err
}

// AtLeastCost gives a request so low a rho that any earlier answer to the same question is as accurate.
// That is the least power of ten that it can have, if that finds a free answer, and otherwise the very least.
func (s *Service) AtLeastCost(ctx context.Context, user *catalog.User, request apitypes.JobRequest) apitypes.JobRequest {
	isTooLow := func(rho privacy.Rho) bool {
		request.Rho = json.Number(rho.String())
		_, err := s.Plan(ctx, user, request)
		return apitypes.HasCode(err, syntax.CostTooLow) || apitypes.HasCode(err, syntax.BadCost)
	}
	low, enough := privacy.Rho(0), privacy.Rho(1)
	for isTooLow(enough) && enough < privacy.One {
		low, enough = enough, 10*enough
	}
	if quote, err := s.Quote(ctx, user, request); err != nil || quote.Reused {
		return request
	}
	for enough-low > 1 {
		if middle := low + (enough-low)/2; isTooLow(middle) {
			low = middle
		} else {
			enough = middle
		}
	}
	request.Rho = json.Number(enough.String())
	return request
}

// Plan returns a request's plan, free of charge.
func (s *Service) Plan(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (*query.Plan, error) {
	r, err := s.planner.resolve(ctx, s.Catalog.View(), user, request)
	return r.Plan, err
}
