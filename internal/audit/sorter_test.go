package audit

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// tinySortLimits make a few records take several batches, and several rounds of merging.
var tinySortLimits = sortLimits{batchBytes: 150, mergeWidth: 2}

func TestASorterAgreesWithSortingInMemory(t *testing.T) {
	folder := t.TempDir()
	t.Setenv("TMPDIR", folder)
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 2, 3, 10, 1000} {
		s := sorter{limits: tinySortLimits}
		var want, got [][]byte
		for range count {
			record := make([]byte, random.IntN(1<<random.IntN(9)))
			for i := range record {
				record[i] = byte(random.IntN(3))
			}
			want = append(want, record)
			s.add(record)
		}
		for record := range s.drain {
			got = append(got, bytes.Clone(record))
			if left, err := os.ReadDir(folder); err != nil || len(left) > 0 {
				t.Fatalf("a killed process would leave %v, %v", left, err)
			}
		}
		slices.SortFunc(want, bytes.Compare)
		if s.err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("of %d records, got %d or another order, and %v", count, len(got), s.err)
		}
	}
}

func TestASorterWhoseFileFailsSaysSo(t *testing.T) {
	s := sorter{limits: tinySortLimits}
	for i := range 100 {
		if i == 50 {
			s.awaitWrite()
			must(t, s.file.Close())
		}
		s.add(make([]byte, 40))
	}
	for range s.drain {
		t.Fatal("it yields some of its records")
	}
	if s.err == nil {
		t.Error("it reports no error")
	}
}

func TestAnUnusableTemporaryFolderIsNoVerdict(t *testing.T) {
	export := usualBooks(t).export()
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	report, err := Verify(strings.NewReader(export), Options{sortLimits: tinySortLimits})
	if report != nil || err == nil || !strings.Contains(err.Error(), "set TMPDIR") {
		t.Errorf("got %+v, %v", report, err)
	}
}
