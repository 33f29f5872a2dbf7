// Package slabstore keeps a node's slabs, and runs programs on them.
//
// A Set is all slabs of one state of one bucket. It is a local copy that never changes, and the segments stay the truth. So
// nothing here is durable, replicated or repaired: a set that is lost or damaged is built again.
//
//   - store.go says which sets exist, and when they are built and dropped.
//   - build.go builds one, in the time that allowance.go gives its shape, and derive.go lets it copy the rows that an earlier set has.
//   - foresee.go builds one for an erasure before that is committed.
//   - set.go keeps its planes in memory, and file.go those that don't fit in an encrypted file.
//   - run.go spreads a program over the cores, and marks.go keeps what jobs with the same days or filters share.
//
// No call, allocation or wait here follows from a row, except within a build. journal/slabs-in-nodes.md has the argument.
package slabstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/day"
	"ration/internal/store/scanning"
)

const (
	// A set that is not the one to keep goes when no job has used it for so long.
	idleLife = 10 * time.Second
	// A bucket has at most so many sets beside that one, or else the least recently used goes.
	mostOtherSets = 3
	// No state is built again for so long after its last build has ended, whatever jobs ask.
	retryPause = 5 * time.Second
	// A build that failed is repeated only after so long, unless a job needs it.
	failurePause = time.Minute
	// A build can fail because a checkpoint has overtaken it. After so many in a row, the cause is taken to last.
	lastingFailures = 3
)

// These are the eighths of the memory for columns that slabs may take. Plain scans have the rest, and all that slabs leave unused.
// Slabs can't use what those leave, since that follows the segments' sizes.
const (
	// A new set stays in memory as a whole if all planes then fit wholeEighths. The columns that jobs use may take up to columnEighths.
	wholeEighths, columnEighths = 4, 5
	markEighths                 = 1
	workEighths                 = 2 // for builds, while they last
)

func eighths(memory *scanning.Memory, count int64) int64 { return memory.Limit() / 8 * count }

// ErrUnusable means that this node can't give a job its slabs for now, so that another should be asked.
var ErrUnusable = errors.New("the node has no usable slabs")

var errNoRoom = errors.New("there is no room for slabs")

// Config is what a Store needs.
type Config struct {
	Disk vfs.FS
	// Dir is where files are made. Each loses its name at once, so none outlasts the process.
	Dir string
	// SlackFile, if set, keeps the raised allowances of builds through a restart.
	SlackFile string
	// CheckRoom fails if the disk should not take a file of this size.
	CheckRoom func(sizeBytes int) error
	Patience  time.Duration // for a read that makes no progress
	Admission *admission.Controller
	Memory    *scanning.Memory
	Progress  *scanning.Progress
	Logger    *slog.Logger
	// ShowsBuildTime skips the spinning that hides a build's time. Tests in virtual time need it, since no spin would end there.
	ShowsBuildTime bool
}

// A Bucket is one of a dataset's.
type Bucket struct{ Dataset, Bucket uint32 }

// A State is a bucket after the load with a version and a history.
type State struct {
	Bucket
	Version, History uint64
	// Trial, unless it is zero, is the ID of a further load that is not committed. No job gets such a state: see foresee.go.
	Trial uint64
}

// A Need is what a job wants of one bucket.
type Need struct {
	Bucket
	// Agrees reports whether a state has the rows that the job pinned.
	Agrees func(State) bool
	// Reads has the days that are read of each table.
	Reads []day.Range
}

// An Order says how to build a set.
type Order struct {
	State
	// Open returns the state's rows, at a moment that tells nothing of them. They can be read until end is called.
	Open func(context.Context) (_ *Rows, end func(), _ error)
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	// seats has a place for each core. It bounds the memory of builds, and lets them begin in the order in which they were asked for.
	seats    *semaphore.Weighted
	machines machines
	marks    *marks
	slack    *slack
	leisure  scanning.Leisure
	reader   scanning.Reader[*piece, struct{}]

	ctx        context.Context // ends at Close
	stop       context.CancelFunc
	background sync.WaitGroup

	mutex  sync.Mutex // also guards the parts of sets and columns that change
	sets   map[Bucket][]*Set
	builds map[State]*build // under way, or lately ended
	faults map[Bucket]fault
	// foreseen has the sets of trials.
	foreseen map[Bucket]*Set
	// leaving has the sets that were dropped, until their last user lets go.
	leaving map[*Set]bool
	status  Status
}

type build struct {
	// nearing ends at a moment that follows from no row, or else with the build.
	nearing context.Context
	ended   chan struct{}
	endedAt time.Time // is zero before that
	err     error
}

// A fault is the last of a bucket's builds that have failed in a row.
type fault struct {
	err   error
	at    time.Time
	count int
}

// isLasting reports whether the next build will most likely fail too. It ends by itself, since jobs that are kept away cause no build that could end it.
func (f fault) isLasting() bool {
	return (errors.Is(f.err, errNoRoom) || f.count >= lastingFailures) && time.Since(f.at) < 2*failurePause
}

// Status has figures for operators. All follow from shapes and from earlier jobs.
type Status struct {
	MemoryBytes, FileBytes int64
	Sets, Building         int
	// Since the node started: builds that have ended, those that failed, and those that outlasted their allowance.
	Builds, Failures, Overruns uint64
	// Fault says why the builds of some bucket keep failing, or is nil.
	Fault error
}

// New returns a store that has no slabs.
func New(config Config) *Store {
	s := &Store{
		config: config, seats: semaphore.NewWeighted(int64(config.Admission.Cores.Count())),
		sets: map[Bucket][]*Set{}, builds: map[State]*build{}, faults: map[Bucket]fault{}, slack: openSlack(config.SlackFile), foreseen: map[Bucket]*Set{}, leaving: map[*Set]bool{},
	}
	s.leisure.Cores, s.marks = config.Admission.Cores, newMarks(config.Memory)
	s.reader.Patience, s.machines.mostIdleBytes = config.Patience, config.Memory.Limit()/idleMachineParts
	s.ctx, s.stop = context.WithCancel(admission.For(context.Background(), admission.Builders))
	return s
}

// Close ends all builds, and drops all sets.
func (s *Store) Close() {
	s.mutex.Lock()
	s.stop()
	s.mutex.Unlock()
	s.background.Wait()
	s.Sweep(func(State) Fate { return Drop })
}

// Status returns figures for operators.
func (s *Store) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	for _, f := range s.faults {
		if f.isLasting() {
			status.Fault = f.err
		}
	}
	return status
}

// Has reports whether Acquire would return at once.
func (s *Store) Has(need Need) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.find(need) != nil
}

// find returns the newest set that meets a need, or nil. Builds hurry from then on. It needs the mutex.
func (s *Store) find(need Need) *Set {
	s.leisure.Hurry()
	for _, set := range slices.Backward(s.sets[need.Bucket]) {
		if set.hasAll(need.Reads) && need.Agrees(set.state) {
			return set
		}
	}
	return nil
}

// Acquire returns a set that meets a need, which stays until Release. If there is none, it waits for a build that
// may give one. If there is none of those either, it calls order and builds that. The build goes on if the context ends.
func (s *Store) Acquire(ctx context.Context, need Need, order func() (Order, error)) (*Set, error) {
	var own *Order
	for {
		s.mutex.Lock()
		set, awaited := s.find(need), s.underWay(need)
		if set != nil {
			set.users, set.usedAt = set.users+1, time.Now()
		} else if awaited == nil && own != nil {
			awaited = s.start(*own)
		}
		hasEnded := awaited != nil && !awaited.endedAt.IsZero()
		s.mutex.Unlock()
		switch {
		case set != nil:
			return set, nil
		case hasEnded:
			return nil, errors.Join(ErrUnusable, awaited.err)
		case awaited == nil:
			made, err := order()
			if err != nil {
				return nil, errors.Join(ErrUnusable, err)
			}
			own = &made
			continue
		}
		select {
		case <-awaited.ended:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// underWay needs the mutex.
func (s *Store) underWay(need Need) *build {
	for state, b := range s.builds {
		if state.Bucket == need.Bucket && b.endedAt.IsZero() && state.Trial == 0 && need.Agrees(state) {
			return b
		}
	}
	return nil
}

// IsBehind reports whether a need would take a further build, while one of its bucket is under way and far from its end.
func (s *Store) IsBehind(need Need) bool { return s.buildAhead(need) != nil }

// AwaitBuild returns at once unless a need IsBehind. Otherwise it returns when that build nears its end, or the context has ended.
func (s *Store) AwaitBuild(ctx context.Context, need Need) {
	if ahead := s.buildAhead(need); ahead != nil {
		select {
		case <-ahead.nearing.Done():
		case <-ctx.Done():
		}
	}
}

func (s *Store) buildAhead(need Need) *build {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.find(need) != nil || s.underWay(need) != nil {
		return nil
	}
	for state, b := range s.builds {
		if state.Bucket == need.Bucket && state.Trial == 0 && b.nearing.Err() == nil {
			return b
		}
	}
	return nil
}

// Fails reports whether the node has no set that meets a need, and that bucket's builds keep failing.
func (s *Store) Fails(need Need) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.faults[need.Bucket].isLasting() && s.find(need) == nil
}

// anyUnderWay needs the mutex.
func (s *Store) anyUnderWay(b Bucket) *build {
	return s.underWay(Need{Bucket: b, Agrees: func(State) bool { return true }})
}

// Release ends one use of a set.
func (s *Store) Release(set *Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	set.users, set.usedAt = set.users-1, time.Now()
	s.freeIfUnused(set)
}

// Prepare begins to build a state, unless the node has it, has lately failed to build it, or is building any state of that bucket.
// It reports whether the node has it.
func (s *Store) Prepare(order Order) (has bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	has = slices.ContainsFunc(s.sets[order.Bucket], func(set *Set) bool { return set.state == order.State })
	last := s.builds[order.State]
	if !has && s.anyUnderWay(order.Bucket) == nil && (last == nil || last.err == nil) {
		s.start(order)
	}
	return has
}

// start returns the build of a state, which may have ended lately. It needs the mutex.
func (s *Store) start(order Order) *build {
	if b := s.builds[order.State]; b != nil && (b.endedAt.IsZero() || time.Since(b.endedAt) < retryPause) {
		return b
	}
	if s.ctx.Err() != nil {
		return &build{endedAt: time.Now(), err: s.ctx.Err()}
	}
	nearing, nearsEnd := context.WithCancel(context.Background())
	b := &build{nearing: nearing, ended: make(chan struct{})}
	s.builds[order.State] = b
	s.status.Building++
	s.background.Go(func() {
		defer nearsEnd()
		defer close(b.ended)
		err := bug.Contained(func() error { return s.build(order, nearsEnd) })()
		if err != nil && s.ctx.Err() == nil {
			s.config.Logger.Warn("cannot build slabs", "dataset", order.Dataset, "error", err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		b.err, b.endedAt = err, time.Now()
		s.status.Building--
		if s.status.Builds++; err != nil {
			s.status.Failures++
			s.faults[order.Bucket] = fault{err, b.endedAt, s.faults[order.Bucket].count + 1}
		} else {
			delete(s.faults, order.Bucket)
		}
	})
	return b
}

// show lets jobs use a set that has been built, unless it is a trial's.
func (s *Store) show(set *Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set.state.Trial != 0 {
		s.keepForeseen(set)
	} else {
		s.list(set)
	}
}

// list needs the mutex.
func (s *Store) list(set *Set) {
	b := set.state.Bucket
	if tried := s.foreseen[b]; tried != nil && tried.state.Version < set.state.Version {
		s.dropForeseen(b)
	}
	if i := slices.IndexFunc(s.sets[b], func(other *Set) bool { return other.state == set.state }); i >= 0 {
		s.drop(s.sets[b][i])
	}
	if earlier := s.sets[b]; len(earlier) > mostOtherSets {
		s.drop(slices.MinFunc(earlier[:len(earlier)-1], func(a, b *Set) int { return a.usedAt.Compare(b.usedAt) }))
	}
	set.usedAt, s.sets[b] = time.Now(), append(s.sets[b], set)
	s.status.Sets++
	slices.SortStableFunc(s.sets[b], func(a, b *Set) int { return cmp.Compare(a.state.Version, b.state.Version) })
}

// A Fate says what should become of a state's set.
type Fate uint8

// The fates.
const (
	Keep   Fate = iota // unless the bucket has a later set to keep, in which case it expires
	Expire             // once it has been idle for a while
	Drop
)

// Sweep drops the sets that are no longer worth their room.
func (s *Store) Sweep(fateOf func(State) Fate) {
	s.slack.age(time.Now())
	if err := s.slack.save(); err != nil {
		s.config.Logger.Warn("cannot store the raised allowances of builds", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for state, b := range s.builds {
		if !b.endedAt.IsZero() && time.Since(b.endedAt) >= failurePause {
			delete(s.builds, state)
		}
	}
	maps.DeleteFunc(s.faults, func(_ Bucket, f fault) bool { return time.Since(f.at) >= 2*failurePause })
	for b, set := range s.foreseen {
		if fateOf(set.state) != Keep || time.Since(set.usedAt) > foreseenLife {
			s.dropForeseen(b)
		}
	}
	for _, sets := range s.sets {
		hasKept := false
		for _, set := range slices.Backward(slices.Clone(sets)) {
			switch fate := fateOf(set.state); {
			case fate == Keep && !hasKept:
				hasKept = true
			case fate == Drop || set.users == 0 && time.Since(set.usedAt) > idleLife:
				s.drop(set)
			}
		}
	}
}

// Hurry has builds take their full share of the cores for a while, though no job has wanted slabs.
func (s *Store) Hurry() { s.leisure.Hurry() }

// Purge drops a dataset's sets from before a version. It reports whether no bit of them is left, in planes, files or machines.
func (s *Store) Purge(dataset uint32, version uint64) bool {
	isEarlier := func(state State) bool { return state.Dataset == dataset && state.Version < version }
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sets := range s.sets {
		for _, set := range slices.Clone(sets) {
			if isEarlier(set.state) {
				s.drop(set)
			}
		}
	}
	for b, set := range s.foreseen {
		if isEarlier(set.state) {
			s.dropForeseen(b)
		}
	}
	for set := range s.leaving {
		if isEarlier(set.state) {
			return false
		}
	}
	for state, b := range s.builds {
		if isEarlier(state) && b.endedAt.IsZero() {
			return false
		}
	}
	return s.machines.areWiped()
}

// drop has no further job use a set. It needs the mutex.
func (s *Store) drop(set *Set) {
	b := set.state.Bucket
	if !slices.Contains(s.sets[b], set) {
		return
	}
	if s.sets[b] = slices.DeleteFunc(s.sets[b], func(other *Set) bool { return other == set }); len(s.sets[b]) == 0 {
		delete(s.sets, b)
	}
	s.status.Sets--
	s.leaving[set] = true
	s.freeIfUnused(set)
}

// freeIfUnused needs the mutex.
func (s *Store) freeIfUnused(set *Set) {
	if s.leaving[set] && set.users == 0 {
		delete(s.leaving, set)
		s.free(set)
		s.machines.wipe()
	}
}
