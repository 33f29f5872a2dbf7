package blockstore

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/day"
)

func TestKeysSurviveTheWireAndFileNames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOf(rapid.Custom(func(t *rapid.T) key {
			return key{7, day.Day(rapid.IntRange(-3, 3).Draw(t, "day")), rapid.SampledFrom([]uint64{1, 1<<64 - 1}).Draw(t, "load")}
		})).Draw(t, "keys")
		if got := decodeKeys(encodeKeys(keys)); !slices.Equal(got, keys) {
			t.Fatalf("got %v", got)
		}
		for _, k := range keys {
			got, ok := parseFileName(k.fileName())
			if _, backup := parseFileName(k.fileName() + "~"); !ok || got != k || backup {
				t.Fatalf("%s gave %v", k.fileName(), got)
			}
		}
	})
}
