package slicing

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEqualSetsAreEqualSlices(t *testing.T) {
	s := New(3, Range{7, 9}, Range{0, 0}, Range{8, 12}, Range{13, 13}, Range{MaxValue, MaxValue})
	want := []Range{{0, 0}, {7, 13}, {MaxValue, MaxValue}}
	if s != New(3, want...) || s.Column() != 3 || !slices.Equal(s.Ranges(), want) {
		t.Errorf("got column %d and %v", s.Column(), s.Ranges())
	}
	if parsed, err := Parse([]byte(s)); parsed != s {
		t.Error(err)
	}
}

func TestALongListIsRoundedOutwardsOverItsSmallestGaps(t *testing.T) {
	var list []Range
	for cluster := range uint32(MaxRanges) {
		list = append(list, Range{1000 * cluster, 1000 * cluster}, Range{1000*cluster + 5, 1000*cluster + 6})
	}
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	got := New(1, list...).Ranges()
	for cluster := range uint32(MaxRanges) {
		if len(got) != MaxRanges || got[cluster] != (Range{1000 * cluster, 1000*cluster + 6}) {
			t.Fatalf("got %v", got)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"", "\x01", "\x00\x01\x01", "\x01\x01\x01\x00\x01", "\x01\xff\xff\xff\xff\x0f\x05", "\x01\x02\x03"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		s, err := Parse(encoded)
		if err != nil {
			return
		}
		next := int64(0)
		for _, r := range s.Ranges() {
			if int64(r.First) < next || r.Last < r.First {
				t.Fatalf("accepted %v", s.Ranges())
			}
			next = int64(r.Last) + 2
		}
		if s.Column() == 0 || next == 0 || len(s.Ranges()) > MaxRanges {
			t.Fatalf("accepted %x", encoded)
		}
	})
}
