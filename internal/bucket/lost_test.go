package bucket

import (
	"errors"
	"slices"
	"testing"

	"ration/internal/day"
)

func TestLostDaysAnswerNothingUntilTheyAreRestored(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(2, 2).Tables[0]
	adoption := loadOf(table, Adopt, files, visitsOf(25, 7))
	adoption.Days.Last = 28
	s := restarted(must(Empty(allHashes).Apply(adoption, files)), files)
	if _, err := s.Segments(0, adoption.Days); !errors.Is(err, ErrLostDays) || !slices.Equal(s.LostDays(), []day.Range{{First: 26, Last: 28}}) {
		t.Errorf("%s is lost, and a scan gets %v", s.LostDays(), err)
	}
	if rows := storedRows(s, files, day.Range{First: 25, Last: 25}); len(rows) != 1 {
		t.Errorf("the day that is left has %v", rows)
	}
	restoring := loadOf(table, ReplaceAll, files, visitsOf(26, 8, 9), visitsOf(27, 8), visitsOf(28, 8))
	for _, load := range []Load{loadOf(table, Append, files, visitsOf(90, 7)), loadOf(table, ReplaceAll, files, visitsOf(26)), restoring} {
		if _, _, err := s.Try(load, files); !errors.Is(err, ErrLostDays) {
			t.Errorf("a load of %s got %v", load.Days, err)
		}
	}
	// Patient 8 has three lost days, of which any two may have been kept.
	for restore, want := range map[Restore]int64{RestoreAll: 2, RestoreSome: 1} {
		restoring.Restore = restore
		if next := must(s.Apply(restoring, files)); next.Rows() != want || next.LostDays() != nil {
			t.Errorf("restoring %s leaves %d rows, and %s lost", restore, next.Rows(), next.LostDays())
		}
	}
}

func TestALostFileTakesOnlyWhatDependsOnIt(t *testing.T) {
	t.Parallel()
	dataset, loaded := newDataset(3, 2), day.Range{First: 26, Last: 29}
	firstRun, unapplied := day.Range{First: 26, Last: 27}, Load{Table: dataset.Tables[0], Days: day.Range{First: 29, Last: 29}}
	for _, c := range []struct {
		lost         FileKind
		rowsLeft     int64
		lostDays     day.Range
		needsRestore bool
		rowsAtLast   int64
	}{
		{SegmentFile, 3, firstRun, false, 4},
		{KeptDaysFile, 4, firstRun, true, 4},
		{"parcel", 3, unapplied.Days, true, 4},
		{NumbersFile, 0, loaded, true, 0},
		{"manifest", 0, loaded, true, 0},
	} {
		files, s := newFiles(), Empty(allHashes)
		var load Load
		for _, table := range slices.Backward(dataset.Tables) {
			load = loadOf(table, ReplaceAll, files, visitsOf(26, 7), visitsOf(29, 7))
			s = restarted(must(s.Apply(load, files)), files)
		}
		if i := slices.IndexFunc(s.Files(), func(f File) bool { return f.Kind == c.lost }); i >= 0 {
			delete(files.files, s.Files()[i].Name)
		}
		later := map[FileKind][]Load{"parcel": {unapplied}}[c.lost]
		if c.lost == "manifest" {
			s = Empty(allHashes)
		}
		s = restarted(must(s.Lose(dataset, []day.Range{loaded}, later, func(name Name) bool { return files.files[name] == nil }, files)), files)
		_, _, err := s.Try(load, files)
		if s.Rows() != c.rowsLeft || !slices.Equal(s.LostDays(), []day.Range{c.lostDays}) || errors.Is(err, ErrLostDays) != c.needsRestore {
			t.Errorf("without a %s, %d rows are left, %v is lost, and a load gives %v", c.lost, s.Rows(), s.LostDays(), err)
		}
		load.Restore = RestoreAll
		if _, _, err := s.Try(load, files); errors.Is(err, ErrLostDays) != c.needsRestore {
			t.Errorf("without a %s, one table's file was taken to show who had been kept in both: %v", c.lost, err)
		}
		load.Restore = RestoreSome
		if s = must(s.Apply(load, files)); s.Rows() != c.rowsAtLast {
			t.Errorf("without a %s, %d rows are there at last", c.lost, s.Rows())
		}
	}
}
