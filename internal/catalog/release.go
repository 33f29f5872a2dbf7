package catalog

import (
	"context"
	"fmt"

	"ration/internal/catalog/catalogpb"
)

// A Release numbers the commands and formats that a version of Ration understands.
// The catalog records the oldest release among the cluster's nodes. A release that adds
// a command or a format takes the next number, and uses it only once View.Allows that.
type Release uint32

const (
	// Release020 is version 0.2.0. Nodes of version 0.1.0 cannot connect to it, so a
	// catalog that records no release has this one.
	Release020 Release = 2
	// Release030 is version 0.3.0, to which nodes of version 0.2.0 cannot connect either.
	Release030 Release = 3
	// Release040 is version 0.4.0, whose nodes run beside those of 0.3.0 during an upgrade.
	Release040 Release = 4
	// Release050 is version 0.5.0, whose nodes run beside those of 0.3.0 or 0.4.0 during an upgrade.
	Release050 Release = 5
	// Release060 is version 0.6.0, whose nodes run beside those of 0.5.0 during an upgrade.
	Release060 Release = 6
	// Release070 is version 0.7.0, whose nodes run beside those of 0.6.0 during an upgrade.
	Release070 Release = 7
	// ThisRelease is the running program's.
	ThisRelease = Release070
	// OldestPeer is the oldest release whose nodes can run beside this one's. So no code asks whether a view
	// allows it, except to apply a stored entry as its own release did.
	OldestPeer = Release060
)

// Allows reports whether every node has the release or a later one. Once true it stays
// true, since an older node stops when it learns of the record.
func (v *View) Allows(release Release) bool { return v.Release >= release }

// releaseOf returns the oldest release that may run beside this one and knows an entry's kind of change.
// A kind that is not listed counts as new.
func releaseOf(entry *catalogpb.Entry) Release {
	if views := entry.GetChangeViews(); len(views.GetSteps()) > 0 || views.GetRequestId() != "" {
		return Release070
	}
	switch entry.Change.(type) {
	case *catalogpb.Entry_Found, *catalogpb.Entry_AddUser, *catalogpb.Entry_AddToken, *catalogpb.Entry_RevokeTokens,
		*catalogpb.Entry_CreateDataset, *catalogpb.Entry_Configure, *catalogpb.Entry_CommitLoad, *catalogpb.Entry_UnlockEarly,
		*catalogpb.Entry_Arrange, *catalogpb.Entry_RaiseRelease, *catalogpb.Entry_Barrier, *catalogpb.Entry_RotateKey,
		*catalogpb.Entry_RenewCertificate, *catalogpb.Entry_Settle, *catalogpb.Entry_ReportLoss, *catalogpb.Entry_AcknowledgeLosses,
		*catalogpb.Entry_Restore, *catalogpb.Entry_SetAccess, *catalogpb.Entry_SetUser, *catalogpb.Entry_SetProvider,
		*catalogpb.Entry_SetProviderKeys, *catalogpb.Entry_AttachVault, *catalogpb.Entry_SetAllowance, *catalogpb.Entry_Backfill,
		*catalogpb.Entry_UpdateDataset, *catalogpb.Entry_Checkpoint, *catalogpb.Entry_ExpectSources, *catalogpb.Entry_Migrate,
		*catalogpb.Entry_StopLoad, *catalogpb.Entry_DeleteDataset, *catalogpb.Entry_SetVaultKeys,
		*catalogpb.Entry_SetVaultStores, *catalogpb.Entry_DeclareIds, *catalogpb.Entry_HoldLoad, *catalogpb.Entry_DismissLoad,
		*catalogpb.Entry_Restate, *catalogpb.Entry_DeclineVault, *catalogpb.Entry_ChangeViews, *catalogpb.Entry_ChangeProject:
		return OldestPeer
	}
	return ThisRelease
}

// checkProposable keeps a change out of the log while some node does not know its kind. Refusing it
// when it is applied would be too late: an older replica stops at any entry that it cannot read.
func (v *View) checkProposable(entry *catalogpb.Entry) error {
	if needed := releaseOf(entry); needed <= OldestPeer || v.Allows(needed) {
		return nil
	}
	return errUpgrading
}

var errUpgrading = refuse(CodeUpgrading, `this change can be made only once every node is upgraded: finish the upgrade, which "ration status" shows`)

// RaiseRelease records that all of a view's nodes have a release. It fails with
// CodeConflict if the nodes have changed since.
func (c *Catalog) RaiseRelease(ctx context.Context, actor string, view *View, release Release) error {
	change := &catalogpb.RaiseRelease{Release: uint32(release), BaseVersion: view.Arranged}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_RaiseRelease{RaiseRelease: change}})
	return err
}

// ExcludeOldReleases records OldestPeer in a catalog that an earlier release left. It asks no node.
// An older one that still runs stops when it learns of the record.
func (c *Catalog) ExcludeOldReleases(ctx context.Context) error {
	view := c.View()
	if view.Allows(OldestPeer) {
		return nil
	}
	if err := c.RaiseRelease(ctx, ClusterActor, view, OldestPeer); err != nil && !c.View().Allows(OldestPeer) {
		return err
	}
	return nil
}

func (v *draft) raiseRelease(change *catalogpb.RaiseRelease) error {
	if change.BaseVersion != v.Arranged {
		return errNodesChanged
	}
	var before []*Dataset
	for _, dataset := range v.Datasets() {
		before = append(before, v.AsShardsKnow(dataset))
	}
	if !v.Allows(Release060) && Release(change.Release) >= Release060 {
		v.keepEarlierSenders()
		v.HoldsLoadsFrom = v.Version
	}
	v.Release = max(v.Release, Release(change.Release))
	for _, dataset := range before {
		v.noteWithdrawals(dataset) // of the copies of hidden columns
	}
	return nil
}

// OutdatedError means that the cluster has moved on to a later release than this program.
type OutdatedError struct{ Own Release }

func (e OutdatedError) Error() string {
	return fmt.Sprintf("the cluster has been upgraded past this program, which is release %d: "+
		"start the node with the version that the others run", e.Own)
}

// understands returns an OutdatedError if a node of this release must not go past an entry.
func (r Release) understands(entry *catalogpb.Entry) error {
	if entry.Change == nil || Release(entry.GetRaiseRelease().GetRelease()) > r {
		return OutdatedError{r}
	}
	return nil
}
