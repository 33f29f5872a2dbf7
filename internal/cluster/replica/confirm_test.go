package replica_test

import (
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
)

// startWaiting starts one group on all the nodes. An unconfirmed replica waits for *wait, as of its node's start.
func startWaiting(t *testing.T, nodes int, wait *time.Duration) *counters {
	return startCounters(t, replicatest.Options{
		Nodes: nodes, Placement: replicatest.Spread(1, nodes, nodes),
		Configure: func(_ *replicatest.Node, config *replica.Config) { config.ConfirmWait = *wait },
	})
}

func (c *counters) boot(nodes ...replica.NodeID) {
	for _, node := range nodes {
		delete(c.Memories, node)
		c.Start(node)
	}
}

func (c *counters) awaitConfirmed(nodes ...replica.NodeID) {
	for _, node := range nodes {
		replicatest.Eventually(c.t, "a replica to be confirmed", func() bool {
			statuses := c.Node(node).Host.Status()
			return len(statuses) == 1 && !statuses[0].Unconfirmed
		})
	}
}

func (c *counters) wantNoService(via replica.NodeID) {
	c.t.Helper()
	c.lastKey++
	if number := c.ask(c.Node(via), 0, c.lastKey, nil, 3*time.Second); number != 0 {
		c.t.Fatalf("the group gave out the number %d, after %d", number, len(c.numbers[0]))
	}
}

func TestARestoredMachineWaitsForThePeerThatKnowsBetter(t *testing.T) {
	for _, booted := range []bool{true, false} {
		t.Run(map[bool]string{true: "booted", false: "only its disks"}[booted], func(t *testing.T) {
			t.Parallel()
			c := startWaiting(t, 3, new(time.Hour))
			c.settle(0, 1, 2, 3)
			c.Kill(3)
			old := c.copyMachine(2)
			c.add(1, 0, 5, 0)
			c.Kill(1)
			c.Kill(2)
			if c.Disks[2] = old; booted {
				delete(c.Memories, 2)
			}
			c.Start(3)
			for range 2 { // a restart proves nothing about the boot before it
				c.Start(2)
				c.wantNoService(2)
				c.Kill(2)
			}
			c.Start(2)
			c.Start(1)
			c.add(3, 0, 1, 0)
			c.settle(0, 1, 2, 3)
		})
	}
}

// Node 1 has the entries and its marks on disks that are not mounted yet.
func TestANodeWithoutItsDiskVouchesForNobody(t *testing.T) {
	t.Parallel()
	c := startWaiting(t, 3, new(time.Hour))
	c.settle(0, 1, 2, 3)
	c.Kill(3)
	old := c.copyMachine(2)
	c.add(1, 0, 5, 0)
	c.Kill(1)
	c.Kill(2)
	late := c.Disks[1]
	c.Disks[1], c.Disks[2] = nil, old
	c.boot(2)
	c.Start(1)
	c.Start(3)
	c.wantNoService(3)
	c.Kill(1)
	c.Disks[1] = late
	c.Start(1)
	c.add(3, 0, 1, 0)
}

func TestTwoRestoredMachinesOfFiveDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	c := startWaiting(t, 5, new(time.Hour))
	c.settle(0, 1, 2, 3, 4, 5)
	c.Kill(4)
	c.Kill(5)
	second, third := c.copyMachine(2), c.copyMachine(3)
	c.add(1, 0, 5, 0)
	for _, node := range []replica.NodeID{1, 2, 3} {
		c.Kill(node)
	}
	c.Disks[2], c.Disks[3] = second, third
	c.boot(2, 3)
	c.Start(4)
	c.Start(5)
	c.wantNoService(4)
	c.Start(1)
	c.add(4, 0, 1, 0)
}

func TestAReinstalledMachineIsReplacedAfterTheWait(t *testing.T) {
	t.Parallel()
	c := startWaiting(t, 3, new(time.Second))
	c.settle(0, 1, 2, 3)
	for _, node := range []replica.NodeID{1, 2, 3} {
		c.Kill(node)
	}
	c.Disks[1] = nil
	c.boot(1, 2, 3)
	c.add(2, 0, 1, 0)
	c.awaitConfirmed(2, 3)
}

// Node 5 has the entry, but dies before it has saved node 2's mark. Nodes 2 to 4 are a majority without it.
func TestARestoredMachineVotesForNoLogThatLacksWhatAPeerHas(t *testing.T) {
	t.Parallel()
	c := startWaiting(t, 5, new(time.Hour))
	c.settle(0, 1, 2, 3, 4, 5)
	c.Kill(3)
	c.Kill(4)
	old := c.copyMachine(2)
	c.add(1, 0, 1, 0)
	for _, node := range []replica.NodeID{5, 2, 1} {
		c.Kill(node)
	}
	c.Disks[2] = old
	c.boot(2)
	for _, node := range []replica.NodeID{3, 4, 5} {
		c.Start(node)
	}
	c.add(3, 0, 1, 0)
}

func TestMachinesThatBootTogetherDoNotWait(t *testing.T) {
	t.Parallel()
	for nodes, booting := range map[int][]replica.NodeID{1: {1}, 3: {1, 2, 3}, 5: {1, 2, 3, 4, 5}} {
		c := startWaiting(t, nodes, new(time.Hour))
		c.add(1, 0, 5, 0)
		for node := range replica.NodeID(nodes) {
			c.Kill(node + 1)
		}
		c.boot(booting...)
		c.add(booting[0], 0, 1, 0)
		c.awaitConfirmed(booting...)
	}
}

func TestARestartWithoutABootDoesNotWait(t *testing.T) {
	t.Parallel()
	c := startWaiting(t, 3, new(time.Hour))
	c.settle(0, 1, 2, 3)
	c.Kill(2)
	c.boot(2)
	c.awaitConfirmed(2)
	c.Kill(1)
	for range 2 {
		c.Kill(2)
		c.Start(2)
		c.add(2, 0, 1, 0)
	}
}

func TestABootedMachineVotesUnconfirmedAfterItsWait(t *testing.T) {
	t.Parallel()
	wait := time.Second
	c := startWaiting(t, 3, &wait)
	c.settle(0, 1, 2, 3)
	c.Kill(1)
	c.Kill(2)
	c.boot(2)
	c.add(2, 0, 1, 0)
	c.Kill(2)
	wait = time.Hour // it has waited once for this boot
	c.Start(2)
	c.add(2, 0, 1, 0)
	if status := c.Node(2).Host.Status()[0]; !status.Unconfirmed || status.Abstaining {
		t.Errorf("its status is %+v", status)
	}
	c.Start(1)
	c.awaitConfirmed(2)
}

// Node 2 knows the group as nodes 1 to 3, and node 1 has left it for good.
func TestABootedMachineDoesNotWaitForAFormerMember(t *testing.T) {
	t.Parallel()
	c := startWaiting(t, 3, new(time.Hour))
	c.settle(0, 1, 2, 3)
	c.Kill(2)
	c.Start(4)
	c.SetPlacement(replica.Placement{0: {3, 2, 4}})
	replicatest.Eventually(t, "node 1 to leave", func() bool { return len(c.Node(1).Host.Status()) == 0 })
	c.Kill(1)
	c.boot(2)
	c.awaitConfirmed(2)
}
