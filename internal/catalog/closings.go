package catalog

import (
	"context"
	"sync/atomic"

	"ration/internal/catalog/catalogpb"
)

// Closings are the payments for shapes and the deletions that one node makes. A dataset stays closed only while some node is making one.
type Closings struct {
	Catalog *Catalog
	// running counts each from before its dataset is closed until after it is open again.
	running atomic.Int32
}

// AreRunning reports whether this node is making any.
func (c *Closings) AreRunning() bool { return c.running.Load() > 0 }

// Pay closes a dataset, and calls pay, which must commit the census. If that fails, it opens the dataset again.
func (c *Closings) Pay(ctx context.Context, actor string, d *Dataset, pay func() error) error {
	c.running.Add(1)
	defer c.running.Add(-1)
	lasting := context.WithoutCancel(ctx) // a caller who leaves should not leave the dataset closed
	if err := c.Catalog.takeStep(lasting, actor, d, catalogpb.DeleteDataset_CLOSE_TO_PAY); err != nil {
		return err
	}
	d = c.Catalog.View().DatasetByID(d.ID)
	err := pay()
	if err != nil {
		_ = c.GiveUp(lasting, actor, d) // it is refused if a load or the census has opened the dataset
	}
	return err
}

// GiveUp opens a dataset, unless it has been opened or closed again since this value's closing.
// That is safe at any time, since the census or the deletion of that closing is then refused.
func (c *Closings) GiveUp(ctx context.Context, actor string, d *Dataset) error {
	return c.Catalog.takeStep(ctx, actor, d, catalogpb.DeleteDataset_REOPEN)
}

// IsClosedToPay reports whether a payment for shapes has begun and not ended.
func (d *Dataset) IsClosedToPay() bool { return d.Closed != 0 && d.IsPaying }
