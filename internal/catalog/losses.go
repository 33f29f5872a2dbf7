package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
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

// ReportRecovery adds to View.Losses that this node has logged again the charges which a shard had lost.
// It does so once for the hash of a kept state, which a restart may find again after the acknowledgement.
func (c *Catalog) ReportRecovery(ctx context.Context, shard int, kept []byte) error {
	loss := fmt.Sprintf(rollbackLoss+" when a machine was rolled back, and node %d has put their charges back (%s), so budget may have been spent twice",
		shard, c.config.Self, time.Now().UTC().Format(lossTime))
	change := &catalogpb.Entry_ReportLoss{ReportLoss: &catalogpb.ReportLoss{Loss: loss}}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Id: fmt.Appendf(nil, "recovered %d %x", shard, kept), Change: change})
	return err
}

// ReportExposure adds to View.Losses, once for a disk, that a node took part in its groups after a rollback.
func (c *Catalog) ReportExposure(ctx context.Context, node transport.NodeID, disk uint64) error {
	loss := fmt.Sprintf("node %d ran after its machine was rolled back (found %s), so the ledger may lack charges that only an audit of the analysts' answers shows",
		node, time.Now().UTC().Format(lossTime))
	change := &catalogpb.Entry_ReportLoss{ReportLoss: &catalogpb.ReportLoss{Loss: loss}}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Id: fmt.Appendf(nil, "exposed %x", disk), Change: change})
	return err
}

const lossTime = "2006-01-02 15:04 MST"

// rollbackLoss begins the report of a recovery. Its text is stored, and must not change.
const rollbackLoss = "shard %d lost committed entries"

// RolledBack returns the shard of each of the losses that ReportRecovery has added.
func RolledBack(losses []string) []int {
	shards := []int{}
	for _, loss := range losses {
		var shard int
		if _, err := fmt.Sscanf(loss, rollbackLoss, &shard); err == nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

// AcknowledgeLosses ends the reports, and returns them. found has any losses that are not in View.Losses.
func (c *Catalog) AcknowledgeLosses(ctx context.Context, actor string, found ...string) (losses []string, err error) {
	err = c.retryConflicts(ctx, func(view *View) error {
		change := &catalogpb.AcknowledgeLosses{Losses: slices.Concat(view.Losses, found), UnixMillis: time.Now().UnixMilli()}
		version, err := c.obey(Setting(ctx, "the reported losses"), actor, view, &catalogpb.Entry{Change: &catalogpb.Entry_AcknowledgeLosses{AcknowledgeLosses: change}})
		if err != nil {
			return err
		}
		entries, err := c.log().after(version-1, 1) // perhaps from an earlier copy of the request
		if err == nil {
			losses = decodeEntry(entries[0]).GetAcknowledgeLosses().GetLosses()
		}
		return err
	})
	return losses, err
}

func (v *draft) reportLoss(change *catalogpb.ReportLoss) {
	if change.Fork != nil {
		v.Forks.add(v.Version, change.Fork)
	}
	if change.Loss != "" && !slices.Contains(v.Losses, change.Loss) {
		v.Losses = append(slices.Clip(v.Losses), change.Loss)
	}
}

func (v *draft) acknowledgeLosses(change *catalogpb.AcknowledgeLosses) error {
	if len(change.Losses) == 0 {
		return refuse(CodeNoRollback, `no loss or rollback is waiting to be acknowledged: see "ration status"`)
	}
	v.Losses = slices.DeleteFunc(slices.Clone(v.Losses), func(loss string) bool { return slices.Contains(change.Losses, loss) })
	for _, loss := range change.Losses {
		if strings.HasPrefix(loss, LostAnswers) {
			v.AcceptedLoss = loss
		}
	}
	return nil
}

// LostAnswers begins the description of the answers that the ledger lists and no node has.
// Its text is stored, and must not change.
const LostAnswers = "some stored answers have lost every copy"
