package segmentstore

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/admission/admissiontest"
	"ration/internal/durable/durabletest"
)

func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	open := func(disk vfs.FS) (*localFiles, error) {
		return openLocalFiles(Config{Disk: disk, Dir: "/blocks", Logger: slog.New(slog.DiscardHandler), Admission: admissiontest.New(1)}, time.Minute, newAlarm())
	}
	rows := func(item int) []byte { return fmt.Append(nil, "rows ", item) }
	keyOf := func(item int) key { return key{name: sha256.Sum256(rows(item))} }
	durabletest.Sweep(t, durabletest.Store{
		CarriesOn: true,
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			s, err := open(disk)
			return func(item int) error {
				if !s.has(keyOf(item)) {
					if err := s.write(keyOf(item), rows(item)); err != nil {
						return err
					}
				}
				return s.secureAll(keyOf(item))
			}, func() {}, err
		},
		Check: func(disk vfs.FS) error {
			s, err := open(disk)
			for item := 0; item < durabletest.Items && err == nil; item++ {
				_, err = s.read(keyOf(item))
			}
			return err
		},
	})
}
