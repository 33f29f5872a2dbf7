package answerstore

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAScrubGoesOnSoonAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalls atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".answers") && stalls.Swap(false) {
				time.Sleep(time.Minute)
			}
			return nil
		}))
		s, err := openShelf(t.Context(), Config{FS: disk, Dir: "/answers", Logger: slog.New(slog.DiscardHandler)}, 1<<20, func() {})
		must(t, err)
		defer s.close()
		records, random := make([]record, pageKeys+1), rand.New(rand.NewPCG(1, 1))
		for i := range records {
			key, answer := testAnswer(random, 10)
			records[i] = newRecord(key.recordKey(), answer)
		}
		must(t, s.write(records))
		stalls.Store(true)
		began := time.Now()
		s.scrub()
		if took := time.Since(began); took < time.Minute || took > 70*time.Second {
			t.Errorf("with a stall of a minute, the scrub took %v", took)
		}
	})
}
