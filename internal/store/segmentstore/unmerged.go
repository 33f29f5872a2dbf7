package segmentstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/segment"
)

// A scan of loads that are in no checkpoint needs them applied, and their segments built. That work follows rows
// for which nobody has paid, so its end must not show. It therefore begins at a tick of the node's clock, and scans
// get what it makes at a later one. journal/waiting-for-a-tick.md has the argument.
const (
	shortTick = 250 * time.Millisecond
	longTick  = time.Second // if one of the loads is large

	// Scans have at most so many segments of a bucket's table built in memory, which is as many as a routine load can change.
	mostBuiltSegments = routineDays/day.RunDays + 2
	// If the disk has no room for more, a dataset's may take one of so many parts of the memory for columns, beside that.
	builtParts = 8
)

func (s *Store) awaitTick(ctx context.Context, tick time.Duration) error {
	return sleep(ctx, tick-time.Since(s.opened)%tick)
}

// A scannable is a bucket at a point, as scans read it. It never changes.
type scannable struct {
	state *bucket.State
	// isWritten says that all segments are read from their files. Otherwise those that have changed since the checkpoint come from built.
	isWritten bool
	built     map[segmentID]*segment.Segment
}

type segmentID struct {
	table int
	first day.Day
}

// scannables returns those of some buckets that this node can read at a point.
func (s *Store) scannables(ctx context.Context, dataset *catalog.Dataset, at point, buckets []bucketID, reads []day.Range) map[bucketID]*scannable {
	found, wanted := map[bucketID]*scannable{}, []*bucketFiles(nil)
	for _, b := range buckets {
		base, err := s.manifestOf(ctx, dataset, at.base, b)
		if err != nil {
			continue
		}
		if !at.isDerived() {
			found[b] = &scannable{state: base.state, isWritten: true}
		} else if shown := s.states.shown(s.states.line(dataset.ID, b, at.base), at.version); shown != nil && shown.serves(base.state, reads) {
			found[b] = shown
		} else {
			wanted = append(wanted, s.filesOf(ctx, dataset, b, base))
		}
	}
	if len(wanted) == 0 {
		return found
	}
	tick, made := shortTick, map[bucketID]*scannable{}
	if slices.ContainsFunc(at.loads(dataset), func(load catalog.Load) bool { return IsLarge(load) && !s.states.haveForeseen(wanted, at, load) }) {
		tick = longTick
	}
	if s.awaitTick(ctx, tick) != nil { // or else an analyst could choose how long the work has until the next
		return nil
	}
	lines := map[bucketID]*line{} // from before the work, so that nothing is shown of a line that is forgotten meanwhile
	for _, files := range wanted {
		lines[files.bucket] = s.states.line(dataset.ID, files.bucket, at.base)
		if one, err := s.makeScannable(files, at, reads); err == nil { // a failure waits for the tick too
			made[files.bucket] = one
		}
	}
	if ctx.Err() != nil || s.awaitTick(s.ctx, tick) != nil { // work that is done is not given up for a checkpoint
		return nil
	}
	for b, one := range made {
		found[b] = one
		s.states.show(lines[b], at.version, one)
	}
	return found
}

// changedParts returns the segments of a table's days that loads have covered since a checkpoint. Which those are is public.
// Which of them have been written is not, since a state that has many rows in memory writes them early.
func changedParts(checkpoint, state *bucket.State, table int, days day.Range) []*bucket.Part {
	parts, _ := state.Segments(table, days) // the scan meets the same error
	return those(parts, func(part *bucket.Part) bool { return !checkpoint.HasFileOf(part) })
}

func (one *scannable) serves(checkpoint *bucket.State, reads []day.Range) bool {
	for table, days := range reads {
		for _, part := range changedParts(checkpoint, one.state, table, days) {
			if !one.isWritten && one.built[segmentID{table, part.Days().First}] == nil {
				return false
			}
		}
	}
	return true
}

// makeScannable builds the changed segments that a scan reads, or has all of them written once scans have asked for many.
func (s *Store) makeScannable(files *bucketFiles, at point, reads []day.Range) (*scannable, error) {
	state, err := s.stateAt(files.ctx, files.dataset, files.bucket, at)
	if err != nil {
		return nil, err
	}
	changed, most := make([][]*bucket.Part, len(reads)), 0
	for table, days := range reads {
		changed[table] = changedParts(files.base.state, state, table, days)
		most = max(most, len(changed[table]))
	}
	var unwritten error // is set if the scan needs more segments than are usually built
	if s.states.askToBuild(s.states.line(files.dataset.ID, files.bucket, at.base), changed) > mostBuiltSegments {
		merged, err := s.mergedStateAt(files, at)
		if err == nil {
			return &scannable{state: merged, isWritten: true}, nil
		}
		if most > mostBuiltSegments {
			if unwritten = err; !errors.Is(err, syscall.ENOSPC) {
				return nil, err
			}
		}
	}
	roomBytes := int(s.config.Memory.Limit()) / builtParts / max(1, s.countKeptBuckets(files.dataset))
	made := &scannable{state: state, built: map[segmentID]*segment.Segment{}}
	for table, parts := range changed {
		for _, part := range parts {
			if made.built[segmentID{table, part.Days().First}], err = s.build(files, at.base, part); err != nil {
				return nil, err
			}
			if roomBytes -= made.built[segmentID{table, part.Days().First}].MemoryBytes(); roomBytes < 0 && unwritten != nil {
				return nil, unwritten
			}
		}
	}
	return made, nil
}

// askToBuild notes some segments of each table. It returns the most that scans have asked for of any of those tables.
func (x *states) askToBuild(l *line, changed [][]*bucket.Part) (most int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for table, parts := range changed {
		for _, part := range parts {
			if !slices.Contains(l.asked[table], part.Days()) {
				l.asked[table] = append(l.asked[table], part.Days())
			}
			most = max(most, len(l.asked[table]))
		}
	}
	return most
}

// shown returns what scans may use of a state without waiting, or nil.
func (x *states) shown(l *line, version uint64) *scannable {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if l.shown[version] == nil {
		return nil
	}
	l.shown[version].usedAt = time.Now()
	return l.shown[version].value
}

// show adds to what shown returns.
func (x *states) show(l *line, version uint64, made *scannable) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if earlier := l.shown[version]; earlier != nil && !made.isWritten {
		both := *earlier.value
		both.built = maps.Clone(made.built)
		maps.Copy(both.built, earlier.value.built)
		made = &both
	}
	l.shown[version] = &recent[*scannable]{made, time.Now()}
}
