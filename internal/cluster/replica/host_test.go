package replica_test

import (
	"slices"
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
)

func TestEveryNodeReachesEveryGroup(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 5, Placement: replicatest.Spread(8, 5, 3)})
	for group := range replica.GroupID(8) {
		for node := range replica.NodeID(5) {
			c.add(node+1, group, 2, 0)
		}
	}
}

func TestOneNodeIsACluster(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 1, Placement: replicatest.Spread(1, 1, 1)})
	c.add(1, 0, 5, 0)
	c.Kill(1)
	c.Start(1)
	c.add(1, 0, 5, 0)
	c.verify(1)
}

func TestPowerCutOnEveryNodeLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(2, 3, 3)})
	for range 3 {
		c.add(1, 0, 150, 10_000)
		c.add(2, 1, 5, 0)
		for node := range replica.NodeID(3) {
			c.Kill(node + 1)
		}
		for node := range replica.NodeID(3) {
			c.Start(node + 1)
		}
	}
	c.verify(3)
}

func TestKilledLeaderIsReplacedAndLaterPreferredAgain(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 4, Placement: replica.Placement{0: {1, 2, 3}}})
	c.add(4, 0, 5, 0)
	c.Kill(1)
	c.add(4, 0, 5, 0)
	c.Start(1)
	c.settle(0, 1, 2, 3)
	c.verify(4)
}

func TestTheLeadReturnsToARestartedNodeOnlyOnceThatIsWarm(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replica.Placement{0: {1, 2, 3}}})
	c.settle(0, 1, 2, 3)
	c.Kill(1)
	c.add(2, 0, 5, 0)
	c.Start(1).Transport.SetWarming(true)
	time.Sleep(15 * time.Second) // a leader stays for 10 s after a member has returned
	if leader := c.Leader(0).Leader; leader == 1 {
		t.Error("the node leads while it is warming")
	}
	c.Node(1).Transport.SetWarming(false)
	c.settle(0, 1, 2, 3)
}

func TestThirdOfFiveRestartsAndTheGroupResumes(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 5, Placement: replicatest.Spread(1, 5, 5)})
	c.settle(0, 1, 2, 3, 4, 5)
	c.Kill(1)
	c.Kill(2)
	c.add(5, 0, 5, 0)
	c.Kill(3)
	replicatest.Eventually(t, "the group to be unreachable", func() bool { return !c.Node(5).Host.Reachable(0) })
	c.Start(3)
	c.add(5, 0, 5, 0)
	if !c.Node(5).Host.Reachable(0) {
		t.Error("the group answers, but counts as unreachable")
	}
	c.verify(3)
}

func TestMinorityCommitsNothing(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.settle(0, 1, 2, 3)
	c.Network.Isolate(1, true)
	if number := c.ask(c.Node(1), 0, 1000, nil, time.Second); number != 0 {
		t.Fatalf("a leader that is cut off gave out the number %d", number)
	}
	replicatest.Eventually(t, "the group to be unreachable", func() bool { return !c.Node(1).Host.Reachable(0) })
	c.add(2, 0, 5, 0)
	c.Network.Isolate(1, false)
	c.verify(1)
}

func TestCloseHandsOver(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.settle(0, 1, 2, 3)
	c.add(3, 0, 5, 0)
	c.Stop(1)
	c.add(3, 0, 5, 0)
	c.Start(1)
	c.settle(0, 1, 2, 3)
	c.verify(1)
}

func TestGroupMovesToOtherNodes(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 6, Placement: replica.Placement{0: {1, 2, 3}}})
	c.add(1, 0, 20, 0)
	c.SetPlacement(replica.Placement{0: {5, 4, 6}})
	c.add(1, 0, 20, 0)
	c.settle(0, 5, 4, 6)
	replicatest.Eventually(t, "the old replicas to be deleted", func() bool {
		return !slices.ContainsFunc([]replica.NodeID{1, 2, 3}, func(node replica.NodeID) bool { return len(c.Node(node).Host.Status()) > 0 })
	})
	c.verify(2)
}
