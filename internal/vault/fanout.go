package vault

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ration/internal/vault/register"
)

// A call to three stores returns once two have succeeded. A context can ask for more. With a vault of one, none of these changes anything.
type care int

const (
	thorough care = iota + 1
	everywhere
)

type careKey struct{}

// Thorough returns a context whose calls wait for each store that is in reach, but for the reading of a file that never changes.
func Thorough(ctx context.Context) context.Context {
	return context.WithValue(ctx, careKey{}, max(careOf(ctx), thorough))
}

// Everywhere returns a context whose listings and deletions fail unless they cover every store.
func Everywhere(ctx context.Context) context.Context {
	return context.WithValue(ctx, careKey{}, everywhere)
}

func careOf(ctx context.Context) care {
	asked, _ := ctx.Value(careKey{}).(care)
	return asked
}

// One of three stores may still have what the others have deleted. With ErrStoreBehind, that ends by itself.
var (
	ErrStoreAway   = errors.New(`one of the vault's stores is out of reach: see "ration status"`)
	ErrStoreBehind = errors.New("one of the vault's stores has yet to catch up")
)

const (
	// grace is how long a listing, or a search for a file that two stores lack, waits for the third.
	grace = 250 * time.Millisecond
	// A call that nobody waits for has stragglerTimeout, and longer the more it writes.
	stragglerTimeout        = 20 * time.Second
	stragglerBytesPerSecond = 256 << 10
	// A slow store gets no more of those than this. What it misses, a catch-up brings.
	mostStragglers, mostStragglingBytes = 512, 256 << 20
)

// A fanOut says how to call the three stores.
type fanOut struct {
	// patience is the wait for the third store, after two have succeeded.
	patience time.Duration
	// writesFile includes a store that is catching up, though its reply does not count. The calls run on even if the wait fails.
	writesFile bool
	// abandons ends the third call when the wait does. Otherwise it runs on.
	abandons  bool
	sizeBytes int
	// ended, if set, gets each store's error once its call has ended, or has been left out.
	ended func(store int, err error)
}

type outcome[T any] struct {
	store int
	value T
	err   error
}

func (o outcome[T]) hasFailed() bool { return o.err != nil }

// callAll returns the outcomes that have come when the wait ends. It fails if they are too few.
func callAll[T any](ctx context.Context, t *trio, how fanOut, call func(context.Context, *member) (T, error)) ([]outcome[T], error) {
	if err := t.checkReady(ctx); err != nil {
		return nil, err
	}
	return callEach(ctx, t, how, call)
}

// callEach is callAll for a trio that is ready.
func callEach[T any](ctx context.Context, t *trio, how fanOut, call func(context.Context, *member) (T, error)) ([]outcome[T], error) {
	waiting, endWait := context.WithCancel(ctx)
	defer endWait()
	outcomes, began := make(chan outcome[T], 2*register.Stores), time.Now()
	callOne := func(calling context.Context, m *member) error {
		// A store that returns is called after all, since another may just have fallen silent.
		if err := t.admit(calling, m.index, how.writesFile); err != nil {
			if outcomes <- (outcome[T]{store: m.index, err: err}); !t.awaitReturn(waiting, m.index) {
				return err
			}
		}
		value, err := call(calling, m)
		now := t.now()
		outcomes <- outcome[T]{m.index, value, cmp.Or(err, now.unusable(m.index))}
		return err
	}
	var cancels [register.Stores]func()
	var ends [register.Stores]context.Context
	for store, m := range t.members {
		calling, cancel := context.WithCancel(context.WithoutCancel(ctx))
		ended, end := context.WithCancel(context.Background())
		cancels[store], ends[store] = cancel, ended
		go func() {
			defer end()
			defer cancel()
			if err := callOne(calling, m); how.ended != nil {
				how.ended(store, err)
			}
		}()
	}
	come, err := gather(ctx, t.roster, how.patience, outcomes)
	for store, cancel := range cancels {
		switch {
		case slices.ContainsFunc(come, func(o outcome[T]) bool { return o.store == store && o.err == nil }):
		case how.abandons || err != nil && !how.writesFile:
			cancel()
		default:
			context.AfterFunc(ends[store], t.stragglers[store].add(began, how.sizeBytes, cancel))
		}
	}
	return come, err
}

// checkReady fails unless enough stores are usable for a call.
func (t *trio) checkReady(ctx context.Context) error {
	if _, err := t.majority(ctx); err != nil || careOf(ctx) != everywhere {
		return err
	}
	var err error
	for _, state := range t.states() {
		if state.Condition == Down {
			return ErrStoreAway
		} else if state.Condition != Sound {
			err = ErrStoreBehind
		}
	}
	return err
}

// admit returns why a store gets no call. It waits if the store's label has not been read lately.
func (r *roster) admit(ctx context.Context, store int, writesFile bool) error {
	now, err := r.await(ctx, func(s *standing) bool { return s.unreachable(store) != errUnread })
	switch {
	case err != nil:
		return err
	case writesFile:
		return now.unreachable(store)
	}
	return now.unusable(store)
}

// awaitReturn reports whether a store becomes usable before ctx ends. It has the labels read often once a call has waited for a while.
func (r *roster) awaitReturn(ctx context.Context, store int) bool {
	for ctx.Err() == nil {
		watching, cancel := context.WithTimeout(ctx, grace)
		_, err := r.await(watching, func(s *standing) bool { return s.unusable(store) == nil })
		if cancel(); err == nil {
			return true
		}
		if ctx.Err() == nil {
			r.refresh(labelInterval / 4)
		}
	}
	return false
}

// gather keeps the last outcome of each store.
func gather[T any](ctx context.Context, r *roster, patience time.Duration, outcomes <-chan outcome[T]) (come []outcome[T], _ error) {
	var failures noMajority
	var impatient <-chan time.Time // set once a majority has succeeded
	for began := time.Now(); len(come) < register.Stores && len(failures) <= register.Stores-register.Majority; {
		if len(come)-len(failures) == register.Majority {
			if careOf(ctx) >= thorough {
				patience = grace
			} else if patience == 0 {
				break
			}
			impatient = time.After(patience)
		}
		select {
		case o := <-outcomes:
			come = append(slices.DeleteFunc(come, func(earlier outcome[T]) bool { return earlier.store == o.store }), o)
			failures = failuresIn(come)
			continue
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-impatient:
		}
		if !r.isWorthWaiting(ctx, unheard(come), began) {
			break
		}
	}
	switch succeeded := len(come) - len(failures); {
	case succeeded < register.Majority:
		return nil, failures
	case succeeded < register.Stores && careOf(ctx) == everywhere:
		return nil, ErrStoreBehind
	}
	return come, nil
}

func failuresIn[T any](come []outcome[T]) (failures noMajority) {
	for _, o := range come {
		if o.hasFailed() {
			failures = append(failures, atStore(o.store, o.err))
		}
	}
	return failures
}

// isWorthWaiting reports whether a call that has lost patience with a store should wait on. It spends at most half of its time so,
// unless it cannot do without that store.
func (r *roster) isWorthWaiting(ctx context.Context, store int, began time.Time) bool {
	r.refresh(labelInterval)
	now := r.now()
	err := now.unusable(store)
	switch {
	case err != nil && err != errUnread:
		return false
	case isUnanimous(ctx):
		return isNeeded(ctx, store)
	case store == 0 && now.seen[1].label.Joins && now.seen[2].label.Joins: // it alone has some files
		return true
	}
	deadline, hasDeadline := ctx.Deadline()
	return careOf(ctx) >= thorough && (!hasDeadline || time.Since(began) < time.Until(deadline))
}

// unheard returns the store that has no outcome, or -1.
func unheard[T any](come []outcome[T]) int {
	if len(come) == register.Stores {
		return -1
	}
	store := 0 + 1 + 2
	for _, o := range come {
		store -= o.store
	}
	return store
}

// stragglers are one store's calls that nobody waits for.
type stragglers struct {
	mutex     sync.Mutex
	began     map[*time.Timer]time.Time
	sizeBytes int
}

// add cancels a call when its time is up, or at once if there are too many. The call's end must be followed by release.
func (s *stragglers) add(began time.Time, sizeBytes int, cancel func()) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout := stragglerTimeout + time.Duration(sizeBytes/stragglerBytesPerSecond)*time.Second
	if sizeBytes > 0 && (len(s.began) >= mostStragglers || s.sizeBytes >= mostStragglingBytes) {
		timeout = 0
	}
	if s.began == nil {
		s.began = map[*time.Timer]time.Time{}
	}
	timer := time.AfterFunc(timeout, cancel)
	s.began[timer], s.sizeBytes = began, s.sizeBytes+sizeBytes
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		timer.Stop()
		delete(s.began, timer)
		s.sizeBytes -= sizeBytes
	}
}

func (s *stragglers) anyBefore(moment time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, began := range s.began {
		if began.Before(moment) {
			return true
		}
	}
	return false
}

// noMajority is the error of a call that too few stores have answered. It has the failures of the others.
type noMajority []error

func (e noMajority) Unwrap() []error { return e }

func (e noMajority) Error() string {
	text := "fewer than two of the vault's three stores can be used"
	for _, failure := range e {
		text += "; " + failure.Error()
	}
	return text
}
