package blockstore

import (
	"testing"
	"time"

	"ration/internal/cluster/transport"
)

func TestChoiceOfNode(t *testing.T) {
	p := &peers{flying: map[transport.NodeID]int{}, shunned: map[transport.NodeID]time.Time{}}
	lowest := transport.NodeID(1)
	check := func(why string, want transport.NodeID, called ...transport.NodeID) {
		t.Helper()
		if got := p.choose([]transport.NodeID{1, 2, 3, 4}, 3, 1, func(node transport.NodeID) bool { return node >= lowest }, called); got != want {
			t.Errorf("chose %d, want %d, %s", got, want, why)
		}
	}
	check("the favourite", 2)
	check("which is called anyway", 1, 1)
	p.begin(2, 1)
	p.begin(2, 1)
	check("which is less loaded", 3)
	p.shunned[3] = time.Now().Add(time.Hour)
	check("which is not shunned", 1)
	lowest = 3
	check("the last holder", 3)
	lowest = 4
	check("a possible substitute", 4)
	lowest = 5
	check("for none", 0)
}

func TestHedgesAreATenthOfCalls(t *testing.T) {
	p := &peers{flying: map[transport.NodeID]int{}}
	for range 10_000 {
		p.begin(1, 1)
		p.allowHedge()
	}
	if p.hedges < 1000 || p.hedges > 1000+maxHedgeBurst {
		t.Errorf("%d hedges for 10,000 calls", p.hedges)
	}
}
