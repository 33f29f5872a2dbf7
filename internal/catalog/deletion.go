package catalog

import (
	"cmp"
	"context"
	"math"

	"ration/internal/catalog/catalogpb"
)

// IsDeleted reports whether the dataset has given up its name. It can still be found by its ID, which is never used again.
func (d *Dataset) IsDeleted() bool { return d.Deleted != 0 }

// MayHideSpend reports whether the cluster has lost records, so that the ledger may not show all of a dataset's spend.
func (v *View) MayHideSpend(d *Dataset) bool { return d.Created <= v.Forks.Healed || len(v.Losses) > 0 }

// CheckDeletable refuses a dataset whose spend the ledger may not show in full.
func (v *View) CheckDeletable(d *Dataset) error {
	switch {
	case d.KeepsBlocks():
		return refuse(CodeUpgrading, "%s can be deleted only once its rows have migrated", d.Schema.Name)
	case v.MayHideSpend(d):
		return refuse(CodeInvalid, "the cluster has lost some of its records, so %s may have spend that the ledger doesn't show: retire its days instead", d.Schema.Name)
	}
	return nil
}

// deletionNames has the kinds under which auditors see the steps of a deletion.
var deletionNames = map[catalogpb.DeleteDataset_Step]string{
	catalogpb.DeleteDataset_CLOSE: "close_dataset", catalogpb.DeleteDataset_REOPEN: "reopen_dataset", catalogpb.DeleteDataset_DELETE: "delete_dataset",
	catalogpb.DeleteDataset_CLOSE_TO_PAY: "close_dataset",
}

// CheckUnchangedSince refuses a deletion that was asked for at a version, if somebody has since loaded the dataset or set it up further.
func (d *Dataset) CheckUnchangedSince(seen uint64) error {
	if max(d.Created, d.lastOrder, d.lastLoad) <= seen {
		return nil
	}
	return refuse(CodeConflict, "%s was created, loaded or changed after this request was made, so it was not deleted: make the request anew if it is still wanted", d.Schema.Name)
}

// DeleteDataset closes a dataset, calls check with the closed one, and then frees its name. If any of that fails, it opens the dataset again.
// check must wait until the ledger knows of the closing, and then find that nothing was charged. journal/erasure.md has the argument.
func (c *Closings) DeleteDataset(ctx context.Context, actor string, d *Dataset, check func(closed *Dataset) error) error {
	c.running.Add(1)
	defer c.running.Add(-1)
	take := func(ctx context.Context, step catalogpb.DeleteDataset_Step) error {
		return c.Catalog.takeStep(ctx, actor, d, step)
	}
	lasting := context.WithoutCancel(ctx) // a caller who leaves should not leave the dataset closed
	if err := take(lasting, catalogpb.DeleteDataset_CLOSE); err != nil {
		return err
	}
	d = c.Catalog.View().DatasetByID(d.ID)
	err := check(d)
	if err == nil {
		err = take(ctx, catalogpb.DeleteDataset_DELETE)
	}
	if err == nil || c.Catalog.View().DatasetByID(d.ID).IsDeleted() {
		return nil
	}
	return cmp.Or(take(lasting, catalogpb.DeleteDataset_REOPEN), err)
}

func (c *Catalog) takeStep(ctx context.Context, actor string, d *Dataset, step catalogpb.DeleteDataset_Step) error {
	change := &catalogpb.DeleteDataset{Dataset: d.Schema.Name, Id: d.ID, Step: step, Closed: d.Closed}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_DeleteDataset{DeleteDataset: change}})
	return err
}

func (v *draft) deleteDataset(change *catalogpb.DeleteDataset) error {
	return v.alterDataset(change.Dataset, func(d *Dataset) error {
		pays := change.Step == catalogpb.DeleteDataset_CLOSE_TO_PAY
		closes := pays || change.Step == catalogpb.DeleteDataset_CLOSE
		switch {
		case d.ID != change.Id || !closes && (d.Closed == 0 || d.Closed != change.Closed):
			return refuse(CodeConflict, "%s was loaded or changed just now, so it was not deleted: stop its loads, and run this again", change.Dataset)
		case pays: // anew, since a restore voids an earlier closing
			d.Closed, d.IsPaying = v.Version, true
			return nil
		case closes:
			d.Closed, d.IsPaying = cmp.Or(d.Closed, v.Version), false
			return v.CheckDeletable(d)
		case change.Step == catalogpb.DeleteDataset_REOPEN:
			d.Closed = 0
			return nil
		}
		if err := v.CheckDeletable(d); err != nil {
			return err
		}
		// This checkpoint follows every other, and names no file. So the nodes delete them all.
		final := &Checkpoint{Number: math.MaxInt64, Version: v.Version, Manifests: newStorage().Newest.Manifests}
		v.dropViewsOf(d.ID)
		d.Deleted, d.Storage = v.Version, &Storage{Oldest: final, Newest: final, Changed: v.Version}
		for _, user := range v.users {
			if user.Source.Dataset == change.Dataset && user.Roles == Source { // or else they could load the next dataset of this name
				v.setTokens(user, nil, v.Version)
			}
		}
		return nil
	})
}
