package replica_test

import (
	"testing"
	"time"

	"ration/internal/cluster/replica/replicatest"
	"ration/internal/cluster/transport"
)

// The leader stays busy throughout, so one follower is a reserve.
func TestAReserveKeepsUpWithOrWithoutALinkToTheOtherFollower(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 3, Placement: replicatest.Spread(1, 3, 3)})
	c.settle(0, 1, 2, 3)
	keepsUp := func(what string) {
		const entries = 200 // which take several rounds of copies
		target := c.Leader(0).Applied + entries
		for deadline := time.Now().Add(time.Minute); min(c.Node(2).Host.Status()[0].Applied, c.Node(3).Host.Status()[0].Applied) < target; {
			if time.Now().After(deadline) {
				t.Fatalf("a follower has fallen behind %s", what)
			}
			c.add(1, 0, 1, 0)
			time.Sleep(4 * time.Millisecond)
		}
	}
	keepsUp("with every link")
	c.Network.Node(2).Exclude([]transport.NodeID{3})
	keepsUp("without the link")
	c.verify(1)
}

// The entries are large enough for a chain, with or without links between the followers.
func TestAChainOfFollowersCommitsEverything(t *testing.T) {
	t.Parallel()
	c := startCounters(t, replicatest.Options{Nodes: 5, Placement: replicatest.Spread(1, 5, 5)})
	c.settle(0, 1, 2, 3, 4, 5)
	const entries, paddingBytes = 150, 30 << 10
	add := func() {
		for range entries {
			c.add(1, 0, 1, paddingBytes)
			time.Sleep(4 * time.Millisecond)
		}
	}
	add()
	for follower := transport.NodeID(2); follower <= 5; follower++ {
		c.Network.Node(follower).Exclude([]transport.NodeID{2, 3, 4, 5})
	}
	add()
	c.settle(0, 1, 2, 3, 4, 5)
	c.verify(1)
}
