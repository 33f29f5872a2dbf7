package replica

import (
	"os"
	"testing"

	"ration/internal/kv"
)

func TestALargeRehearsalIsOnDiskAndLeavesNothing(t *testing.T) {
	folder := t.TempDir()
	t.Setenv("TMPDIR", folder)
	count := func() int {
		files, err := os.ReadDir(folder)
		if err != nil {
			t.Fatal(err)
		}
		return len(files)
	}
	for sizeBytes, want := range map[uint64]int{1 << 20: 0, 1 << 30: 1} {
		during := 0
		err := Rehearse(t.Context(), sizeBytes, func(store kv.Store, _ func()) error {
			store.Set([]byte("key"), []byte("value"))
			during = count()
			return nil
		})
		if err != nil || during != want || count() != 0 {
			t.Errorf("a rehearsal of %d bytes made %d folders, and left %d: %v", sizeBytes, during, count(), err)
		}
	}
}
