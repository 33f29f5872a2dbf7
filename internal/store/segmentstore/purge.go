package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/store/segmentstore/segmentstorepb"
	"ration/internal/vault"
)

// Once the oldest checkpoint includes an erasure, only files that are not live can hold the erased rows.
// Maintenance and the vault's cleaner delete those anyway. This file finds out whether they have.

// leftovers has the names of the files that were not live when a place was first examined after a withdrawal, and are still so.
// Later loads leave such files all the time, and those don't make the withdrawal incomplete again.
type leftovers struct {
	mutex sync.Mutex
	names map[leftoverKey]map[string]bool
	// lastTasks maps a withdrawal to the last task that had begun when this node was first asked about it.
	lastTasks sync.Map
	// tasksEnded maps it to a time when that task had ended. Its files may then still be on their way to the last of the vault's stores.
	tasksEnded sync.Map
	// draftsCleared has each withdrawal for which the vault's drafts were deleted after every node had confirmed it.
	draftsCleared sync.Map
	unfinished
}

type leftoverKey struct {
	withdrawal uint64 // its version
	isVault    bool
}

// remain takes the files that are in a place now and are not live, and returns the leftovers among them.
func (l *leftovers) remain(k leftoverKey, present map[string]bool) map[string]bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.names == nil {
		l.names = map[leftoverKey]map[string]bool{}
	}
	earlier, wasExamined := l.names[k]
	l.names[k] = map[string]bool{}
	for name := range present {
		if !wasExamined || earlier[name] {
			l.names[k][name] = true
		}
	}
	return l.names[k]
}

func (l *leftovers) forget(k leftoverKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.names, k)
}

// Purge says where the rows that were withdrawn from a dataset may still be.
func (s *Store) Purge(ctx context.Context, id uint32) apitypes.Erasure {
	view := s.view()
	dataset := view.DatasetByID(id)
	status := apitypes.Erasure{Version: dataset.Withdrawn, Complete: dataset.Withdrawn == 0}
	if status.Merging = !status.Complete && dataset.Storage.Oldest.Version < dataset.Withdrawn; status.Merging || status.Complete {
		return status
	}
	nodes := slices.Sorted(maps.Keys(view.Peers()))
	replies := s.askEach(ctx, nodes, &fileRequest{Verb: segmentstorepb.FileRequest_CONFIRM_PURGE, Dataset: id, CatalogVersion: dataset.Withdrawn})
	for _, node := range nodes {
		if replies[node] == nil {
			status.Nodes = append(status.Nodes, uint32(node))
		}
	}
	if view.Vault != nil {
		ctx := vault.Everywhere(ctx)
		names, err := s.listVault(ctx, fmt.Sprintf(datasetFolderPattern, id))
		if errors.Is(err, vault.ErrStoreAway) {
			status.VaultFault = vault.ErrStoreAway.Error()
		}
		place := leftoverKey{dataset.Withdrawn, true}
		if status.Nodes != nil { // which may yet ship old files
			defer s.leftovers.forget(place)
		}
		status.Vault = err != nil || s.hasLeftovers(dataset, place, names, liveFile.vaultName) ||
			status.Nodes == nil && s.clearVaultDrafts(ctx, &s.leftovers.draftsCleared, dataset.Withdrawn) != nil
		if !status.Vault {
			ctx, cancel := context.WithTimeout(ctx, transferTimeout)
			defer cancel()
			err := s.config.Vault.ConfirmDeleted(ctx, fmt.Sprintf(datasetFolderPattern, id))
			if status.Vault = err != nil; errors.Is(err, vault.ErrOldVersions) {
				status.VaultFault = namelessError{err}.Error()
			}
		}
	}
	status.Complete = status.Nodes == nil && !status.Vault
	return status
}

// clearVaultDrafts deletes the files of rows that a crash left unnamed in the vault, unless done has the withdrawal. Nobody can
// tell those from the ones that are being written, whose writers start again. So it is not done more often than it must be.
func (v *vaultFiles) clearVaultDrafts(ctx context.Context, done *sync.Map, withdrawal uint64) error {
	if _, isDone := done.Load(withdrawal); isDone {
		return nil
	}
	names, err := v.listVault(ctx, vault.Drafts)
	if err == nil {
		err = v.deleteFromVault(ctx, those(slices.Collect(maps.Keys(names)), hashText.MatchString))
	}
	if err == nil {
		done.Store(withdrawal, nil)
	}
	return err
}

// taskPatience is how long a question about an erasure waits for earlier scans and trials.
const taskPatience = time.Second

var errNotPurged = errors.New("the node may still have withdrawn rows")

func (s *Store) confirmPurge(id uint32, withdrawal uint64) error {
	dataset := s.view().DatasetByID(id)
	if dataset == nil || !dataset.OnSegments() || dataset.Storage.Oldest.Version < withdrawal {
		return errNotPurged
	}
	s.slabs.Hurry()
	// A task that began under an older catalog, such as a dry run's trial, may yet write the withdrawn rows.
	last, _ := s.leftovers.lastTasks.LoadOrStore(withdrawal, s.localFiles.begunTasks())
	for deadline := time.Now().Add(taskPatience); s.localFiles.endedTasks() < last.(uint64); {
		if time.Now().After(deadline) || sleep(s.ctx, leastRoundPause) != nil {
			return errNotPurged
		}
	}
	tasksEnded, _ := s.leftovers.tasksEnded.LoadOrStore(withdrawal, time.Now())
	if s.config.Vault.MayStillWrite(tasksEnded.(time.Time)) || s.localFiles.hungWrites.Load() > 0 || !s.slabs.Purge(id, withdrawal) {
		return errNotPurged
	}
	// The folder has more than localFiles knows of: day blocks, unfinished files, and files that could not be deleted.
	listed, err := s.config.Disk.List(s.config.Dir)
	if err != nil {
		return errNotPurged
	}
	names, prefix := map[string]bool{}, fmt.Sprintf("%d_", id)
	for _, name := range listed {
		if strings.HasPrefix(name, prefix) {
			names[name] = true
		}
	}
	if s.hasLeftovers(dataset, leftoverKey{withdrawal, false}, names, liveFile.fileName) {
		return errNotPurged
	}
	return nil
}

// hasLeftovers takes the names of all of a dataset's files in a place. It is also true if nobody can tell which are live.
func (s *Store) hasLeftovers(dataset *catalog.Dataset, k leftoverKey, names map[string]bool, nameOf func(liveFile) string) bool {
	for _, b := range bucketsOf(dataset) {
		files, isComplete := s.liveFiles(dataset, b)
		if !isComplete {
			return true
		}
		for _, file := range files {
			delete(names, nameOf(file))
		}
	}
	left := s.leftovers.remain(k, names)
	s.watchLoads(left)
	return len(left) > 0
}
