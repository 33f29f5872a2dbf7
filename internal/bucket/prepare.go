package bucket

import "slices"

// A load has the rows of one table, but a lost record of kept days was about all of them. So the other
// tables' files are counted first, and no row is kept until then. journal/restoring-several-tables.md has the argument.

// prepare applies a load of the kind Prepare.
func (s *State) prepare(load Load, files Files) (*State, error) {
	a := &applier{load: load, files: files}
	if err := a.start(s); err != nil {
		return nil, err
	}
	if err := a.settleLostDays(); err != nil {
		return nil, err
	}
	return a.state, nil
}

// tryPreparing returns the tallies that the file would have if it ended the restore, so that the guards can tell a file that lacks rows.
func (s *State) tryPreparing(load Load, files Files) (*State, []Tally, error) {
	next, err := s.prepare(load, files)
	if err != nil {
		return nil, nil, err
	}
	restored := next.clone()
	clear(restored.unrecorded)
	load.Kind = ReplaceAll
	_, tallies, err := restored.Try(load, files)
	next.tallyUnrecorded(load.Days.First, tallies)
	return next, tallies, err
}

func (s *State) notePrepared(table int) {
	if at, found := slices.BinarySearch(s.prepared, uint64(table)); !found {
		s.prepared = slices.Insert(slices.Clone(s.prepared), at, uint64(table))
	}
}

// isPreparedFor reports whether every loaded table with days, apart from one, is prepared.
func (s *State) isPreparedFor(restored int) bool {
	for table := range s.firstNulls {
		hasDays := s.parts[partKey{table, Undated.Run()}] == nil
		if hasDays && table != restored && !slices.Contains(s.prepared, uint64(table)) {
			return false
		}
	}
	return true
}
