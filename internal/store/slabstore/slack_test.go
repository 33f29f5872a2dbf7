package slabstore

import (
	"path/filepath"
	"testing"
	"time"
)

func TestAnOverrunRaisesLaterAllowancesOfItsKindForAWeek(t *testing.T) {
	s, whole, derived, now := openSlack(""), buildKind{}, buildKind{IsDerived: true}, time.Now()
	s.raise(whole, 2, now)
	s.raise(whole, 2, now)
	for week, want := range []int{4, 2, 1, 1} {
		if s.age(now.Add(time.Duration(week) * slackLife)); s.factor(whole) != want || s.factor(derived) != 1 {
			t.Errorf("after %d weeks the factors are %v", week, s.raises)
		}
	}
}

func TestASlowMachineOverrunsAboutTenTimesInTenYears(t *testing.T) {
	path, kind, overruns := filepath.Join(t.TempDir(), "slack"), buildKind{Bucket{1, 2}, true}, 0
	for day := range 3650 {
		s, now := openSlack(path), time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC)
		if s.age(now); s.factor(kind) < 4 {
			overruns++
			s.raise(kind, 4/s.factor(kind), now)
		}
		if err := s.save(); err != nil {
			t.Fatal(err)
		}
	}
	if overruns != 10 {
		t.Errorf("it overran %d times", overruns)
	}
}
