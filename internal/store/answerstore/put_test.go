package answerstore

import (
	"math/rand/v2"
	"testing"

	"ration/internal/cluster/transport"
)

func TestANodeThatReachesOneOtherStoresThroughIt(t *testing.T) {
	c := newCluster(t, 5, 5)
	for _, node := range []transport.NodeID{3, 4, 5} {
		c.everCut.Store(node, true)
		c.Network.Cut(1, node)
		c.eventually("the cut is noticed", func() bool {
			c.Transport(1).Expect(node)
			return !c.Transport(1).Up(node)
		})
	}
	key, answer := testAnswer(rand.New(rand.NewPCG(1, 1)), 100)
	stored, _, err := c.putOne(1, key, answer)
	must(t, err)
	if !c.has(3, stored) && !c.has(4, stored) && !c.has(5, stored) {
		t.Error("the answer counts as stored on two nodes of five")
	}
}
