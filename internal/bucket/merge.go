package bucket

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Merge writes all that the State holds only in memory, and returns the same State as files.
// Each run that loads have changed becomes one new segment. Other files stay as they are.
func (s *State) Merge(files Files) (_ *State, err error) {
	next := s.clone()
	next.keyPrints = new(sync.Map)
	if err := next.mergeParts(s.partKeys(), files); err != nil {
		return nil, err
	}
	for _, run := range slices.Sorted(maps.Keys(s.kept)) {
		if kept := s.kept[run]; !kept.file.exists() {
			file, err := write(files, kept.days.Load().encode())
			if err != nil {
				return nil, err
			}
			next.kept[run] = newKeptRun(kept.days.Load(), file)
		}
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
func (s *State) unburdenParts(keys []partKey, files Files) (err error) {
	for _, key := range keys {
		if part := s.parts[key]; len(part.changed) > 0 {
			err = s.mergeParts([]partKey{key}, files)
		} else if part.unmergedRows() > 0 {
			s.parts[key], err = part.spill(files)
		}
		if err != nil {
			break
		}
	}
	return err
}

// mergeParts changes a State that nobody else sees yet.
func (s *State) mergeParts(keys []partKey, files Files) error {
	slices.SortStableFunc(keys, func(a, b partKey) int { return cmp.Compare(a.run, b.run) })
	for _, key := range keys {
		part := s.parts[key]
		if part.changed == nil {
			continue
		}
		built, err := part.Build(files)
		if err != nil {
			return err
		}
		file, err := write(files, built.Bytes())
		if err != nil {
			return err
		}
		s.parts[key] = &Part{partKey: key, file: file, rows: part.rows, withRows: part.withRows, lost: part.lost, shape: part.shape, owners: part.owners}
	}
	return nil
}
