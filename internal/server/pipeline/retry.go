package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/query/syntax"
)

// A retry is found by its ID, whatever its text would mean now. So no request is refused before the ledger
// has said that it has no such job.

// retryOfRefused returns the refusal of a request that cannot be planned, unless the
// ledger has the job from a node with a newer catalog, or from a release that accepted it.
func (s *Service) retryOfRefused(
	ctx context.Context, user *catalog.User, id string, request, asked apitypes.JobRequest, refusal error,
) (*client.Job, error) {
	if failure, refused := errors.AsType[*apitypes.Error](refusal); !refused || failure.Code == apitypes.CodeAccessDenied {
		return nil, refusal
	} else if lacksRange(asked) {
		return nil, s.planner.confirmMissing(ctx, user, request, refusal)
	}
	slot, err := s.Admission.Lookup(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	named := &client.Request{ID: id, Text: identityOf(asked)}
	homes, version := ledger.ShardsOf(asked.Days(), s.Ledger.Shards()), uint64(math.MaxUint64)
	if missing, unknown := errors.AsType[notInCatalog](refusal); unknown {
		if version = missing.version; missing.plan == nil {
			homes = nil
		} else if !s.Catalog.View().MeaningsHaveChanged() && asked.Views == nil {
			homes = []int{s.Ledger.Home(missing.plan.Days)}
		}
	}
	stored, err := s.Ledger.Unplanned(ctx, user, named, homes, version, refusal)
	return stored, s.planner.confirmMissing(ctx, user, request, err)
}

// retryOfOtherMeaning returns a request's refusal, unless its ID names a job that the same request made
// when it meant something else. That job may have another range, another home and another dataset.
func (s *Service) retryOfOtherMeaning(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, refusal error) (*client.Job, error) {
	isConflict, isDenied := errors.Is(refusal, client.ErrConflict), apitypes.HasCode(refusal, apitypes.CodeAccessDenied)
	mayFollowTime := (lacksRange(request) || syntax.MayReadClock(request.SQL)) && !apitypes.HasCode(refusal, CodeNoRange) && !apitypes.HasCode(refusal, syntax.BadSyntax)
	// A project's views are out of sight of a user who has left it.
	hasViews := func() bool { return request.Project != "" || hasHadViews(s.Catalog.View(), user) }
	// Given a range, retryOfRefused has asked all of its shards, but only for a job with today's views.
	if !isConflict && !isDenied && (!isRefusal(refusal) || !mayFollowTime && !lacksRange(request) && !hasViews()) {
		return nil, refusal
	}
	if isConflict { // the job may have come through a node with a newer catalog
		s.Catalog.Refresh(ctx)
	}
	if !mayFollowTime && !s.Catalog.View().MeaningsHaveChanged() && !hasViews() {
		return nil, refusal
	}
	stored, err := s.inTurn(ctx, user, id, s.Ledger.Find)
	switch {
	case errors.Is(err, client.ErrUnknownJob) || err == nil && stored.Unsent && !isConflict:
		return nil, refusal
	case err != nil || stored.Unsent: // the conflict was with a claim that never became a job, and may be this request's own
		return stored, err
	}
	if isRetry, err := s.isRetryOf(ctx, stored, request); !isRetry {
		return nil, cmp.Or(err, refusal)
	}
	if isDenied {
		return stored, s.checkAccessTo(ctx, user, stored)
	}
	return stored, s.checkReadable(ctx, user, stored)
}

// isRetryOf reports whether a request is a stored job's, with that job's views, and with any ends of its range as they were under its schema.
func (s *Service) isRetryOf(ctx context.Context, stored *client.Job, request apitypes.JobRequest) (bool, error) {
	asked := askedOf(&stored.Request)
	if request.Views = asked.Views; lacksRange(request) && request.SQL == asked.SQL {
		dataset, err := s.planner.datasetAsPlanned(ctx, stored)
		if err != nil {
			return false, err
		}
		err = s.Admission.Plan(ctx, func(planning *admission.Planning) error {
			statement, err := parse(request, planning)
			if err == nil {
				request, _, err = withRange(request, statement, dataset, new(asked.Days()))
			}
			return err
		})
		if err != nil && !isRefusal(refusal(err)) {
			return false, err
		}
	}
	return !lacksRange(request) && bytes.Equal(stored.Text, identityOf(request)), nil
}

// isRefusal reports whether an error is one that another try would meet too.
func isRefusal(err error) bool {
	failure, refused := errors.AsType[*apitypes.Error](err)
	return refused && !failure.Retryable()
}
