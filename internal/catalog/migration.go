package catalog

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/schema"
)

// A dataset moves from day blocks to segments in two steps. First each of its loads is given parcels with the
// rows of its blocks, and keeps its version and its history. Then the nodes apply those loads like any others,
// and agree on a first checkpoint. Jobs wait until then. journal/migration.md has the argument.

// KeepsBlocks reports whether the dataset has yet to migrate. Once it is false, every block of the dataset may be deleted.
// While both it and OnSegments are true, the dataset takes no load.
func (d *Dataset) KeepsBlocks() bool {
	return !d.OnSegments() || d.Storage.Newest.Version < d.lastBlockLoad
}

// WithEmptyStorage returns a dataset on day blocks as if it had the buckets that a migration will give it.
func (d *Dataset) WithEmptyStorage() *Dataset {
	target := *d
	target.Storage = newStorage()
	return &target
}

// CommitMigration gives a dataset's loads their parcels, which are listed by the load's version, in place of any that they had.
// counted is the catalog's version before their copies were counted.
func (c *Catalog) CommitMigration(ctx context.Context, dataset *Dataset, parcels map[uint64][]Parcel, counted uint64) error {
	_, err := c.commit(ctx, ClusterActor, MigrationEntry(dataset, parcels, counted))
	return err
}

// MigrationEntry returns the change that CommitMigration proposes.
func MigrationEntry(dataset *Dataset, parcels map[uint64][]Parcel, counted uint64) *catalogpb.Entry {
	change := &catalogpb.Migrate{Dataset: dataset.Schema.Name, Counted: counted, Again: dataset.OnSegments()}
	for _, load := range dataset.Loads {
		change.History, change.Loads = load.History, append(change.Loads, encodeDelivery(Delivery{Parcels: parcels[load.Version]}))
	}
	return &catalogpb.Entry{Change: &catalogpb.Entry_Migrate{Migrate: change}}
}

func (v *draft) migrate(change *catalogpb.Migrate) error {
	v.lastLoad = v.Version // a removal must count the parcels' copies too
	return v.alterDataset(change.Dataset, func(d *Dataset) error {
		if d.OnSegments() != change.Again || !d.KeepsBlocks() ||
			len(change.Loads) != len(d.Loads) || change.History != d.History(v.Version) || !v.StillHasCopiesOf(change.Counted) {
			return refuse(CodeConflict, "the dataset, the nodes or the vault changed while its rows were copied")
		}
		d.Unshare()
		for i := range d.Loads {
			load := &d.Loads[i]
			load.Delivery = Delivery{Kind: bucket.Adopt, Seed: d.seedOf(load), Parcels: decodeDelivery(change.Loads[i]).Parcels}
			d.lastBlockLoad = load.Version
		}
		empty := newStorage()
		if change.Again {
			empty.Newest.Remade = v.Version
		}
		d.setStorage(empty, v.Version)
		return nil
	})
}

// setStorage moves the checkpoints on. If that ends a migration, the schema gets a revision that
// differs only in its price of time. A job that an earlier release planned before that has paid the price of blocks.
func (d *Dataset) setStorage(next *Storage, version uint64) {
	keptBlocks := d.KeepsBlocks()
	if d.Storage = next; !keptBlocks || d.KeepsBlocks() {
		return
	}
	markOnBlocks(d.copyRevision(version), false)
}

// markOnBlocks marks a revision that no view has yet.
func markOnBlocks(revision *schema.Dataset, onBlocks bool) {
	for _, table := range revision.Tables {
		table.OnBlocks = onBlocks
	}
}

// seedOf derives the seed of a load of day blocks. Its history doesn't cover a seed, so a random
// one would let a catalog that was rolled back give two different states the same history.
func (d *Dataset) seedOf(load *Load) bucket.Seed {
	hash := hmac.New(sha256.New, d.HashKey)
	fmt.Fprint(hash, "the seed of a migrated load ", load.ID, load.History)
	return bucket.Seed(hash.Sum(nil))
}
