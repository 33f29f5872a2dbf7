package ingest

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortByPatientAgreesWithAPlainSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 2, 3, 100, 70_000} {
		entries := make([]entry, count)
		for i := range entries {
			entries[i] = entry{random.Uint64() >> (8 * random.IntN(8)), random.Int64N(9) - 4}
		}
		want := slices.SortedFunc(slices.Values(entries), compareEntries)
		if !slices.Equal(sortByPatient(entries), want) {
			t.Errorf("%d entries are out of order", count)
		}
	}
}
