package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/store/scanning"
	"ration/internal/vault"
)

// With a vault, every live file has one more copy there. It is there before the catalog
// names it, and a node that finds a file on no other node fetches it from there.

// vaultCalls is how many of a task's files are on their way to or from the vault at once.
const vaultCalls = 8

var errVaultOutage = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable,
	`the vault is out of reach, and a load takes effect only once its rows are there: see "ration status"`)

// A parcel's name in the vault has its load's days, without which the catalog could not be asked to refuse that load.
const (
	datasetFolderPattern    = "segments/%d/"
	loadFolderPattern       = datasetFolderPattern + "load_%d_%d_%d/"
	checkpointFolderPattern = datasetFolderPattern + "checkpoint_%d/"
)

// vaultFiles reads, writes and deletes single files in the vault, and remembers which were damaged there.
type vaultFiles struct {
	*common

	vaultUse       vaultUse
	damagedInVault sync.Map // has the key of each file that this node could not read there
}

func (f liveFile) vaultFolder() string {
	if f.kind == parcelFile {
		return fmt.Sprintf(loadFolderPattern, f.dataset, f.owner, f.days.First, f.days.Last)
	}
	return fmt.Sprintf(checkpointFolderPattern, f.dataset, f.born)
}

func (f liveFile) vaultName() string { return fmt.Sprintf("%s%x", f.vaultFolder(), f.name) }

var hashText = regexp.MustCompile(`[0-9a-f]{64}`)

// namelessError is an error of the vault, whose text lacks the secret names of files.
type namelessError struct{ error }

// WithoutNames takes the secret names of files of rows out of an error's text.
func WithoutNames(err error) error { return namelessError{err} }

func (e namelessError) Error() string { return hashText.ReplaceAllString(e.error.Error(), "…") }
func (e namelessError) Unwrap() error { return e.error }

// slowestBytesPerSecond gives a file longer on its way to or from the vault, the larger it is.
const slowestBytesPerSecond = 256 << 10

func (f liveFile) timeToCopy() time.Duration {
	return transferTimeout + time.Duration(f.sizeBytes/slowestBytesPerSecond)*time.Second
}

// forEachFile makes calls to the vault for several files at once, until one fails.
func forEachFile(ctx context.Context, files []liveFile, call func(context.Context, liveFile) error) error {
	return forEach(ctx, files, liveFile.timeToCopy, call)
}

func (v *vaultFiles) deleteFromVault(ctx context.Context, names []string) error {
	return forEach(ctx, names, func(string) time.Duration { return transferTimeout }, v.config.Vault.Delete)
}

func forEach[File any](ctx context.Context, files []File, timeout func(File) time.Duration, call func(context.Context, File) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(vaultCalls)
	for _, file := range files {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, timeout(file))
			defer cancel()
			return call(ctx, file)
		})
	}
	if err := calls.Wait(); err != nil {
		return namelessError{err}
	}
	return nil
}

// listVault returns the names of the files of rows that start with a prefix. It leaves out strays, such as a file manager's.
func (v *vaultFiles) listVault(ctx context.Context, prefix string) (map[string]bool, error) {
	if err := v.config.Vault.Outage(); err != nil {
		return nil, err
	}
	ctx, end := beginListing(ctx)
	defer end()
	names := map[string]bool{}
	for name, err := range v.config.Vault.List(ctx, prefix) {
		if err != nil {
			return nil, namelessError{err}
		}
		if hashText.MatchString(name) {
			names[name] = true
		}
	}
	return names, nil
}

// loadNeedsVault explains a failure of the vault to a steward, who may not see its cause.
func (v *vaultFiles) loadNeedsVault(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, ErrUnavailable) {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	v.config.Logger.Warn("cannot copy a load to the vault", "error", err)
	return errVaultOutage
}

func (v *vaultFiles) putParcelInVault(ctx context.Context, file liveFile, data []byte) error {
	if v.view().Vault == nil {
		return nil
	}
	err := v.config.Vault.Outage()
	if err == nil {
		watched, end := v.whileVaultTakesWrites(ctx)
		defer end()
		err = forEachFile(watched, []liveFile{file}, func(ctx context.Context, file liveFile) error { return v.config.Vault.Put(ctx, file.vaultName(), data) })
	}
	return v.loadNeedsVault(ctx, err)
}

// whileVaultTakesWrites returns a context that ends if even an empty file is not written in time. A large one may rightly take minutes.
func (v *vaultFiles) whileVaultTakesWrites(ctx context.Context) (_ context.Context, end func()) {
	return scanning.WhileAdvancing(ctx, askTimeout/2, func(ctx context.Context) bool {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		probe := func(ctx context.Context) error { return v.config.Vault.Put(ctx, vault.WriteProbe, nil) }
		return v.vaultUse.takesWrites.Keep(ctx, probe) == nil || ctx.Err() == nil
	})
}

// confirmInVault covers the parcels that were put before their node knew of the vault.
func (f *fetcher) confirmInVault(ctx context.Context, dataset *catalog.Dataset, load *catalog.Load, parcels map[bucketID][]liveFile) error {
	if f.view().Vault == nil {
		return nil
	}
	watched, end := f.vaultFiles.whileVaultTakesWrites(ctx)
	defer end()
	return f.vaultFiles.loadNeedsVault(ctx, f.copyAbsent(watched, dataset, parcelFileOf(dataset.ID, load, catalog.Parcel{}).vaultFolder(), parcels))
}

// serveShip copies new manifests and their new files to the vault.
func (f *fetcher) serveShip(ctx context.Context, manifests []key) error {
	var files []liveFile
	for _, k := range manifests {
		m, err := f.manifestCache.ownManifest(k)
		if err != nil {
			return err
		}
		files = append(append(files, m.bornAt(k.owner)...), manifestWith(k))
	}
	shipped := f.vaultFiles.vaultUse.shippedFor(f.view(), manifests[0])
	return forEachFile(ctx, files, func(ctx context.Context, file liveFile) error {
		if _, isShipped := shipped.Load(file.key); isShipped {
			return nil
		}
		data, err := f.localDisk.localFiles.read(file.key)
		if err != nil {
			return err
		}
		if err := f.config.Vault.Put(ctx, file.vaultName(), data); err != nil {
			return fmt.Errorf("%w: %w", errVaultRefuses, err)
		}
		shipped.Store(file.key, nil)
		return nil
	})
}

var errVaultRefuses = errors.New("the vault did not take a new file")

// FillVault gives the vault every live file that it lacks or is known to have damaged, unless all copies are lost.
func (f *fetcher) FillVault(ctx context.Context) (err error) {
	for _, dataset := range datasetsOf(f.view()) {
		live, unlearnt := f.filesForVault(ctx, dataset)
		err = cmp.Or(err, unlearnt, f.copyAbsent(ctx, dataset, fmt.Sprintf(datasetFolderPattern, dataset.ID), live))
	}
	return err
}

// filesForVault returns a dataset's live files, but for those of which all copies are lost. After an error the list is incomplete.
func (f *fetcher) filesForVault(ctx context.Context, dataset *catalog.Dataset) (live map[bucketID][]liveFile, err error) {
	live = map[bucketID][]liveFile{}
	for _, b := range bucketsOf(dataset) {
		lost := f.availability.doubts.of(bucketKey{dataset.ID, b}).lost
		err = cmp.Or(err, f.learnUnlessLost(ctx, dataset, b))
		files, _ := f.manifestCache.liveFiles(dataset, b)
		live[b] = those(files, func(file liveFile) bool { return !lost[file.key] })
	}
	return live, err
}

func (v *vaultFiles) isDamagedInVault(file liveFile) bool {
	_, isDamaged := v.damagedInVault.Load(file.key)
	return isDamaged
}

// learnUnlessLost is learnManifests, but fails only if another try may do better.
func (f *fetcher) learnUnlessLost(ctx context.Context, dataset *catalog.Dataset, b bucketID) error {
	if err := f.learnManifests(ctx, dataset, b); len(f.availability.doubts.of(bucketKey{dataset.ID, b}).lost) == 0 {
		return err
	}
	return nil
}

// copyAbsent copies from the nodes those of some files, all under one prefix, that the vault lacks.
func (f *fetcher) copyAbsent(ctx context.Context, dataset *catalog.Dataset, prefix string, files map[bucketID][]liveFile) error {
	present, err := f.vaultFiles.listVault(vault.Confirmed(ctx), prefix)
	var isUnfound atomic.Bool // which must not keep the other files out of the vault
	for b, files := range files {
		if err != nil {
			return err
		}
		absent := those(files, func(file liveFile) bool { return !present[file.vaultName()] || f.vaultFiles.isDamagedInVault(file) })
		err = forEachFile(ctx, absent, func(ctx context.Context, file liveFile) error {
			defer f.localDisk.localFiles.beginTask()() // which an erasure waits for
			if now := f.view().DatasetByID(dataset.ID); now == nil || isPurgedSince(dataset, now) {
				return errPurgedMeanwhile
			}
			data, err := f.download(ctx, dataset, b, file)
			if err != nil {
				isUnfound.Store(true)
				return nil
			}
			if err = f.config.Vault.Put(ctx, file.vaultName(), data); err == nil {
				f.vaultFiles.damagedInVault.Delete(file.key)
			}
			return err
		})
	}
	if err == nil && isUnfound.Load() {
		return errNoCopy
	}
	return err
}

var errPurgedMeanwhile = errors.New("rows were erased while the vault was being filled")

// isPurgedSince reports whether the files that were live in a dataset may have rows that must now be nowhere.
func isPurgedSince(then, now *catalog.Dataset) bool {
	return now.IsDeleted() || then.Storage.Oldest.Version < now.Withdrawn && now.Withdrawn <= now.Storage.Oldest.Version
}

func readFromVault(ctx context.Context, store vault.Store, file liveFile) ([]byte, error) {
	data, _, err := store.Get(ctx, file.vaultName())
	if err != nil {
		return nil, namelessError{err}
	}
	if !file.matches(data) {
		return nil, vault.ErrDamaged
	}
	return data, nil
}

// downloadFromVault returns nil if the vault doesn't give the file.
func (v *vaultFiles) downloadFromVault(ctx context.Context, view *catalog.View, file liveFile) []byte {
	if view.Vault == nil || v.config.Vault.Outage() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, file.timeToCopy())
	defer cancel()
	data, _ := v.readNotingDamage(ctx, file)
	return data
}

func (v *vaultFiles) readNotingDamage(ctx context.Context, file liveFile) ([]byte, error) {
	data, err := readFromVault(ctx, v.config.Vault, file)
	if errors.Is(err, vault.ErrDamaged) {
		v.damagedInVault.Store(file.key, nil)
	} else if err == nil {
		v.damagedInVault.Delete(file.key)
	}
	return data, err
}

// notInVault returns the keys of those of one dataset's files that the vault is known to lack.
func (v *vaultFiles) notInVault(view *catalog.View, files []liveFile) []key {
	if view.Vault == nil || len(files) == 0 {
		return keysOf(files)
	}
	ctx, cancel := context.WithTimeout(v.ctx, askTimeout)
	defer cancel()
	present, err := v.listVault(ctx, fmt.Sprintf(datasetFolderPattern, files[0].dataset))
	return keysOf(those(files, func(file liveFile) bool {
		return v.isDamagedInVault(file) || err == nil && !present[file.vaultName()]
	}))
}
