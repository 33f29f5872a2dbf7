package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/kv"
	"ration/internal/ledger/client"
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
	return n.catalog.ReportRecovery(ctx, shard, client.HashKept(kept))
}

// reportExposure waits for the catalog to take back what it lost, which any other change would prevent.
func (n *node) reportExposure(ctx context.Context, exposed replica.NodeID, disk uint64) error {
	if n.catalog.Healing(ctx) {
		return errors.New("the catalog has yet to deal with its own losses")
	}
	return n.catalog.ReportExposure(ctx, exposed, disk)
}

// checkConfirmed has nothing at stake of its own, since a node that must confirm it is away.
func checkConfirmed(node catalog.Node, reports []report, groups []apitypes.GroupStatus) (found problems) {
	var waiting, behind, allBehind, voting []string
	r := reports[node.ID-1]
	for _, status := range r.Replicas {
		switch name := catalog.GroupName(status.Group); {
		case status.Abstaining:
			waiting = append(waiting, name)
		case status.BehindVault && groups[status.Group].Leader == 0 && areAllBehindVault(status, reports):
			allBehind = append(allBehind, name)
		case status.BehindVault && groups[status.Group].Leader == 0:
			behind = append(behind, name)
		case status.Unconfirmed:
			voting = append(voting, name)
		}
	}
	if len(waiting) > 0 {
		found.add(nothing, "node %d has booted or been upgraded, and does not vote yet in %s: it waits for more of its peers to show that it was not rolled back, as after any long absence. "+
			`Start them. If you can't, and its machine was not put back from a snapshot or a backup, run "ration disk vouch --config %s" there`,
			node.ID, strings.Join(waiting, ", "), cmp.Or(r.ConfigDir, "DIR"))
	}
	const cannotLead = "node %d has booted, and cannot lead %s: the vault has entries that its disks lack. "
	if len(behind) > 0 {
		found.add(nothing, cannotLead+"Start the nodes that have them, or else see docs/recovery.md", node.ID, strings.Join(behind, ", "))
	}
	if len(allBehind) > 0 {
		found.add(nothing, cannotLead+`No node has them: see "ration restore"`, node.ID, strings.Join(allBehind, ", "))
	}
	if len(voting) > 0 {
		found.add(nothing, "node %d is unconfirmed in %s: it votes, but too few of its peers have shown that it was not rolled back", node.ID, strings.Join(voting, ", "))
	}
	return found
}

// areAllBehindVault reports whether the node of each member has reported, and none has the vault's entries.
func areAllBehindVault(group replica.Status, reports []report) bool {
	return !slices.ContainsFunc(group.Members, func(member replica.Member) bool {
		if int(member.Node) > len(reports) || reports[member.Node-1].Disk == 0 {
			return true
		}
		return slices.ContainsFunc(reports[member.Node-1].Replicas, func(own replica.Status) bool {
			return own.Replica == member.Replica && own.Group == group.Group && !own.BehindVault
		})
	})
}

// AcknowledgeRollbacks ends the reports of losses and of recovered charges.
func (n *node) AcknowledgeRollbacks(ctx context.Context, actor string) (apitypes.Acknowledged, error) {
	losses, err := n.catalog.AcknowledgeLosses(ctx, actor, n.lostAnswers(ctx)...)
	return apitypes.Acknowledged{Shards: catalog.RolledBack(losses), Losses: losses}, err
}
