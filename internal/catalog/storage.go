package catalog

import (
	"context"
	"crypto/sha256"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/schema"
)

// FirstBuckets is the least number of buckets in a dataset that has more than one. It grows only by doubling.
const FirstBuckets = 5

// Storage says which files hold the rows of a dataset that is on segments. The rows as of any
// load are those of a checkpoint, with the later loads applied. journal/segment-store.md has the rules.
type Storage struct {
	// Oldest is the earliest checkpoint that a charged job may need. It is often the same as Newest.
	Oldest, Newest *Checkpoint
	Changed        uint64 // the version that last changed either

	// Losses counts the checkpoints with GivesUpFiles, and gaveUp is the version of the last.
	Losses uint32
	gaveUp uint64
	cuts   []cut
}

// A cut is a checkpoint with more buckets than the last.
type cut struct {
	version uint64 // of its commit
	buckets int    // after it
}

// CutsAfter returns how many of the cuts that led to a number of buckets were committed after a version.
func (s *Storage) CutsAfter(version uint64, buckets int) (count uint32) {
	for _, one := range s.cuts {
		if one.version > version && one.buckets <= buckets {
			count++
		}
	}
	return count
}

// A Checkpoint names the files that hold all loads up to a version.
type Checkpoint struct {
	// Number counts a dataset's checkpoints. Number 0 is the empty dataset, which has no files.
	Number uint64
	// Version is that of the last load that it includes.
	Version uint64
	// Remade is, for Number 0, the version that last replaced the parcels of the loads which follow it.
	Remade uint64
	// SizeClass says roughly how many rows there are. It follows from a noisy count, and never falls.
	SizeClass int
	// GivesUpFiles says that it marks as lost the days of some files that have no copy left. That changes
	// what later loads do, so none may have been committed or tried yet.
	GivesUpFiles bool
	// Manifests has the SHA-256 of each bucket's list of files, in order of the patients' hashes. They are secret.
	Manifests [][sha256.Size]byte

	digest [sha256.Size]byte // of Manifests
}

func newStorage() *Storage { return storageWith(FirstBuckets) }

// firstBuckets returns a new dataset's number of buckets. Each bucket pads its slabs by itself, so a dataset of
// several tables starts with one. That would only slow the loads and the plain scans of a single table: see journal/one-bucket.md.
func firstBuckets(declared *schema.Dataset, hasShapes bool) int {
	if hasShapes && len(declared.Tables) > 1 {
		return 1
	}
	return FirstBuckets
}

func storageWith(buckets int) *Storage {
	empty := &Checkpoint{Manifests: make([][sha256.Size]byte, buckets)}
	return &Storage{Oldest: empty, Newest: empty}
}

// OnSegments is false for a dataset whose rows are still in day blocks.
func (d *Dataset) OnSegments() bool { return d.Storage != nil }

// CommitStorage moves a dataset's checkpoints on. next.Newest is the present one, or has the next number.
// In that case counted is the catalog's version before the copies of its files were counted.
func (c *Catalog) CommitStorage(ctx context.Context, dataset *Dataset, next Storage, counted uint64) error {
	entry := signed(ctx, ClusterActor, StorageEntry(dataset, next, counted))
	version, err := c.submitCostly(ctx, entry)
	if err == nil {
		c.publish(ctx, entry, version)
	}
	return err
}

// StorageEntry returns the change that CommitStorage proposes.
func StorageEntry(dataset *Dataset, next Storage, counted uint64) *catalogpb.Entry {
	change := &catalogpb.Checkpoint{Dataset: dataset.ID, Oldest: next.Oldest.Number, Number: next.Newest.Number}
	if next.Newest != dataset.Storage.Newest {
		change.Version, change.History = next.Newest.Version, dataset.History(next.Newest.Version)
		change.SizeClass, change.Counted, change.GivesUpFiles = uint32(next.Newest.SizeClass), counted, next.Newest.GivesUpFiles
		for _, name := range next.Newest.Manifests {
			change.Manifests = append(change.Manifests, name[:])
		}
	}
	return &catalogpb.Entry{Change: &catalogpb.Entry_Checkpoint{Checkpoint: change}}
}

func (v *draft) commitCheckpoint(change *catalogpb.Checkpoint) error {
	overtaken := refuse(CodeConflict, "the dataset, the nodes or the vault changed while a checkpoint was made")
	dataset := v.DatasetByID(change.Dataset)
	if dataset == nil || !dataset.OnSegments() {
		return overtaken
	}
	next := *dataset.Storage
	if len(change.Manifests) > 0 {
		if change.History != dataset.History(change.Version) || change.Counted < v.lastRemoval ||
			v.Vault != nil && change.Counted < v.Vault.BackfillStarted || change.GivesUpFiles && dataset.LoadedSince(change.Version) {
			return overtaken
		}
		next.Newest = &Checkpoint{Number: next.Newest.Number + 1, Version: change.Version, SizeClass: int(change.SizeClass), GivesUpFiles: change.GivesUpFiles}
		if change.GivesUpFiles {
			next.Losses, next.gaveUp = next.Losses+1, v.Version
		}
		for _, name := range change.Manifests {
			next.Newest.Manifests = append(next.Newest.Manifests, [sha256.Size]byte(name))
		}
		next.Newest.Manifests = slices.Repeat(next.Newest.Manifests, max(1, int(change.ThinBuckets)))
		if buckets := len(next.Newest.Manifests); buckets > len(dataset.Storage.Newest.Manifests) {
			next.cuts = append(slices.Clip(next.cuts), cut{v.Version, buckets})
		}
		next.Newest.digest = digestOfManifests(change)
		v.lastLoad = v.Version // a removal must count the new files' copies too
	}
	candidates := []*Checkpoint{next.Oldest, dataset.Storage.Newest, next.Newest}
	oldest := slices.IndexFunc(candidates, func(c *Checkpoint) bool { return c.Number == change.Oldest })
	if oldest < 0 || next.Newest.Number != change.Number {
		return overtaken
	}
	next.Oldest, next.Changed = candidates[oldest], v.Version
	return v.alterDataset(dataset.Schema.Name, func(d *Dataset) error {
		d.setStorage(&next, v.Version)
		d.forgetLoads(next.Oldest.Version)
		return nil
	})
}
