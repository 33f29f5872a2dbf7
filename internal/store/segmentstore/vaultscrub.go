package segmentstore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ration/internal/catalog"
	"ration/internal/vault"
)

// A VaultScrub reads the vault's live files in the order of their names, so that FillVault replaces those that are damaged.
type VaultScrub struct{ store *Store }

// leastReadBytes is what the reading of a small file counts as.
const leastReadBytes = 16 << 10

// NewVaultScrub returns one.
func (s *Store) NewVaultScrub() VaultScrub { return VaultScrub{s} }

// Read reads about so many bytes of the files whose names come after one. It passes none over, so it fails while a manifest is out of reach.
func (v VaultScrub) Read(ctx context.Context, after string, mostBytes int64) (vault.Stretch, error) {
	read, files := vault.Stretch{Next: after}, map[string]liveFile{}
	var unlearnt error
	for _, dataset := range datasetsOf(v.store.view()) {
		live, err := v.store.filesForVault(ctx, dataset)
		unlearnt = cmp.Or(unlearnt, err)
		for _, file := range slices.Concat(slices.Collect(maps.Values(live))...) {
			files[file.vaultName()] = file
		}
	}
	left := those(slices.Sorted(maps.Keys(files)), func(name string) bool { return name > after })
	err := unlearnt
	for err == nil && len(left) > 0 && read.ReadBytes < mostBytes {
		var batch []liveFile // after each, an error no longer undoes the reading so far
		for len(batch) < min(len(left), 8*vaultCalls) && read.ReadBytes < mostBytes {
			file := files[left[len(batch)]]
			batch, read.ReadBytes = append(batch, file), read.ReadBytes+max(file.sizeBytes, leastReadBytes)
		}
		if err = forEachFile(ctx, batch, v.store.checkInVault); err == nil {
			read.Next, left = left[len(batch)-1], left[len(batch):]
		}
	}
	read.IsLast = err == nil && len(left) == 0
	read.HasDamage = slices.ContainsFunc(slices.Collect(maps.Values(files)), v.store.isDamagedInVault)
	return read, err
}

// vaultFilesOf leaves out the files of a manifest that is out of reach.
func (f *fetcher) vaultFilesOf(ctx context.Context, dataset *catalog.Dataset) []liveFile {
	live, _ := f.filesForVault(ctx, dataset)
	return slices.Concat(slices.Collect(maps.Values(live))...)
}
