package slabstore

import (
	"testing"
)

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
