package blockstore

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/vault"
)

// With a vault, every block that a job may read has one more copy there. A load is confirmed only
// once its blocks do, and a node that finds a block on no other node fetches it from there.

const (
	vaultFolder = "blocks/"
	// vaultCalls is how many blocks are on their way to or from the vault at once.
	vaultCalls = 8
)

// A vaultFile is a block in the vault. Its name has the block's hash, so it never gets other bytes,
// and the days of its load, without which the catalog could not be asked to refuse that load.
type vaultFile struct {
	key
	loadDays day.Range
	digest   string // empty for a load of release 0.2.0 or earlier
}

const loadFolderPattern = vaultFolder + "%d/%016x_%d_%d/"

func (f vaultFile) loadFolder() string {
	return fmt.Sprintf(loadFolderPattern, f.dataset, f.load, f.loadDays.First, f.loadDays.Last)
}

func (f vaultFile) name() string { return fmt.Sprintf("%s%d_%x", f.loadFolder(), f.day, f.digest) }

func parseVaultName(name string) (f vaultFile, ok bool) {
	_, err := fmt.Sscanf(name, loadFolderPattern+"%d_", &f.dataset, &f.load, &f.loadDays.First, &f.loadDays.Last, &f.day)
	digest, _ := hex.DecodeString(name[strings.LastIndex(name, "_")+1:]) // a bad one gives another name
	f.digest = string(digest)
	return f, err == nil && f.name() == name
}

func fileOfLoad(k key, load *catalog.Load) vaultFile {
	return vaultFile{k, load.Days, load.Digest(k.day)}
}

// vaultFiles returns the files of those keys whose loads a view has.
func vaultFiles(view *catalog.View, keys []key) (files []vaultFile) {
	for _, k := range keys {
		if dataset := view.DatasetByID(k.dataset); dataset != nil {
			if load := dataset.LoadOf(k.load, k.day); load != nil {
				files = append(files, fileOfLoad(k, load))
			}
		}
	}
	return files
}

// forEachFile makes calls to the vault for several files at once, until one fails.
func forEachFile[File any](ctx context.Context, files []File, call func(context.Context, File) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(vaultCalls)
	for _, file := range files {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, transferTimeout)
			defer cancel()
			return call(ctx, file)
		})
	}
	return calls.Wait()
}

// listVault returns the blocks whose names start with a prefix.
func (s *Store) listVault(ctx context.Context, prefix string) (map[vaultFile]bool, error) {
	if err := s.vault.Outage(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	files := map[vaultFile]bool{}
	for name, err := range s.vault.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		if f, ok := parseVaultName(name); ok {
			files[f] = true
		}
	}
	return files, nil
}

// loadNeedsVault explains a failure of the vault to a steward, who may not see its cause.
func (s *Store) loadNeedsVault(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil || errors.Is(err, ErrUnavailable) {
		return err
	}
	s.shelf.logger.Warn("cannot copy a load to the vault", "error", err)
	return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable,
		`the vault is out of reach, and a load takes effect only once its rows are there: see "ration status"`)
}

func (s *Store) putInVault(ctx context.Context, draft Draft, keys []key, blocks map[day.Day][]byte) error {
	if s.catalog.View().Vault == nil {
		return nil
	}
	err := s.vault.Outage()
	if err == nil {
		err = forEachFile(ctx, keys, func(ctx context.Context, k key) error {
			file := seal(k, blocks[k.day])
			return s.vault.Put(ctx, vaultFile{k, draft.Days, digestOf(file)}.name(), file)
		})
	}
	return s.loadNeedsVault(ctx, err)
}

// confirmInVault covers the blocks that were put before their node knew of the vault.
func (s *Store) confirmInVault(ctx context.Context, dataset uint32, load *catalog.Load) error {
	if s.catalog.View().Vault == nil {
		return nil
	}
	var files []vaultFile
	for _, k := range appendKeys(nil, dataset, load.ID, load.Days) {
		files = append(files, fileOfLoad(k, load))
	}
	return s.loadNeedsVault(ctx, s.copyAbsent(ctx, files[0].loadFolder(), files))
}

// FillVault gives the vault every block that a job may read and that it lacks, unless all copies are lost.
func (s *Store) FillVault(ctx context.Context) error {
	view := s.catalog.View()
	keys := slices.AppendSeq(allCurrentKeys(view), maps.Keys(s.superseded.follow(view)))
	return s.copyAbsent(ctx, vaultFolder, vaultFiles(view, without(keys, s.sightings.lostAmong(keys))))
}

// copyAbsent copies from the nodes those of some files, all under one prefix, that the vault lacks.
func (s *Store) copyAbsent(ctx context.Context, prefix string, files []vaultFile) error {
	present, err := s.listVault(ctx, prefix)
	if err != nil {
		return err
	}
	var unfound atomic.Pointer[key] // which must not keep the others out of the vault
	err = forEachFile(ctx, slices.DeleteFunc(files, func(f vaultFile) bool { return present[f] }), func(ctx context.Context, f vaultFile) error {
		if file := s.fetchFromNodes(ctx, f.key, f.digest); file != nil {
			return s.vault.Put(ctx, f.name(), file)
		}
		unfound.Store(&f.key)
		s.sightings.suspect([]key{f.key})
		return nil
	})
	if k := unfound.Load(); k != nil {
		return cmp.Or(err, unavailable(*k))
	}
	return err
}

func readFromVault(ctx context.Context, store vault.Store, f vaultFile) ([]byte, error) {
	file, _, err := store.Get(ctx, f.name())
	if err == nil && !isFile(f.key, f.digest, file) {
		return nil, vault.ErrDamaged
	}
	return file, err
}

// fetchFromVault stores those of the blocks that the vault has, and returns how many.
func (s *Store) fetchFromVault(view *catalog.View, keys []key) int {
	if view.Vault == nil || len(keys) == 0 || s.vault.Outage() != nil {
		return 0
	}
	var fetched atomic.Int64
	err := forEachFile(s.ctx, vaultFiles(view, keys), func(ctx context.Context, f vaultFile) error {
		file, err := readFromVault(ctx, s.vault, f)
		if errors.Is(err, vault.ErrDamaged) {
			s.damagedInVault.Store(f, nil)
		}
		if vault.IsLost(err) {
			return nil
		}
		if err == nil {
			err = s.shelf.write([]key{f.key}, [][]byte{file})
		}
		if err == nil {
			fetched.Add(1)
		}
		return err
	})
	if err != nil && s.ctx.Err() == nil {
		s.shelf.logger.Warn("cannot fetch blocks from the vault", "error", err)
	}
	if fetched.Load() > 0 {
		s.rebuilt.Add(uint64(fetched.Load()))
		s.nudge()
		signal(s.sightings.wake)
	}
	return int(fetched.Load())
}

// mayBeInVault returns, in their order, those of the blocks that are not known to be missing from the vault.
func (s *Store) mayBeInVault(view *catalog.View, keys []key) (kept []key) {
	if view.Vault == nil || len(keys) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, searchTimeout)
	defer cancel()
	present, err := s.listVault(ctx, vaultFolder)
	for _, f := range vaultFiles(view, keys) {
		if _, damaged := s.damagedInVault.Load(f); !damaged && (err != nil || present[f]) {
			kept = append(kept, f.key)
		}
	}
	return kept
}

// CheckVault reads from a vault every block that is current in a view. It returns their number, and
// the days that are missing or damaged.
func CheckVault(ctx context.Context, store vault.Store, view *catalog.View) (blocks int, lost []LostDays, err error) {
	var mutex sync.Mutex
	var lostKeys []key
	files := vaultFiles(view, allCurrentKeys(view))
	err = forEachFile(ctx, files, func(ctx context.Context, f vaultFile) error {
		if _, err := readFromVault(ctx, store, f); !vault.IsLost(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		lostKeys = append(lostKeys, f.key)
		return nil
	})
	slices.SortFunc(lostKeys, compareKeys)
	return len(files), lostDays(view, lostKeys), err
}
