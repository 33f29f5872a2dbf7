package catalog

import (
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"ration/internal/bucket"
	"ration/internal/cluster/replica/store"
)

func heapBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func folderBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // or else a compaction has deleted it
			total += info.Size()
		}
		return nil
	})
	return total
}

// measureStart reports what it costs to read a folder, and the memory that start's result keeps.
func measureStart(b *testing.B, dir string, start func() any) {
	heap, began := heapBytes(), processorTime()
	var started any
	for b.Loop() {
		started = start()
	}
	b.ReportMetric((processorTime()-began).Seconds()/float64(b.N), "processor-s")
	b.ReportMetric((heapBytes()-heap)/1e6, "heap-MB")
	b.ReportMetric(float64(folderBytes(dir))/1e6, "disk-MB")
	runtime.KeepAlive([]any{start, started})
}

// BenchmarkTwoHundredLoadsANight gives years of loads into 40 buckets to a node's copy and to a replica of the group.
func BenchmarkTwoHundredLoadsANight(b *testing.B) {
	for _, years := range []int{1, 10} {
		b.Run(fmt.Sprint(years, " years"), func(b *testing.B) {
			l, last := newFeedLog(b), 365*years-1
			l.buckets = 40
			var sources []string
			for i := range 200 {
				sources = append(sources, fmt.Sprint("hospital-", i))
			}
			l.expect(nights(0, last), sources...)
			open, founding, replicaDir := l.store(), decodeEntry(l.entries[0]), b.TempDir()
			db, err := store.Open(vfs.Default, replicaDir, slog.New(slog.DiscardHandler), func(err error) { panic(err) })
			l.equal(err, nil)
			defer db.Close()
			state, _, err := db.Open(1)
			l.equal(err, nil)
			c, replica := open(), NewReplayer(founding, state)
			propose(replica.machine, l.entries[1:]...)
			for night := range last + 1 {
				l.entries = nil
				for _, source := range sources {
					l.load(0, source, bucket.Replace, nights(night, night))
				}
				l.checkpoint()
				c.accept(l.entries)
				l.equal(c.thin(), nil)
				propose(replica.machine, l.entries...)
				for state.Busy() {
					time.Sleep(time.Millisecond)
				}
				state.Commit(&raftpb.SnapshotMetadata{})
			}
			l.equal(c.Close(), nil)
			b.Run("start", func(b *testing.B) {
				measureStart(b, c.config.Dir, func() any {
					c := open()
					l.equal(c.Close(), nil)
					return c
				})
			})
			b.Run("a replica's start", func(b *testing.B) {
				measureStart(b, replicaDir, func() any { return NewReplayer(founding, state) })
			})
			b.Run("a job on a year", func(b *testing.B) {
				for b.Loop() {
					pinned, days := l.dataset().AsOf(l.view.Version-300), nights(last-364, last-2)
					version, _ := pinned.Version(days)
					pinned.History(version)
					pinned.LossBound(days)
					pinned.Gaps(days)
				}
			})
			b.Run("a load", func(b *testing.B) {
				for b.Loop() {
					l.dataset().ExcessLoss(Load{Days: nights(last, last), Delivery: Delivery{Source: 1}}, nil, 0)
					l.load(0, sources[0], bucket.Replace, nights(last, last))
					l.entries = nil
				}
			})
		})
	}
}
