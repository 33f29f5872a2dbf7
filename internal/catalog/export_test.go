package catalog

import (
	"context"

	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/schema"
)

// CreateWithoutShapes creates a dataset as release 0.5.0 did.
func (c *Catalog) CreateWithoutShapes(ctx context.Context, actor string, s *schema.Dataset, settings *budget.Settings) (*Dataset, error) {
	return c.createDataset(ctx, actor, s, settings, &catalogpb.CreateDataset{OnSegments: true})
}

// SalvageBeforeStopping does what a node does that finds a fork as it starts, and has yet to stop.
func (c *Catalog) SalvageBeforeStopping() (stillSetAside []string) {
	c.noteFork()
	_ = c.salvageFile(c.file.setAsidePaths()[0])
	return c.file.setAsidePaths()
}
