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

// CheckAccess refuses a user who may not send a statement or, if that is nil, query any part of a dataset. The node may
// have missed a grant, so it says so only once the catalog's majority agrees. It returns the dataset as it was checked.
func CheckAccess(ctx context.Context, from *catalog.Catalog, user *catalog.User, dataset *catalog.Dataset, statement *query.Statement) (*catalog.Dataset, error) {
	return confirmDenial(ctx, from, user, dataset, func(dataset *catalog.Dataset) error { return denial(user, dataset, statement) })
}

func confirmDenial(ctx context.Context, from *catalog.Catalog, user *catalog.User, dataset *catalog.Dataset, check func(*catalog.Dataset) error) (*catalog.Dataset, error) {
	if err := check(dataset); !apitypes.HasCode(err, apitypes.CodeAccessDenied) {
		return dataset, err
	}
	doubt := from.Recheck(ctx, "grant of access to you")
	view := from.View()
	if view.User(user.ID).Standing() > user.Standing() {
		return nil, catalog.ErrAccessChanged
	}
	dataset = view.DatasetByID(dataset.ID)
	if err := check(dataset); err != nil {
		return nil, cmp.Or(doubt, err)
	}
	return dataset, nil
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

// ownJob is inTurn for a job that is to be shown to its analyst. It withholds an answer whose query they may no longer send.
func (s *Service) ownJob(ctx context.Context, user *catalog.User, id string, ask question) (*client.Job, error) {
	stored, err := s.inTurn(ctx, user, id, ask)
	if err != nil || states[stored.State] != apitypes.Answered {
		return stored, err
	}
	dataset, err := s.datasetOf(ctx, &stored.Request)
	if err != nil || dataset.HiddenFrom(user) == nil {
		return stored, err
	}
	revision := stored.Revision() // the same words can read other columns of a later one
	if err := s.awaitCatalog(ctx, revision); err != nil {
		return nil, known(err)
	}
	if dataset, err = s.datasetOf(ctx, &stored.Request); err != nil {
		return nil, err
	}
	return stored, s.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := query.ParseSharing(sqlOf(stored), planning)
		if err == nil {
			_, err = confirmDenial(ctx, s.Catalog, user, dataset, func(dataset *catalog.Dataset) error {
				return denial(user, cmp.Or(dataset.Under(revision), dataset), statement)
			})
		}
		return err
	})
}
