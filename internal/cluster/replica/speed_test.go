package replica_test

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
	"ration/internal/cluster/transport/transporttest"
)

// onRealDisks uses the production settings.
func onRealDisks(b *testing.B, nodes int, placement replica.Placement) *counters {
	root := b.TempDir()
	return startCounters(b, replicatest.Options{Nodes: nodes, Placement: placement, Configure: func(node *replicatest.Node, config *replica.Config) {
		own := filepath.Join(root, fmt.Sprint(node.ID))
		config.FS, config.LogFileBytes, config.Dir, config.MarkFile = nil, 0, filepath.Join(own, "data"), filepath.Join(own, "mark")
	}})
}

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for name, at := range map[string]int{"p50-ms": len(waits) / 2, "p99-ms": len(waits) * 99 / 100, "max-ms": len(waits) - 1} {
		b.ReportMetric(waits[at].Seconds()*1e3, name)
	}
}

func commit(b *testing.B, c *counters, nodes, groups, clientCount int) {
	noise := make([]byte, 16<<20)
	rand.Read(noise)
	waits := make([]time.Duration, b.N)
	var next atomic.Int64
	var clients sync.WaitGroup
	b.ResetTimer()
	for client := range clientCount {
		node := c.Node(replica.NodeID(1 + client%nodes))
		clients.Go(func() {
			for i := int(next.Add(1)) - 1; i < b.N; i = int(next.Add(1)) - 1 {
				began := time.Now()
				if c.ask(node, replica.GroupID(i%groups), mathrand.Uint64(), noise[mathrand.N(len(noise)-1000):][:1000], time.Minute) == 0 {
					b.Error("no answer")
				}
				waits[i] = time.Since(began)
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
	const foundingElections = 1
	var elections uint64
	for group := range replica.GroupID(groups) {
		elections += c.Leader(group).Elections - foundingElections
	}
	b.ReportMetric(float64(elections), "elections")
	reportWaits(b, waits)
}

// BenchmarkCommit stores 1 KB under a new key, on three replicas.
func BenchmarkCommit(b *testing.B) {
	for _, shape := range []struct{ groups, clients int }{{1, 1}, {1, 1000}, {40, 1000}} {
		b.Run(fmt.Sprintf("groups=%d/clients=%d", shape.groups, shape.clients), func(b *testing.B) {
			c := onRealDisks(b, 3, replicatest.Spread(shape.groups, 3, 3))
			commit(b, c, 3, shape.groups, shape.clients)
		})
	}
}

// BenchmarkFailover is the wait, on a node outside the group, from the loss of the
// leader of five replicas to the next commit.
func BenchmarkFailover(b *testing.B) {
	for name, cut := range map[string]func(*transporttest.Network, replica.NodeID, bool){
		"reset": (*transporttest.Network).Isolate, "silent": (*transporttest.Network).Silence,
	} {
		b.Run(name, func(b *testing.B) {
			c := onRealDisks(b, 6, replicatest.Spread(1, 5, 5))
			var waits []time.Duration
			for b.Loop() {
				c.settle(0, 1, 2, 3, 4, 5)
				c.add(6, 0, 1, 0)
				began := time.Now()
				cut(c.Network, 1, true)
				c.add(6, 0, 1, 0)
				waits = append(waits, time.Since(began))
				cut(c.Network, 1, false)
			}
			reportWaits(b, waits)
		})
	}
}

// BenchmarkRestart is the time from stopping a node that has stored b.N keys of
// 1 KB, without a last savepoint, to its next commit.
func BenchmarkRestart(b *testing.B) {
	c := onRealDisks(b, 1, replicatest.Spread(1, 1, 1))
	commit(b, c, 1, 1, 1000)
	began := time.Now()
	c.Kill(1)
	if c.ask(c.Start(1), 0, 0, nil, time.Minute) != uint64(b.N+1) {
		b.Error("the count was lost")
	}
	b.ReportMetric(time.Since(began).Seconds(), "restart-s")
}
