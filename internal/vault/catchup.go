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
		case now.isBehind(store) || t.missed[store].exist():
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
		missed, answers := t.missed[store].load()
		if !t.narrows.Load() {
			answers = allAnswers
		}
		if missed == 0 && !slices.ContainsFunc(now.labels(), isUnsaid) {
			continue
		}
		_, err := t.editLabels(ctx, now.born, func(label *storeLabel) {
			if label.Lives[store] = max(label.Lives[store], now.lives[store]); missed > 0 {
				label.Lags[store].want(answers)
			}
		})
		if err == nil && !now.isBehind(store) {
			_, err = t.check(ctx, 0) // or the store would seem sound for a moment
		}
		if err != nil {
			return err
		}
		t.missed[store].forget(missed)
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
	hasWorked, failure := t.fillAllBehind(ctx)
	err = errors.Join(err, failure)
	for store, m := range t.members {
		now := t.now()
		others := now.usableBeside(t.members, store)
		working, stop := t.whileInReach(Thorough(ctx), append([]*member{m}, others...))
		defer stop()
		var failure error
		switch seen := now.seen[store]; {
		case now.unusable(store) == nil && seen.label.Joins && (now.hasWhole(others) || len(others) == register.Majority):
			failure = t.endJoining(working, now, m, others, nodes.Backfill)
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

// fillAllBehind catches up the stores that are behind, which after a crash are all three.
func (t *trio) fillAllBehind(ctx context.Context) (hasWorked bool, _ error) {
	now := t.now()
	usable := now.usableBeside(t.members, -1)
	behind := slices.DeleteFunc(slices.Clone(usable), func(m *member) bool { return now.seen[m.index].label.Joins || !now.isBehind(m.index) })
	if len(behind) == 0 || len(usable) < register.Majority {
		return false, nil
	}
	working, stop := t.whileInReach(Thorough(ctx), usable)
	defer stop()
	err := t.fill(working, now, behind, usable, noAnswers)
	for _, m := range behind {
		t.look(ctx, m)
	}
	return true, err
}

// fill gives some stores what they lack of the others' files. It covers at least a span, and all that their lags name.
// It deletes nothing, since only a file's owner knows whether a lone copy is needed.
func (t *trio) fill(ctx context.Context, now standing, behind, usable []*member, least span) error {
	c := t.unfinished.take(purposeOf(now, filling, behind, usable))
	if c.begun == nil {
		begun, err := t.editLabels(ctx, now.born, func(label *storeLabel) {
			for _, m := range behind {
				label.Lags[m.index].begin()
			}
		})
		if err != nil {
			return err
		}
		c.begun = slices.DeleteFunc(begun, outcome[storeLabel].hasFailed)
	}
	answers := least
	for _, then := range c.begun {
		for _, m := range behind {
			answers = answers.with(then.value.Lags[m.index].unended())
		}
	}
	filled, refusal, err := t.copyToEach(ctx, c.done, answers, behind, usable)
	if err == nil {
		err = t.spreadRecords(ctx, usable)
	}
	if err == nil {
		_, err = t.editLabels(ctx, now.born, func(label *storeLabel) { label.endLags(filled, c.begun) })
		t.refresh(0)
	}
	if err != nil && len(filled) == len(behind) {
		t.unfinished.keep(c)
	}
	return errors.Join(refusal, err)
}

// copyToEach goes on without a store that refuses a file, as long as another is left. It returns those that are, and why others are not.
func (t *trio) copyToEach(ctx context.Context, done checklist, answers span, targets, usable []*member) (left []*member, refusal, _ error) {
	left = slices.Clone(targets)
	err := done.forEachBatch(ctx, usable, copiedPrefixes(answers), func(listed batch) error {
		for _, m := range slices.Clone(left) {
			err := t.copyLacking(ctx, listed, m, without(usable, m))
			if err != nil && (len(left) == 1 || ctx.Err() != nil) {
				return atStore(m.index, err)
			} else if err != nil {
				left, refusal = without(left, m), errors.Join(refusal, atStore(m.index, err))
			}
		}
		return nil
	})
	return left, refusal, err
}

func without(stores []*member, m *member) []*member {
	return slices.DeleteFunc(slices.Clone(stores), func(each *member) bool { return each == m })
}

func (t *trio) spreadRecords(ctx context.Context, stores []*member) error {
	return t.forEachRegister(ctx, stores, func(name string) error {
		o, err := t.operate(ctx, name)
		if err != nil {
			return err
		}
		return o.Spread(o)
	})
}

// endLags ends what a catch-up of some stores began in this label, if it began in this one.
func (l *storeLabel) endLags(filled []*member, begun []outcome[storeLabel]) {
	for _, then := range begun {
		for _, m := range filled {
			if lag := &l.Lags[m.index]; then.store == l.Store {
				lag.Ended = max(lag.Ended, then.value.Lags[m.index].Begun)
			}
		}
	}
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
	c := t.unfinished.take(purposeOf(now, reviving, []*member{m}, sources))
	if c.life != seen.label.Revival { // the store has been struck since the last try
		clear(c.done)
	}
	// If the store is struck again meanwhile, this label goes too.
	model.Joins = now.seen[sources[0].index].label.Joins || now.seen[sources[1].index].label.Joins
	model.Revival, c.life = life, life
	err := m.labelAsLost(ctx, model, true)
	if err == nil {
		err = c.done.forEachBatch(ctx, t.members[:], copiedPrefixes(allAnswers), func(listed batch) error {
			return t.reviveFiles(ctx, listed, m, sources, now.hasWhole(sources))
		})
	}
	if err == nil {
		err = t.forEachRegister(ctx, t.members[:], func(name string) error { return t.reviveCell(ctx, m, name, life) })
	}
	if err == nil {
		_, err = m.editLabel(ctx, now.born, func(label *storeLabel) {
			if label.Lives[m.index] == life {
				// Some process may have sent it no files yet, and will never know. So the stores are compared once more.
				label.Life, label.Lags[m.index] = life, lag{Wanted: label.Lags[m.index].Begun + 1, Begun: label.Lags[m.index].Begun}
			}
		})
	}
	if err != nil {
		t.unfinished.keep(c)
	}
	return err
}

func (t *trio) reviveFiles(ctx context.Context, listed batch, m *member, sources []*member, areWhole bool) error {
	if areWhole {
		if err := t.deleteStrays(ctx, listed, m, sources); err != nil {
			return err
		}
	}
	if err := t.replaceDamaged(ctx, listed, m, sources); err != nil {
		return err
	}
	return t.copyLacking(ctx, listed, m, sources)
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
		listed, err := listAll(ctx, Patient(m.plain), recordsFolder)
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
