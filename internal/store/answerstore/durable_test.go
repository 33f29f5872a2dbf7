package answerstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable/durabletest"
)

func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	open := func(disk vfs.FS) (*shelf, error) {
		return openShelf(t.Context(), Config{FS: disk, Dir: "/answers", Logger: slog.New(slog.DiscardHandler)}, 300, func() {})
	}
	recordOf := func(item int) record {
		key, answer := testAnswer(rand.New(rand.NewPCG(1, uint64(item))), 100)
		return newRecord(key.recordKey(), answer)
	}
	durabletest.Sweep(t, durabletest.Store{
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			s, err := open(disk)
			return func(item int) error {
				if lacking, err := s.lacking([]recordKey{recordOf(item).key()}); err != nil || len(lacking) == 0 {
					return err
				}
				return s.write([]record{recordOf(item)})
			}, func() { _ = s.close() }, err
		},
		Check: func(disk vfs.FS) error {
			s, err := open(disk)
			if err != nil {
				return err
			}
			defer s.close()
			for item := range durabletest.Items {
				if s.intact([]recordKey{recordOf(item).key()}) == nil {
					return fmt.Errorf("answer %d is lost", item)
				}
			}
			return nil
		},
	})
}
