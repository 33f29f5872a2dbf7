package blockstore

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/day"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, want := index{}, map[key]*blockCopy{}
		var made []*blockCopy
		var keys []key
		for range 100 {
			k := key{rapid.Uint32Range(1, 2).Draw(t, "dataset"), rapid.SampledFrom([]day.Day{-29, -1, 0, 27, 28}).Draw(t, "day"), rapid.Uint64Max(3).Draw(t, "load")}
			if keys = append(keys, k); len(made) == 0 || rapid.Bool().Draw(t, "put") {
				want[k] = &blockCopy{key: k}
				made = append(made, want[k])
				x.put(want[k])
			} else if c := rapid.SampledFrom(made).Draw(t, "copy"); x.remove(c) != (want[c.key] == c) {
				t.Fatalf("removing %v went wrong", c.key)
			} else if want[c.key] == c {
				delete(want, c.key)
			}
		}
		for k, c := range x.lookUp(keys) {
			if c != want[k] {
				t.Fatalf("%v has the wrong copy", k)
			}
		}
		if all := slices.Collect(x.all); len(all) != len(want) {
			t.Fatalf("%d copies, want %d", len(all), len(want))
		}
	})
}
