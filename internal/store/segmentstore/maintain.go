package segmentstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/pagecache"
	"ration/internal/store/segmentstore/segmentstorepb"
)

const (
	parallelFetches = 4
	// leastRoundPause keeps a stream of loads from causing a round each.
	leastRoundPause = 20 * time.Millisecond
	// Where there are many files the pause is so many times as long as listing them took.
	pausesPerSurvey = 8
	// Each scrub reads this many bytes of files that were not read for limits.scrubAge.
	scrubBytes = 128 << 20
	// A night's loads come all the time, so a node stays healthy while they are merged. A load of more days than this is waited for.
	routineDays = 62
)

// IsLarge reports whether a load covers more days than a night's would.
func IsLarge(load catalog.Load) bool { return load.Days.Len() > routineDays }

// steering is what the latest round of maintenance to begin wants on this node.
type steering struct {
	version uint64 // of the catalog
	wanted  map[key]bool
}

// A survey sorts the live files of one bucket.
type survey struct {
	dataset   *catalog.Dataset
	placement *placement
	bucket    bucketID
	// wanted are the files that belong on this node, and others the rest.
	wanted, others []liveFile
	// isComplete is false if a manifest is out of reach. Nobody can then tell which files are live.
	isComplete bool
}

// maintain is one round of bringing this node's files in line with the catalog.
// Each node fetches and deletes only its own copies, so there is no coordinator.
func (s *Store) maintain() (pause time.Duration) {
	ended := s.localFiles.endedTasks()
	view := s.view()
	s.doubtSilentHolders()
	began := time.Now()
	surveys := s.surveyAll(view)
	rest := min(max(leastRoundPause, pausesPerSurvey*time.Since(began)), s.limits.round/10)
	wanted, status := map[key]bool{}, Status{Version: view.Version}
	for _, v := range surveys {
		for _, file := range v.wanted {
			if wanted[file.key] = true; file.isSegment {
				status.Segments++
			}
		}
	}
	s.steering.Store(&steering{view.Version, wanted})
	last := s.report.Load()
	status.Fault = last.Fault
	status.Missing, status.AwaitsMerge = s.countMissing(view, surveys, last.Missing > 0 || last.Version < view.Arranged)
	status.Whole = s.whole.update(s, view, surveys, wanted, false)
	s.report.Store(new(status))

	isDone := true
	status.Fault = nil
	for _, v := range surveys {
		hasAll, err := s.fetch(view, v)
		isDone, status.Fault = isDone && hasAll, cmp.Or(status.Fault, err)
	}
	useful := s.usefulFiles(view, surveys)
	for _, v := range surveys {
		surplus := those(keysOf(v.others), func(k key) bool { return !wanted[k] && s.localFiles.hasAnyCopy(k) })
		for _, k := range without(surplus, s.handOver(view, v, surplus)) {
			useful[k], status.Surplus = true, status.Surplus+1
		}
	}
	var useless []key
	for _, c := range s.localFiles.list() {
		if !wanted[c.key] && !useful[c.key] {
			useless = append(useless, c.key)
		}
	}
	condemned := s.localFiles.sweep(useless, ended)
	for k := range s.manifests.Range {
		if !wanted[k.(key)] && !s.localFiles.has(k.(key)) {
			s.manifests.Delete(k)
		}
	}
	status.Missing, status.AwaitsMerge = s.countMissing(view, surveys, status.Missing > 0)
	status.Whole = s.whole.update(s, view, surveys, wanted, status.Fault == nil)
	s.report.Store(&status)
	if sleep(s.ctx, rest) != nil || isDone && status.Missing+status.Surplus+condemned == 0 {
		return s.limits.round
	}
	return s.limits.round / 10
}

// surveyAll first fetches the manifests. Every node has all of them, so that it knows which files a job needs.
func (s *Store) surveyAll(view *catalog.View) (surveys []*survey) {
	var buckets errgroup.Group
	buckets.SetLimit(parallelFetches)
	isShardCopy, standsIn := s.shardCopies(view), s.stoodInCopies(view)
	for _, dataset := range datasetsOf(view) {
		p, popular := s.placementOf(view, dataset), s.popularOf(view, dataset)
		for _, b := range bucketsOf(dataset) {
			v := &survey{dataset: dataset, placement: p, bucket: b}
			surveys = append(surveys, v)
			buckets.Go(func() error {
				err := s.learnManifests(s.ctx, dataset, b)
				var files []liveFile
				files, v.isComplete = s.liveFiles(dataset, b)
				if s.hasGivenUpDays(dataset, b) {
					s.suspect(bucketKey{dataset.ID, b})
				}
				isHolder, copied := slices.Contains(p.holders(b), s.self), popular.daysOn(s.self, b)
				for _, file := range files {
					// Only keepers apply a load, and the parcels of a large one are as large as its segments.
					isHeld := isHolder && (file.kind != parcelFile || file.days.Len() <= routineDays || p.isKeeper(s.self, b))
					isSpare := !isHeld && file.isSegment && p.IsActive(s.self) && (overlap(file.days, copied) || isShardCopy(dataset, file))
					if isHeld || file.kind == manifestFile || isSpare || standsIn(v, file) {
						v.wanted = append(v.wanted, file)
					} else {
						v.others = append(v.others, file)
					}
				}
				return err
			})
		}
	}
	_ = buckets.Wait() // a failure leaves its survey incomplete
	return surveys
}

// countMissing counts what keeps the node from being healthy: files to fetch, and large merges or cuts to wait for.
// Copies that only add speed count only while the node is catching up with more than a routine checkpoint.
func (s *Store) countMissing(view *catalog.View, surveys []*survey, isCatchingUp bool) (missing int, awaitsMerge bool) {
	forSpeed := 0
	for _, v := range surveys {
		files := s.absentFiles(v)
		absent := max(min(len(files), 1), len(those(files, func(file liveFile) bool { return file.isSegment })))
		if s.mayLackMore(v) {
			absent = max(absent, 1)
		}
		if v.placement.isKeeper(s.self, v.bucket) {
			missing += absent
		} else {
			forSpeed += absent
		}
	}
	toFetch := missing
	for _, dataset := range datasetsOf(view) {
		if s.isGrowing(dataset) || slices.ContainsFunc(headOf(dataset).loads(dataset), IsLarge) && !s.hasLostFiles(dataset) {
			missing += len(bucketsOf(dataset))
		}
	}
	awaitsMerge = toFetch == 0 && missing > 0
	if missing > 0 || isCatchingUp {
		missing += forSpeed
	}
	return missing, awaitsMerge
}

// mayLackMore reports whether a survey missed a manifest that is not lost. Even if that has arrived since, the files that it names may not have.
func (a *availability) mayLackMore(v *survey) bool {
	return !v.isComplete && !slices.ContainsFunc(checkpointsOf(v.dataset), func(checkpoint *catalog.Checkpoint) bool {
		return a.doubts.of(bucketKey{v.dataset.ID, v.bucket}).lost[manifestFileOf(v.dataset.ID, checkpoint, v.bucket).key]
	})
}

// absentFiles leaves out the lost ones, since waiting for those would never end.
func (a *availability) absentFiles(v *survey) []liveFile {
	lost := a.doubts.of(bucketKey{v.dataset.ID, v.bucket}).lost
	return those(v.wanted, func(file liveFile) bool {
		return a.localDisk.localFiles.lacks(file) && (!lost[file.key] || a.manifestCache.remembered(file.key) != nil)
	})
}

// fetch copies the files that a bucket lacks, the newest days first, and reports whether it now has them all. Its error is the disk's.
func (s *Store) fetch(view *catalog.View, v *survey) (isDone bool, _ error) {
	absent := s.absentFiles(v)
	slices.SortStableFunc(absent, func(a, b liveFile) int { return cmp.Compare(b.days.Last, a.days.Last) })
	peers := s.peersToAsk(v.placement, v.bucket)
	if older := absent[min(parallelFetches, len(absent)):]; len(peers) > 0 { // in another order than theirs, so that they soon have something to give
		rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	}
	nodes := s.locate(s.ctx, v.placement, v.bucket, keysOf(absent))
	var unfound atomic.Bool
	fetches, ctx := errgroup.WithContext(s.ctx)
	fetches.SetLimit(parallelFetches)
	for _, file := range absent {
		fetches.Go(func() error {
			if !s.localFiles.lacks(file) {
				return nil
			}
			data := s.remembered(file.key)
			if data == nil {
				data = s.downloadFromPeers(ctx, peers, v.bucket, file)
			}
			if data == nil {
				data = s.downloadFrom(ctx, nodes[file.key], v.bucket, file)
			}
			if data == nil {
				data = s.downloadFromVault(ctx, view, file)
			}
			if data == nil {
				unfound.Store(true)
				return nil
			}
			if file.isSegment {
				s.fetched.Add(1)
			}
			return s.writeIfRoom(file.key, data)
		})
	}
	err := fetches.Wait()
	if err == nil && v.placement.isKeeper(s.self, v.bucket) {
		err = s.localFiles.sync(s.localFiles.findAll(v.wanted))
	}
	if err != nil {
		s.cannotStore.Do(func() { s.config.Logger.Error("cannot store rows", "error", err) })
	}
	if unfound.Load() {
		s.suspect(bucketKey{v.dataset.ID, v.bucket})
	} else if len(absent) > 0 {
		s.searching.ring()
		s.applying.ring()
	}
	return err == nil && !unfound.Load() && v.isComplete, err
}

// usefulFiles returns the files on this node that must stay although the view may not name them.
func (s *Store) usefulFiles(view *catalog.View, surveys []*survey) map[key]bool {
	useful, isUnsure := setOf(s.pruneStates(view)), map[uint32]bool{}
	for _, v := range surveys {
		isUnsure[v.dataset.ID] = isUnsure[v.dataset.ID] || !v.isComplete
	}
	copies := s.localFiles.list()
	for _, c := range copies {
		dataset := view.DatasetByID(c.key.dataset)
		if dataset == nil || !dataset.OnSegments() { // the view is behind
			isUnsure[c.key.dataset] = true
		} else if c.key.kind == manifestFile && c.key.owner > dataset.Storage.Newest.Number { // so it is, or this checkpoint may yet be committed
			m, err := s.ownManifest(c.key)
			if useful[c.key] = true; err != nil {
				isUnsure[dataset.ID] = true
				continue
			}
			for _, file := range m.files {
				useful[file.key] = true
			}
		}
	}
	mayCommit := s.loadsThatMayCommit(view, copies)
	for _, c := range copies {
		if c.key.kind == parcelFile && mayCommit[loadKey{c.key.dataset, c.key.owner}] || c.key.kind != parcelFile && isUnsure[c.key.dataset] {
			useful[c.key] = true
		}
	}
	return useful
}

type loadKey struct {
	dataset uint32
	id      uint64
}

// loadsThatMayCommit returns the loads with parcels here that are not committed, and whose lease has not run out.
func (s *Store) loadsThatMayCommit(view *catalog.View, copies []*fileCopy) map[loadKey]bool {
	// A view that is behind would take a committed load for an abandoned one. A fresh one was the newest long
	// after any lease that has run out was last renewed, and so after the commit that may have followed.
	isFresh := s.config.Catalog.Age() < s.limits.lease/4 && s.view() == view
	loads := map[loadKey]bool{}
	for _, c := range copies {
		if dataset := view.DatasetByID(c.key.dataset); dataset != nil && dataset.IsDeleted() {
			continue
		}
		// A commit reaches no node before it reaches the vault, which may have lost the load's parcels too.
		if c.key.kind == parcelFile && view.Vault != nil && s.config.Vault.Outage() != nil && time.Since(*c.renewed.Load()) < s.limits.lease {
			c.renew()
		}
		if c.key.kind == parcelFile && (!isFresh || time.Since(*c.renewed.Load()) < s.limits.lease) {
			loads[loadKey{c.key.dataset, c.key.owner}] = true
		}
	}
	for _, dataset := range datasetsOf(view) {
		for id := range dataset.CommittedIDs {
			delete(loads, loadKey{dataset.ID, id})
		}
		for _, held := range dataset.Held {
			if !held.KeepsRows(dataset) {
				delete(loads, loadKey{dataset.ID, held.ID})
			}
		}
	}
	return loads
}

// handOver returns those of a bucket's files that all of its keepers vouch for.
//
// A keeper vouches only if it steers by a catalog at least as new as this node's, and wants the file there. So it can drop
// its own copy only under a newer one still, on the word of other keepers: no two nodes drop a file on each other's word.
func (s *Store) handOver(view *catalog.View, v *survey, keys []key) (safe []key) {
	if len(keys) == 0 || !v.placement.MayHandOver(s.self) {
		return nil
	}
	request, keepers := about(segmentstorepb.FileRequest_VOUCH, v.bucket, keys...), v.placement.keepers(v.bucket)
	request.CatalogVersion = view.Version
	vouchers := namedBy(v.dataset.ID, s.askEach(s.ctx, keepers, request))
	return those(keys, func(k key) bool { return len(vouchers[k]) == len(keepers) })
}

// vouch returns the keys whose files this node has intact and will keep.
func (s *Store) vouch(keys []key, version uint64) ([]key, error) {
	steering := s.steering.Load()
	return s.localFiles.secure(those(keys, func(k key) bool { return steering.version >= version && steering.wanted[k] }))
}

// scrub reads the files that have changed, and some that were not read for long or since the node started.
func (s *Store) scrub() (pause time.Duration) {
	const filesPerRound = 2000 // a scrub looks at every file, so it is rarer where there are many
	copies, budget := s.localFiles.list(), int64(scrubBytes)
	for _, c := range copies {
		if s.ctx.Err() != nil {
			break
		}
		switch last := c.checked.Load(); {
		case budget > 0 && (last == nil || time.Since(last.at) > s.limits.scrubAge):
			budget -= c.sizeBytes
			if last != nil {
				pagecache.Drop(s.config.Disk, s.localFiles.path(c.key))
			}
			_, _ = s.localFiles.readCopy(c) // which notes any damage
		case last != nil:
			s.localFiles.isSound(c)
		}
	}
	return s.limits.round * time.Duration(1+len(copies)/filesPerRound)
}
