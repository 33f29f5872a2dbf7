package answerstore

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// forgetfulFS treats a file of answers as Linux does. What a failed sync was to write
// stays readable, and no later sync writes it.
type forgetfulFS struct {
	vfs.FS
	failing, dirty, forgotten bool
}

type forgetfulFile struct {
	vfs.File
	fs *forgetfulFS
}

func (fs *forgetfulFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, ".answers") {
		return file, err
	}
	return forgetfulFile{file, fs}, nil
}

func (f forgetfulFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.dirty = true
	return f.File.WriteAt(data, offset)
}

func (f forgetfulFile) SyncData() error {
	if f.fs.dirty {
		f.fs.dirty, f.fs.forgotten = false, f.fs.failing
	}
	if f.fs.failing {
		return syscall.EIO
	}
	return nil
}

func TestARecordFromAFailedSyncIsWrittenAgainBeforeItCounts(t *testing.T) {
	fs := &forgetfulFS{FS: emptyDisk(t), failing: true}
	open := func() *shelf {
		s, err := openShelf(t.Context(), Config{FS: fs, Dir: testDir, Logger: slog.New(slog.DiscardHandler)}, testLimits.segmentBytes, func() {})
		must(t, err)
		return s
	}
	key, answer := testAnswer(rand.New(rand.NewPCG(1, 1)), 100)
	s := open()
	if s.write([]record{newRecord(key.recordKey(), answer)}) == nil {
		t.Fatal("the sync did not fail")
	}
	must(t, s.close())

	fs.failing = false
	s = open()
	defer s.close()
	lacking, err := s.lacking([]recordKey{key.recordKey()})
	if must(t, err); len(lacking) == 0 && fs.forgotten {
		t.Error("the shelf counts a record that is not on the disk")
	}
}
