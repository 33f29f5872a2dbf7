package catalog

import (
	"context"
	"math"

	"ration/internal/catalog/catalogpb"
)

// IsDeleted reports whether the dataset has given up its name. It can still be found by its ID, which is never used again.
func (d *Dataset) IsDeleted() bool { return d.Deleted != 0 }

// CheckDeletable refuses a dataset whose spend the ledger may not show in full.
func (v *View) CheckDeletable(d *Dataset) error {
	switch {
	case !v.Allows(Release040) || d.KeepsBlocks():
		return refuse(CodeUpgrading, "%s can be deleted only once every node is upgraded and its rows have migrated", d.Schema.Name)
	case d.Created <= v.Forks.Healed || len(v.Losses) > 0:
		return refuse(CodeInvalid, "the cluster has lost some of its records, so %s may have spend that the ledger doesn't show: retire its days instead", d.Schema.Name)
	}
	return nil
}

// DeleteDataset frees a dataset's name, unless it has had a load since this Dataset value. The caller has
// retired all of its days, and has then found that nothing was charged. journal/erasure.md has the argument.
func (c *Catalog) DeleteDataset(ctx context.Context, actor string, d *Dataset) error {
	change := &catalogpb.DeleteDataset{Dataset: d.Schema.Name, Id: d.ID, History: d.History(math.MaxUint64)}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_DeleteDataset{DeleteDataset: change}})
	return err
}

func (v *View) deleteDataset(change *catalogpb.DeleteDataset) error {
	return v.alterDataset(change.Dataset, func(d *Dataset) error {
		if d.ID != change.Id || d.History(v.Version) != change.History || d.UnretiredDays().Len() > 0 {
			return refuse(CodeConflict, "%s was loaded while it was being deleted: stop its loads, and run this again", change.Dataset)
		}
		if err := v.CheckDeletable(d); err != nil {
			return err
		}
		// This checkpoint follows every other, and names no file. So the nodes delete them all.
		final := &Checkpoint{Number: math.MaxInt64, Version: v.Version, Manifests: newStorage().Newest.Manifests}
		d.Deleted, d.Storage = v.Version, &Storage{Oldest: final, Newest: final, Changed: v.Version}
		return nil
	})
}
