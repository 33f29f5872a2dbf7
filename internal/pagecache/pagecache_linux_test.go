package pagecache

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestADroppedFileMustBeReadFromTheDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	page := make([]byte, os.Getpagesize())
	_, err = file.Write(page)
	if err := errors.Join(err, file.Sync()); err != nil {
		t.Fatal(err)
	}
	// A read would fetch the page again, even one that may not wait.
	inMemory := func() bool {
		var found unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &found, 0); err != nil {
			t.Skip("this system cannot say what is in memory:", err)
		}
		return found.Cache > 0
	}
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || system.Type == unix.TMPFS_MAGIC || !inMemory() {
		t.Skip("the file is not both on a disk and in memory")
	}
	Drop(vfs.Default, path)
	if inMemory() {
		t.Error("the file is still in memory")
	}
}
