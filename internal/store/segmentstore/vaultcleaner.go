package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// A VaultCleaner deletes the files in the vault that no restore can need. It deletes only for a reason that is
// shipped and can never be undone. So it is safe however long it is paused, and in a cluster that a restore has
// fenced off. journal/segment-store.md has the argument. It is for one goroutine.
type VaultCleaner struct {
	store *Store
	// uncommitted has the time at which each parcel of an undecided load was first listed.
	uncommitted map[string]time.Time
	// draftsCleared has each withdrawal after which this cleaner has deleted the vault's drafts.
	draftsCleared sync.Map
}

// ErrUndeleted is in the error of a pass whose deletions failed.
var ErrUndeleted = errors.New("a deletion failed")

// NewVaultCleaner returns a cleaner that has listed nothing yet.
func (s *Store) NewVaultCleaner() *VaultCleaner {
	return &VaultCleaner{store: s, uncommitted: map[string]time.Time{}}
}

// Clean makes one pass. After an error, another may delete more.
func (c *VaultCleaner) Clean(ctx context.Context) error {
	s := c.store
	var garbage []string
	var unlearnt error
	earlier := maps.Clone(c.uncommitted)
	clear(c.uncommitted)
	for _, dataset := range those(s.view().AllDatasets(), (*catalog.Dataset).OnSegments) {
		names, err := s.listVault(ctx, fmt.Sprintf(datasetFolderPattern, dataset.ID))
		if err == nil && dataset.IsDeleted() && len(names) > 0 {
			err = s.clearVaultDrafts(ctx, &c.draftsCleared, dataset.Storage.Changed)
		} else if err == nil && dataset.Withdrawn != 0 && dataset.Storage.Oldest.Version >= dataset.Withdrawn {
			err = s.clearVaultDrafts(ctx, &c.draftsCleared, dataset.Withdrawn)
		}
		if err != nil {
			maps.Copy(c.uncommitted, earlier)
			return err
		}
		if dataset.IsDeleted() {
			garbage = slices.AppendSeq(garbage, maps.Keys(names))
			continue
		}
		isSure := true
		for _, b := range bucketsOf(dataset) {
			unlearnt = cmp.Or(unlearnt, s.learnUnlessLost(ctx, dataset, b)) // a failure leaves the list incomplete
			files, isComplete := s.liveFiles(dataset, b)
			isSure = isSure && isComplete
			for _, file := range files {
				delete(names, file.vaultName())
			}
		}
		if isSure {
			garbage = append(garbage, c.useless(ctx, dataset, names, earlier)...)
		}
	}
	if len(garbage) == 0 {
		return unlearnt
	}
	if _, err := s.config.Catalog.ConfirmShipped(ctx); err != nil {
		return err
	}
	if err := s.deleteFromVault(ctx, garbage); err != nil {
		return errors.Join(unlearnt, fmt.Errorf("%w: %w", ErrUndeleted, err))
	}
	return unlearnt
}

// useless takes the names of files that are not live, and returns those that never will be.
func (c *VaultCleaner) useless(ctx context.Context, dataset *catalog.Dataset, names map[string]bool, earlier map[string]time.Time) (garbage []string) {
	parcels := map[liveFile][]string{} // by load
	for name := range names {
		var file liveFile
		if _, err := fmt.Sscanf(name, checkpointFolderPattern, &file.dataset, &file.born); err == nil && file.born <= dataset.Storage.Newest.Number {
			garbage = append(garbage, name)
		} else if _, err := fmt.Sscanf(name, loadFolderPattern, &file.dataset, &file.owner, &file.days.First, &file.days.Last); err == nil {
			parcels[file] = append(parcels[file], name)
		}
	}
	for file, names := range parcels {
		load := catalog.Load{ID: file.owner, Days: file.days}
		isCommitted := slices.ContainsFunc(dataset.Loads, func(other catalog.Load) bool { return other.ID == load.ID && other.SentDays() == load.Days })
		held := dataset.Held.WithID(load.ID) // whose own proposal is decided, so no refusal could keep it from being accepted
		if isCommitted || held != nil && !held.KeepsRows(dataset) || held == nil && c.isAbandoned(names, earlier) && c.refuse(ctx, dataset, load) {
			garbage = append(garbage, names...)
		}
	}
	return garbage
}

// isAbandoned reports whether a load has added no parcel for a lease's time.
func (c *VaultCleaner) isAbandoned(names []string, earlier map[string]time.Time) bool {
	isAbandoned := true
	for _, name := range names {
		listedAt, wasListed := earlier[name]
		if !wasListed {
			listedAt = time.Now()
		}
		c.uncommitted[name], isAbandoned = listedAt, isAbandoned && time.Since(listedAt) >= c.store.limits.lease
	}
	return isAbandoned
}

// refuse reports whether the catalog has decided that a load is never committed, or committed it so long ago that its parcels are merged.
func (c *VaultCleaner) refuse(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) bool {
	why := &catalog.Error{Code: apitypes.CodeLoadIncomplete, Message: "the load was left unfinished for hours, so its rows were deleted: run it again"}
	version, err := c.store.config.Catalog.RefuseLoad(ctx, catalog.ClusterActor, dataset.Schema.Name, load, why)
	refusal, isRefusal := errors.AsType[*catalog.Error](err)
	return err == nil && version <= dataset.Storage.Oldest.Version || isRefusal && apitypes.LoadRefusals[refusal.Code] != 0
}

// discardFromVault deletes all parcels of the same load as one, once the load's refusal is shipped.
func (v *vaultFiles) discardFromVault(parcel liveFile) error {
	if v.view().Vault == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.ctx, transferTimeout)
	defer cancel()
	if _, err := v.config.Catalog.ConfirmShipped(ctx); err != nil {
		return err
	}
	names, err := v.listVault(ctx, parcel.vaultFolder())
	return errors.Join(err, v.deleteFromVault(v.ctx, slices.Collect(maps.Keys(names))))
}
