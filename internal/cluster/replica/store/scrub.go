package store

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ration/internal/pagecache"
	"ration/internal/stall"
)

const (
	// scrubStretch is how long a scrub reads at a time, and so keeps old files alive.
	scrubStretch = 5 * time.Millisecond
	// scrubRestFactor leaves most of a core, and of the disk, to jobs.
	scrubRestFactor = 3
	tableSuffix     = ".sst"
)

// Scrub reads everything that is stored, and returns the first damage. Old
// records are otherwise read only to rebuild another replica, which is the worst
// moment to lose this one: the group may then have no majority, for good.
func (db *DB) Scrub(ctx context.Context) error {
	rested := func(work func() error) error {
		began := time.Now()
		if err := work(); err != nil {
			return classify(err)
		}
		stall.Rest(ctx, scrubRestFactor, began)
		return ctx.Err()
	}
	names, err := db.options.FS.List(db.path)
	if err != nil {
		return classify(err)
	}
	for _, name := range names {
		if !strings.HasSuffix(name, tableSuffix) { // jobs need a table until its turn comes
			pagecache.Drop(db.options.FS, db.options.FS.PathJoin(db.path, name))
		}
	}
	levels, err := db.pebble.SSTables()
	for _, table := range slices.Concat(levels...) {
		if err == nil {
			err = rested(func() error { return db.scrubTable(ctx, table.BackingSSTNum.String()+tableSuffix) })
		}
	}
	for next := prefix(0, 0); next != nil && err == nil; {
		err = rested(func() (err error) { next, err = db.scrubValues(next); return err })
	}
	return err
}

// scrubTable also covers filters and deleted keys, which no iterator reads.
func (db *DB) scrubTable(ctx context.Context, name string) error {
	path := db.options.FS.PathJoin(db.path, name)
	pagecache.Drop(db.options.FS, path)
	file, err := db.options.FS.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil // it was compacted; if it is missed instead, scrubValues fails
	}
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, db.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// scrubValues reads the values from a key on, which an earlier release may have put in blob files,
// and returns the key at which to go on, or nil.
func (db *DB) scrubValues(from []byte) (next []byte, err error) {
	iterator, err := db.pebble.NewIter(&pebble.IterOptions{})
	if err != nil {
		return nil, err
	}
	until := time.Now().Add(scrubStretch)
	for more := iterator.SeekGE(from); more && err == nil && next == nil; more = iterator.Next() {
		if _, err = iterator.ValueAndErr(); time.Now().After(until) {
			next = append(slices.Clone(iterator.Key()), 0)
		}
	}
	return next, errors.Join(err, iterator.Close())
}
