package segmentstore

import (
	"cmp"
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/segment"
	"ration/internal/store/scanning"
)

const (
	// A state with more rows in memory writes them out at once. That changes when files are written, and never what they hold.
	mostUnmergedRows = 1 << 20
	// After a large load, a node's buckets together keep one such row for this many bytes of its memory for columns.
	bytesPerUnmergedRow = 1024
	// A derived state or a built segment is forgotten when nothing has used it for this long.
	derivedLife = 10 * time.Second
	// So many states stay from before a large load, for the jobs and the checkpoint that began just before it.
	mostEarlierStates = 3
	// The state of a trial is kept while the other buckets may still be at theirs.
	trialLife = 10 * time.Minute
	// A keeper that has fallen behind looks this often whether a checkpoint has made its work useless.
	staleCheckInterval = time.Second
)

// states has what this node has derived from checkpoints. All of it can be derived again.
type states struct {
	// These have an item for each bucket that is being worked on, which bounds their memory.
	// Jobs may wait for a night's load to be applied, so that never waits for long work.
	quickWork, longWork chan struct{}

	mutex sync.Mutex // also guards the maps of each line
	lines map[lineKey]*line

	lists map[*bucket.State]fileList // which only maintenance uses
}

type bucketKey struct {
	dataset uint32
	bucket  bucketID
}

type lineKey struct {
	bucketKey
	checkpoint, remade uint64
}

// A line has the states of one bucket that follow from one checkpoint.
type line struct {
	lineKey
	// turn is held by whoever applies a load, building by whoever builds a segment, and merging by whoever merges a state. So no work is done twice.
	turn, building, merging chan struct{}
	trying                  chan struct{} // is held by the trial of a large load
	states                  map[uint64]*recent[*bucket.State]
	built                   map[*bucket.Part]*recent[*segment.Segment]
	shown                   map[uint64]*recent[*scannable] // by version: see unmerged.go
	asked                   map[int][]day.Range            // by table: see askToBuild
	tried                   *attempt                       // the last trial, which is most likely the next load
	discarded               uint64                         // the ID of the last load that was discarded, whose trial may still be waiting
}

// An attempt is a trial whose state can stand in for applying its load.
type attempt struct {
	loadID uint64
	input  input
	ended  chan struct{} // is closed once after is set
	after  recent[*bucket.State]
	// isShown says that scans may know that it has left them no work: see foresee.go.
	isShown bool
}

// An input is all that the state after a load follows from.
type input struct {
	history uint64 // of the loads before it
	load    bucket.Load
}

type recent[Value any] struct {
	value  Value
	usedAt time.Time
}

func (x *states) line(dataset uint32, b bucketID, base *catalog.Checkpoint) *line {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	k := lineKey{bucketKey{dataset, b}, base.Number, base.Remade}
	if x.lines[k] == nil {
		x.lines[k] = &line{
			turn: make(chan struct{}, 1), building: make(chan struct{}, 1), merging: make(chan struct{}, 1), trying: make(chan struct{}, 1),
			lineKey: k,
			states:  map[uint64]*recent[*bucket.State]{},
			built:   map[*bucket.Part]*recent[*segment.Segment]{},
			shown:   map[uint64]*recent[*scannable]{},
			asked:   map[int][]day.Range{},
		}
	}
	return x.lines[k]
}

// isTryingLargeLoad reports whether such a load of a dataset is being tried on this node.
func (x *states) isTryingLargeLoad(dataset uint32) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for k, l := range x.lines {
		if k.dataset == dataset && len(l.trying) > 0 {
			return true
		}
	}
	return false
}

// nearest returns the line's last state up to a version, or nil.
func (x *states) nearest(l *line, version uint64) (state *bucket.State, at uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if at = version; l.states[at] == nil {
		at = 0
		for known := range l.states {
			if known < version {
				at = max(at, known)
			}
		}
	}
	if at == 0 {
		return nil, 0
	}
	l.states[at].usedAt = time.Now()
	return l.states[at].value, at
}

// hold takes a place in a channel, unless the context ends first.
func hold(ctx context.Context, places chan struct{}) (release func(), err error) {
	select {
	case places <- struct{}{}:
		return func() { <-places }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// work runs something that reads or writes many of a bucket's rows.
func (s *Store) work(ctx context.Context, isLong bool, do func() error) error {
	places := s.states.quickWork
	if isLong {
		places = s.states.longWork
	}
	release, err := hold(ctx, places)
	if err != nil {
		return err
	}
	defer release()
	return do()
}

// stateAt returns a bucket's state at a point. It fetches the files that deriving it needs. The caller has begun a task.
func (s *Store) stateAt(ctx context.Context, dataset *catalog.Dataset, b bucketID, at point) (*bucket.State, error) {
	base, err := s.manifestOf(ctx, dataset, at.base, b)
	if err != nil {
		return nil, err
	}
	if !at.isDerived() {
		return base.state, nil
	}
	l := s.states.line(dataset.ID, b, at.base)
	if state, version := s.states.nearest(l, at.version); version == at.version {
		return state, nil
	}
	release, err := hold(ctx, l.turn)
	if err != nil {
		return nil, err
	}
	defer release()
	state, version := s.states.nearest(l, at.version)
	if state == nil {
		state = base.state
	}
	for _, load := range at.loads(dataset) {
		if load.Version > version {
			if state, err = s.apply(s.filesOf(ctx, dataset, b, base, load), l, state, load); err != nil {
				return nil, err
			}
		}
	}
	return state, nil
}

// apply adds the state after one more load to a line.
func (s *Store) apply(files *bucketFiles, l *line, before *bucket.State, load catalog.Load) (after *bucket.State, err error) {
	applied := bucketLoad(files.dataset, load.Version, files.bucket, load)
	s.states.mutex.Lock()
	tried := l.tried
	s.states.mutex.Unlock()
	if tried != nil && reflect.DeepEqual(tried.input, input{files.dataset.History(load.Version - 1), applied}) {
		select {
		case <-tried.ended:
			after = tried.after.value
		case <-files.ctx.Done():
			return nil, files.ctx.Err()
		}
	}
	err = s.work(files.ctx, IsLarge(load), func() (err error) {
		if after == nil {
			after, err = before.Apply(applied, files)
		}
		if err == nil && after.UnmergedRows() > s.roomForRows(files.dataset, load) {
			after, err = after.Unburden(files)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.states.mutex.Lock()
	defer s.states.mutex.Unlock()
	l.states[load.Version] = &recent[*bucket.State]{after, time.Now()}
	if IsLarge(load) { // such states share little memory
		s.states.dropEarlier(l, load.Version)
	}
	return after, nil
}

// roomForRows returns how many unmerged rows a bucket's state may have in memory after a load.
func (s *Store) roomForRows(dataset *catalog.Dataset, load catalog.Load) int {
	if !IsLarge(load) {
		return mostUnmergedRows
	}
	return min(mostUnmergedRows, int(s.config.Memory.Limit()/bytesPerUnmergedRow)/max(1, s.countKeptBuckets(dataset)))
}

func (c *common) countKeptBuckets(dataset *catalog.Dataset) int {
	p := c.placementOf(c.view(), dataset)
	return len(those(bucketsOf(dataset), func(b bucketID) bool { return p.isKeeper(c.self, b) }))
}

// dropEarlier leaves mostEarlierStates of a bucket's states before one, in its line and the older lines together. It needs the mutex.
func (x *states) dropEarlier(l *line, version uint64) {
	room := mostEarlierStates
	dropBefore := func(l *line, end uint64) {
		for _, earlier := range slices.Backward(slices.Sorted(maps.Keys(l.states))) {
			if earlier < end {
				if room--; room < 0 {
					delete(l.states, earlier)
					delete(l.shown, earlier)
				}
			}
		}
	}
	dropBefore(l, version)
	older := those(slices.Collect(maps.Values(x.lines)), func(other *line) bool { return other.bucketKey == l.bucketKey && other.checkpoint < l.checkpoint })
	slices.SortFunc(older, func(a, b *line) int { return cmp.Compare(b.checkpoint, a.checkpoint) })
	for _, other := range older {
		dropBefore(other, math.MaxUint64)
		other.tried = nil
	}
}

// mergedStateAt is stateAt with every segment in a file. Whoever asks next gets the same, so no state is merged twice.
func (s *Store) mergedStateAt(files *bucketFiles, at point) (*bucket.State, error) {
	state, err := s.stateAt(files.ctx, files.dataset, files.bucket, at)
	if err != nil || !at.isDerived() {
		return state, err
	}
	l := s.states.line(files.dataset.ID, files.bucket, at.base)
	release, err := hold(files.ctx, l.merging)
	if err != nil {
		return nil, err
	}
	defer release()
	if known, version := s.states.nearest(l, at.version); version == at.version {
		state = known
	}
	err = s.work(files.ctx, true, func() (err error) {
		state, err = state.Merge(files)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.states.mutex.Lock()
	defer s.states.mutex.Unlock()
	l.states[at.version] = &recent[*bucket.State]{state, time.Now()}
	return state, nil
}

// bucketLoad returns what a bucket must know of a load, under the schema as of a version.
func bucketLoad(dataset *catalog.Dataset, version uint64, b bucketID, load catalog.Load) bucket.Load {
	revision := dataset.SchemaAsOf(version)
	applied := bucket.Load{Table: revision.Tables[load.Table], Days: load.Days, Source: load.Source, Kind: load.Kind, Rules: load.Rules, Seed: load.Seed, Restore: load.Restore}
	applied.Order, applied.ShortDays = load.Order, load.ShortDays
	applied.Stamp = load.ID ^ xxhash.Sum64(load.Seed[:]) // the two tell loads apart, as in isCommitted
	if load.Version != 0 {                               // a trial is after every cut
		applied.LaterCuts = dataset.Storage.CutsAfter(load.Version, b.count())
	}
	applied.StatedPatients = min(revision.Size.Patients/b.count(), mostStatedPatients(revision))
	for _, parcel := range parcelsWithin(&load, b.hashes()) {
		applied.Parcels = append(applied.Parcels, bucket.Parcel{Name: parcel.Name, Days: parcel.Days})
	}
	if load.Kind.Withdraws() {
		applied.Revisions = dataset.RevisionsUpTo(version)
	} else if load.IsUndated() {
		applied.Ranks = dataset.Aliases.Ranks()
	}
	return applied
}

// build returns, in memory, a segment that loads have changed since the checkpoint. Scans share the work and the result.
func (s *Store) build(files *bucketFiles, base *catalog.Checkpoint, part *bucket.Part) (*segment.Segment, error) {
	l := s.states.line(files.dataset.ID, files.bucket, base)
	release, err := hold(files.ctx, l.building)
	if err != nil {
		return nil, err
	}
	defer release()
	s.states.mutex.Lock()
	known := l.built[part]
	s.states.mutex.Unlock()
	if known == nil {
		known = new(recent[*segment.Segment])
		if known.value, err = part.Build(files); err != nil {
			return nil, err
		}
	}
	s.states.mutex.Lock()
	defer s.states.mutex.Unlock()
	known.usedAt, l.built[part] = time.Now(), known
	return known.value, nil
}

// applyLoads brings the buckets that this node keeps up to the last load, so that no scan or trial has to.
func (s *Store) applyLoads() (pause time.Duration) {
	view := s.view()
	defer s.localFiles.beginTask()()
	var buckets sync.WaitGroup
	for _, dataset := range datasetsOf(view) {
		p, head := s.placementOf(view, dataset), headOf(dataset)
		for _, b := range bucketsOf(dataset) {
			if head.isDerived() && p.isKeeper(s.self, b) {
				buckets.Go(func() {
					ctx, end := scanning.WhileAdvancing(s.ctx, staleCheckInterval, func(context.Context) bool { return s.isNewest(dataset.ID, head.base) })
					defer end()
					_, _ = s.stateAt(ctx, dataset, b, head) // the checkpoint that fails for it is logged
				})
			}
		}
	}
	buckets.Wait()
	return s.limits.round
}

// isNewest reports whether this node knows of no later checkpoint.
func (c *common) isNewest(dataset uint32, base *catalog.Checkpoint) bool {
	return newestOf(c.view().DatasetByID(dataset)).Number == base.Number
}

// pruneStates forgets what is no longer worth its memory, and returns the files that the remaining states read.
func (s *Store) pruneStates(view *catalog.View) (used []key) {
	x := &s.states
	x.mutex.Lock()
	remaining := map[*bucket.State]uint32{}
	for k, l := range x.lines {
		dataset := view.DatasetByID(k.dataset)
		if dataset == nil || !dataset.OnSegments() || k.checkpoint < dataset.Storage.Newest.Number && k.checkpoint != dataset.Storage.Oldest.Number {
			delete(x.lines, k)
			continue
		}
		var head uint64 // which the next load will need
		if len(l.states) > 0 && k.checkpoint >= dataset.Storage.Newest.Number {
			head = slices.Max(slices.Collect(maps.Keys(l.states)))
		}
		for version, state := range l.states {
			if version != head && time.Since(state.usedAt) > derivedLife {
				delete(l.states, version)
			} else {
				remaining[state.value] = k.dataset
			}
		}
		for version, shown := range l.shown {
			// Each time that it is made again, a job can time that work.
			stays := version == head && len(shown.value.built) <= mostBuiltSegments*len(dataset.Schema.Tables)
			if !stays && time.Since(shown.usedAt) > derivedLife {
				delete(l.shown, version)
			} else {
				remaining[shown.value.state] = k.dataset
			}
		}
		if l.tried != nil && l.tried.after.value != nil {
			if remaining[l.tried.after.value] = k.dataset; time.Since(l.tried.after.usedAt) > trialLife {
				l.tried = nil
			}
		}
		for part, built := range l.built {
			if time.Since(built.usedAt) > derivedLife {
				delete(l.built, part)
			}
		}
	}
	x.mutex.Unlock()
	return x.filesOf(remaining)
}

// A fileList is the names of some of a dataset's files, one after another.
type fileList struct {
	dataset uint32
	names   unique.Handle[string]
}

// filesOf returns the files that some states read, given the dataset of each. A night leaves
// hundreds of states that read the same files, so each state is listed once, and each list read once.
func (x *states) filesOf(datasets map[*bucket.State]uint32) (files []key) {
	lists, distinct := map[*bucket.State]fileList{}, map[fileList]bool{}
	for state, dataset := range datasets {
		list, isKnown := x.lists[state]
		if !isKnown {
			var names []byte
			for _, file := range state.Files() {
				names = append(names, file.Name[:]...)
			}
			list = fileList{dataset, unique.Make(string(names))}
		}
		lists[state], distinct[list] = list, true
	}
	x.lists = lists
	for list := range distinct {
		for name := range slices.Chunk([]byte(list.names.Value()), len(bucket.Name{})) {
			files = append(files, key{name: bucket.Name(name), dataset: list.dataset})
		}
	}
	return files
}

// forget drops what was derived for a bucket. No other node need have the files that deriving wrote, so if one is damaged they are all made again.
func (x *states) forget(of bucketKey) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	maps.DeleteFunc(x.lines, func(k lineKey, _ *line) bool { return k.bucketKey == of })
}

// discardTrial drops the states of a load that will never be committed, so that the files that its trial wrote can go.
func (x *states) discardTrial(dataset uint32, load uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, l := range x.lines {
		if l.dataset != dataset {
			continue
		}
		if l.discarded = load; l.tried != nil && l.tried.loadID == load {
			l.tried = nil
		}
	}
}
