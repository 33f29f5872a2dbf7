package segmentstore

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// While loads keep coming, some node nearly always lacks a new file. So whoever waits for copies
// asks only about those up to a fixed version of the catalog. See journal/health-under-loads.md.

// wholeness is what the last round of maintenance that lacked no file has shown.
type wholeness struct {
	version uint64 // for Status.Whole
	files   map[key]bool
}

// wholeVersion takes in what a round has found, and returns Status.Whole. isSynced says that the round has synced its files.
func (s *Store) wholeVersion(view *catalog.View, surveys []*survey, wanted map[key]bool, isSynced bool) uint64 {
	isWhole, version := isSynced, view.Version
	for _, v := range surveys {
		for _, file := range s.absentFiles(v) {
			if isWhole = false; s.whole.files[file.key] {
				s.whole = wholeness{}
			}
		}
	}
	for _, dataset := range datasetsOf(view) {
		isWhole = isWhole && !s.isGrowing(dataset)
		for _, unmerged := range those(headOf(dataset).loads(dataset), IsLarge) {
			version = min(version, unmerged.Version-1)
		}
	}
	if isWhole {
		s.whole = wholeness{version, wanted}
	}
	return s.whole.version
}

// ConfirmOnActiveNodes fails unless active nodes alone have enough copies of each live file that is not lost.
// It returns the version of the catalog of which that holds, which was this node's newest a moment ago.
func (s *Store) ConfirmOnActiveNodes(ctx context.Context) (version uint64, _ error) {
	const passes = 3 // each asks only about the files that came during the one before
	var confirmed sync.Map
	for pass := 0; pass < passes && version != s.view().Version; pass++ {
		view := s.view()
		counts, ctx := errgroup.WithContext(ctx)
		for _, dataset := range datasetsOf(view) {
			for _, b := range bucketsOf(dataset) {
				counts.Go(func() error { return s.countOnActiveNodes(ctx, view, dataset, b, &confirmed) })
			}
		}
		if err := counts.Wait(); err != nil {
			return 0, err
		}
		version = view.Version
	}
	return version, nil
}

func (s *Store) countOnActiveNodes(ctx context.Context, view *catalog.View, dataset *catalog.Dataset, b bucketID, confirmed *sync.Map) error {
	defer s.shelf.beginTask()()
	lost := s.doubts.of(bucketKey{dataset.ID, b}).lost
	for _, checkpoint := range checkpointsOf(dataset) {
		if _, err := s.manifestOf(ctx, dataset, checkpoint, b); err != nil && !lost[manifestFileOf(dataset.ID, checkpoint, b).key] {
			return err
		}
	}
	files, _ := s.liveFiles(dataset, b)
	keys := those(keysOf(files), func(k key) bool {
		_, wasAsked := confirmed.LoadOrStore(k, nil)
		return !wasAsked && !lost[k]
	})
	if len(keys) == 0 {
		return nil
	}
	p := s.placementOf(view, dataset)
	areEnough := func(replies map[transport.NodeID]*fileReply) bool {
		nodes := namedBy(dataset.ID, replies)
		return !slices.ContainsFunc(keys, func(k key) bool { return !p.Survives(nodes[k]) })
	}
	for _, nodes := range [][]transport.NodeID{p.keepers(b), those(p.ranking(b), p.IsActive)} {
		if replies, _ := s.askUntil(ctx, nodes, about(segmentstorepb.FileRequest_SEEK, b, keys...), areEnough); areEnough(replies) {
			return nil
		}
	}
	return ErrUnavailable
}
