package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A rival syncs one entry. Each keeps the last 512 MiB.
type rival func(group uint32, index uint64, data []byte)

const rivalGroups = 40

func inSegments(b *testing.B, _ int) rival {
	folder := DiskFolder{vfs.Default, b.TempDir()}
	mark, _, err := folder.Open("mark")
	must(b, err)
	l, err := Open(Config{Folder: folder, MarkFile: mark, SegmentBytes: 64 << 20, KeptSegments: 8, Random: mathrand.Uint64, Wake: func() {}})
	must(b, err)
	b.Cleanup(func() { l.Close() })
	durable := map[uint64]uint64{}
	return func(group uint32, index uint64, data []byte) {
		write := Write{Group: l.Group(group), HardState: &pb.HardState{}, Entries: []*pb.Entry{{Index: new(index), Data: data}}, Done: func() {}}
		if index == 1 {
			write.Origin = &Origin{Replica: 1, Store: uint64(group + 1)}
		}
		l.Append(write)
		rotated, err := l.Sync()
		must(b, err)
		write.Group.Release(index)
		if durable[uint64(group+1)] = index; rotated {
			must(b, l.Trim(durable))
		}
	}
}

func inPebble(b *testing.B, size int) rival {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 64, FormatMajorVersion: pebble.FormatNewest})
	must(b, err)
	b.Cleanup(func() { db.Close() })
	key := func(group uint32, index uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, group), index)
	}
	kept := uint64(512 << 20 / rivalGroups / size)
	return func(group uint32, index uint64, data []byte) {
		batch := db.NewBatch()
		must(b, batch.Set(key(group, index), data, nil))
		must(b, batch.Set(key(group, 1<<63), key(group, index), nil))
		if index > kept && index%(kept/8) == 0 {
			must(b, batch.DeleteRange(key(group, 0), key(group, index-kept), nil))
		}
		must(b, batch.Commit(pebble.Sync))
		must(b, batch.Close())
	}
}

func bytesWritten(b *testing.B) (written float64) {
	text, err := os.ReadFile("/proc/self/io")
	must(b, err)
	_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %f", new(int64), &written)
	must(b, err)
	return written
}

func BenchmarkRivals(b *testing.B) {
	for _, size := range []int{1 << 10, 64 << 10} {
		for name, start := range map[string]func(*testing.B, int) rival{"segments": inSegments, "pebble": inPebble} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				save, noise, before := start(b, size), make([]byte, 4<<20), bytesWritten(b)
				rand.Read(noise)
				var waits []time.Duration
				for i := 0; b.Loop(); i++ {
					began := time.Now()
					save(uint32(i%rivalGroups), uint64(1+i/rivalGroups), noise[mathrand.N(len(noise)-size):][:size])
					waits = append(waits, time.Since(began))
				}
				slices.Sort(waits)
				b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
				b.ReportMetric((bytesWritten(b)-before)/float64(size*len(waits)), "written/byte")
			})
		}
	}
}
