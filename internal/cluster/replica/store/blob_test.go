package store

import (
	"bytes"
	"errors"
	"log/slog"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/replica/raftlog"
)

func blobFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List("state")
	must(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".blob" })
}

func TestLargeValuesGoInNoBlobFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	fill(t, fs)
	if names := blobFiles(t, fs); len(names) > 0 {
		t.Errorf("there are blob files: %v", names)
	}
}

func TestABadBitInAnEarlierReleasesBlobFileIsReportedAsDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 1000, TargetGarbageRatio: 1}
	}
	old, err := pebble.Open("state", options)
	must(t, err)
	for flush := range byte(2) {
		for key := range byte(10) {
			must(t, old.Set(append(prefix(1, tagPair), 2*key+flush), bytes.Repeat([]byte{key}, 1000), pebble.NoSync))
		}
		must(t, old.Flush())
	}
	must(t, old.Close())
	file, err := fs.OpenReadWrite("state/"+blobFiles(t, fs)[0], vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("damage"), 10)
	must(t, errors.Join(err, file.Close()))

	db, err := Open(fs, "state", slog.New(slog.DiscardHandler), func(error) {})
	must(t, err)
	defer db.Close()
	_ = db.pebble.Compact(t.Context(), prefix(0, 0), prefix(2, 0), false) // it may fail, but not panic
	if err := db.Scrub(t.Context()); !errors.Is(err, raftlog.ErrUntrusted) {
		t.Errorf("the scrub gave %v", err)
	}
}
