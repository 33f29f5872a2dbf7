package segmentstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// Nearly always every file is where it should be, and a node keeps no list. When it has a reason
// to doubt a bucket, it asks the other nodes for that bucket's files until all of them are found.

// pausePerCall spaces out searches, to 500 calls a second.
const pausePerCall = 2 * time.Millisecond

// A doubt is what a node knows of a bucket that it searches for. Its maps never change.
type doubt struct {
	since time.Time
	// alarms counts the reasons, since the last search began, to take all of the bucket's files as out of reach.
	alarms int
	// isSilent says that all of its holders are down.
	isSilent bool
	// unfound has the files that the last search found on no node, and denied those of them that all nodes and the vault said they lack.
	// A file is lost once it was denied twice in a row, since one search could miss a copy that is being handed over.
	unfound, denied, lost map[key]bool
	// unfoundSince is when the last of those went missing.
	unfoundSince time.Time
	// via is a node that found all the unfound files. Only this node's own links are then at fault.
	via transport.NodeID
}

// doubts is safe for concurrent use.
type doubts struct {
	count   atomic.Int64
	mutex   sync.Mutex
	buckets map[bucketKey]doubt
}

// availability knows which of a bucket's files may be out of reach or lost, and so which days can be scanned.
type availability struct {
	*common
	localDisk     *localDisk
	manifestCache *manifestCache

	doubts    doubts
	searching alarm // rings for a new doubt
}

func (x *doubts) of(k bucketKey) doubt {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.buckets[k]
}

// update changes a bucket's doubt, and keeps it if change returns true.
func (x *doubts) update(k bucketKey, change func(*doubt) (remains bool)) (isNew bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	d, found := x.buckets[k]
	if !found {
		d.since = time.Now()
	}
	if change(&d) {
		x.buckets[k] = d
	} else {
		delete(x.buckets, k)
	}
	x.count.Store(int64(len(x.buckets)))
	return !found
}

// suspect starts a search for a bucket's files, which still count as reachable meanwhile.
func (a *availability) suspect(k bucketKey) {
	if a.doubts.update(k, func(*doubt) bool { return true }) {
		a.searching.ring()
	}
}

// suspectAll is for a node that starts, and has not heard of the others' searches.
func (a *availability) suspectAll(view *catalog.View) {
	for _, dataset := range datasetsOf(view) {
		for _, b := range bucketsOf(dataset) {
			a.distrust(bucketKey{dataset.ID, b})
		}
	}
}

// distrust starts a search for a bucket's files, which count as out of reach meanwhile.
func (a *availability) distrust(k bucketKey) {
	a.doubts.update(k, func(d *doubt) bool {
		d.alarms++
		return true
	})
	a.searching.ring()
}

// doubtSilentHolders runs whenever a node goes up or down, or the nodes change.
func (a *availability) doubtSilentHolders() {
	view := a.view()
	for _, dataset := range datasetsOf(view) {
		p := a.placementOf(view, dataset)
		for _, b := range bucketsOf(dataset) {
			k := bucketKey{dataset.ID, b}
			if !slices.ContainsFunc(p.holders(b), a.config.Network.Up) && !a.doubts.of(k).isSilent {
				a.distrust(k)
			}
		}
	}
}

// needs returns the files that some days of a bucket depend on, and that this node lacks.
// isGivenUp says that one of the days was lost, and has not been loaded again.
func (mc *manifestCache) needs(dataset *catalog.Dataset, b bucketID, at point, days day.Range) (absent []liveFile, isGivenUp bool) {
	m := mc.knownManifest(dataset.ID, at.base, b)
	if m == nil {
		return those([]liveFile{manifestFileOf(dataset.ID, at.base, b)}, mc.localDisk.localFiles.lacks), false
	}
	loads := at.loads(dataset)
	isLoaded := func(days day.Range) bool {
		return slices.ContainsFunc(loads, func(load catalog.Load) bool { return overlap(load.Days, days) })
	}
	for _, lost := range m.givenUp {
		for of := max(lost.First, days.First); of <= min(lost.Last, days.Last); of++ {
			isGivenUp = isGivenUp || !slices.ContainsFunc(loads, func(load catalog.Load) bool {
				// Of several tables, only the next manifest can say whether this was the last that lacked the day.
				return (!load.Kind.Withdraws() && len(dataset.Schema.Tables) == 1 || load.Retires()) && load.Days.Contains(of)
			})
		}
	}
	files := those(m.files, func(file liveFile) bool {
		return overlap(file.days, days) || isLoaded(file.days) || file.days.Len() == 0 || !file.isSegment && at.isDerived()
	})
	return those(append(files, parcelsOf(dataset.ID, b, loads...)...), mc.localDisk.localFiles.lacks), isGivenUp
}

// A need is a file that some days depend on.
type need struct {
	liveFile
	dataset *catalog.Dataset
	at      point
	isRead  bool // by some scan of those days
}

// isReadFor reports whether a scan of some tables reads the file. It reads another table's segment only to apply an unmerged load.
func (n need) isReadFor(tables []int) bool {
	isApplied := func(load catalog.Load) bool { return overlap(load.Days, n.days) || load.Kind.Withdraws() }
	return n.isRead && (!n.isSegment || slices.Contains(tables, n.table) || slices.ContainsFunc(n.at.loads(n.dataset), isApplied))
}

// anyNeed reports whether a scan of some days needs a day that was given up, or a file that passes a test. It may read
// any table of patients too. The Dataset value may be an earlier one. While all is well, anyNeed only reads one number.
func (a *availability) anyNeed(pinned *catalog.Dataset, days day.Range, passes func(doubt, need) bool) bool {
	return a.anyNeedOf(pinned, days, days, passes) || a.anyNeedOf(pinned, days, day.UndatedRange, passes)
}

// anyNeedOf is anyNeed for the files of some stored days, as of the last load of the scan's days.
func (a *availability) anyNeedOf(pinned *catalog.Dataset, days, stored day.Range, passes func(doubt, need) bool) bool {
	if a.doubts.count.Load() == 0 {
		return false
	}
	dataset := a.view().DatasetByID(pinned.ID)
	version, _ := pinned.Version(days)
	at, err := pointFor(dataset, days, version)
	if err != nil {
		return false // no job needs these rows
	}
	return a.anyNeedAt(dataset, at, stored, passes)
}

func (a *availability) anyNeedAt(dataset *catalog.Dataset, at point, stored day.Range, passes func(doubt, need) bool) bool {
	return slices.ContainsFunc(bucketsOf(dataset), func(b bucketID) bool {
		d := a.doubts.of(bucketKey{dataset.ID, b})
		if d.since.IsZero() {
			return false
		}
		absent, isGivenUp := a.manifestCache.needs(dataset, b, at, stored)
		return isGivenUp || slices.ContainsFunc(absent, func(file liveFile) bool {
			// A scan at a checkpoint reads only segments. But without a bucket's other files, their days can't take another load.
			isRead := file.isSegment || file.kind == manifestFile || at.isDerived()
			return (isRead || d.lost[file.key]) && passes(d, need{file, dataset, at, isRead})
		})
	})
}

// Reachable reports whether a scan of some days can be expected to work now. It is false from when a bucket's holders
// are all down, or a scan has found no copy, until a search finds the files. It sends no message.
func (a *availability) Reachable(dataset *catalog.Dataset, days day.Range) bool {
	return !a.mayAwaitRegaining(dataset.ID) && !a.anyNeed(dataset, days, doubt.isOutOfReach)
}

// mayAwaitRegaining reports whether a dataset lacks some file after a rollback. A job could then be charged for rows that a regaining is about to replace.
func (a *availability) mayAwaitRegaining(id uint32) bool {
	view := a.view()
	if view.Forks.Healed == 0 {
		return false
	}
	dataset := view.DatasetByID(id)
	return dataset.OnSegments() && view.Forks.Healed > dataset.Storage.Changed && slices.ContainsFunc(bucketsOf(dataset), func(b bucketID) bool {
		d := a.doubts.of(bucketKey{id, b})
		return d.alarms > 0 || len(d.unfound) > 0
	})
}

// isOutOfReach is for a file that this node lacks. A manifest that is newer than the search may name the unfound files, or be gone like them.
func (d doubt) isOutOfReach(file need) bool {
	return d.alarms > 0 || d.unfound[file.key] || len(d.unfound) > 0 && file.kind == manifestFile
}

// ReachableByAny is also true if only this node's own links are at fault, so that another can scan the days.
func (a *availability) ReachableByAny(dataset *catalog.Dataset, days day.Range) bool {
	return !a.mayAwaitRegaining(dataset.ID) && !a.anyNeed(dataset, days, a.isBeyondAll)
}

// CanRead is ReachableByAny for a job that has paid, and so waits only for the files that a scan of its tables reads.
func (a *availability) CanRead(dataset *catalog.Dataset, days day.Range, tables []int) bool {
	return !a.anyNeed(dataset, days, func(d doubt, file need) bool { return a.isBeyondAll(d, file) && file.isReadFor(tables) })
}

func (a *availability) isBeyondAll(d doubt, file need) bool {
	return d.isOutOfReach(file) && (d.via == 0 || !a.config.Network.Up(d.via))
}

// Lost reports whether every node has said that it has no sound copy of a file that some days need.
// A node that is silent may have a copy until it is removed. Replaced rows are also lost once the ledger has let them go.
func (a *availability) Lost(dataset *catalog.Dataset, days day.Range) bool {
	version, _ := dataset.Version(days)
	_, released := pointFor(a.view().DatasetByID(dataset.ID), days, version)
	return released != nil || a.anyNeed(dataset, days, doubt.hasLost)
}

func (d doubt) hasLost(file need) bool { return d.lost[file.key] }

// needsLostFile reports whether the rows that are stored under some days need a lost file.
func (a *availability) needsLostFile(dataset *catalog.Dataset, stored day.Range) bool {
	if stored == day.UndatedRange {
		now := a.view().DatasetByID(dataset.ID) // which may have no day yet
		return a.doubts.count.Load() > 0 && a.anyNeedAt(now, headOf(now), stored, doubt.hasLost)
	}
	return a.anyNeedOf(dataset, stored, stored, doubt.hasLost)
}

// search looks for the files of every doubted bucket. The pause after it is a tenth of the youngest doubt's age, within bounds.
func (s *Store) search() (pause time.Duration) {
	s.doubts.mutex.Lock()
	doubted := maps.Clone(s.doubts.buckets)
	s.doubts.mutex.Unlock()
	view := s.view()
	var calls atomic.Int64
	var searches sync.WaitGroup
	pause = s.limits.round
	for k, before := range doubted {
		pause = min(pause, max(time.Since(before.since)/10, s.limits.round/50))
		searches.Go(func() {
			after, remains := doubt{since: before.since}, false
			if dataset := view.DatasetByID(k.dataset); dataset != nil && dataset.OnSegments() && !dataset.IsDeleted() && k.bucket.isOf(dataset) {
				after, remains = s.searchBucket(view, dataset, k.bucket, before)
			}
			if len(after.unfound) > 0 {
				calls.Add(int64(len(view.Nodes)))
			}
			s.doubts.update(k, func(d *doubt) bool {
				after.alarms = d.alarms - before.alarms
				*d = after
				return remains || d.alarms > 0
			})
			if len(after.denied) != len(before.denied) || len(after.lost) != len(before.lost) {
				s.searching.ring()
				s.maintenance.ring()
			}
		})
	}
	searches.Wait()
	_ = sleep(s.ctx, min(time.Duration(calls.Load())*pausePerCall, s.limits.round)) // it fails only when the store closes
	return pause
}

// searchBucket asks a bucket's keepers for the live files that this node lacks, and then all nodes for those that are left.
func (f *fetcher) searchBucket(view *catalog.View, dataset *catalog.Dataset, b bucketID, before doubt) (after doubt, remains bool) {
	p := f.placementOf(view, dataset)
	after = doubt{since: before.since, isSilent: !slices.ContainsFunc(p.holders(b), f.config.Network.Up)}
	_ = f.learnManifests(f.ctx, dataset, b) // one that is out of reach is then sought like any file
	files, _ := f.manifestCache.liveFiles(dataset, b)
	files = those(files, f.localDisk.localFiles.lacks)
	// Each node that starts seeks all files of all buckets, and one keeper nearly always has them.
	unfound, keepers := keysOf(files), those(p.keepers(b), f.config.Network.Up)
	if len(keepers) > 1 && !before.isSilent && len(before.unfound) == 0 {
		unfound = f.availability.seekOn(f.ctx, keepers[int(f.self)%len(keepers):][:1], b, unfound)
	}
	unfound = f.availability.seekOn(f.ctx, p.keepers(b), b, unfound)
	if len(unfound) > 0 {
		everyone := slices.Collect(maps.Keys(view.Peers()))
		replies := f.askEach(f.ctx, everyone, about(segmentstorepb.FileRequest_SEEK, b, unfound...))
		nodes := namedBy(dataset.ID, replies)
		unfound = those(unfound, func(k key) bool { return nodes[k] == nil })
		after.unfound, after.unfoundSince = setOf(unfound), before.unfoundSince
		if slices.ContainsFunc(unfound, func(k key) bool { return !before.unfound[k] }) {
			after.unfoundSince = time.Now()
		}
		// A node that knows of a later arrangement counts as silent, since a copy may be on a node that was not asked.
		maps.DeleteFunc(replies, func(_ transport.NodeID, reply *fileReply) bool { return reply.Arranged > view.Arranged })
		if len(replies) == len(everyone) {
			denied := f.vaultFiles.notInVault(view, those(files, func(file liveFile) bool { return after.unfound[file.key] }))
			after.denied, after.lost = setOf(denied), setOf(those(denied, func(k key) bool { return before.denied[k] }))
		}
		after.via = f.availability.raiseAlarm(view, everyone, b, unfound, after.isSilent)
	}
	return after, after.isSilent || len(unfound) > 0 || f.manifestCache.hasGivenUpDays(dataset, b)
}

// seekOn returns those of the keys that none of some keepers has.
func (a *availability) seekOn(ctx context.Context, keepers []transport.NodeID, b bucketID, keys []key) []key {
	if len(keys) == 0 {
		return nil
	}
	nodes := namedBy(keys[0].dataset, a.askEach(ctx, keepers, about(segmentstorepb.FileRequest_SEEK, b, keys...)))
	return those(keys, func(k key) bool { return nodes[k] == nil })
}

// raiseAlarm has all nodes search for a bucket, before they charge a job on files that this one can't find.
// If the holders are silent for this node, it returns one that finds the files on them, or else 0.
func (a *availability) raiseAlarm(view *catalog.View, everyone []transport.NodeID, b bucketID, unfound []key, isSilent bool) (via transport.NodeID) {
	if len(unfound) == 0 {
		return 0
	}
	request := &fileRequest{Verb: segmentstorepb.FileRequest_SUSPECT, Dataset: unfound[0].dataset, Bucket: uint32(b)}
	if isSilent {
		request = about(segmentstorepb.FileRequest_SEEK_ONWARD, b, unfound...)
		request.CatalogVersion = view.Version
	}
	for node, reply := range a.askEach(a.ctx, everyone, request) {
		if len(reply.Keys) == len(unfound) {
			return node
		}
	}
	return 0
}

// serveSeekOnward returns the files that some keeper names now. That this node has no doubt of them would prove nothing.
func (a *availability) serveSeekOnward(ctx context.Context, request *fileRequest, keys []key) ([]key, error) {
	dataset, b, err := a.subjectOf(ctx, request)
	if err != nil {
		return nil, err
	}
	return without(keys, a.seekOn(ctx, a.placementOf(a.view(), dataset).keepers(b), b, keys)), nil
}
