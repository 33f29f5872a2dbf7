package bucket

import (
	"errors"
	"testing"

	"ration/internal/day"
)

func TestLostDaysOfSeveralTablesComeBackOnceAllFilesAreCounted(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(2, 2)
	// Patient 9 has three days between the two tables, of which any two may have been kept.
	visits := loadOf(dataset.Tables[0], ReplaceAll, files, visitsOf(26, 7, 9), visitsOf(27, 8), visitsOf(29, 7, 9))
	labs := loadOf(dataset.Tables[1], ReplaceAll, files, visitsOf(26, 7), visitsOf(28, 8, 9), visitsOf(29))
	visits.Restore = RestoreAll
	prepared := func(s *State, load Load) *State {
		load.Kind = Prepare
		next, _ := try(t, s, load, files)
		return restarted(next, files)
	}
	lose := func(s *State) *State {
		return restarted(must(s.Lose(dataset, []day.Range{visits.Days}, nil, func(name Name) bool { return files.files[name] == nil }, files)), files)
	}
	mustRefuse := func(s *State, load Load, when string) {
		t.Helper()
		if _, _, err := s.Try(load, files); !errors.Is(err, ErrLostDays) {
			t.Errorf("%s, a load gave %v", when, err)
		}
	}
	lost := lose(Empty(allHashes))
	mustRefuse(lost, visits, "with no table prepared")
	mustRefuse(prepared(lost, visits), visits, "with only its own table prepared")
	mustRefuse(lost, loadOf(labs.Table, Prepare, files, visitsOf(26, 7)), "preparing one day of four")

	ready := prepared(lost, labs)
	mustRefuse(ready, loadOf(visits.Table, Append, files, visitsOf(90, 7)), "before the restore")
	if _, err := ready.Segments(1, labs.Days); ready.Rows() != 0 || !errors.Is(err, ErrLostDays) {
		t.Errorf("a preparation stored %d rows, and a scan gets %v", ready.Rows(), err)
	}
	s := must(must(ready.Apply(visits, files)).Apply(labs, files))
	s = must(s.Apply(loadOf(labs.Table, Append, files, visitsOf(30, 7, 8, 9)), files))
	if s.Rows() != 5 || s.LostDays() != nil {
		t.Errorf("%d rows are kept, and not the five that 7 and 8 had, or %v is lost", s.Rows(), s.LostDays())
	}

	delete(files.files, ready.kept[day.Day(28).Run()].file.name)
	mustRefuse(lose(restarted(ready, files)), visits, "after the preparation was lost")
}
