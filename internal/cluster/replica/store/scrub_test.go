package store

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/replica/raftlog"
)

func TestScrubFindsAnyDamageThatAReaderWould(t *testing.T) {
	fs := vfs.NewCrashableMem()
	fill(t, fs)
	names, err := fs.List("state")
	must(t, err)
	found := 0
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name[0] != '0' }) {
		file, err := fs.Open("state/" + name)
		must(t, err)
		content, err := io.ReadAll(file)
		must(t, err)
		for offset := 0; offset < len(content); offset += 1 + len(content)/40 {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			file, err := damaged.OpenReadWrite("state/"+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte{content[offset] ^ 4}, int64(offset))
			must(t, err)
			db, err := Open(damaged, "state", slog.New(slog.DiscardHandler), func(error) {})
			if err != nil {
				continue
			}
			scrubErr := db.Scrub(t.Context())
			db.Close()
			if errors.Is(scrubErr, raftlog.ErrUntrusted) {
				found++
			} else if _, _, err := readBack(damaged); scrubErr != nil || err != nil {
				t.Errorf("%s at %d: the scrub gave %v, and reading gave %v", name, offset, scrubErr, err)
			}
		}
	}
	if found == 0 {
		t.Error("no damage outlasted opening, so the scrub was not tested")
	}

	db := openDB(t, fs)
	defer db.Close()
	must(t, db.Scrub(t.Context()))
}
