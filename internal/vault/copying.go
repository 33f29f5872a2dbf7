package vault

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// copyTimeout ends a copy that hangs. It suffices for 5 GiB at 3 MB/s.
const copyTimeout = 30 * time.Minute

// copyLacking gives a store each file of a batch that it lacks, and that one of some others has.
func (t *trio) copyLacking(ctx context.Context, listed batch, to *member, sources []*member) error {
	lacking := slices.DeleteFunc(listed.inAny(sources), func(name string) bool { return listed.has(to, name) })
	return forEachFile(ctx, lacking, func(ctx context.Context, name string) error { return t.copyFromAny(ctx, name, sources, to) })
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
	if err != nil || !mayBeDeleted(name) {
		return err
	}
	if isKept, err := from.has(ctx, name); isKept || err != nil {
		return err
	}
	return to.plain.Delete(ctx, name)
}

func mayBeDeleted(name string) bool { return !strings.HasPrefix(name, answersFolder) }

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

// forEachFile does something for several files at once, and repeats it if it fails.
func forEachFile(ctx context.Context, names []string, do func(ctx context.Context, name string) error) error {
	calls, calling := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(parallelPacks)
	for _, name := range names {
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
	if err := calls.Wait(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// deleteStrays deletes a lost store's files that both other stores lack, since a backup may have rows that were erased later.
// It leaves what the cluster did not write, and answers, which are never deleted.
func (t *trio) deleteStrays(ctx context.Context, listed batch, m *member, others []*member) error {
	strays := slices.DeleteFunc(slices.Clone(listed[m.index]), func(name string) bool {
		return !mayBeDeleted(name) || slices.ContainsFunc(others, func(other *member) bool { return listed.has(other, name) })
	})
	return forEachFile(ctx, strays, func(ctx context.Context, name string) error {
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
func (t *trio) replaceDamaged(ctx context.Context, listed batch, m *member, sources []*member) error {
	return forEachFile(ctx, listed[m.index], func(ctx context.Context, name string) error {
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
