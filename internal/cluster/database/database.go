// Package database opens Pebble so that no fault of the disk ends the process, and
// tells three causes apart: a disk that fails, data that is damaged, and data from
// a later release. Pebble's own log is off, since each user has a log of its own.
package database

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"ration/internal/format"
)

// ErrDamaged means that the system could read the files, and they make no sense.
var ErrDamaged = errors.New("the database is damaged")

// retryPause holds Pebble back, which would retry a flush to a full disk at once.
const retryPause = 10 * time.Millisecond

// DB is a Pebble database.
type DB struct {
	*pebble.DB
	guard *guard
}

// CheckFormat returns format.ErrNewer if this Pebble is too old for the database.
// It changes nothing.
func CheckFormat(fs vfs.FS, path string) error {
	marker, err := atomicfs.ReadMarker(fs, path, "format-version")
	if errors.As(err, new(syscall.Errno)) && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	number, err := strconv.ParseUint(marker, 10, 64)
	if err == nil && number > uint64(pebble.FormatNewest) {
		return format.Newer(path, number, uint64(pebble.FormatNewest))
	}
	return nil
}

// Open opens or creates a database, and completes the options. fail is told of
// errors in the background, after which nothing more may become durable until the
// DB is closed and opened again.
func Open(fs vfs.FS, path string, options *pebble.Options, logger *slog.Logger, fail func(error)) (*DB, error) {
	if err := CheckFormat(fs, path); err != nil {
		return nil, err
	}
	db := &DB{guard: newGuard(fs, fail)}
	options.FS = blobCheckingFS{db.guard}
	options.FormatMajorVersion = pebble.FormatValueSeparation
	options.DisableWAL = true
	options.Logger = pebbleLogger{logger}
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			fail(Classify(err))
			time.Sleep(retryPause)
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) { fail(Classify(info.Details)) },
	}
	var err error
	db.DB, err = openWithBlobs(path, options)
	failure := db.guard.failure()
	switch {
	case err == nil && failure == nil:
		return db, nil
	case err == nil:
		return nil, errors.Join(failure, db.Close())
	case failure != nil:
		return nil, failure
	case errors.As(err, new(syscall.Errno)):
		return nil, Classify(err)
	}
	return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
}

// Classify marks an error of Pebble's with ErrDamaged, if that is its cause.
func Classify(err error) error {
	if !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist)) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Flush makes all that is committed durable, unless cancel is closed first.
func (db *DB) Flush(cancel <-chan struct{}) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return Classify(err)
	}
	select {
	case <-flushed:
		return db.guard.failure()
	case <-cancel:
		return errors.New("the flush was abandoned")
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

// Fatalf ends the process, as Pebble requires when one of its invariants is broken.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	pebble.DefaultLogger.Fatalf(format, args...)
}
