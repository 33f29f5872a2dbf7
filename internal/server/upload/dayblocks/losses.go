package dayblocks

import (
	"context"
	"errors"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/trim"
)

// CheckLosses says whether the catalog would refuse a load for its losses. It changes nothing.
func (s *Service) CheckLosses(ctx context.Context, dataset *catalog.Dataset, id string, losses apitypes.Losses) (check apitypes.LossCheck, err error) {
	t, err := parseTicket(id, dataset.ID)
	if err == nil {
		dataset, err = s.current(ctx, t)
	}
	if err == nil {
		err = s.validateLosses(dataset, t, losses)
	}
	if err == nil {
		check.Excess = excessOf(dataset, t, losses)
	}
	return check, err
}

// validateLosses checks the form of a loader's tallies. Only the loader saw the file, so their numbers are taken on trust.
func (s *Service) validateLosses(dataset *catalog.Dataset, t ticket, losses apitypes.Losses) (err error) {
	switch {
	case len(losses.Tallies) == 0 && losses.MaxLoss == 0:
		return nil
	case !s.catalog.View().Allows(catalog.Release040):
		err = errors.New("the cluster counts losses only once every node is upgraded")
	case len(losses.Tallies) != t.Days.Len():
		err = errors.New("give one tally for each of the load's days")
	case losses.MaxLoss != 0 && !losses.MaxLoss.IsValid():
		err = errors.New("max_loss is a whole percentage from 2 to 100")
	}
	columns := len(dataset.Schema.Tables[0].NumericColumns())
	for i := 0; i < len(losses.Tallies) && err == nil; i++ {
		err = losses.Tallies[i].Validate(columns)
	}
	if err != nil {
		return apitypes.Errorf(http.StatusBadRequest, apitypes.CodeBadLosses, "%v", err)
	}
	return nil
}

func excessOf(dataset *catalog.Dataset, t ticket, losses apitypes.Losses) *trim.Excess {
	load := catalog.Load{Days: t.Days}
	if t.Appends {
		load.Kind = bucket.Append
	}
	return dataset.ExcessLoss(load, losses.Tallies, losses.MaxLoss)
}
