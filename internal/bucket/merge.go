package bucket

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ration/internal/bug"
	"ration/internal/day"
)

// Merge writes all that the State holds only in memory, and returns the same State as files.
// Each run that loads have changed becomes one new segment. Other files stay as they are.
func (s *State) Merge(files Files) (_ *State, err error) {
	next := s.clone()
	next.keyPrints = new(sync.Map)
	if err := next.mergeParts(s.partKeys(), files); err != nil {
		return nil, err
	}
	if err := next.mergeKeptDays(files); err != nil {
		return nil, err
	}
	if next.numbers, err = s.numbers.merged(files); err != nil {
		return nil, err
	}
	if next.erased, err = s.erased.merged(files); err != nil {
		return nil, err
	}
	if next.census, err = s.census.merged(s.hashes, files); err != nil {
		return nil, err
	}
	return next, nil
}

// Unburden returns the same State with no rows in memory. It is much quicker than Merge if loads have only added strangers' rows.
func (s *State) Unburden(files Files) (*State, error) {
	next := s.clone()
	next.rowTotals = s.rowTotals
	return next, next.unburdenParts(s.partKeys(), files)
}

// unburdenParts is mergeParts, but leaves a segment as it is if no day of it was read.
func (s *State) unburdenParts(keys []partKey, files Files) error {
	keys = slices.DeleteFunc(keys, func(key partKey) bool { return len(s.parts[key].changed)+s.parts[key].unmergedRows() == 0 })
	return s.rewriteParts(keys, func(part *Part) (*Part, error) {
		if len(part.changed) > 0 {
			return part.merged(files)
		}
		return part.spill(files)
	})
}

func (s *State) mergeParts(keys []partKey, files Files) error {
	keys = slices.DeleteFunc(keys, func(key partKey) bool { return s.parts[key].changed == nil })
	return s.rewriteParts(keys, func(part *Part) (*Part, error) { return part.merged(files) })
}

func (p *Part) merged(files Files) (*Part, error) {
	built, err := p.Build(files)
	if err != nil {
		return nil, err
	}
	file, err := write(files, built.Bytes())
	return &Part{partKey: p.partKey, file: file, rows: p.rows, withRows: p.withRows, lost: p.lost, shape: p.shape, owners: p.owners}, err
}

// A long history has thousands of small files, and each write waits for the disk. So several are written at once, up to
// this many rows in all. Larger segments are built one at a time, which leaves the other cores to jobs.
const rowsAtOnce, filesAtOnce = 1 << 16, 8

// rewriteParts changes a State that nobody else sees yet.
func (s *State) rewriteParts(keys []partKey, rewrite func(*Part) (*Part, error)) error {
	slices.SortStableFunc(keys, func(a, b partKey) int { return cmp.Compare(a.run, b.run) })
	parts := make([]*Part, len(keys))
	err := writeSideBySide(len(keys), func(i int) int { return s.parts[keys[i]].rows }, func(i int) (err error) {
		parts[i], err = rewrite(s.parts[keys[i]])
		return err
	})
	for i := 0; i < len(keys) && err == nil; i++ {
		s.parts[keys[i]] = parts[i]
	}
	return err
}

func (s *State) mergeKeptDays(files Files) error {
	runs := slices.DeleteFunc(slices.Sorted(maps.Keys(s.kept)), func(run day.Run) bool { return s.kept[run].file.exists() })
	written := make([]stored, len(runs))
	err := writeSideBySide(len(runs), func(int) int { return 0 }, func(i int) (err error) {
		written[i], err = write(files, s.kept[runs[i]].days.Load().encode())
		return err
	})
	for i, run := range runs {
		s.kept[run] = newKeptRun(s.kept[run].days.Load(), written[i])
	}
	return err
}

// writeSideBySide begins no further file after a failure.
func writeSideBySide(count int, rowsOf func(i int) int, write func(i int) error) error {
	room := semaphore.NewWeighted(rowsAtOnce)
	writes, ctx := errgroup.WithContext(context.Background())
	for i := range count {
		weight := int64(min(max(rowsOf(i), rowsAtOnce/filesAtOnce), rowsAtOnce))
		if room.Acquire(ctx, weight) != nil {
			break
		}
		writes.Go(bug.Contained(func() error {
			err := write(i)
			if err == nil {
				room.Release(weight)
			}
			return err
		}))
	}
	return writes.Wait()
}

// A backlog has the parts that an erasure or a cut has changed in memory.
type backlog struct {
	keys []partKey
	rows int
}

// add merges the parts once they are enough to keep the disk busy. Merge writes the last ones.
func (b *backlog) add(s *State, key partKey, files Files) error {
	b.keys, b.rows = append(b.keys, key), b.rows+s.parts[key].rows
	if b.rows < rowsAtOnce && len(b.keys) < 8*filesAtOnce {
		return nil
	}
	keys := b.keys
	*b = backlog{}
	return s.mergeParts(keys, files)
}
