package answerstore

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ration/internal/admission"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
)

var historyAnswers = flag.Int("answers", 1_000_000, "how many answers BenchmarkHistory stores")

func processorTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// openOnDisk starts a node's store on the real disk.
func openOnDisk(b *testing.B, c *catalogtest.Cluster, node transport.NodeID, linger time.Duration) *Store {
	store, err := Open(Config{
		Cores: admission.NewCores(4), Dir: filepath.Join(c.Dir(node), "answers"), Transport: c.Transport(node), Catalog: c.Catalog(node),
		Logger: slog.New(slog.DiscardHandler), Linger: linger,
	})
	must(b, err)
	b.Cleanup(store.Close)
	return store
}

// BenchmarkPut offers answers at a steady rate, through all nodes in turn. Its
// processor time is that of all nodes together, and includes hashing each answer.
func BenchmarkPut(b *testing.B) {
	for _, shape := range []struct{ nodes, replicas, perSecond int }{{3, 3, 4000}, {3, 3, 30_000}, {40, 5, 4000}} {
		for _, size := range []int{300, 5000} {
			for _, linger := range []time.Duration{DefaultLinger / 10, DefaultLinger} {
				b.Run(fmt.Sprintf("%d-nodes/%d-a-second/%d-bytes/linger-%v", shape.nodes, shape.perSecond, size, linger), func(b *testing.B) {
					c := catalogtest.New(b, shape.nodes, 1, shape.replicas)
					var stores []*Store
					for node := range transport.NodeID(shape.nodes) {
						stores = append(stores, openOnDisk(b, c, node+1, linger))
					}
					offer(b, stores, shape.perSecond, size, shape.perSecond/2) // opens the connections
					before := processorTime(b)
					waits := offer(b, stores, shape.perSecond, size, b.N)
					b.ReportMetric(float64((processorTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
					b.ReportMetric(waits[b.N/2].Seconds()*1e3, "p50-ms")
					b.ReportMetric(waits[b.N*99/100].Seconds()*1e3, "p99-ms")
				})
			}
		}
	}
}

// offer returns the sorted times that its Puts took.
func offer(b *testing.B, stores []*Store, perSecond, size, count int) []time.Duration {
	_, template := testAnswer(rand.New(rand.NewPCG(1, 1)), size)
	waits, start := make([]time.Duration, count), time.Now()
	b.ResetTimer()
	var puts sync.WaitGroup
	for i := range count {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		puts.Go(func() {
			answer, began := fmt.Append(slices.Clip(template), rand.Uint64()), time.Now()
			if _, _, err := stores[i%len(stores)].Put(b.Context(), began.UnixMilli(), sha256.Sum256(answer), answer); err != nil {
				b.Error(err)
			}
			waits[i] = time.Since(began)
		})
	}
	puts.Wait()
	b.StopTimer()
	slices.Sort(waits)
	return waits
}

// BenchmarkHistory stores a year's answers on three nodes, and times a restart, a read
// of an old answer, and the refilling of an empty disk.
func BenchmarkHistory(b *testing.B) {
	const (
		writers    = 16384
		yearMillis = 365 * 24 * 3600 * 1000
		reads      = 10_000
	)
	c := catalogtest.New(b, 3, 1, 3)
	stores := []*Store{openOnDisk(b, c, 1, DefaultLinger), openOnDisk(b, c, 2, DefaultLinger), openOnDisk(b, c, 3, DefaultLinger)}
	_, template := testAnswer(rand.New(rand.NewPCG(1, 1)), 200)
	count := int64(*historyAnswers)
	stripeOf := make([]uint16, count)
	answerNumber := func(i int64) (Key, []byte) {
		answer := binary.BigEndian.AppendUint64(slices.Clip(template), uint64(i))
		return Key{Millis: i * (yearMillis / count), SHA256: sha256.Sum256(answer), Stripe: stripeOf[i]}, answer
	}
	timed := func(unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	awaitComplete := func(store *Store) {
		for status := store.Status(); status.Version == 0 || int64(status.Answers) < count; status = store.Status() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	timed("fill-s", func() {
		var next atomic.Int64
		var puts sync.WaitGroup
		for writer := range writers {
			puts.Go(func() {
				for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
					key, answer := answerNumber(i)
					stored, _, err := stores[writer%len(stores)].Put(b.Context(), key.Millis, key.SHA256, answer)
					if err != nil {
						b.Error(err)
					}
					stripeOf[i] = stored.Stripe
				}
			})
		}
		puts.Wait()
	})
	awaitComplete(stores[0])
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")

	stores[0].Close()
	timed("open-s", func() { stores[0] = openOnDisk(b, c, 1, DefaultLinger) })
	timed("then-complete-s", func() { awaitComplete(stores[0]) })
	timed("10000-reads-s", func() {
		for range reads {
			key, _ := answerNumber(rand.Int64N(count))
			_, err := stores[0].Get(b.Context(), key)
			must(b, err)
		}
	})
	stores[0].Close()
	must(b, os.RemoveAll(filepath.Join(c.Dir(1), "answers")))
	timed("refill-s", func() { awaitComplete(openOnDisk(b, c, 1, DefaultLinger)) })
}
