package catalog

import (
	"context"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
)

// ReportLoss adds a sentence to View.Losses, unless it is there.
func (c *Catalog) ReportLoss(ctx context.Context, loss string) error {
	if slices.Contains(c.View().Losses, loss) {
		return nil
	}
	change := &catalogpb.ReportLoss{Loss: loss}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_ReportLoss{ReportLoss: change}})
	return err
}

// AcknowledgeLosses ends the reports that a view has.
func (c *Catalog) AcknowledgeLosses(ctx context.Context, actor string, view *View) error {
	change := &catalogpb.AcknowledgeLosses{Losses: view.Losses, UnixMillis: time.Now().UnixMilli()}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_AcknowledgeLosses{AcknowledgeLosses: change}})
	return err
}

func (v *View) reportLoss(change *catalogpb.ReportLoss) {
	if change.Fork != nil {
		v.Forks.add(v.Version, change.Fork)
	}
	if change.Loss != "" && !slices.Contains(v.Losses, change.Loss) {
		v.Losses = append(slices.Clip(v.Losses), change.Loss)
	}
}

func (v *View) acknowledgeLosses(change *catalogpb.AcknowledgeLosses) {
	v.Losses = slices.DeleteFunc(slices.Clone(v.Losses), func(loss string) bool { return slices.Contains(change.Losses, loss) })
	if slices.Contains(change.Losses, LostAnswers) {
		v.LostAnswersAcknowledged = time.UnixMilli(change.UnixMillis)
	}
}

// LostAnswers is the loss that a read reports if every node denies having an answer.
// Its text is stored, and must not change.
const LostAnswers = "some stored answers have lost every copy"
