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
	if s.note(whole, 1, now.Add(3*slackLife)); len(s.raises) > 0 {
		t.Errorf("a build that needed no raise leaves %v", s.raises)
	}
}

func TestASlowMachineOverrunsAboutTenTimesInTenYears(t *testing.T) {
	for daysApart, want := range map[int]int{1: 10, 30: 9, 90: 9} {
		path, kind, overruns := filepath.Join(t.TempDir(), "slack"), buildKind{Bucket{1, 2}, true}, 0
		for day := range 3650 {
			s, now := openSlack(path), time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC)
			if s.age(now); day%daysApart == 0 {
				allowances := 4 / s.factor(kind)
				if s.note(kind, allowances, now); allowances > 1 {
					overruns++
				}
			}
			if err := s.save(); err != nil {
				t.Fatal(err)
			}
		}
		if overruns != want {
			t.Errorf("with builds %d days apart, it overran %d times", daysApart, overruns)
		}
	}
}
