package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// reclaim returns the State in which some days count only against the patients who have a row on them now, in any table.
// The caller must know that no job has read their earlier rows, or ever will: see journal/reclaiming-days.md.
func (s *State) reclaim(dataset *schema.Dataset, days day.Range, files Files) (*State, error) {
	next, err := s.readPatients(files)
	if err != nil {
		return nil, err
	}
	for run, within := range days.Runs() {
		if s.kept[run] == nil {
			continue
		}
		known := maskOf(within) &^ s.unrecorded[run]
		for key, part := range s.parts {
			if key.run == run {
				known &^= part.lost
			}
		}
		before, err := s.kept[run].read(files)
		if err != nil {
			return nil, err
		}
		kept, err := next.daysWithRows(dataset, run, known, files)
		if err != nil {
			return nil, err
		}
		others := before.kept.list()
		for i := range others {
			others[i].mask &^= known
		}
		others = slices.DeleteFunc(others, func(one numberedMask) bool { return one.mask == 0 })
		next.kept[run] = newKeptRun(&keptDays{kept.with(others), before.doubted, before.everybody}, stored{})
	}
	return next, nil
}

// daysWithRows returns, for each patient, those of some days of a run on which any table has a row of theirs.
func (s *State) daysWithRows(dataset *schema.Dataset, run day.Run, days dayMask, files Files) (found maskTable, _ error) {
	for _, table := range dataset.Tables {
		e := s.edit(table, run, files)
		for left := e.part.withRows & days; left != 0; left &= left - 1 {
			rows, err := e.day(left.first(run))
			if err != nil {
				return nil, err
			}
			var added []numberedMask
			for _, number := range slices.Sorted(slices.Values(rows.joined().Patients)) {
				added = append(added, numberedMask{number, left & -left})
			}
			found = found.with(added)
		}
	}
	return found, nil
}
