package replica_test

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/replica/replicatest"
)

const (
	logDir   = replicatest.DataDir + "/current/log"
	stateDir = replicatest.DataDir + "/current/state"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func flipBit(t *testing.T, disk *vfs.MemFS, folder, suffix string) {
	flipBits(t, disk, folder, suffix, 1)
}

// flipBits damages the middle of what has been written to the last file in a
// folder that has the suffix.
func flipBits(t *testing.T, disk *vfs.MemFS, folder, suffix string, mask byte) {
	names, err := disk.List(folder)
	must(t, err)
	name := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }))
	file, err := disk.OpenReadWrite(folder+"/"+name, vfs.WriteCategoryUnspecified)
	must(t, err)
	data, err := io.ReadAll(file)
	must(t, err)
	middle := len(strings.TrimRight(string(data), "\x00")) / 2
	_, err = file.WriteAt([]byte{data[middle] ^ mask}, int64(middle))
	must(t, errors.Join(err, file.Close()))
}

// Node 2 and the leader commit without node 3. Then node 2 loses those writes, and
// comes back to node 3 alone: together they must not form a majority.
func TestNodeThatLostWritesDoesNotVote(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(t *testing.T, disk, old *vfs.MemFS) *vfs.MemFS{
		"emptied data folder": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			must(t, disk.RemoveAll(replicatest.DataDir))
			return disk
		},
		"new machine": func(*testing.T, *vfs.MemFS, *vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"old data folder": func(t *testing.T, disk, old *vfs.MemFS) *vfs.MemFS {
			must(t, vfs.CopyAcrossFS(disk, replicatest.MarkFile, old, replicatest.MarkFile))
			return old
		},
		"flipped bits in the log": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			flipBits(t, disk, logDir, ".log", 3)
			return disk
		},
		"deleted log": func(t *testing.T, disk, _ *vfs.MemFS) *vfs.MemFS {
			must(t, disk.RemoveAll(logDir))
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
			c.add(1, 0, 5, 0)
			c.settle(0, 1, 2, 3)
			old := c.Disks[2].CrashClone(vfs.CrashCloneCfg{})
			c.Kill(3)
			c.add(1, 0, 20, 0)
			c.Kill(1)
			c.Kill(2)
			c.Disks[2] = harm(t, c.Disks[2], old)
			c.Start(2)
			c.Start(3)
			if number := c.ask(c.Node(3), 0, 1000, nil, 3*time.Second); number != 0 {
				t.Fatalf("gave out the number %d without the only node that has every write", number)
			}
			c.Start(1)
			c.settle(0, 1, 2, 3)
			c.Kill(1)
			c.add(2, 0, 1, 0)
			c.verify(2)
		})
	}
}

// A replica still has every write in its log, so it may vote, but only with all of them. A first
// one rebuilds its state from that log, and a later one starts from the older state of node 3.
func TestReplicaWithoutItsStateForgetsNothing(t *testing.T) {
	t.Parallel()
	for name, isFirst := range map[string]bool{"first": true, "later": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
			if !isFirst {
				c.reinstall(2)
			}
			c.add(1, 0, 5, 0)
			c.settle(0, 1, 2, 3)
			c.Kill(3)
			c.add(1, 0, 20, 0)
			c.Kill(1)
			c.Kill(2)
			must(t, c.Disks[2].RemoveAll(stateDir))
			c.Start(2)
			c.Start(3)
			c.add(3, 0, 1, 0)
			c.verify(3)
		})
	}
}

// Node 1's state is damaged when node 3 loses its disk. Node 2 has less than node 1, or more.
func TestOneBadBitAndOneLostDiskFreezeNothing(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]replica.NodeID{"the sound node is behind": 2, "the damaged node is behind": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
			c.reinstall(1) // so that its log lacks the start
			c.add(3, 0, 300, 100)
			c.settle(0, 1, 2, 3)
			c.Stop(behind)
			c.add(3, 0, 20, 0)
			c.Kill(3)
			c.Stop(3 - behind)
			c.Disks[3] = nil
			flipBit(t, c.Disks[1], stateDir, ".sst")
			for node := range replica.NodeID(3) {
				c.Start(node + 1)
			}
			replicatest.Eventually(t, "the damage to be found", func() bool {
				_, err := c.Disks[1].Stat(replicatest.DataDir + "/set-aside")
				return err == nil
			})
			c.add(3, 0, 1, 0)
			c.settle(0, 1, 2, 3)
			c.verify(1)
			c.Kill(1) // what it fetched is durable
			c.Kill(2)
			c.Start(1)
			c.add(3, 0, 1, 0)
			c.verify(3)
		})
	}
}

// Only node 1 has the last writes once node 3 has lost its disk.
func TestAFlippedBitInTheLogOrTheMarkCostsNoVote(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c *counters, t *testing.T){
		"in the mark": func(c *counters, t *testing.T) {
			c.Kill(1)
			mark, err := c.Disks[1].OpenReadWrite(replicatest.MarkFile, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = mark.WriteAt([]byte{1}, raftlog.MarkBytes-1) // the sequence number's highest byte
			must(t, errors.Join(err, mark.Close()))
			c.Start(1)
		},
		"in the log": func(c *counters, t *testing.T) {
			c.Kill(1)
			flipBit(t, c.Disks[1], logDir, ".log")
			c.Start(1)
		},
		"in the log of a node that runs": func(c *counters, t *testing.T) { flipBit(t, c.Disks[1], logDir, ".log") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
			c.settle(0, 1, 2, 3)
			c.Kill(2)
			c.add(1, 0, 20, 5000)
			c.Kill(3)
			c.Disks[3] = nil
			harm(c, t)
			c.Start(2)
			c.Start(3)
			c.add(3, 0, 1, 0)
			c.verify(3)
		})
	}
}

func TestPeersExposeAMachineThatWasRolledBack(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.settle(0, 1, 2, 3)
	old := c.Disks[2].CrashClone(vfs.CrashCloneCfg{})
	c.Kill(3)
	c.add(1, 0, 20, 0)
	c.Kill(2)
	c.Kill(1)
	c.Start(1)
	c.Disks[2] = old
	c.Start(2)
	replicatest.Eventually(t, "the old data to be set aside", func() bool {
		_, err := old.Stat(replicatest.DataDir + "/set-aside")
		return err == nil
	})
	c.Start(3)
	c.settle(0, 1, 2, 3)
	c.verify(2)
}

func TestEmptyDisksNeverFound(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.add(1, 0, 1, 0)
	for node := range replica.NodeID(3) {
		c.Kill(node + 1)
		must(t, c.Disks[node+1].RemoveAll(replicatest.DataDir))
	}
	c.Disks[1], c.Disks[2] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	for node := range replica.NodeID(3) {
		c.Start(node + 1)
	}
	if number := c.ask(c.Node(1), 0, 1000, nil, 2*time.Second); number != 0 {
		t.Fatalf("the group was founded again, and gave out the number %d", number)
	}
}

func TestDamagedStateIsRebuilt(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.add(1, 0, 300, 100)
	c.settle(0, 1, 2, 3)
	c.Stop(1)
	flipBit(t, c.Disks[1], stateDir, ".sst")
	c.Start(1)
	c.verify(1)
	c.settle(0, 1, 2, 3)
	c.verify(1)
	if _, err := c.Disks[1].Stat(replicatest.DataDir + "/set-aside"); err != nil {
		t.Errorf("the damaged data was not set aside: %v", err)
	}
}

func TestFullDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	c := startCounters(t, replicatest.Options{
		Nodes: 3, Placement: replicatest.Spread(1, 3, 3),
		Configure: func(node *replicatest.Node, config *replica.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if node.ID == 2 && full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
					return syscall.ENOSPC
				}
				return nil
			}))
		},
	})
	c.settle(0, 1, 2, 3)
	full.Store(true)
	c.add(2, 0, 5, 0) // it still routes
	replicatest.Eventually(t, "the replicas to stop", func() bool { return errors.Is(c.Node(2).Host.Err(), syscall.ENOSPC) })
	c.Kill(3)
	if number := c.ask(c.Node(1), 0, 1000, nil, 3*time.Second); number != 0 {
		t.Fatalf("gave out the number %d with one working disk", number)
	}
	full.Store(false)
	c.verify(2)
	if _, err := c.Disks[2].Stat(replicatest.DataDir + "/set-aside"); err == nil {
		t.Error("the data was set aside, though nothing was lost")
	}
}

// Nodes 1 and 2 start before their disks are mounted. Group 0 has no majority meanwhile,
// and each of the others gives its seat to the empty disk.
func TestDisksThatComeBackWholeAreKept(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 5, Placement: replica.Placement{0: {3, 1, 2}, 1: {4, 5, 1}, 2: {5, 4, 2}}})
	settleOthers := func() {
		c.settle(1, 4, 5, 1)
		c.settle(2, 5, 4, 2)
	}
	for group := range replica.GroupID(3) {
		c.add(3, group, 3, 0)
	}
	c.settle(0, 3, 1, 2)
	settleOthers()
	late := map[replica.NodeID]*vfs.MemFS{}
	for _, node := range []replica.NodeID{1, 2} {
		c.Kill(node)
		late[node], c.Disks[node] = c.Disks[node], vfs.NewCrashableMem()
		must(t, c.Disks[node].MkdirAll("/config", 0o700))
		must(t, vfs.CopyAcrossFS(late[node], replicatest.MarkFile, c.Disks[node], replicatest.MarkFile))
	}
	c.Start(1)
	c.Start(2)
	settleOthers()
	c.Stop(1)
	c.Stop(2)
	for node, disk := range late {
		must(t, vfs.CopyAcrossFS(c.Disks[node], replicatest.MarkFile, disk, replicatest.MarkFile))
		c.Disks[node] = disk
		c.Start(node)
	}
	settleOthers()
	for node, disk := range late {
		if _, err := disk.Stat(replicatest.DataDir + "/set-aside"); err == nil {
			t.Fatalf("node %d gave up a disk that lost nothing", node)
		}
	}
	c.verify(3)
	c.add(1, 0, 1, 0)
}

// Node 1's state is lost when node 3 loses its disk. In each case its one sound peer is harder to use.
func TestALostStateIsFetchedFromAnyPeerThatHasOne(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *counters){
		"the peer has yet to apply its log": func(c *counters) {
			c.Kill(1)
			c.Kill(2)
			must(c.t, c.Disks[2].RemoveAll(stateDir)) // as if none had been flushed before a power cut
		},
		"the peer is no longer wanted": func(c *counters) {
			c.Kill(1)
			c.Stop(2)
			c.SetPlacement(replica.Placement{0: {1, 3}})
		},
		"the log ends in entries that never committed": func(c *counters) {
			c.Network.Isolate(1, true)
			for key := range uint64(10) { // while it still leads, each in an entry of its own
				c.Node(1).Host.Send(0, binary.BigEndian.AppendUint64([]byte{0, 0, 0, 1}, 1000+key))
				time.Sleep(20 * time.Millisecond)
			}
			c.Kill(1)
			c.add(2, 0, 1, 0)
			c.Stop(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
			c.add(1, 0, 20, 0)
			c.reinstall(1)
			c.add(1, 0, 5, 0)
			c.settle(0, 1, 2, 3)
			prepare(c)
			c.Kill(3)
			c.Disks[3] = nil
			must(t, c.Disks[1].RemoveAll(stateDir))
			for _, node := range []replica.NodeID{2, 1, 3} {
				c.Start(node)
			}
			c.add(3, 0, 1, 0)
			c.verify(3)
		})
	}
}

func TestAStateThatNobodyHasCostsNoOtherGroupItsVote(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replica.Placement{0: {1, 2, 3}, 1: {2}}})
	c.reinstall(1)
	c.SetPlacement(replica.Placement{0: {1, 2, 3}, 1: {1}})
	c.settle(1, 1)
	replicatest.Eventually(t, "node 2 to drop group 1", func() bool { return len(c.Node(2).Host.Status()) == 1 })
	c.add(1, 0, 5, 0)
	c.Kill(1)
	c.Kill(3)
	c.Disks[3] = nil
	must(t, c.Disks[1].RemoveAll(stateDir))
	c.Start(1)
	c.Start(3)
	c.add(3, 0, 1, 0)
	c.verify(3)
}

// A wrong mark refuses the node's data, and then the empty folder that took its place.
func TestWhatIsSetAsideDisplacesNothing(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.add(1, 0, 5, 0)
	c.settle(0, 1, 2, 3)
	c.Kill(1)
	c.Kill(3)
	var logs []string
	firstLogFile := func(folder string) string {
		names, err := c.Disks[2].List(folder + "/log")
		must(t, err)
		file, err := c.Disks[2].Open(folder + "/log/" + slices.Min(names))
		must(t, err)
		data, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		return string(data)
	}
	for range 3 {
		c.Kill(2)
		logs = append(logs, firstLogFile(replicatest.DataDir+"/current"))
		marks, err := c.Disks[2].OpenReadWrite(replicatest.MarkFile, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = marks.WriteAt(append(raftlog.Mark{Disk: 1, Boot: 1, Sequence: 1}.Append(nil), make([]byte, 512)...), 0)
		must(t, errors.Join(err, marks.Sync(), marks.Close()))
		c.Start(2)
	}
	for i, name := range []string{"set-aside.1", "set-aside.2", "set-aside"} {
		if firstLogFile(replicatest.DataDir+"/"+name) != logs[i] {
			t.Errorf("%s does not hold log %d", name, i+1)
		}
	}
}

// An operator may destroy the old node as soon as the status leaves it out.
func TestAMoveShowsOnlyOnceItWouldOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{
		Nodes: 1, Placement: replicatest.Spread(1, 1, 1),
		Configure: func(node *replicatest.Node, config *replica.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if node.ID == 2 && strings.HasPrefix(op.Path, logDir) && op.Kind == errorfs.OpFileSyncData {
					time.Sleep(200 * time.Millisecond)
				}
				return nil
			}))
		},
	})
	c.add(1, 0, 3, 0)
	c.Start(2)
	c.SetPlacement(replica.Placement{0: {2}})
	c.settle(0, 2)
	c.Kill(2)
	c.Kill(1)
	c.Start(2)
	c.verify(2)
}
