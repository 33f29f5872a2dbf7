package store

import (
	"encoding/binary"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/database"
)

// CheckFormat returns format.ErrNewer if a later release has written the database, or
// else the first error from checkState, which can read each store's values. It
// changes nothing, and leaves every other fault for Open to find.
func CheckFormat(fs vfs.FS, path string, checkState func(get func(key []byte) []byte) error) error {
	if err := database.CheckFormat(fs, path); err != nil {
		return err
	}
	db, _ := database.Open(fs, path, &pebble.Options{ReadOnly: true}, slog.New(slog.DiscardHandler), func(error) {})
	if db == nil {
		return nil
	}
	defer db.Close()
	iterator, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for found := iterator.First(); found; {
		id := binary.BigEndian.Uint64(iterator.Key())
		err = errors.Join(err, checkState(func(key []byte) []byte {
			value, closer, err := db.Get(append(prefix(id, tagPair), key...))
			if err != nil {
				return nil
			}
			defer closer.Close()
			return append([]byte{}, value...)
		}))
		found = err == nil && iterator.SeekGE(prefix(id, tagEnd))
	}
	return err
}
