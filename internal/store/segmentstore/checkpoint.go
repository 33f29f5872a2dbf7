package segmentstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

const (
	// A checkpoint follows when no load has come for quietTime to twice that, or longestWait after the first load that it lacks.
	quietTime   = 500 * time.Millisecond
	longestWait = 30 * time.Second
	// Both grow with the time of the last merge, so that a history in many loads isn't rewritten for each.
	quietMerges, waitedMerges = 2, 5
	longestQuietTime          = 20 * time.Second
	// Health and erasures wait for a merge too. So it is put off for no longer than this, or than the last one took.
	longestGrownWait = time.Minute
)

// pausesAfter returns how long loads must pause, and how long they can put a merge off, after one that took some time.
func pausesAfter(mergeTime time.Duration) (quiet, longest time.Duration) {
	return min(max(quietTime, quietMerges*mergeTime), longestQuietTime), max(longestWait, min(waitedMerges*mergeTime, longestGrownWait), mergeTime)
}

// checkpointer moves each dataset's checkpoints on, while its node leads. Each dataset has its own goroutine, so a large one holds up no other.
type checkpointer struct {
	store      *Store
	busy       sync.Map // has the ID of each dataset whose goroutine runs
	mergeTimes sync.Map // from a dataset's ID to a *time.Duration, which its last merge took
	warning    rate.Sometimes
}

func newCheckpointer(s *Store) *checkpointer {
	return &checkpointer{store: s, warning: rate.Sometimes{Interval: time.Minute}}
}

func (c *checkpointer) step() (pause time.Duration) {
	s := c.store
	if !s.config.Leads() {
		return quietTime
	}
	for _, dataset := range datasetsOf(s.view()) {
		if _, isBusy := c.busy.LoadOrStore(dataset.ID, nil); isBusy {
			continue
		}
		s.loops.Go(func() {
			defer c.busy.Delete(dataset.ID)
			mergeTime, _ := c.mergeTimes.LoadOrStore(dataset.ID, new(time.Duration))
			err := s.advance(dataset.ID, mergeTime.(*time.Duration))
			s.refusedByVault.Store(dataset.ID, err != nil && strings.Contains(err.Error(), errVaultRefuses.Error())) // a call returns only an error's text
			if err != nil && s.ctx.Err() == nil {
				c.warning.Do(func() {
					s.config.Logger.Warn("cannot yet merge recent loads", "dataset", dataset.Schema.Name, "error", err)
				})
				_ = sleep(s.ctx, s.limits.round/5) // it fails only when the store closes
			}
		})
	}
	return quietTime
}

// advance does what is due for a dataset. It gives up a checkpoint that no job needs, lets the dataset grow, and merges new loads.
func (s *Store) advance(id uint32, mergeTime *time.Duration) error {
	ctx, dataset := s.ctx, s.view().DatasetByID(id)
	if newest := dataset.Storage.Newest; dataset.Storage.Oldest != newest && s.oldestPin(ctx, dataset) >= newest.Version {
		if err := s.config.Catalog.CommitStorage(ctx, dataset, catalog.Storage{Oldest: newest, Newest: newest}, 0); err != nil {
			return err
		}
	}
	return errors.Join(s.grow(ctx, id), s.mergeLoads(ctx, id, mergeTime))
}

// oldestPin returns 0, which keeps everything, if the ledger can't say.
func (s *Store) oldestPin(ctx context.Context, dataset *catalog.Dataset) uint64 {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if pin, err := s.config.OldestPin(ctx, dataset, dataset.LoadedDays()); err == nil {
		return pin
	}
	return 0
}

// mergeLoads waits for a quiet moment, and makes a checkpoint of all loads so far.
func (s *Store) mergeLoads(ctx context.Context, id uint32, mergeTime *time.Duration) error {
	quiet, longest := pausesAfter(*mergeTime)
	view := s.view()
	dataset := view.DatasetByID(id)
	// The tables of a folder come one after another, and each can take longer than the quiet time. A checkpoint would also discard the trial's work.
	isLoading := func(after uint64) bool {
		return dataset.LoadedSince(after) || headOf(dataset).isDerived() && s.states.isTryingLargeLoad(id)
	}
	for began, last := time.Now(), dataset.Storage.Newest.Version; isLoading(last) && time.Since(began) < longest; {
		last = headOf(dataset).version
		if err := sleep(ctx, min(quiet+rand.N(quiet), longest-time.Since(began))); err != nil {
			return err
		}
		view = s.view()
		dataset = view.DatasetByID(id)
	}
	head := headOf(dataset)
	if !head.isDerived() {
		return nil
	}
	began := time.Now()
	next, err := s.seal(ctx, view, dataset, sealing{version: head.version})
	if err != nil {
		return err
	}
	*mergeTime = time.Since(began)
	storage, pin := catalog.Storage{Oldest: dataset.Storage.Oldest, Newest: next}, s.oldestPin(ctx, dataset)
	for _, passed := range []*catalog.Checkpoint{head.base, next} {
		if pin >= passed.Version {
			storage.Oldest = passed
		}
	}
	return s.config.Catalog.CommitStorage(ctx, dataset, storage, view.Version)
}

// A sealing says how the next checkpoint follows from the newest.
type sealing struct {
	version uint64             // of its last load
	cut     bool               // each bucket is cut into its parts
	lost    map[bucketID][]key // files to give up: see GiveUpLostFiles
}

// seal makes the files of a dataset's next checkpoint durable, on the keepers and in the vault.
func (s *Store) seal(ctx context.Context, view *catalog.View, dataset *catalog.Dataset, how sealing) (*catalog.Checkpoint, error) {
	p, buckets, newest := s.placementOf(view, dataset), bucketsOf(dataset), dataset.Storage.Newest
	// The files of a try that fails stay until another succeeds, so none is begun that is bound to fail.
	if slices.ContainsFunc(buckets, func(b bucketID) bool { return !p.Survives(sealers(p, b, s.config.Network.Up)) }) {
		return nil, ErrUnavailable
	}
	if view.Vault != nil && s.config.Vault.Outage() != nil {
		return nil, errVaultOutage
	}
	next := &catalog.Checkpoint{Number: newest.Number + 1, Version: how.version, SizeClass: newest.SizeClass, GivesUpFiles: how.lost != nil}
	manifests := make([][]key, len(buckets))
	calls, ctx := errgroup.WithContext(ctx)
	for i, b := range buckets {
		calls.Go(func() (err error) {
			manifests[i], err = s.sealBucket(ctx, view, p, &fileRequest{
				Verb: segmentstorepb.FileRequest_SEAL, Dataset: dataset.ID, Bucket: uint32(b), CatalogVersion: view.Version,
				Version: how.version, History: dataset.History(how.version), Checkpoint: next.Number, Cut: how.cut, Keys: encodeKeys(how.lost[b]),
			})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for _, k := range slices.Concat(manifests...) {
		next.Manifests = append(next.Manifests, k.name)
	}
	return next, nil
}

// sealers returns the keepers that are up. If they are too few it adds other nodes, which fetch what they need.
func sealers(p *placement, b bucketID, isUp func(transport.NodeID) bool) []transport.NodeID {
	nodes := those(p.keepers(b), isUp)
	for _, node := range append(those(p.ranking(b)[p.Durable:], p.IsActive), p.Draining...) {
		if !p.Survives(nodes) && isUp(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// sealBucket returns the keys of the manifests that enough nodes have computed alike.
func (s *Store) sealBucket(ctx context.Context, view *catalog.View, p *placement, request *fileRequest) ([]key, error) {
	var manifests []key
	var makers []transport.NodeID
	b := bucketID(request.Bucket)
	areEnough := func(replies map[transport.NodeID]*fileReply) bool {
		nodes := namedBy(request.Dataset, replies)
		for _, reply := range replies {
			keys := decodeKeys(request.Dataset, reply.Keys)
			if len(keys) > 0 && !slices.ContainsFunc(keys, func(k key) bool { return !p.Survives(nodes[k]) }) {
				manifests, makers = keys, nodes[keys[0]]
			}
		}
		return manifests != nil
	}
	asked := sealers(p, b, s.config.Network.Up)
	_, failure := s.askUntil(ctx, asked, request, areEnough)
	if manifests == nil { // a node that waits for its disk is up, and serves nothing
		serving := s.askEach(ctx, slices.Collect(maps.Keys(view.Peers())), &fileRequest{Verb: segmentstorepb.FileRequest_SEEK})
		others := sealers(p, b, func(node transport.NodeID) bool { return serving[node] != nil })
		if p.Survives(others) && slices.ContainsFunc(others, func(node transport.NodeID) bool { return !slices.Contains(asked, node) }) {
			_, failure = s.askUntil(ctx, others, request, areEnough)
		}
	}
	if manifests == nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(failure, errors.New("the nodes computed different files, which is a bug in Ration")))
	}
	if view.Vault == nil {
		return manifests, nil
	}
	_, err := s.askInTurn(ctx, makers, about(segmentstorepb.FileRequest_SHIP, b, manifests...))
	return manifests, err
}

func (s *Store) serveSeal(ctx context.Context, request *fileRequest, lost []key) (manifests []key, err error) {
	dataset, b, err := s.subjectOf(ctx, request)
	if err != nil {
		return nil, err
	}
	at := point{dataset.Storage.Newest, request.Version}
	if request.Checkpoint != at.base.Number+1 {
		return nil, errors.New("another checkpoint was made first")
	}
	base, state, err := s.stateWithout(ctx, dataset, b, at, lost)
	if err != nil {
		return nil, err
	}
	files := s.filesOf(ctx, dataset, b, base)
	files.isCut = request.Cut
	if len(lost) == 0 {
		if state, err = s.mergedStateAt(files, at); err != nil {
			return nil, err
		}
	}
	sealed := []*bucket.State{state}
	err = s.work(ctx, true, func() (err error) {
		if request.Cut {
			sealed, err = state.Split(dataset.SchemaAsOf(at.version), hashesOf(b.parts()), files)
		} else {
			sealed[0], err = sealed[0].Merge(files)
		}
		return err
	})
	for i := 0; i < len(sealed) && err == nil; i++ {
		manifests = append(manifests, key{})
		manifests[i], err = s.writeManifest(dataset.ID, request.Checkpoint, base, sealed[i])
	}
	return manifests, err
}

// writeManifest makes a merged state's manifest and new files durable. The files that it inherits are live already.
func (mc *manifestCache) writeManifest(dataset uint32, checkpoint uint64, base *manifest, state *bucket.State) (key, error) {
	inherited := map[key]uint64{}
	for _, file := range base.files {
		inherited[file.key] = file.born
	}
	m := newManifest(dataset, state, func(k key) uint64 { return cmp.Or(inherited[k], checkpoint) })
	data, err := m.encode(checkpoint)
	if err != nil {
		return key{}, err
	}
	k := key{sha256.Sum256(data), checkpoint, dataset, manifestFile}
	if err := mc.localDisk.localFiles.writeUnlessHung(k, data); err != nil {
		return k, err
	}
	m.encoded = data
	mc.manifests.Store(k, m)
	return k, mc.localDisk.localFiles.secureAll(append(keysOf(m.bornAt(checkpoint)), k)...)
}

// bornAt returns the files that a checkpoint was the first to name.
func (m *manifest) bornAt(checkpoint uint64) []liveFile {
	return those(m.files, func(file liveFile) bool { return file.born == checkpoint })
}
