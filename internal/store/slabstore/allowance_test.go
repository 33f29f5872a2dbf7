package slabstore

import (
	"testing"
	"time"
)

func TestAnOverrunRaisesLaterAllowancesOfItsKindForAWeek(t *testing.T) {
	s, whole, derived, now := slack{}, buildKind{}, buildKind{isDerived: true}, time.Now()
	s.raise(whole, 2, now)
	s.raise(whole, 2, now)
	for week, want := range []int{4, 2, 1, 1} {
		if s.age(now.Add(time.Duration(week) * slackLife)); s[whole].factor() != want || s[derived].factor() != 1 {
			t.Errorf("after %d weeks the factors are %v", week, s)
		}
	}
}

func TestSeatsGetSegmentsOfAboutEqualSizeAndNoneIsLeftOut(t *testing.T) {
	growing := make([]Segment, 100)
	for i := range growing {
		growing[i].SizeBytes = int64(i * i)
	}
	for part, want := range []int{0, 63, 79, 91, 100} {
		if got := startOfPart(growing, part, 4); got != want {
			t.Errorf("part %d starts at %d, want %d", part, got, want)
		}
	}
}
