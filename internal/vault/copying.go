package vault

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// A nameSet has hashes, which take a tenth of the names' memory. If two should collide, the scrub brings the file.
type nameSet map[uint64]bool

var nameSeed = maphash.MakeSeed()

func (s nameSet) add(name string) (isNew bool) {
	hash := maphash.String(nameSeed, name)
	isNew, s[hash] = !s[hash], true
	return isNew
}

func nameSetOf(ctx context.Context, stores ...*member) (nameSet, error) {
	names := nameSet{}
	for _, m := range stores {
		for name, err := range m.copiedNames(ctx) {
			if err != nil {
				return nil, err
			}
			names.add(name)
		}
	}
	return names, nil
}

// copyTimeout ends a copy that hangs. It suffices for 5 GiB at 3 MB/s.
const copyTimeout = 30 * time.Minute

// copyFiles gives a store each file that it lacks, and that one of some others has.
func (t *trio) copyFiles(ctx context.Context, to *member, sources []*member) error {
	present, err := nameSetOf(ctx, to)
	for _, source := range sources {
		if err == nil {
			err = forEachFileOf(ctx, source, present.add, func(ctx context.Context, name string) error { return t.copyFromAny(ctx, name, sources, to) })
		}
	}
	return err
}

// copyFromAny passes over a file that has been deleted, or has no sound copy.
func (t *trio) copyFromAny(ctx context.Context, name string, sources []*member, to *member) error {
	for _, source := range sources {
		if data, _, err := t.getFrom(ctx, source, name); err == nil {
			return t.copyFile(ctx, name, data, source, to)
		} else if !IsLost(err) {
			return err
		}
	}
	return nil
}

// copyFile gives a store what was read from another. It takes that back if the file was deleted meanwhile, as by an erasure.
func (t *trio) copyFile(ctx context.Context, name string, data []byte, from, to *member) error {
	file, err := t.boxFor(name).seal(ctx, name, data)
	if err == nil {
		err = to.plain.Put(ctx, name, file)
	}
	if err != nil {
		return err
	}
	if isKept, err := from.has(ctx, name); isKept || err != nil {
		return err
	}
	return to.plain.Delete(ctx, name)
}

func (m *member) has(ctx context.Context, name string) (bool, error) {
	if store, isFolder := m.plain.(*folder); isFolder { // whose listing would read the file's whole folder
		return inFolder(ctx, store, func(root openRoot) (bool, error) {
			_, err := root.Stat(name)
			return !errors.Is(err, fs.ErrNotExist), ignoreMissing(err)
		})
	}
	names, err := listAll(ctx, m.plain, name)
	return slices.Contains(names, name), err
}

// parallelPacks is for the files of answers, which are many and small. Of others, which may be large, fewer are in memory at once.
const parallelPacks = 96

func weightOf(name string) int64 {
	if strings.HasPrefix(name, answersFolder) {
		return 1
	}
	return parallelPacks / parallelCopies
}

// forEachFileOf goes through the files of a store that are alike in all three, several at once.
func forEachFileOf(ctx context.Context, m *member, isChosen func(name string) bool, do func(ctx context.Context, name string) error) error {
	calls, calling := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(parallelPacks)
	for name, err := range m.copiedNames(calling) {
		if err != nil || calling.Err() != nil {
			return cmp.Or(context.Cause(ctx), calls.Wait(), err)
		}
		if isChosen(name) {
			if err := room.Acquire(calling, weightOf(name)); err != nil {
				return cmp.Or(context.Cause(ctx), calls.Wait(), err)
			}
			calls.Go(func() error {
				defer room.Release(weightOf(name))
				ctx, cancel := context.WithTimeout(calling, copyTimeout)
				defer cancel()
				return repeat(ctx, patientTries, func() error { return do(ctx, name) })
			})
		}
	}
	return calls.Wait()
}

// deleteStrays deletes a lost store's files that both other stores lack, since a backup may have rows that were erased later.
// It leaves what the cluster did not write, and answers, which are never deleted.
func (t *trio) deleteStrays(ctx context.Context, m *member, others []*member) error {
	kept, err := nameSetOf(ctx, others...)
	if err != nil {
		return err
	}
	isStray := func(name string) bool { return !strings.HasPrefix(name, answersFolder) && kept.add(name) }
	return forEachFileOf(ctx, m, isStray, func(ctx context.Context, name string) error {
		if _, _, err := t.getFrom(ctx, m, name); err != nil {
			return unlessLost(err)
		}
		for _, other := range others {
			if isNew, err := other.has(ctx, name); isNew || err != nil {
				return err
			}
		}
		return m.plain.Delete(ctx, name)
	})
}

// replaceDamaged reads all that a lost store has kept, since whatever struck its records may have struck its files.
func (t *trio) replaceDamaged(ctx context.Context, m *member, sources []*member) error {
	return forEachFileOf(ctx, m, isCopied, func(ctx context.Context, name string) error {
		if _, _, err := t.getFrom(ctx, m, name); !IsLost(err) {
			return err
		}
		return t.copyFromAny(ctx, name, sources, m)
	})
}

func unlessLost(err error) error {
	if IsLost(err) {
		return nil
	}
	return err
}
