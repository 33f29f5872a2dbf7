package store

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// BenchmarkHistory stores b.N records like those of jobs, half text and half hashes, under random
// keys. It reports the processor time for each, compactions included, and then for a random read.
func BenchmarkHistory(b *testing.B) {
	const recordsPerSavepoint, textBytes, hashBytes, reads = 8000, 250, 200, 20_000
	db, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), func(err error) { b.Error(err) })
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	s, _, _ := db.Open(1)
	keyOf := func(i int) []byte {
		random := rand.New(rand.NewPCG(uint64(i), 1))
		return fmt.Appendf(binary.BigEndian.AppendUint32([]byte{'j'}, random.Uint32N(900)), "%016x", random.Uint64())
	}
	hashes, began := rand.NewChaCha8([32]byte{}), processorTime()
	for i := range b.N {
		text := fmt.Appendf(nil, "%-*s", textBytes, fmt.Sprintf("SELECT region, COUNT(*) FROM visits WHERE age > %d GROUP BY 1", i%90))
		record := append(text, make([]byte, hashBytes)...)
		_, _ = hashes.Read(record[textBytes:]) // it never fails
		s.Set(keyOf(i), record)
		if i%recordsPerSavepoint == 0 {
			s.(*Store).committing.Wait()
			s.Commit(&pb.SnapshotMetadata{Index: new(uint64(i))})
		}
	}
	for db.pebble.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	written := processorTime()
	for range reads {
		if s.Get(keyOf(rand.N(b.N))) == nil {
			b.Fatal("a record is missing")
		}
	}
	b.ReportMetric(float64((written-began).Microseconds())/float64(b.N), "µs/record")
	b.ReportMetric(float64((processorTime()-written).Microseconds())/reads, "µs/read")
	b.ReportMetric(float64(db.pebble.Metrics().DiskSpaceUsage())/float64(b.N), "bytes/record")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
