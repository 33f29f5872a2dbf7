package vault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	mathrand "math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/vault/register"
)

// A vault of three begins with three empty stores, or grows from a vault of one. The first store then stays the whole vault
// while its files are copied. Its label changes next, which stops every process, and its records become registers.
// The other two count only once they have those.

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
	label := storeLabel{Vault: cmp.Or(id, rand.Text()), Born: max(time.Now().UnixNano(), t.now().born+1), Life: foundingLife}
	err := t.eachStore(func(m *member) (err error) {
		if err := tryStore(ctx, m.common); err != nil {
			return err
		}
		if _, tags[m.index], err = readLabel(ctx, m.common, id); err != nil && err != ErrNoLabel {
			return err
		}
		label.Lives[m.index], label.Mounts[m.index] = foundingLife, m.mountPoint()
		if names, err := listAll(ctx, m.plain, recordsFolder); err != nil || len(names) > 0 {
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
		model = storeLabel{Vault: first.label.Vault, Born: cmp.Or(now.born, time.Now().UnixNano()), Joins: true}
	} else if err := kept.lacksMajority(); err != nil {
		return err
	}
	return t.eachStore(func(m *member) error {
		fault := now.unreachable(m.index)
		// A new store that has a label may be a copy of the one that it replaces, and the two must never both count.
		if errors.Is(fault, ErrNoLabel) || errors.Is(fault, fs.ErrNotExist) || isLeftOver(now.seen[m.index].label, fault) || fault == nil && isNew(m.index) {
			return errIfSame(t.enrol(ctx, m, model))
		}
		return fault
	})
}

// grow copies the first store's files to the others, and then makes the three one vault.
func (t *trio) grow(ctx context.Context) error {
	ctx, stop := t.whileInReach(ctx, t.members[:])
	defer stop()
	for range 2 { // the second round is short, and leaves few files that only the first store has
		err := t.eachStore(func(m *member) error {
			if now := t.now(); m.index == 0 || now.unreachable(m.index) != nil {
				return now.unreachable(m.index)
			}
			return t.copyFiles(ctx, m, t.members[:1])
		})
		if err != nil {
			return err
		}
	}
	now, err := t.checkAll(ctx)
	old, tag, unread := t.members[0].readLabel(ctx)
	if err := cmp.Or(err, unread, now.unreachable(1), now.unreachable(2)); err != nil || !old.isAlone || !now.isAlone() {
		return err
	}
	label := storeLabel{Vault: old.Vault, Born: now.born, Life: foundingLife}
	for store, m := range t.members {
		label.Lives[store], label.Mounts[store], label.Lags[store].Wanted = foundingLife, m.mountPoint(), 1
	}
	if err := t.members[0].writeLabel(ctx, tag, label); err != nil {
		return err
	}
	if _, err := t.checkAll(ctx); err != nil {
		return err
	}
	return t.shareRecords(ctx)
}

// isHalfGrown reports whether the first store is no longer a vault alone, and the others have yet to count.
func (s *standing) isHalfGrown() bool {
	joins := func(store int) bool { return s.unreachable(store) == nil && s.seen[store].label.Joins }
	return s.unusable(0) == nil && joins(1) && joins(2)
}

// shareRecords ends the growth. Any process may do it, again and at once: no register changes until a second store counts.
func (t *trio) shareRecords(ctx context.Context) error {
	first := t.now().seen[0].label
	t, err := t.withStoredKeys(ctx)
	if err != nil {
		return err
	}
	err = t.forEachRegister(ctx, t.members[:1], func(name string) error {
		cell, err := t.makeCell(ctx, name)
		if err != nil {
			return err
		}
		return t.eachStore(func(m *member) error {
			if m.index == 0 || cell.Marks[0].Writes > register.WritesOfCopy { // or another process has ended the growth
				return nil
			}
			if _, err := t.swapCell(ctx, m, name, Absent, cell); !errors.Is(err, ErrChanged) {
				return err
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	defer t.refresh(0)
	return t.eachStore(func(m *member) error {
		_, err := m.editLabel(ctx, first.Born, func(label *storeLabel) {
			if label.Joins {
				*label = first
			}
		})
		return err
	})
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
