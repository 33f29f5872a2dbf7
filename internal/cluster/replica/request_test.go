package replica_test

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
	"ration/internal/kv"
)

// listener is a machine that only counts its requests.
type listener struct {
	replica.Machine
	heard *atomic.Int64
}

func (l listener) Receive(replica.NodeID, []byte) { l.heard.Add(1) }

// Such a request could be a job, which would be charged long after its client had given up.
func TestARequestThatMeetsTheEndOfATermIsNotKeptForALaterOne(t *testing.T) {
	t.Parallel()
	var heard atomic.Int64
	build := func(node *replicatest.Node) replica.MachineFactory {
		return func(group replica.GroupID, store kv.Store) replica.Machine {
			if node.ID != 1 {
				return listener{newCounters(node)(group, store), new(atomic.Int64)}
			}
			return listener{newCounters(node)(group, store), &heard}
		}
	}
	c := &counters{t: t, Cluster: replicatest.New(t, replicatest.Options{Nodes: 2, Placement: replica.Placement{0: {1, 2}}, Build: build})}
	prefer := func(nodes ...replica.NodeID) {
		c.SetPlacement(replica.Placement{0: nodes})
		c.settle(0, nodes...)
	}
	prefer(1, 2)
	for range 3 {
		sending, stop := context.WithCancel(t.Context())
		var sender sync.WaitGroup
		host := c.Node(1).Host
		sender.Go(func() {
			for ; sending.Err() == nil; runtime.Gosched() {
				host.Send(0, []byte("job"))
			}
		})
		prefer(2, 1)
		stop()
		sender.Wait()
		heard.Store(0)
		if prefer(1, 2); heard.Load() > 0 {
			t.Fatalf("node 1 kept %d requests while another led", heard.Load())
		}
	}
}
