package answerstore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func bytesWritten(b *testing.B) (written float64) {
	text, err := os.ReadFile("/proc/self/io")
	must(b, err)
	_, rest, _ := strings.Cut(string(text), "wchar:")
	_, err = fmt.Sscan(rest, &written)
	must(b, err)
	return written
}

// BenchmarkEngines compares the shelf with whole answers in Pebble, behind its own log.
func BenchmarkEngines(b *testing.B) {
	const perSync = 100
	engines := map[string]func(b *testing.B) func([]record) error{
		"segments": func(b *testing.B) func([]record) error {
			config := Config{FS: vfs.Default, Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
			s, err := openShelf(b.Context(), config, standardLimits.segmentBytes, func() {})
			must(b, err)
			b.Cleanup(func() { must(b, s.close()) })
			return s.write
		},
		"pebble": func(b *testing.B) func([]record) error {
			options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 16 << 20, CacheSize: 64 << 20}
			options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBits)
			options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
			options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{
					Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.3,
				}
			}
			db, err := pebble.Open(b.TempDir(), options)
			must(b, err)
			b.Cleanup(func() { must(b, db.Close()) })
			return func(records []record) error {
				batch := db.NewBatch()
				defer batch.Close()
				for _, r := range records {
					must(b, batch.Set(answerKey(r.key()), r, nil))
				}
				return batch.Commit(pebble.Sync)
			}
		},
	}
	for _, size := range []int{300, 2000} {
		for name, open := range engines {
			b.Run(fmt.Sprint(size, "-bytes/", name), func(b *testing.B) {
				write, random := open(b), rand.NewChaCha8([32]byte{})
				records := make([]record, perSync)
				for i := range records {
					records[i] = make(record, size)
				}
				before, written := processorTime(b), bytesWritten(b)
				for i := 0; i < b.N; i += perSync {
					for j, r := range records {
						key := Key{Millis: int64(i+j) / 10}
						_, _ = random.Read(key.SHA256[:])
						key.appendTo(r[:keyAt])
					}
					must(b, write(records))
				}
				b.ReportMetric(float64((processorTime(b)-before).Nanoseconds())/1e3/float64(b.N), "cpu-µs/op")
				b.ReportMetric((bytesWritten(b)-written)/float64(b.N), "written-B/op")
			})
		}
	}
}
