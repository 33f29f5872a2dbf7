package catalog

import (
	"context"
	"sync/atomic"

	"ration/internal/catalog/catalogpb"
)

// Payments are those for shapes that one node makes. A dataset stays closed only while some node is making one.
type Payments struct {
	Catalog *Catalog
	// running counts a payment from before its dataset is closed until after it is open again.
	running atomic.Int32
}

// AreRunning reports whether this node is making any payment.
func (p *Payments) AreRunning() bool { return p.running.Load() > 0 }

// Make closes a dataset, and calls pay, which must commit the census. If that fails, it opens the dataset again.
func (p *Payments) Make(ctx context.Context, actor string, d *Dataset, pay func() error) error {
	p.running.Add(1)
	defer p.running.Add(-1)
	lasting := context.WithoutCancel(ctx) // a caller who leaves should not leave the dataset closed
	if err := p.Catalog.takeStep(lasting, actor, d, catalogpb.DeleteDataset_CLOSE_TO_PAY); err != nil {
		return err
	}
	d = p.Catalog.View().DatasetByID(d.ID)
	err := pay()
	if err != nil {
		_ = p.GiveUp(lasting, actor, d) // it is refused if a load or the census has opened the dataset
	}
	return err
}

// GiveUp opens a dataset, unless it has been opened or closed again since this value's closing.
// That is safe at any time, since the census of that closing is then refused.
func (p *Payments) GiveUp(ctx context.Context, actor string, d *Dataset) error {
	return p.Catalog.takeStep(ctx, actor, d, catalogpb.DeleteDataset_REOPEN)
}

// IsClosedToPay reports whether a payment for shapes has begun and not ended.
func (d *Dataset) IsClosedToPay() bool { return d.Closed != 0 && d.IsPaying }
