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

// update takes in what a round has found, and returns Status.Whole. isSynced says that the round has synced its files.
func (w *wholeness) update(s *Store, view *catalog.View, surveys []*survey, wanted map[key]bool, isSynced bool) uint64 {
	isWhole, version := isSynced, view.Version
	for _, v := range surveys {
		isWhole = isWhole && !s.mayLackMore(v)
		for _, file := range s.absentFiles(v) {
			if isWhole = false; w.files[file.key] {
				*w = wholeness{}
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
		*w = wholeness{version, wanted}
	}
	return w.version
}

// ConfirmOnActiveNodes fails unless active nodes alone have enough copies of each live file that is not lost.
// It returns the version of the catalog of which that holds, which was this node's newest a moment ago.
func (f *fetcher) ConfirmOnActiveNodes(ctx context.Context) (version uint64, _ error) {
	const passes = 3 // each asks only about the files that came during the one before
	var confirmed sync.Map
	for pass := 0; pass < passes && version != f.view().Version; pass++ {
		view := f.view()
		counts, ctx := errgroup.WithContext(ctx)
		for _, dataset := range datasetsOf(view) {
			for _, b := range bucketsOf(dataset) {
				counts.Go(func() error { return f.countOnActiveNodes(ctx, view, dataset, b, &confirmed) })
			}
		}
		if err := counts.Wait(); err != nil {
			return 0, err
		}
		version = view.Version
	}
	return version, nil
}

func (f *fetcher) countOnActiveNodes(ctx context.Context, view *catalog.View, dataset *catalog.Dataset, b bucketID, confirmed *sync.Map) error {
	defer f.localDisk.localFiles.beginTask()()
	lost := f.availability.doubts.of(bucketKey{dataset.ID, b}).lost
	for _, checkpoint := range checkpointsOf(dataset) {
		if _, err := f.manifestOf(ctx, dataset, checkpoint, b); err != nil && !lost[manifestFileOf(dataset.ID, checkpoint, b).key] {
			return err
		}
	}
	files, _ := f.manifestCache.liveFiles(dataset, b)
	// The keepers have synced their older files in a round of maintenance. Asking that of those too could mean reading them all.
	var older, recent []key
	for _, file := range files {
		switch _, wasAsked := confirmed.LoadOrStore(file.key, nil); {
		case wasAsked || lost[file.key]:
		case file.kind == parcelFile || file.kind == manifestFile || dataset.Storage.Changed > view.Arranged && file.born >= dataset.Storage.Oldest.Number:
			recent = append(recent, file.key)
		default:
			older = append(older, file.key)
		}
	}
	p := f.placementOf(view, dataset)
	if !f.activeNodesName(ctx, p, b, segmentstorepb.FileRequest_SEEK, older) || !f.activeNodesName(ctx, p, b, segmentstorepb.FileRequest_RENEW, recent) {
		return ErrUnavailable
	}
	return nil
}

// activeNodesName reports whether enough of them to confirm a write name each key in their replies.
func (c *common) activeNodesName(ctx context.Context, p *placement, b bucketID, verb segmentstorepb.FileRequest_Verb, keys []key) bool {
	areEnough := func(replies map[transport.NodeID]*fileReply) bool {
		nodes := namedBy(keys[0].dataset, replies)
		return !slices.ContainsFunc(keys, func(k key) bool { return !p.Survives(nodes[k]) })
	}
	return len(keys) == 0 || slices.ContainsFunc([][]transport.NodeID{p.keepers(b), those(p.ranking(b), p.IsActive)}, func(nodes []transport.NodeID) bool {
		replies, _ := c.askUntil(ctx, nodes, about(verb, b, keys...), areEnough)
		return areEnough(replies)
	})
}
