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
	readFromMemory := func() error {
		_, err := unix.Preadv2(int(file.Fd()), [][]byte{page}, 0, unix.RWF_NOWAIT)
		return err
	}
	if err := readFromMemory(); err != nil {
		t.Skip("this file system cannot say what is in memory:", err)
	}
	Drop(vfs.Default, path)
	if err := readFromMemory(); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a read that may not wait for the disk gave %v", err)
	}
}
