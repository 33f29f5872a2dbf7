package node

import (
	"context"
	"errors"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/kv"
)

// salvage deals with a state that has committed entries which its group has lost. The state
// is kept until this returns nil, and by then the catalog has the report, whichever nodes die.
func (n *node) salvage(ctx context.Context, group replica.GroupID, kept kv.Store) error {
	if group == catalog.Group {
		return n.catalog.Salvage(ctx, kept)
	}
	if n.catalog.Healing(ctx) {
		return errors.New("the catalog has yet to say whose the charges are")
	}
	shard := catalog.ShardOf(group)
	differ, err := n.ledger.Recover(ctx, shard, kept)
	if err != nil || !differ {
		return err
	}
	n.logger.Error("charges that a rollback lost are back in the ledger; budget may have been spent twice", "group", group)
	return n.catalog.ReportRecovery(ctx, shard, n.ledger.HashKept(shard, kept))
}

// reportExposure waits for the catalog to take back what it lost, which any other change would prevent.
func (n *node) reportExposure(ctx context.Context, exposed replica.NodeID, disk uint64) error {
	if n.catalog.Healing(ctx) {
		return errors.New("the catalog has yet to deal with its own losses")
	}
	return n.catalog.ReportExposure(ctx, exposed, disk)
}

// AcknowledgeRollbacks ends the reports of losses and of recovered charges.
func (n *node) AcknowledgeRollbacks(ctx context.Context, actor string) (apitypes.Acknowledged, error) {
	losses, err := n.catalog.AcknowledgeLosses(ctx, actor, n.answerCheck.Lost(ctx)...)
	return apitypes.Acknowledged{Shards: catalog.RolledBack(losses), Losses: losses}, err
}
