package bucket

import (
	"errors"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func erasureOf(files Files, patient uint64, revisions ...*schema.Dataset) Load {
	name := must(files.Write(EncodeErasure([]uint64{patient}, nil, allHashes, [saltBytes]byte{})))
	return Load{Kind: Erase, Revisions: revisions, Parcels: []Parcel{{Name: name}}}
}

func TestAnErasureKeepsEachSegmentsLayout(t *testing.T) {
	t.Parallel()
	files, dataset, revised := newFiles(), newDataset(24, 8), newDataset(24, 8)
	revised.Tables[0].Columns[0].Values = []string{"a", "b", "c", "d", "e"}
	before := restarted(must(Empty(allHashes).Apply(loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7, 8), visitsOf(40, 8)), files)), files)
	own, other := partKey{0, day.Day(1).Run()}, partKey{0, day.Day(40).Run()}
	after := must(before.Apply(erasureOf(files, 7, revised, dataset), files))
	if after.Rows() != 2 || after.parts[other].shape != before.parts[other].shape || after.parts[own].shape != before.parts[own].shape {
		t.Errorf("%d rows are left, in %+v and %+v", after.Rows(), after.parts[own], after.parts[other])
	}
}

func TestABucketThatLosesItsErasedPatientsTakesNoAppend(t *testing.T) {
	t.Parallel()
	files, dataset, loaded := newFiles(), newDataset(24, 8), []day.Range{{First: 1, Last: 1}}
	visits, erasure := loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7, 8)), erasureOf(files, 7, dataset)
	before := restarted(must(Empty(allHashes).Apply(visits, files)), files)
	after := restarted(must(before.Apply(erasure, files)), files)
	lose := func(s *State, lost Name, later ...Load) *State {
		delete(files.files, lost)
		return restarted(must(s.Lose(dataset, loaded, later, func(name Name) bool { return name == lost }, files)), files)
	}
	if s := lose(before, Name{}, erasure); s.Rows() != 1 || s.LostDays() != nil {
		t.Errorf("an erasure that can still be read leaves %d rows, and %s lost", s.Rows(), s.LostDays())
	}
	for _, s := range []*State{lose(after, after.erased.file.name), lose(before, erasure.Parcels[0].Name, erasure)} {
		if _, _, err := s.Try(visits, files); !errors.Is(err, ErrLostDays) || !slices.Equal(s.LostDays(), loaded) {
			t.Errorf("%s is lost, and an append gets %v", s.LostDays(), err)
		}
		reload, another := loadOf(dataset.Tables[0], ReplaceAll, files, visitsOf(1, 7, 8)), erasureOf(files, 9, dataset)
		for _, another.Restore = range []Restore{"", RestoreAll} {
			s = restarted(must(s.Apply(another, files)), files)
			if _, _, err := s.Try(reload, files); errors.Is(err, ErrLostDays) != (another.Restore == "") {
				t.Errorf("after an erasure that restores %q, a reload gets %v", another.Restore, err)
			}
		}
	}
}

func TestAnErasureDecodesTheSameDaysWhoeverItNames(t *testing.T) {
	for _, daysPerYear := range []int{0, 24} {
		files, dataset := newFiles(), newDataset(daysPerYear, min(daysPerYear, 8))
		visits := loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7, 8), visitsOf(2, 7, 8), visitsOf(40, 7, 8), visitsOf(41, 7, 8), visitsOf(80, 8, 9))
		before := restarted(must(Empty(allHashes).Apply(visits, files)), files)
		allocations := func(patient uint64) float64 {
			return testing.AllocsPerRun(20, func() { must(before.Erase([]*schema.Dataset{dataset}, []uint64{patient}, 1, files)) })
		}
		if frequent, rare, unknown := allocations(7), allocations(9), allocations(10); min(rare, unknown) < 0.9*frequent {
			t.Errorf("patients with four days, one and none take %v, %v and %v allocations", frequent, rare, unknown)
		}
	}
}
