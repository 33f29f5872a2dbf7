package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// The parcels of a killed load may hold erased rows, and their lease lasts for hours. So after a withdrawal each node watches the
// loads that are unfinished, and ends those that no node is serving. See journal/bugs/erasure-waits-hours-for-a-killed-load.md.

// idleTime is far longer than a loader takes between two of its requests.
const idleTime = 30 * time.Second

type unfinished struct {
	steps    sync.Map // from a *loadKey, for each step that this node is taking or took within idleTime
	watched  sync.Map // from a watchedLoad
	examined sync.Map // from each leftoverKey whose unfinished loads are watched
}

// A watchedLoad has a folder if its parcels are in the vault, and none if they are on this node.
type watchedLoad struct {
	loadKey
	folder liveFile
}

// BeginStep notes that this node is serving a request of a load, which keeps a withdrawal from ending that load.
func (s *Store) BeginStep(dataset uint32, load uint64) (end func()) {
	step := &loadKey{dataset, load}
	s.leftovers.steps.Store(step, nil)
	return func() { time.AfterFunc(idleTime, func() { s.leftovers.steps.Delete(step) }) }
}

var errNotIdle = errors.New("the load may still be running")

func (s *Store) confirmIdle(ctx context.Context, load loadKey) error {
	if time.Since(s.opened) < idleTime {
		return errNotIdle
	}
	for step := range s.leftovers.steps.Range {
		if *step.(*loadKey) == load {
			return errNotIdle
		}
	}
	return s.confirmLoss(ctx, load.dataset) // a load that a rollback lost looks unfinished
}

// watchLoads takes the names of files on this node or in the vault.
func (s *Store) watchLoads(names map[string]bool) {
	for name := range names {
		if load, isParcel := loadOfFile(name); isParcel {
			s.leftovers.watched.Store(load, nil)
		}
	}
}

func loadOfFile(name string) (_ watchedLoad, isParcel bool) {
	if k, ok := parseFileName(name); ok && k.kind == parcelFile {
		return watchedLoad{loadKey: loadKey{k.dataset, k.owner}}, true
	}
	folder := liveFile{key: key{kind: parcelFile}}
	_, err := fmt.Sscanf(name, loadFolderPattern, &folder.dataset, &folder.owner, &folder.days.First, &folder.days.Last)
	return watchedLoad{loadKey{folder.dataset, folder.owner}, folder}, err == nil
}

// endIdleLoads is one round. It repeats in the next whatever has failed.
func (s *Store) endIdleLoads() (pause time.Duration) {
	const nodesPerRound = 20
	ctx, cancel := context.WithTimeout(s.ctx, transferTimeout)
	defer cancel()
	for load := range s.leftovers.watched.Range {
		if s.endIfIdle(ctx, load.(watchedLoad)) == nil {
			s.leftovers.watched.Delete(load)
		}
	}
	// Most of these commit before the next round, and are then never asked about.
	for _, dataset := range datasetsOf(s.view()) {
		place := leftoverKey{dataset.Withdrawn, s.view().Vault != nil && s.config.Leads()}
		if _, isExamined := s.leftovers.examined.Load(place); dataset.Withdrawn != 0 && !isExamined && s.watchAllLoads(ctx, dataset.ID, place.isVault) == nil {
			s.leftovers.examined.Store(place, nil)
		}
	}
	// Each of many nodes may be asking all others.
	return s.limits.round * time.Duration(1+len(s.view().Peers())/nodesPerRound)
}

func (s *Store) watchAllLoads(ctx context.Context, dataset uint32, alsoInVault bool) error {
	names := map[string]bool{}
	for _, c := range s.localFiles.list() {
		if c.key.dataset == dataset && c.key.kind == parcelFile {
			names[c.key.fileName()] = true
		}
	}
	if s.watchLoads(names); !alsoInVault {
		return nil
	}
	names, err := s.listVault(ctx, fmt.Sprintf(datasetFolderPattern, dataset))
	s.watchLoads(names)
	return err
}

// endIfIdle returns nil if the load is committed or held, or never will be and has lost its parcels.
func (s *Store) endIfIdle(ctx context.Context, load watchedLoad) error {
	view := s.view()
	dataset := view.DatasetByID(load.dataset)
	if dataset == nil || dataset.IsDeleted() || hasCommitted(dataset, load.id) || dataset.Held.WithID(load.id).KeepsRows(dataset) {
		return nil
	}
	nodes := slices.Collect(maps.Keys(view.Peers()))
	if len(s.askEach(ctx, nodes, &fileRequest{Verb: segmentstorepb.FileRequest_CONFIRM_IDLE, Dataset: load.dataset, Load: load.id})) < len(nodes) {
		return errNotIdle
	}
	why := &catalog.Error{Code: apitypes.CodeLoadIncomplete, Message: "the load was idle after an erasure or a retirement, so its rows were deleted: run it again"}
	_, err := s.config.Catalog.RefuseLoad(ctx, catalog.ClusterActor, dataset.Schema.Name, catalog.Load{ID: load.id, Days: catalog.AnyDays}, why)
	if refusal, ok := errors.AsType[*catalog.Error](err); !ok || refusal.Code != why.Code {
		return err
	}
	// The view then has any commit that came before the refusal.
	if _, err := s.config.Catalog.ConfirmShipped(ctx); err != nil || hasCommitted(s.view().DatasetByID(load.dataset), load.id) {
		return err
	}
	if load.folder != (liveFile{}) {
		return s.discardFromVault(load.folder)
	}
	s.states.discardTrial(load.dataset, load.id)
	s.endLease(load.dataset, load.id)
	return nil
}

func hasCommitted(dataset *catalog.Dataset, load uint64) bool {
	for id := range dataset.CommittedIDs {
		if id == load {
			return true
		}
	}
	return false
}
