package segmentstore

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ration/internal/catalog"
)

// A VaultScrub reads the vault's live files in turn, so that FillVault replaces those that are damaged. It is for one goroutine.
type VaultScrub struct {
	store *Store
	read  sync.Map // has the name of each file that this round has read
}

// leastReadBytes is what the reading of a small file counts as.
const leastReadBytes = 16 << 10

// NewVaultScrub returns one that has read nothing yet.
func (s *Store) NewVaultScrub() *VaultScrub { return &VaultScrub{store: s} }

// Step reads about so many bytes of the files that this round has left, and returns their number. Once
// none is left, the next call begins a new round. After an error it carries on.
func (v *VaultScrub) Step(ctx context.Context, mostBytes int64) (readBytes int64, _ error) {
	var due []liveFile
	isLast := true
	for _, dataset := range datasetsOf(v.store.view()) {
		for _, file := range v.store.vaultFilesOf(ctx, dataset) {
			if _, wasRead := v.read.Load(file.vaultName()); !wasRead && readBytes < mostBytes {
				due, readBytes = append(due, file), readBytes+max(file.sizeBytes, leastReadBytes)
			} else if !wasRead {
				isLast = false
			}
		}
	}
	err := forEachFile(ctx, due, func(ctx context.Context, file liveFile) error {
		if err := v.store.checkInVault(ctx, file); err != nil {
			return err
		}
		v.read.Store(file.vaultName(), nil)
		return nil
	})
	if err == nil && isLast {
		v.read.Clear()
	}
	return readBytes, err
}

// vaultFilesOf leaves out the files of a manifest that is out of reach.
func (s *Store) vaultFilesOf(ctx context.Context, dataset *catalog.Dataset) []liveFile {
	live, _ := s.filesForVault(ctx, dataset)
	return slices.Concat(slices.Collect(maps.Values(live))...)
}
