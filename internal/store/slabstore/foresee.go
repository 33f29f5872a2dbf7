package slabstore

import (
	"context"
	"slices"
	"time"
)

// An erasure rewrites every segment, so its slabs take a whole build. That is done during its trial, while jobs still get the
// earlier set. The build after its commit then finds the same segments, and has little or nothing to do.

// foreseenLife is how long a trial's set waits for its commit.
const foreseenLife = 2 * time.Minute

// isBefore reports whether another state of the bucket has further loads.
func (s State) isBefore(other State) bool {
	return s.Version < other.Version || s.Version == other.Version && s.Trial == 0 && other.Trial != 0
}

// Foresee builds the state of a trial, and returns when that has ended or the context has. It does nothing unless the
// node has slabs of the bucket, and jobs have lately wanted any.
func (s *Store) Foresee(ctx context.Context, order Order) {
	s.mutex.Lock()
	if len(s.sets[order.Bucket]) == 0 || !s.leisure.Hurries() {
		s.mutex.Unlock()
		return
	}
	s.dropForeseen(order.Bucket)
	if last := s.builds[order.State]; last != nil && !last.endedAt.IsZero() {
		delete(s.builds, order.State) // only a steward can have it repeated
	}
	b := s.start(order)
	hasEnded := !b.endedAt.IsZero()
	s.mutex.Unlock()
	if !hasEnded {
		select {
		case <-b.ended:
		case <-ctx.Done():
		}
	}
}

// adopt gives a state the set of a trial if that has just its rows, and reports whether it did. Any shape will do that is paid for.
func (s *Store) adopt(state State, rows *Rows) bool {
	s.mutex.Lock()
	set := s.foreseenFor(state.Bucket, rows)
	isSame := set != nil && set.users == 0 && set.isOf(rows)
	if isSame {
		delete(s.foreseen, state.Bucket)
		set.state = state
		s.list(set)
	}
	s.mutex.Unlock()
	return isSame
}

// foreseenFor returns the set of the trial that some rows follow from, or nil. Which segments any other has alike would follow the rows. It needs the mutex.
func (s *Store) foreseenFor(b Bucket, rows *Rows) *Set {
	if set := s.foreseen[b]; set != nil && rows.Follows != nil && rows.Follows(set.state) {
		return set
	}
	return nil
}

func (set *Set) isOf(rows *Rows) bool {
	isSame := func(had part, one Segment) bool { return one.Name != Name{} && had == part{one.Days, one.Name} }
	for table, segments := range rows.Segments {
		if table >= len(set.parts) || !slices.EqualFunc(set.parts[table], segments, isSame) || !slices.Equal(set.lacks[table], rows.Lost[table]) {
			return false
		}
	}
	return set.layout.Days == rows.Layout.Days && slices.Equal(set.layout.Tables, rows.Layout.Tables)
}

// keepForeseen needs the mutex.
func (s *Store) keepForeseen(set *Set) {
	s.dropForeseen(set.state.Bucket)
	s.foreseen[set.state.Bucket], set.usedAt = set, time.Now()
}

// dropForeseen needs the mutex.
func (s *Store) dropForeseen(b Bucket) {
	if set := s.foreseen[b]; set != nil {
		delete(s.foreseen, b)
		s.leaving[set] = true
		s.freeIfUnused(set)
	}
}
