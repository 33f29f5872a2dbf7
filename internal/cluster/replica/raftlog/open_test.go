package raftlog

import (
	"errors"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNoFlippedBitLosesAWriteSilently(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := open(t, fs)
	const count = 12
	data := strings.Repeat("x", 40)
	for index := range uint64(count) {
		save(t, l, 0, index+1, 1, data)
	}
	names, err := fs.List("/data/log")
	must(t, err)
	for _, name := range names {
		file, err := fs.Open("/data/log/" + name)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, err)
		for offset, original := range content {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			file, _, err := DiskFolder{damaged, "/data/log"}.Open(name)
			must(t, err)
			_, err = file.WriteAt([]byte{original ^ 1<<(offset%8)}, int64(offset))
			must(t, err)
			reopened, err := tryOpen(t, damaged)
			if errors.Is(err, ErrUntrusted) {
				continue
			}
			must(t, err)
			if entries, err := reopened.Group(0).Entries(1, count+1, math.MaxUint64); err != nil || string(entries[count-1].Data) != data {
				t.Fatalf("with byte %d of %s changed the log opens, and gives %v and %v", offset, name, entries, err)
			}
		}
	}
}
