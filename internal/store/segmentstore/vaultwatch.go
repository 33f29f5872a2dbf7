package segmentstore

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"ration/internal/catalog"
	"ration/internal/vault"
)

// A VaultWatch lists the vault's rows again and again, and reads only the files that a listing makes suspect. It is for one goroutine.
type VaultWatch struct {
	store *Store
	last  map[uint32]map[string]vault.Stamp // by dataset
	// FoundStray is set when a listing has a file that is no longer live. Only the caller resets it.
	FoundStray bool
}

// NewVaultWatch returns one that has listed nothing yet.
func (s *Store) NewVaultWatch() *VaultWatch {
	return &VaultWatch{store: s, last: map[uint32]map[string]vault.Stamp{}}
}

// examine returns the live files of a dataset that the vault lacks, or is known to have damaged.
func (w *VaultWatch) examine(ctx context.Context, dataset *catalog.Dataset) (lacking map[key]bool, _ error) {
	s := w.store
	listing, end := beginListing(ctx)
	stamps, err := s.config.Vault.Stamps(listing, fmt.Sprintf(datasetFolderPattern, dataset.ID))
	if end(); err != nil {
		return nil, namelessError{err}
	}
	live, last, strays := s.vaultFilesOf(ctx, dataset), w.last[dataset.ID], maps.Clone(stamps)
	var suspects []liveFile
	for _, file := range live {
		name := file.vaultName()
		stamp, isListed := stamps[name]
		earlier, wasListed := last[name]
		if delete(strays, name); isListed && stamp != earlier && (wasListed || file.sizeBytes > 0 && !stamp.MayHold(file.sizeBytes)) {
			suspects = append(suspects, file)
		}
	}
	for name := range strays {
		w.FoundStray = w.FoundStray || hashText.MatchString(name) && !isUnderWay(dataset, name)
	}
	if err := forEachFile(ctx, suspects, s.checkInVault); err != nil {
		return nil, err
	}
	w.last[dataset.ID] = stamps
	return setOf(keysOf(those(live, func(file liveFile) bool {
		_, isListed := stamps[file.vaultName()]
		return !isListed || s.isDamagedInVault(file)
	}))), nil
}

// isUnderWay reports whether a file in the vault is of a load or a checkpoint that is not committed, so that no tidying would delete it yet.
func isUnderWay(dataset *catalog.Dataset, name string) bool {
	var file liveFile
	if _, err := fmt.Sscanf(name, checkpointFolderPattern, &file.dataset, &file.born); err == nil {
		return file.born > dataset.Storage.Newest.Number
	}
	load, isParcel := loadOfFile(name)
	return isParcel && !hasCommitted(dataset, load.id)
}

// checkInVault fails only if the vault does not say what has become of a file.
func (v *vaultFiles) checkInVault(ctx context.Context, file liveFile) error {
	if _, err := v.readNotingDamage(ctx, file); !vault.IsLost(err) {
		return err
	}
	return nil
}

// LacksFiles reports whether FillVault has anything to do. It changes nothing in the vault.
func (w *VaultWatch) LacksFiles(ctx context.Context) (bool, error) {
	s := w.store
	for _, dataset := range datasetsOf(s.view()) {
		lacking, err := w.examine(ctx, dataset)
		if err != nil {
			return false, err
		}
		// A merge may have replaced some during the listing.
		if now := s.view().DatasetByID(dataset.ID); len(lacking) > 0 && !now.IsDeleted() &&
			slices.ContainsFunc(s.vaultFilesOf(ctx, now), func(file liveFile) bool { return lacking[file.key] }) {
			return true, nil
		}
	}
	return false, nil
}
