package replica_test

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/replicatest"
	"ration/internal/kv"
)

func (c *counters) copyMachine(node replica.NodeID) *vfs.MemFS {
	return c.Disks[node].CrashClone(vfs.CrashCloneCfg{})
}

func (c *counters) restore(node replica.NodeID, machine *vfs.MemFS) {
	c.Kill(node)
	c.Disks[node] = machine
	c.boot(node)
}

// impatient lets a booted machine vote at once, as it does when a peer is away for long.
func impatient(_ *replicatest.Node, config *replica.Config) { config.ConfirmWait = time.Nanosecond }

// The copy of node 3 remembers more of node 2's first disk than the copy of node 2 has.
func TestAStaleWitnessDoesNotDiscardASoundNode(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3), Configure: impatient})
	copies := map[replica.NodeID]*vfs.MemFS{}
	for _, node := range []replica.NodeID{2, 3} {
		c.settle(0, 1, 2, 3)
		copies[node] = c.copyMachine(node)
		c.Kill(1) // so that nodes 2 and 3 talk
		c.add(2, 0, 5, 0)
		c.Start(1)
	}
	for _, node := range []replica.NodeID{2, 3, 1} {
		c.reinstall(node)
	}
	for _, node := range []replica.NodeID{2, 3} {
		c.restore(node, copies[node])
		c.add(1, 0, 1, 0)
		c.settle(0, 1, 2, 3)
	}
	c.verify(2)
}

// Node 1 has had a new disk since, so only its group's members show that the copies are old.
func TestRestoredMachinesDoNotOutvoteANewerOne(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3), Configure: impatient})
	c.settle(0, 1, 2, 3)
	c.Kill(2)
	c.Kill(3)
	second, third := c.copyMachine(2), c.copyMachine(3)
	c.Start(2)
	c.Start(3)
	for _, node := range []replica.NodeID{2, 3, 1} {
		c.reinstall(node)
	}
	c.add(1, 0, 5, 0)
	c.Kill(3)
	c.restore(2, second)
	c.Disks[3] = third
	c.boot(3)
	if number := c.ask(c.Node(2), 0, 1000, nil, 3*time.Second); number != 0 {
		t.Fatalf("two old machines gave out the number %d", number)
	}
}

func TestEntriesLostToARollbackAreKeptUntilTheyAreSalvaged(t *testing.T) {
	t.Parallel()
	const lost = 20
	var offered atomic.Uint64
	var accepting atomic.Bool
	c := startCounters(t, replicatest.Options{
		Nodes: 3, Placement: replicatest.Spread(1, 3, 3),
		Configure: func(node *replicatest.Node, config *replica.Config) {
			impatient(node, config)
			config.Salvage = func(_ context.Context, _ replica.GroupID, store kv.Store) error {
				offered.Store(binary.BigEndian.Uint64(store.Get(countKey)))
				if !accepting.Load() {
					return errors.New("not yet")
				}
				return nil
			}
		},
	})
	c.settle(0, 1, 2, 3)
	old := c.copyMachine(2)
	c.Kill(3)
	c.add(1, 0, lost, 0)
	c.Network.Isolate(1, true)
	replicatest.Eventually(t, "the leader to step down", func() bool { return !c.Node(1).Host.Status()[0].Leading })
	c.Kill(1)
	c.restore(2, old)
	c.Start(3)
	clear(c.numbers) // nobody who is up can know of them
	c.add(2, 0, 3, 0)

	for range 2 {
		c.Start(1)
		replicatest.Eventually(t, "the lost entries to be offered", func() bool { return offered.Load() == lost })
		if groups := c.Node(1).Host.Rollbacks(); !slices.Equal(groups, []replica.GroupID{0}) {
			t.Fatalf("the node reports rollbacks of groups %v", groups)
		}
		c.settle(0, 1, 2, 3)
		c.verify(1)
		c.Kill(1)
		offered.Store(0)
	}
	accepting.Store(true)
	c.Start(1)
	replicatest.Eventually(t, "the state to be discarded", func() bool { return len(c.Node(1).Host.Rollbacks()) == 0 })
	if offered.Load() != lost {
		t.Error("the state was discarded without being salvaged")
	}
}

// doubtWatcher takes a log, and notes that a replica has saved a doubt.
type doubtWatcher struct{ atomic.Bool }

func (w *doubtWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "last entries may be committed") {
		w.Store(true)
	}
	return len(line), nil
}

// Node 2 follows, so its disk does not show the last entry as committed. It exposes the
// leader's rollback, and restarts before it meets the history that lacks that entry.
func TestADoubtedEntryIsKeptAcrossARestart(t *testing.T) {
	t.Parallel()
	const lost = 20
	var offered atomic.Uint64
	var doubts doubtWatcher
	c := startCounters(t, replicatest.Options{
		Nodes: 3, Placement: replicatest.Spread(1, 3, 3),
		Configure: func(node *replicatest.Node, config *replica.Config) {
			impatient(node, config)
			config.Logger = slog.New(slog.NewTextHandler(&doubts, nil))
			config.Salvage = func(_ context.Context, _ replica.GroupID, store kv.Store) error {
				offered.Store(binary.BigEndian.Uint64(store.Get(countKey)))
				return nil
			}
		},
	})
	c.settle(0, 1, 2, 3)
	old := c.copyMachine(1)
	c.Kill(3)
	c.add(1, 0, lost, 0)
	c.Kill(2)
	c.restore(1, old)
	c.Start(3)
	clear(c.numbers) // nobody who is up can know of them
	c.add(1, 0, 3, 0)

	c.Kill(3)
	c.Start(2)
	replicatest.Eventually(t, "node 2 to doubt its last entry", doubts.Load)
	c.Kill(2)
	c.Start(2)
	c.Start(3)
	replicatest.Eventually(t, "every lost entry to be offered", func() bool { return offered.Load() == lost })
	c.settle(0, 1, 2, 3)
	c.verify(1)
}

// The new history is so long that node 1 is sent a snapshot, and no entry to compare with its own.
func TestEntriesLostToARollbackAreKeptThoughTheLogWasTrimmed(t *testing.T) {
	t.Parallel()
	testTrimmedLog(t, func(*counters) {})
}

// Nobody is left to confess, so only the snapshot's terms show the loss.
func TestEntriesLostToARollbackAreKeptThoughTheRestoredDiskWasErasedToo(t *testing.T) {
	t.Parallel()
	testTrimmedLog(t, func(c *counters) {
		c.Kill(2)
		c.Disks[2] = nil
		c.boot(2)
	})
}

func testTrimmedLog(t *testing.T, beforeReturn func(*counters)) {
	const lost = 20
	var offered atomic.Uint64
	c := startCounters(t, replicatest.Options{
		Nodes: 3, Placement: replicatest.Spread(1, 3, 3),
		Configure: func(node *replicatest.Node, config *replica.Config) {
			impatient(node, config)
			config.Salvage = func(_ context.Context, _ replica.GroupID, store kv.Store) error {
				offered.Store(binary.BigEndian.Uint64(store.Get(countKey)))
				return nil
			}
		},
	})
	c.settle(0, 1, 2, 3)
	old := c.copyMachine(2)
	c.Kill(3)
	c.add(1, 0, lost, 0)
	c.Kill(1)
	c.restore(2, old)
	c.Start(3)
	clear(c.numbers) // nobody who is up can know of them
	c.add(2, 0, 500, 100_000)
	replicatest.Eventually(t, "the logs to be trimmed", func() bool {
		return !slices.ContainsFunc([]replica.NodeID{2, 3}, func(node replica.NodeID) bool {
			logFiles, err := c.Disks[node].List(logDir)
			return err != nil || len(logFiles) >= 140
		})
	})
	beforeReturn(c)
	c.Start(1)
	replicatest.Eventually(t, "the lost entries to be offered", func() bool { return offered.Load() == lost })
	c.settle(0, 1, 2, 3)
	c.verify(1)
}

// Node 3 has no replica, and the only first node is gone. Node 2's one greeting comes before node 3 can take it.
func TestANodeGetsTheCharterFromAnyPeer(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 1, Placement: replicatest.Spread(1, 1, 1), Configure: func(node *replicatest.Node, config *replica.Config) {
		config.Nodes = func() []replica.NodeID { return []replica.NodeID{2, 3} }
		if node.ID == 3 {
			replicatest.Eventually(t, "node 3 to be connected", func() bool { return node.Transport.Up(2) })
			time.Sleep(time.Second)
		}
	}})
	c.Start(2)
	replicatest.Eventually(t, "node 2 to have the charter", func() bool { return c.Node(2).Host.Lineage() != 0 })
	c.Kill(1)
	c.Start(3)
	replicatest.Eventually(t, "node 3 to have it", func() bool { return c.Node(3).Host.Lineage() == c.Node(2).Host.Lineage() })
}

func TestASecondFoundingStopsWhenItMeetsTheFirst(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 1, Placement: replicatest.Spread(1, 1, 1)})
	c.add(1, 0, 3, 0)
	c.Start(2)
	c.SetPlacement(replica.Placement{0: {2}})
	c.settle(0, 2)
	first := c.Node(2).Host.Lineage()
	c.Kill(2)
	time.Sleep(time.Second) // lineages are ordered by the second of their founding
	c.restore(1, nil)
	replicatest.Eventually(t, "a second founding", func() bool { return c.Node(1).Host.Lineage() > first })

	c.Start(2)
	c.SetPlacement(replica.Placement{0: {2, 1}})
	replicatest.Eventually(t, "the second founding to stop", func() bool {
		return errors.Is(c.Node(1).Host.Err(), core.ErrSecondFounding)
	})
	c.verify(2)
}
