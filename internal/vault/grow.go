package vault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/vault/register"
)

// A vault of three begins with three empty stores, or grows from a vault of one. journal/growing-a-vault.md has the argument.
//
//  1. The first store stays the whole vault while its files are copied.
//  2. Its label changes, which stops every process, and its records become registers.
//  3. Each other store counts as soon as it has those, so either is enough for jobs to go on.
//  4. It is still joining, until it has the files that only the first store got in the last moments.

// eachStore does something for all three at once.
func (t *trio) eachStore(do func(*member) error) error {
	var calls errgroup.Group
	for _, m := range t.members {
		calls.Go(func() error {
			if err := do(m); err != nil {
				return atStore(m.index, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

var errHoldsRecords = errors.New("it has records of a vault, but no second store is sound, and one alone may lack the latest writes. " +
	"Bring another store back. If two are gone for good, move this one's files aside too")

// found labels three stores that have no records, unless they are a vault already. An ID makes it a rebuild.
func (t *trio) found(ctx context.Context, id string) error {
	if _, err := t.check(ctx, 0); err == nil {
		return nil
	}
	var tags [register.Stores]Tag
	var leftovers [register.Stores][]string
	label := storeLabel{Vault: cmp.Or(id, rand.Text()), Born: max(time.Now().UnixNano(), t.now().born+1), Life: foundingLife}
	err := t.eachStore(func(m *member) (err error) {
		if id == "" {
			if err := checkVacant(ctx, m.common); err != nil {
				return err
			}
		}
		if err := tryStore(ctx, m.common); err != nil {
			return err
		}
		if _, tags[m.index], err = readLabel(ctx, m.common, id); err != nil && err != ErrNoLabel {
			return err
		}
		label.Lives[m.index], label.Mounts[m.index] = foundingLife, m.mountPoint()
		if leftovers[m.index], err = listAll(ctx, m.plain, recordsFolder); err != nil || len(leftovers[m.index]) == 0 {
			return err
		}
		// Writes that were under way, and swaps in MinIO, put files back in a store that is being emptied. They bring no label or ring.
		if hasRing, err := m.has(ctx, ringName); err != nil || hasRing || id == "" || tags[m.index] != Absent {
			return cmp.Or(err, errHoldsRecords)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.eachStore(func(m *member) error {
		if id != "" {
			if err := m.common.Put(ctx, unfilledName, nil); err != nil {
				return err
			}
		}
		for _, name := range slices.DeleteFunc(leftovers[m.index], func(name string) bool { return !isRegister(name) }) {
			if err := m.plain.Delete(ctx, name); err != nil {
				return err
			}
		}
		// A cell that is absent takes a second call to read, and every writer reads this one.
		if err := m.plain.Delete(ctx, ringName); err != nil {
			return err
		}
		if _, err := t.swapCell(ctx, m, ringName, Absent, firstCell(nil)); err != nil {
			return errIfSame(err)
		}
		return errIfSame(m.writeLabel(ctx, tags[m.index], label))
	})
}

func errIfSame(err error) error {
	if errors.Is(err, ErrChanged) {
		return errors.New("something else is labelling it, or it is one of the other two under another name")
	}
	return err
}

// firstCell returns what all three stores get alike. Nil stands for no value.
func firstCell(data []byte) (cell register.Cell) {
	if data != nil {
		cell.Value = register.Value{Proposal: register.Proposal{Slot: 1, Tag: register.Tag(mathrand.Uint64() | 1)}, Data: data}
	}
	for store := range cell.Marks {
		cell.Marks[store] = register.Mark{Life: foundingLife, Writes: register.WritesOfCopy}
	}
	return cell
}

// enrolNew is Vault.Enrol.
func (t *trio) enrolNew(ctx context.Context, isNew func(store int) bool) error {
	now, err := t.checkAll(ctx)
	if err != nil {
		return err
	}
	model, kept := now.soundLabel(), now
	for store := range t.members {
		if isNew(store) {
			kept.seen[store].err = errors.New("it is new")
		}
	}
	if first := kept.seen[0]; first.err == nil && first.label.isAlone && !now.hasGrown {
		model = storeLabel{Vault: first.label.Vault, Born: cmp.Or(now.born, first.growsTo, time.Now().UnixNano()), Joins: true}
		model.Joiners[1], model.Joiners[2] = mathrand.Uint64(), mathrand.Uint64()
	} else if err := kept.lacksMajority(); err != nil {
		return err
	}
	return t.eachStore(func(m *member) error {
		fault := now.unreachable(m.index)
		if isNew(m.index) {
			if err := checkVacant(ctx, m.common); err != nil {
				return err
			}
		}
		// A new store that has a label may be a copy of the one that it replaces, and the two must never both count.
		replaces := isLeftOver(now.seen[m.index].label, fault) || fault == nil && isNew(m.index)
		if replaces || errors.Is(fault, ErrNoLabel) || errors.Is(fault, fs.ErrNotExist) {
			return errIfSame(m.enrol(ctx, model, replaces || isNew(m.index)))
		}
		if now.isAlone() && m.index > 0 && !isNew(m.index) { // so that both can be replaced, one after the other
			return nil
		}
		return fault
	})
}

// grow copies the first store's files to the others, and then makes the three one vault.
func (t *trio) grow(ctx context.Context) error {
	if err := t.endSoleStore(ctx); err != nil {
		return err
	}
	if now, err := t.checkAll(ctx); err != nil || !now.isHalfGrown() {
		return err
	}
	return t.shareRecords(ctx)
}

// growingName, in the first store, has the Born of the labels that it is being copied to. No backup from before the growth has it.
const growingName = probesFolder + "growing"

// endSoleStore changes the first store's label, once the others have nearly all its files.
func (t *trio) endSoleStore(ctx context.Context) error {
	if now := t.now(); now.born > now.seen[0].growsTo {
		if err := t.members[0].common.Put(ctx, growingName, strconv.AppendInt(nil, now.born, 10)); err != nil {
			return err
		}
	}
	ctx, stop := t.whileInReach(ctx, t.members[:])
	defer stop()
	if err := t.copyFromSoleStore(ctx); err != nil {
		return err
	}
	now, err := t.checkAll(ctx)
	old, tag, unread := t.members[0].readLabel(ctx)
	if err := cmp.Or(err, unread, now.unreachable(1), now.unreachable(2)); err != nil || !old.isAlone || !now.isAlone() {
		return err
	}
	label := storeLabel{Vault: old.Vault, Born: now.born, Life: foundingLife}
	for store, m := range t.members {
		label.Lives[store], label.Mounts[store], label.Lags[store].Wanted = foundingLife, m.mountPoint(), 1
		label.Joiners[store] = now.seen[store].label.Joiners[store]
	}
	return t.members[0].writeLabel(ctx, tag, label)
}

// copyFromSoleStore only saves time later, since the new stores are compared again before they stop joining.
func (t *trio) copyFromSoleStore(ctx context.Context) error {
	now := t.now()
	if err := t.eachStore(func(m *member) error { return now.unreachable(m.index) }); err != nil {
		return err
	}
	copyToBoth := func(listed batch) error {
		return t.eachStore(func(m *member) error { return t.copyLacking(ctx, listed, m, t.members[:1]) })
	}
	c := t.unfinished.take(purposeOf(now, growing, t.members[1:], t.members[:1]))
	err := c.done.forEachBatch(ctx, t.members[:], copiedPrefixes(allAnswers), copyToBoth)
	if err == nil { // the second round is short, and leaves few files that only the first store has
		err = checklist{}.forEachBatch(ctx, t.members[:], copiedPrefixes(spanSince(c.began)), copyToBoth)
	}
	t.unfinished.keep(c) // for if the label can't be changed yet
	return err
}

// hasOnlyFiles reports whether a label is still the one with which its store was to join a vault of one.
func (l storeLabel) hasOnlyFiles() bool { return l.Joins && l.Lives == [register.Stores]uint64{} }

// awaitsRecords reports whether a store is in reach, and nothing has ever counted in its place.
func (s *standing) awaitsRecords(store int) bool {
	label := s.seen[store].label
	named := s.seen[0].label.Joiners[store] // which is 0 if release 0.6.0 wrote that label
	isExpected := (named == 0 || named == label.Joiners[store]) && s.lives[store] <= foundingLife
	return s.unreachable(store) == nil && label.hasOnlyFiles() && isExpected
}

// isHalfGrown reports whether the first store is no longer a vault alone, and no other counts yet.
func (s *standing) isHalfGrown() bool {
	return s.unusable(0) == nil && s.lacksMajority() != nil && (s.awaitsRecords(1) || s.awaitsRecords(2))
}

// joinPatience is how long jobs stay paused for the slower of two new stores. It is then revived like a lost one.
const joinPatience = 2 * time.Second

var errHasCounted = errors.New("it has counted before, and was rolled back, so it must catch up from both other stores")

// shareRecords lets the new stores count. Any process may do it, again and at once.
func (t *trio) shareRecords(ctx context.Context) error {
	now := t.now()
	t, err := t.withStoredKeys(ctx)
	if err != nil {
		return err
	}
	defer t.refresh(0)
	sharing, cancel := context.WithCancel(ctx)
	defer cancel()
	var errs [register.Stores]error
	var calls sync.WaitGroup
	for _, m := range t.members[1:] {
		calls.Go(func() {
			if errs[m.index] = t.giveRecords(sharing, now, m); errs[m.index] == nil {
				time.AfterFunc(joinPatience, cancel)
			}
		})
	}
	calls.Wait()
	return t.eachStore(func(m *member) error {
		if m.index == 0 || errs[m.index] != nil {
			return errs[m.index]
		}
		ctx, cancel := context.WithTimeout(ctx, labelTimeout)
		defer cancel()
		return repeat(ctx, patientTries, func() error {
			_, err := m.editLabel(ctx, now.born, func(label *storeLabel) {
				if label.hasOnlyFiles() {
					*label = now.seen[0].label
					label.Life, label.Joins = foundingLife, true
				}
			})
			return err
		})
	})
}

// giveRecords copies the first store's cells to a new one, as if it had been sent each message that the first one got.
func (t *trio) giveRecords(ctx context.Context, now standing, m *member) error {
	if !now.awaitsRecords(m.index) {
		return now.unusable(m.index)
	}
	ctx, stop := t.whileInReach(ctx, []*member{t.members[0], m})
	defer stop()
	return t.forEachRegister(ctx, t.members[:1], func(name string) error {
		cell, err := t.makeCell(ctx, name)
		if err != nil {
			return err
		}
		copied := firstCell(nil).Marks[m.index]
		if mark := cell.Marks[m.index]; mark.Life > copied.Life || mark.Writes > copied.Writes {
			return errHasCounted
		}
		cell.Marks[m.index] = copied
		if _, err := t.swapCell(ctx, m, name, Absent, cell); !errors.Is(err, ErrChanged) {
			return err
		}
		return nil
	})
}

// hasWhole reports whether one of some usable stores has every file from before the vault grew.
func (s *standing) hasWhole(stores []*member) bool {
	return slices.ContainsFunc(stores, func(m *member) bool { return !s.seen[m.index].label.Joins })
}

// endJoining gives a store that counts the last files of the vault of one.
func (t *trio) endJoining(ctx context.Context, now standing, m *member, sources []*member, backfill func(context.Context) error) error {
	select { // until no process can confirm a write to the first store alone
	case <-time.After(LeaseTime - time.Since(now.grownAt)):
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := t.fill(ctx, now, []*member{m}, append(sources, m), allAnswers); err != nil {
		return err
	}
	// A source that was emptied meanwhile has listed too little.
	for _, source := range sources {
		if seen := t.look(ctx, source); seen.err != nil || seen.label.Life != now.seen[source.index].label.Life {
			return atStore(source.index, cmp.Or(seen.err, errCatchingUp))
		}
	}
	if !now.hasWhole(sources) {
		if err := backfill(ctx); err != nil {
			return err
		}
	}
	_, err := m.editLabel(ctx, now.born, func(label *storeLabel) {
		label.Joins = label.Joins && label.Life != now.seen[m.index].label.Life
	})
	return err
}

// withStoredKeys returns a trio that has the first store's ring, and needs no majority to look for a later one.
func (t *trio) withStoredKeys(ctx context.Context) (*trio, error) {
	var ring Ring
	cell, err := t.makeCell(ctx, ringName)
	if err == nil && cell.Slot > 0 {
		ring, err = ParseRing(cell.Data)
	}
	if err == nil {
		_, err = t.keyring.learn(ring)
	}
	return &trio{roster: t.roster, common: t.common, files: encrypted{keys: heldKeys{t.keyring, ring.Generation()}}}, err
}

// heldKeys is a keySource that writes under one generation.
type heldKeys struct {
	keyring    *Keyring
	generation int
}

func (k heldKeys) writingKey(ctx context.Context) (int, []byte, error) {
	key, err := k.readingKey(ctx, k.generation)
	return k.generation, key, err
}

func (k heldKeys) readingKey(_ context.Context, generation int) ([]byte, error) {
	if key := k.keyring.key(generation); key != nil {
		return key, nil
	}
	return nil, ErrNoKey
}

// makeCell turns a file of the first store into a cell, unless it is one. Whoever swaps the file as a whole vault's then fails.
func (t *trio) makeCell(ctx context.Context, name string) (register.Cell, error) {
	for {
		data, tag, err := t.getFrom(ctx, t.members[0], name)
		if IsLost(err) { // a rebuild or the nodes bring it back
			data, err = nil, nil
		}
		if err != nil {
			return register.Cell{}, err
		}
		cell, err := register.Decode(data)
		if errors.Is(err, register.ErrNoCell) {
			cell = firstCell(data)
			_, err = t.swapCell(ctx, t.members[0], name, tag, cell)
		}
		if !errors.Is(err, ErrChanged) {
			return cell, err
		}
	}
}
