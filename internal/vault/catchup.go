package vault

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/vault/register"
)

// A store that was away is behind: it is believed, and lacks some files. One that was emptied, rolled back or replaced is lost:
// it is not believed until it has begun a new life. The labels say both, so that any process can do the catching up.

// A Condition says what one of three stores is good for.
type Condition string

// The conditions of a store.
const (
	Sound  Condition = "sound"
	Behind Condition = "behind"  // it counts, and has yet to get some files
	Lost   Condition = "lost"    // it does not count until it has caught up from both others
	Empty  Condition = "empty"   // it has no label
	Down   Condition = "down"    // it does not answer, or is not this vault's
	Joins  Condition = "joining" // it may lack files from when the first store was the whole vault
)

// A StoreState is what one process knows of one of three stores.
type StoreState struct {
	Condition Condition
	Fault     string
}

func (t *trio) states() (states []StoreState) {
	now := t.now()
	for store, seen := range now.seen {
		state := StoreState{Condition: Sound}
		switch err := now.unreachable(store); {
		case errors.Is(err, ErrNoLabel):
			state = StoreState{Empty, err.Error()}
		case err != nil:
			state = StoreState{Down, err.Error()}
		case now.isAlone() && store == 0:
		case seen.label.Joins && (now.unusable(store) == nil || !now.hasGrown):
			state.Condition = Joins
		case now.unusable(store) != nil:
			state.Condition = Lost
		case now.isBehind(store) || t.missed[store].Load() > 0:
			state.Condition = Behind
		}
		states = append(states, state)
	}
	return states
}

// editLabels succeeds once two usable stores have an edit.
func (t *trio) editLabels(ctx context.Context, born int64, edit func(*storeLabel)) ([]outcome[storeLabel], error) {
	return callAll(ctx, t, fanOut{}, func(ctx context.Context, m *member) (storeLabel, error) { return m.editLabel(ctx, born, edit) })
}

// publish writes in the labels what this process alone knows: that a store has missed a write, or is old. It is for one goroutine.
func (t *trio) publish(ctx context.Context) error {
	now := t.now()
	if now.lacksMajority() != nil {
		return nil
	}
	for store := range t.members {
		isUnsaid := func(label storeLabel) bool { return label.Store != store && label.Lives[store] < now.lives[store] }
		missed := t.missed[store].Load()
		if missed == 0 && !slices.ContainsFunc(now.labels(), isUnsaid) {
			continue
		}
		_, err := t.editLabels(ctx, now.born, func(label *storeLabel) {
			if label.Lives[store] = max(label.Lives[store], now.lives[store]); missed > 0 {
				label.Lags[store].Wanted = label.Lags[store].Begun + 1
			}
		})
		if err == nil && !now.isBehind(store) {
			_, err = t.check(ctx, 0) // or the store would seem sound for a moment
		}
		if err != nil {
			return err
		}
		t.missed[store].Add(-missed)
	}
	return nil
}

// emptyPatience leaves time to whoever is emptying a store, or copying one into place.
const emptyPatience = 3 * time.Second

// Care is what the nodes do for a catch-up.
type Care struct {
	// MayRefill reports whether a store that was emptied may be labelled anew.
	MayRefill func(store int) bool
	// Backfill has the nodes write all their files again. It is for a vault that lost its first store while it grew.
	Backfill func(context.Context) error
}

// catchUp does what is due for each store that is in reach.
func (t *trio) catchUp(ctx context.Context, nodes Care) (hasWorked bool, err error) {
	if now := t.now(); now.isAlone() {
		return true, t.grow(ctx)
	} else if now.isHalfGrown() {
		return true, t.shareRecords(ctx)
	}
	err = t.noteMounts(ctx)
	for store, m := range t.members {
		now := t.now()
		others := now.usableBeside(t.members, store)
		working, stop := t.whileInReach(Thorough(ctx), append([]*member{m}, others...))
		defer stop()
		var failure error
		switch seen := now.seen[store]; {
		case now.unusable(store) == nil && seen.label.Joins && (now.hasWhole(others) || len(others) == register.Majority):
			failure = t.endJoining(working, now, m, others, nodes.Backfill)
		case now.unusable(store) == nil && !seen.label.Joins && now.isBehind(store) && len(others) > 0:
			failure = t.fill(working, now, m, others)
		case now.unusable(store) == nil || len(others) < register.Majority:
			continue
		case now.unreachable(store) == nil:
			failure = t.revive(working, m, others)
		case nodes.MayRefill(store) && time.Since(seen.since) > emptyPatience && m.isEmptied(seen.err, now.soundLabel()):
			failure = t.enrolEmptied(ctx, m, now.soundLabel())
		default:
			continue
		}
		if t.look(ctx, m); failure != nil {
			err = errors.Join(err, atStore(store, failure))
		}
		hasWorked = true
	}
	return hasWorked, err
}

func (s *standing) usableBeside(members [register.Stores]*member, store int) []*member {
	return slices.DeleteFunc(members[:], func(m *member) bool { return m.index == store || s.unusable(m.index) != nil })
}

// noteMounts puts in the labels where a store's storage is mounted, if they name a folder above that. The store was then labelled
// before it had storage of its own, or from another machine, and its bare mount point would pass for the store, emptied.
func (t *trio) noteMounts(ctx context.Context) error {
	for store, m := range t.members {
		now := t.now()
		if now.lacksMajority() != nil || now.unusable(store) != nil {
			continue
		}
		mount, err := m.mountInTime(ctx)
		if err != nil {
			continue // its label will show that it is down
		}
		isAbove := func(label storeLabel) bool {
			noted := label.Mounts[store]
			return noted != "" && noted != mount && strings.HasPrefix(mount, strings.TrimSuffix(noted, "/")+"/")
		}
		if !slices.ContainsFunc(now.labels(), isAbove) {
			continue
		}
		_, err = t.editLabels(Thorough(ctx), now.born, func(label *storeLabel) {
			if isAbove(*label) {
				label.Mounts[store] = mount
			}
		})
		if t.refresh(0); err != nil {
			return err
		}
	}
	return nil
}

// isEmptied tells an empty store from the mount point of storage that is away, by another store's label.
func (m *member) isEmptied(fault error, other storeLabel) bool {
	if _, isFolder := m.plain.(*folder); !isFolder {
		return errors.Is(fault, ErrNoLabel)
	}
	return (errors.Is(fault, ErrNoLabel) || errors.Is(fault, fs.ErrNotExist)) && other.Mounts[m.index] != "" && other.Mounts[m.index] == m.mountPoint()
}

// enrolEmptied enrols a store that is still empty. What was seen of it earlier may be from while its storage was away.
func (t *trio) enrolEmptied(ctx context.Context, m *member, model storeLabel) error {
	if !m.isEmptied(t.look(ctx, m).err, model) {
		return nil
	}
	return m.enrol(ctx, model, false)
}

// enrol labels a store as one that is not believed yet. It then gets every new file.
// Unless the store is new to the vault, it keeps a label that it turns out to have.
func (m *member) enrol(ctx context.Context, model storeLabel, isNew bool) error {
	if err := tryStore(ctx, m.common); err != nil {
		return err
	}
	return m.labelAsLost(ctx, model, isNew)
}

func (m *member) labelAsLost(ctx context.Context, model storeLabel, replaces bool) error {
	old, tag, err := m.readLabel(ctx)
	if err == nil && !replaces || err != nil && err != ErrNoLabel && !isLeftOver(old, err) {
		return err
	}
	model.Life, model.Lags = 0, [register.Stores]lag{}
	return m.writeLabel(ctx, tag, model)
}

// isLeftOver reports whether a store has the label of another place or time, from a growth that was refused. It then has nothing of its own.
func isLeftOver(label storeLabel, fault error) bool {
	return (errors.Is(fault, errOtherPlace) || fault == errRebuilt) && label.Joins && label.Life == 0
}

// fill catches up a store that is behind. It deletes nothing, since only a file's owner knows whether a lone copy is needed.
func (t *trio) fill(ctx context.Context, now standing, m *member, sources []*member) error {
	begun, err := t.editLabels(ctx, now.born, func(label *storeLabel) { label.Lags[m.index].Begun = label.Lags[m.index].Wanted })
	if err != nil {
		return err
	}
	if err := t.copyFiles(ctx, m, sources); err != nil {
		return err
	}
	err = t.forEachRegister(ctx, sources, func(name string) error {
		o, err := t.operate(ctx, name)
		if err != nil {
			return err
		}
		return o.Spread(o)
	})
	if err != nil {
		return err
	}
	_, err = t.editLabels(ctx, now.born, func(label *storeLabel) {
		for _, then := range begun {
			if lag := &label.Lags[m.index]; then.err == nil && then.store == label.Store {
				lag.Ended = max(lag.Ended, then.value.Lags[m.index].Begun)
			}
		}
	})
	t.refresh(0)
	return err
}

// lifeShift leaves a life's low bits to chance, so that two processes never give a store the same one.
const lifeShift = 32

// revive gives a lost store a new life.
func (t *trio) revive(ctx context.Context, m *member, sources []*member) error {
	seen := t.look(ctx, m)
	now := t.now()
	if seen.err != nil || now.unusable(m.index) == nil { // another process has revived it
		return seen.err
	}
	life, mount := (now.lives[m.index]>>lifeShift+1)<<lifeShift|uint64(rand.Uint32()), m.mountPoint()
	var model storeLabel
	for _, source := range sources {
		var err error
		model, err = source.editLabel(ctx, now.born, func(label *storeLabel) {
			label.Lives[m.index], label.Mounts[m.index] = max(label.Lives[m.index], life), mount
		})
		if t.look(ctx, source); err != nil {
			return err
		}
	}
	// If the store is struck again meanwhile, this label goes too.
	model.Joins = now.seen[sources[0].index].label.Joins || now.seen[sources[1].index].label.Joins
	err := m.labelAsLost(ctx, model, true)
	if err == nil && now.hasWhole(sources) {
		err = t.deleteStrays(ctx, m, sources)
	}
	if err == nil {
		err = t.replaceDamaged(ctx, m, sources)
	}
	if err == nil {
		err = t.copyFiles(ctx, m, sources)
	}
	if err == nil {
		err = t.forEachRegister(ctx, t.members[:], func(name string) error { return t.reviveCell(ctx, m, name, life) })
	}
	if err != nil {
		return err
	}
	_, err = m.editLabel(ctx, now.born, func(label *storeLabel) {
		if label.Lives[m.index] == life {
			// Some process may have sent it no files yet, and will never know. So the stores are compared once more.
			label.Life, label.Lags[m.index] = life, lag{Wanted: label.Lags[m.index].Begun + 1, Begun: label.Lags[m.index].Begun}
		}
	})
	return err
}

func (t *trio) reviveCell(ctx context.Context, m *member, name string, life uint64) error {
	o, err := t.operate(ctx, name)
	if err != nil {
		return err
	}
	cell, err := o.Revive(o, m.index, life)
	for ; err == nil; err = ctx.Err() {
		old, tag, failure := t.readCell(ctx, m, name)
		switch {
		case failure != nil && !errors.Is(failure, ErrNotFound) && !errors.Is(failure, errCellDamaged):
			return failure
		case old.Marks[m.index].Life >= life:
			return register.ErrSuperseded
		}
		if _, err := t.swapCell(ctx, m, name, tag, cell); !errors.Is(err, ErrChanged) {
			return err
		}
	}
	return err
}

// parallelCopies bounds the files that a catch-up has in memory.
const parallelCopies = 16

// forEachRegister covers the ring, and each record that one of some stores has.
func (t *trio) forEachRegister(ctx context.Context, stores []*member, do func(name string) error) error {
	names := []string{ringName}
	for _, m := range stores {
		listed, err := listAll(ctx, m.plain, recordsFolder)
		if err != nil {
			return err
		}
		names = append(names, slices.DeleteFunc(listed, func(name string) bool { return !isRegister(name) })...)
	}
	slices.Sort(names)
	var calls errgroup.Group
	calls.SetLimit(parallelCopies)
	for _, name := range slices.Compact(names) {
		calls.Go(func() error { return repeat(ctx, patientTries, func() error { return do(name) }) })
	}
	return calls.Wait()
}

// whileInReach returns a context that ends if one of some stores has been out of reach for labelTimeout.
func (r *roster) whileInReach(ctx context.Context, stores []*member) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		var away error
		_, _ = r.await(ctx, func(s *standing) bool { // it fails only once ctx has ended
			for _, m := range stores {
				if seen := s.seen[m.index]; seen.err != nil && seen.began.Sub(seen.since)+seen.took >= labelTimeout {
					away = atStore(m.index, seen.err)
				}
			}
			return away != nil
		})
		cancel(away)
	}()
	return ctx, func() { cancel(nil) }
}
