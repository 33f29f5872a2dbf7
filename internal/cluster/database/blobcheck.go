package database

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only releases before 0.3.0 wrote blob files.
// Pebble 2.1 panics, in a compaction too, when a blob file is missing or has a
// damaged footer. A node would crash again and again instead of rejoining, so
// both are looked for before Pebble can find them.

const blobSuffix = ".blob"

// openWithBlobs opens Pebble if it has as many blob files as it expects.
func openWithBlobs(path string, options *pebble.Options) (*pebble.DB, error) {
	fs := options.FS
	before, _ := fs.List(path) // a new database has no folder
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, err
	}
	// Compactions may already be adding and deleting files.
	expected := db.Metrics().BlobFiles.LiveCount
	after, err := fs.List(path)
	isOther := func(name string) bool { return !strings.HasSuffix(name, blobSuffix) }
	names := slices.DeleteFunc(slices.Concat(before, after), isOther)
	slices.Sort(names)
	found := len(slices.Compact(names))
	if err == nil && uint64(found) < expected {
		err = fmt.Errorf("%s has %d of its %d blob files", path, found, expected)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

type blobCheckingFS struct{ vfs.FS }

func (fs blobCheckingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, blobSuffix) {
		err := fs.checkBlob(name)
		if errors.Is(Classify(err), ErrDamaged) {
			// Pebble must not recognise the cause, so only its text is kept.
			return nil, fmt.Errorf("%w: %s", ErrDamaged, err.Error())
		}
		if err != nil {
			return nil, err
		}
	}
	return fs.FS.Open(name, options...)
}

func (fs blobCheckingFS) checkBlob(name string) error {
	file, err := fs.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	return err
}
