package answerstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ration/internal/tally"
	"ration/internal/vault"
)

// A VaultWalk reads the vault's packs in order of time, for each period in which the ledger lists an answer.
// It keeps the keys of only a few periods in memory, and carries on after an error. It is for one goroutine.
type VaultWalk struct {
	store vault.Store
	// use is given the records of each pack, and lacks the listed answers that no pack has. Both are called from several goroutines.
	use   func(context.Context, []record) error
	lacks func(context.Context, []recordKey) error

	next uint64 // all answers before this time are done
	// begun has, for each longer period that is not done, the keys in its own packs and in those above it.
	begun     map[tally.Period][]recordKey
	readers   *semaphore.Weighted
	readBytes atomic.Int64
}

const (
	// mostWalkedKeys bounds the answers of the periods that are walked at once.
	mostWalkedKeys = 1 << 18
	// callBytes is what a call to the vault counts as, beside its bytes.
	callBytes = 16 << 10
)

var errEnough = errors.New("the walk has read enough for now")

func newVaultWalk(store vault.Store) *VaultWalk {
	return &VaultWalk{store: vault.Patient(store), begun: map[tally.Period][]recordKey{}, readers: semaphore.NewWeighted(parallelPacks)}
}

// Position returns the time before which all answers are done. It is 0 between two rounds.
func (w *VaultWalk) Position() uint64 { return w.next }

// MoveTo has the walk carry on from a Position, which may be another walk's.
func (w *VaultWalk) MoveTo(position uint64) {
	if position != w.next {
		w.next = position
		clear(w.begun)
	}
}

// Run goes on to the end of the list, and the next call starts again.
func (w *VaultWalk) Run(ctx context.Context, list List) error {
	_, err := w.Step(ctx, list, math.MaxInt64)
	return err
}

// Step is Run, but stops soon after it has read so many bytes. It returns their number.
func (w *VaultWalk) Step(ctx context.Context, list List, mostBytes int64) (readBytes int64, err error) {
	w.readBytes.Store(0)
	switch err = (&step{w, list, mostBytes, w.next}).within(ctx, tally.AllTime, 0, nil); err {
	case nil:
		w.next = 0
		clear(w.begun)
	case errEnough:
		err = nil
	}
	return w.readBytes.Load(), err
}

// A step is one call of Step.
type step struct {
	*VaultWalk
	list      List
	mostBytes int64
	from      uint64
}

// within walks a period in which so many answers are listed. held has the keys of the longer periods' packs, in order.
func (s *step) within(ctx context.Context, outer tally.Period, count uint64, held []recordKey) error {
	listed, err := s.list.Tallies(ctx, outer)
	if err != nil {
		return err
	}
	var periods []tally.Period
	for _, p := range slices.SortedFunc(maps.Keys(listed), func(a, b tally.Period) int { return cmp.Compare(a.Number, b.Number) }) {
		count -= min(count, listed[p].Count)
		if _, last := p.Millis(); last >= s.next {
			periods = append(periods, p)
		}
	}
	if count > 0 {
		return errListChanged
	}
	if outer.Level-1 == lowestPackLevel {
		return s.shortest(ctx, periods, listed, held)
	}
	for _, p := range periods {
		if _, isBegun := s.begun[p]; !isBegun {
			own, err := s.readFolder(ctx, p)
			if err != nil {
				return err
			}
			s.begun[p] = slices.SortedFunc(slices.Values(append(own, keysWithin(p, held)...)), compareKeys)
		}
		if err := s.within(ctx, p, listed[p].Count, s.begun[p]); err != nil {
			return err
		}
		delete(s.begun, p)
	}
	return nil
}

// shortest walks several periods of the lowest level at once.
func (s *step) shortest(ctx context.Context, periods []tally.Period, listed map[tally.Period]tally.Tally, held []recordKey) (err error) {
	room, isDone := semaphore.NewWeighted(mostWalkedKeys), make([]bool, len(periods))
	walkers, ctx := errgroup.WithContext(ctx)
	for i, p := range periods {
		weight := int64(min(max(listed[p].Count, mostWalkedKeys/parallelPacks), mostWalkedKeys))
		if err = room.Acquire(ctx, weight); err == nil && s.readBytes.Load() >= s.mostBytes && (i > 0 || s.next > s.from) {
			err = errEnough
		}
		var wanted []recordKey
		if err == nil && s.lacks != nil {
			wanted, err = s.listedIn(ctx, p, listed[p].Count)
		}
		if err != nil {
			break
		}
		walkers.Go(func() error {
			defer room.Release(weight)
			own, err := s.readFolder(ctx, p)
			if lacking := without(wanted, append(own, keysWithin(p, held)...)); err == nil && len(lacking) > 0 {
				err = s.lacks(ctx, lacking)
			}
			isDone[i] = err == nil
			return err
		})
	}
	err = cmp.Or(walkers.Wait(), err)
	for i := 0; i < len(periods) && isDone[i]; i++ {
		_, last := periods[i].Millis()
		s.next = last + 1
	}
	return err
}

// listedIn returns a period's answers, in order.
func (s *step) listedIn(ctx context.Context, p tally.Period, count uint64) (keys []recordKey, _ error) {
	listed, err := s.list.Keys(ctx, p)
	if err == nil && uint64(len(listed)) < count {
		err = errListChanged
	}
	for _, key := range listed {
		keys = append(keys, decodeKey(key[:]))
	}
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys), err
}

// keysWithin returns those of some sorted keys that lie in a period.
func keysWithin(p tally.Period, keys []recordKey) []recordKey {
	first, last := p.Millis()
	start, _ := slices.BinarySearchFunc(keys, recordKey{millis: int64(first)}, compareKeys)
	end, _ := slices.BinarySearchFunc(keys, recordKey{millis: int64(last + 1)}, compareKeys)
	return keys[start:end]
}

// readFolder returns the keys in a period's own packs. One that is damaged has none.
func (w *VaultWalk) readFolder(ctx context.Context, p tally.Period) (keys []recordKey, _ error) {
	listing, cancel := context.WithTimeout(ctx, packTimeout)
	defer cancel()
	var mutex sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	w.readBytes.Add(callBytes)
	for name, err := range w.store.List(listing, vault.AnswersOf(p)) {
		if err == nil {
			err = w.readers.Acquire(ctx, 1)
		}
		if err != nil {
			return nil, cmp.Or(readers.Wait(), err)
		}
		readers.Go(func() error {
			defer w.readers.Release(1)
			records, err := readPack(ctx, w.store, name)
			if w.readBytes.Add(callBytes); vault.IsLost(err) {
				return nil
			}
			if err == nil && w.use != nil {
				err = w.use(ctx, records)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, r := range records {
				w.readBytes.Add(int64(len(r)))
				keys = append(keys, r.key())
			}
			return err
		})
	}
	err := readers.Wait()
	return keys, err
}

// CheckVault returns the listed answers of which a vault has no sound copy.
func CheckVault(ctx context.Context, store vault.Store, list List) (missing Missing, _ error) {
	var mutex sync.Mutex
	w := newVaultWalk(store)
	w.lacks = func(_ context.Context, keys []recordKey) error {
		mutex.Lock()
		defer mutex.Unlock()
		missing = missing.plus(Missing{len(keys), keys[0].millis, keys[len(keys)-1].millis})
		return nil
	}
	err := w.Run(ctx, list)
	return missing, err
}
