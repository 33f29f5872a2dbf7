package segmentstore

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ration/internal/catalog"
	"ration/internal/vault"
)

// A VaultCheck reads from a vault the files that a catalog names, with no node. It reads no sound file twice.
type VaultCheck struct {
	store vault.Store

	mutex sync.Mutex
	// sound has each file that was read, by its name in the vault, with the files that it lists if it is a manifest.
	sound map[string][]liveFile
	// missed has the files that were missing or damaged.
	missed map[string]bool
}

// VaultedRows is what a VaultCheck has found.
type VaultedRows struct {
	Files int
	Lost  []LostDays // of the files that are missing or damaged
	// IsLasting says that an earlier Run missed one of those too. If this one's view was read since, no merge explains that.
	IsLasting bool
}

// NewVaultCheck returns one that has read nothing yet.
func NewVaultCheck(store vault.Store) *VaultCheck {
	return &VaultCheck{store: store, sound: map[string][]liveFile{}, missed: map[string]bool{}}
}

// Run checks all of a view's live files: those of its newest rows, and those that a charged job may still read.
func (c *VaultCheck) Run(ctx context.Context, view *catalog.View) (found VaultedRows, _ error) {
	for _, dataset := range datasetsOf(view) {
		files := map[string]liveFile{}
		add := func(more ...liveFile) {
			for _, file := range more {
				files[file.vaultName()] = file
			}
		}
		for _, b := range bucketsOf(dataset) {
			add(namedFiles(dataset, b)...)
		}
		roots := slices.Collect(maps.Values(files))
		if err := c.read(ctx, dataset, roots, &found); err != nil {
			return found, err
		}
		clear(files)
		for _, root := range roots {
			add(c.sound[root.vaultName()]...)
		}
		if err := c.read(ctx, dataset, slices.Collect(maps.Values(files)), &found); err != nil {
			return found, err
		}
	}
	return found, nil
}

func (c *VaultCheck) read(ctx context.Context, dataset *catalog.Dataset, files []liveFile, found *VaultedRows) error {
	found.Files += len(files)
	unread := those(files, func(file liveFile) bool {
		_, isSound := c.sound[file.vaultName()]
		return !isSound
	})
	return forEachFile(ctx, unread, func(ctx context.Context, file liveFile) error {
		m := new(manifest)
		data, err := readFromVault(ctx, c.store, file)
		if err == nil && file.kind == manifestFile {
			m, err = decodeManifest(dataset.ID, data)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil {
			c.sound[file.vaultName()] = m.files
		}
		if !vault.IsLost(err) {
			return err
		}
		days := lostWith(dataset, file)
		if !slices.Contains(found.Lost, days) {
			found.Lost = append(found.Lost, days)
		}
		found.IsLasting, c.missed[file.vaultName()] = found.IsLasting || c.missed[file.vaultName()], true
		return nil
	})
}
