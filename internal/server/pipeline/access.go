package pipeline

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

// CheckAccess refuses a user who may not query any part of a dataset. It returns the dataset as it was checked.
func CheckAccess(ctx context.Context, from *catalog.Catalog, user *catalog.User, dataset *catalog.Dataset) (*catalog.Dataset, error) {
	err := confirmDenial(ctx, from, user, func(view *catalog.View) error {
		dataset = cmp.Or(view.DatasetByID(dataset.ID), dataset)
		return denial(user, dataset, nil)
	})
	return dataset, err
}

// confirmDenial runs a check on this node's view. The node may have missed a grant, so it denies access only once the catalog's majority agrees.
func confirmDenial(ctx context.Context, from *catalog.Catalog, user *catalog.User, check func(*catalog.View) error) error {
	if err := check(from.View()); !apitypes.HasCode(err, apitypes.CodeAccessDenied) {
		return err
	}
	doubt := from.Recheck(ctx, "grant of access to you")
	view := from.View()
	if err := view.CheckStanding(user); err != nil {
		return err
	}
	if err := check(view); err != nil {
		return cmp.Or(doubt, err)
	}
	return nil
}

func denial(user *catalog.User, dataset *catalog.Dataset, statement *query.Statement) error {
	hidden := dataset.HiddenFrom(user)
	if hidden.CoversAll(dataset.Schema) {
		return apitypes.Errorf(http.StatusForbidden, apitypes.CodeAccessDenied, "you may not query this dataset: ask a steward for access")
	}
	if hidden == nil || statement == nil {
		return nil
	}
	err := statement.CheckAccess(dataset.Schema, hidden)
	if fault, ok := errors.AsType[*query.Error](err); ok && fault.Code == query.AccessDenied {
		return &apitypes.Error{Status: http.StatusForbidden, Code: apitypes.CodeAccessDenied, Message: fault.Message, Position: fault.Position}
	}
	return err
}

// ownJob is inTurn for a job that is to be shown to its analyst.
func (s *Service) ownJob(ctx context.Context, user *catalog.User, id string, ask question) (*client.Job, error) {
	stored, err := s.inTurn(ctx, user, id, ask)
	if err != nil {
		return nil, err
	}
	return stored, s.checkReadable(ctx, user, stored)
}

// checkReadable withholds an answer whose query its analyst may no longer send.
func (s *Service) checkReadable(ctx context.Context, user *catalog.User, stored *client.Job) error {
	if states[stored.State] != apitypes.Answered {
		return nil
	}
	return s.checkAccessTo(ctx, user, stored)
}

// checkAccessTo checks a stored job as it was meant, since the same words can read other columns now, or another dataset.
func (s *Service) checkAccessTo(ctx context.Context, user *catalog.User, stored *client.Job) error {
	if dataset, err := s.planner.datasetOf(ctx, &stored.Request); err != nil || dataset.HiddenFrom(user) == nil {
		return err
	}
	planned, err := s.planner.datasetAsPlanned(ctx, stored)
	if err != nil {
		return err
	}
	return s.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := parse(askedOf(&stored.Request), planning)
		if err != nil {
			return err
		}
		return confirmDenial(ctx, s.Catalog, user, func(view *catalog.View) error {
			dataset := view.AsShardsKnow(cmp.Or(view.DatasetByID(planned.ID), planned)) // or a job could pay, and then be denied
			return denial(user, cmp.Or(dataset.Under(planned.Revision), dataset), statement)
		})
	})
}

// checkAllowed returns errDenied if a job that was last checked under a standing may no longer be sent, by a version of the catalog or a later one.
func (w worker) checkAllowed(ctx context.Context, job *client.Request, standing, version uint64) error {
	if err := w.planner.awaitCatalog(ctx, version); err != nil {
		return err
	}
	view := w.Catalog.View()
	user, dataset := view.User(uint32(job.Claim.Analyst)), view.DatasetByID(job.Dataset)
	if user == nil || user.BarredAt > standing || dataset == nil || dataset.Under(job.Revision()) == nil {
		return errDenied
	}
	err := w.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := parse(askedOf(job), planning)
		if err != nil {
			return err
		}
		return denial(user, dataset.Under(job.Revision()), statement)
	})
	if _, isFault := errors.AsType[*query.Error](err); isFault || apitypes.HasCode(err, apitypes.CodeAccessDenied) {
		return errDenied
	}
	return err
}
