package httpapi

import (
	"context"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// Migrator is what loads need of a *migration.Migrator.
type Migrator interface {
	BeforeLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, replaces bool) error
}

// datasetToLoad returns the dataset that a load names. If lost days hold up its migration, the load may end that wait.
func (h *loadRoutes) datasetToLoad(c *call, request apitypes.LoadRequest) (*catalog.Dataset, error) {
	dataset, err := c.dataset()
	if err != nil || !dataset.KeepsBlocks() || h.migrator == nil || request.From == nil || request.To == nil {
		return dataset, err
	}
	replaces := request.GivesUpLostDays && c.user.Roles.Has(catalog.Steward) && request.Source == "" && !request.Append && !request.Correct && !request.Delete && !request.DryRun
	if err := h.migrator.BeforeLoad(c.context(), dataset, day.Range{First: *request.From, Last: *request.To}, replaces); err != nil {
		return nil, err
	}
	return h.catalog.View().DatasetByID(dataset.ID), nil
}
