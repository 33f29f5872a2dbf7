package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"ration/internal/vault/register"
)

const (
	// labelTimeout is how long a store may be silent before it counts as down.
	labelTimeout = 5 * time.Second
	// A call has the labels read again if that was last done labelInterval ago, and waits for that after labelLifetime.
	labelInterval, labelLifetime = 2 * time.Second, 20 * time.Second
	// leastLabelInterval spaces the readings while calls wait for a majority.
	leastLabelInterval = 100 * time.Millisecond
)

var (
	errUnread     = errors.New("it has not answered yet")
	errCatchingUp = errors.New("it is new, or was emptied or rolled back, and is not believed until it has caught up from both others")
	errRebuilt    = errors.New("it is from before the vault was rebuilt: empty it")
)

// A member is one of a vault's three stores.
type member struct {
	index   int
	plain   Store
	common  encrypted // under the first key
	vaultID string    // from Config
}

// A sighting is one reading of a store's label.
type sighting struct {
	label storeLabel
	// growsTo is from growingName, in a first store that is still alone.
	growsTo int64
	err     error
	began   time.Time
	took    time.Duration
	since   time.Time // when the readings began to fail, if this one has
}

// A roster is what one process knows of which stores are in reach, and which of them are believed. It is safe for concurrent use.
type roster struct {
	members [register.Stores]*member

	mutex   sync.Mutex
	changed chan struct{} // is closed and replaced at each sighting
	lastRun time.Time
	standing
}

// A standing is a roster at one moment.
type standing struct {
	seen     [register.Stores]sighting
	firstRun time.Time // when the first readings began
	// born is the latest of any label. The rest is about the labels that have it.
	born int64
	// lives has the highest that any label has demanded, or one more than a life in which this process has found the store old.
	lives [register.Stores]uint64
	// hasGrown says that some label has shown a vault of three, and isJoined that one has shown a store that joins a vault of one.
	// If both others have failed, the first store's growingName stands for that.
	hasGrown, isJoined bool
	grownAt            time.Time // when hasGrown was set
}

func newRoster(members [register.Stores]*member) *roster {
	r := &roster{members: members, changed: make(chan struct{})}
	for store := range r.seen {
		r.seen[store].err = errUnread
	}
	return r
}

// unreachable returns why a store gets no calls at all, or nil.
func (s *standing) unreachable(store int) error {
	switch seen := s.seen[store]; {
	case seen.err != nil:
		return seen.err
	case ageOf(seen.began) > labelLifetime:
		return errUnread
	case seen.label.Born != s.born && !seen.label.isAlone:
		return errRebuilt
	}
	return nil
}

// unusable returns why a store's replies do not count, or nil. One that is catching up still gets the writes of files.
func (s *standing) unusable(store int) error {
	if err := s.unreachable(store); err != nil {
		return err
	}
	if s.seen[store].label.Life < max(s.lives[store], foundingLife) {
		return errCatchingUp
	}
	return nil
}

// lacksMajority returns nil if two stores are usable.
func (s *standing) lacksMajority() error {
	var failures noMajority
	for store := range s.seen {
		if err := s.unusable(store); err != nil {
			failures = append(failures, atStore(store, err))
		}
	}
	if len(failures) > register.Stores-register.Majority {
		return failures
	}
	return nil
}

func (s *standing) hasFailed(store int) bool {
	return s.seen[store].err != nil && s.seen[store].err != errUnread
}

// isAlone reports whether the first store is still the whole vault. Its label is not enough, since it may have been rolled back.
func (s *standing) isAlone() bool {
	return s.unreachable(0) == nil && s.seen[0].label.isAlone && s.isJoined && !s.hasGrown
}

// isBehind reports whether some label says that a store has missed writes.
func (s *standing) isBehind(store int) bool {
	return slices.ContainsFunc(s.labels(), func(label storeLabel) bool { return label.Lags[store].Ended < label.Lags[store].Wanted })
}

// labels returns those of the stores that are in reach.
func (s *standing) labels() (labels []storeLabel) {
	for store, seen := range s.seen {
		if s.unreachable(store) == nil {
			labels = append(labels, seen.label)
		}
	}
	return labels
}

// soundLabel returns that of some usable store, or none.
func (s *standing) soundLabel() storeLabel {
	for store, seen := range s.seen {
		if s.unusable(store) == nil {
			return seen.label
		}
	}
	return storeLabel{}
}

func atStore(store int, err error) error { return fmt.Errorf("store %d: %w", store+1, err) }

func (r *roster) now() standing {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.standing
}

// refresh starts to read every label, unless that was last done more recently than age. It returns when the latest readings began.
func (r *roster) refresh(age time.Duration) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.lastRun) >= age {
		r.lastRun = time.Now()
		r.firstRun = cmp.Or(r.firstRun, r.lastRun)
		for _, m := range r.members {
			go r.look(context.Background(), m)
		}
	}
	return r.lastRun
}

// watchFor passes a call's error on. If there is one, it has the labels read, so that a store's loss shows at once.
func (r *roster) watchFor(err error) error {
	if err != nil {
		r.refresh(leastLabelInterval)
	}
	return err
}

// look reads one label.
func (r *roster) look(ctx context.Context, m *member) sighting {
	seen := sighting{began: time.Now()}
	reading, cancel := context.WithTimeout(ctx, labelTimeout)
	defer cancel()
	if seen.label, _, seen.err = m.readLabel(reading); seen.label.isAlone {
		note, _, _ := m.common.Get(reading, growingName) // without it, the other stores must speak
		seen.growsTo, _ = strconv.ParseInt(string(note), 10, 64)
	}
	if seen.took = time.Since(seen.began); ctx.Err() == nil {
		r.note(m.index, seen)
	}
	return seen
}

func (r *roster) note(store int, seen sighting) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.seen[store]
	if last.began.After(seen.began) {
		return
	}
	if seen.since = last.since; seen.err == nil {
		seen.since = time.Time{}
	} else if seen.since.IsZero() {
		seen.since = seen.began
	}
	if seen.err == nil && seen.label.Born > r.born {
		r.born, r.lives = seen.label.Born, [register.Stores]uint64{}
	}
	if seen.err == nil && seen.label.Born == r.born {
		for each, life := range seen.label.Lives {
			r.lives[each] = max(r.lives[each], life)
		}
		if !r.hasGrown {
			r.grownAt = time.Now()
		}
		r.hasGrown, r.isJoined = r.hasGrown || seen.label.Life > 0, r.isJoined || seen.label.Joins
	}
	r.seen[store] = seen
	r.isJoined = r.isJoined || r.seen[0].growsTo != 0 && r.hasFailed(1) && r.hasFailed(2)
	close(r.changed)
	r.changed = make(chan struct{})
}

// doubt stops believing a store that was found old in some standing.
func (r *roster) doubt(store int, then standing) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.born == then.born {
		r.lives[store] = max(r.lives[store], then.seen[store].label.Life+1)
	}
}

// await returns once a test passes, or ctx ends. It starts no reading.
func (r *roster) await(ctx context.Context, passes func(*standing) bool) (standing, error) {
	for {
		r.mutex.Lock()
		now, changed := r.standing, r.changed
		r.mutex.Unlock()
		if passes(&now) {
			return now, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return now, ctx.Err()
		}
	}
}

// asOf takes the stores that have not been read since a moment for silent.
func (s standing) asOf(moment time.Time) *standing {
	for store := range s.seen {
		if s.seen[store].began.Before(moment) {
			s.seen[store].err = errUnread
		}
	}
	return &s
}

func (s *standing) hasUnread() bool {
	return slices.ContainsFunc(s.seen[:], func(seen sighting) bool { return seen.err == errUnread })
}

// check reads the labels, unless that began less than age ago. It returns as soon as they show a majority, or a vault of one.
func (r *roster) check(ctx context.Context, age time.Duration) (standing, error) {
	began := r.refresh(age)
	now, _ := r.await(ctx, func(s *standing) bool {
		s = s.asOf(began)
		return s.lacksMajority() == nil || s.isAlone() || !s.hasUnread()
	})
	if fresh := now.asOf(began); !fresh.isAlone() {
		return now, fresh.lacksMajority()
	}
	return now, nil
}

// checkAll is check, but waits for each store until it counts as down.
func (r *roster) checkAll(ctx context.Context) (standing, error) {
	began := r.refresh(0)
	return r.await(ctx, func(s *standing) bool { return !s.asOf(began).hasUnread() })
}

// majority returns a standing with two usable stores. It waits only if the last one had fewer.
func (r *roster) majority(ctx context.Context) (standing, error) {
	r.refresh(labelInterval)
	if now := r.now(); now.lacksMajority() == nil {
		return now, nil
	}
	now, err := r.check(ctx, leastLabelInterval)
	if err == nil {
		err = now.lacksMajority()
	}
	return now, err
}
