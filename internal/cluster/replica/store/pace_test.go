package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyACompactionThatKeepsUpRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var closing atomic.Bool
		fs := newPacedFS(vfs.NewMem(), &closing)
		create := func(category vfs.DiskWriteCategory) vfs.File {
			file, err := fs.Create("table", category)
			if err != nil {
				t.Fatal(err)
			}
			return file
		}
		rests := func(file vfs.File) bool {
			time.Sleep(compactionSlice)
			before := time.Now()
			if _, err := file.Write([]byte("block")); err != nil {
				t.Fatal(err)
			}
			return time.Since(before) > 0
		}
		compaction := create("pebble-compaction")
		if !rests(compaction) || rests(create("pebble-memtable-flush")) {
			t.Error("a compaction should rest, and a flush should not")
		}
		for range flushesAhead {
			create("pebble-memtable-flush")
		}
		if rests(compaction) {
			t.Error("a compaction rests though it is behind")
		}
		time.Sleep(2 * compactionBreak)
		if !rests(create("pebble-compaction")) {
			t.Error("a compaction is still behind after a break")
		}
		closing.Store(true)
		if rests(create("pebble-compaction")) {
			t.Error("a compaction holds up closing")
		}
	})
}
