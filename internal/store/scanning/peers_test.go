package scanning

import (
	"testing"
	"time"

	"ration/internal/cluster/transport"
)

func TestChoiceOfNode(t *testing.T) {
	p := &Peers{loads: map[transport.NodeID]peerLoad{}}
	var lowest, spared, called transport.NodeID
	check := func(why string, want transport.NodeID, wantWilling bool) {
		t.Helper()
		got, willing := p.Choose([]transport.NodeID{1, 2, 3, 4}, Choice{
			Holders: 3, Favourite: 1,
			Usable: func(node transport.NodeID) bool { return node >= lowest },
			Spared: func(node transport.NodeID) bool { return node == spared },
			Called: func(node transport.NodeID) bool { return node == called },
		})
		if got != want || willing != wantWilling {
			t.Errorf("chose %d (willing: %t), want %d, %s", got, willing, want, why)
		}
	}
	check("the favourite", 2, true)
	called = 3
	check("which is called anyway", 3, true)
	called = 0
	p.Begin(2)
	check("which has no call under way", 3, true)
	p.End(2, 0)
	check("the favourite again", 2, true)
	p.loads[2] = peerLoad{wait: time.Minute, at: time.Now().Add(-time.Minute)}
	check("whose long wait is forgotten", 2, true)
	p.loads[2] = peerLoad{wait: time.Minute, at: time.Now()}
	check("which has room", 3, true)
	spared = 3
	check("which is not spared", 1, true)
	lowest = 3
	check("the last holder", 3, false)
	lowest = 4
	check("a possible substitute", 4, false)
	lowest = 5
	check("for none", 0, false)
}

func TestTheOtherHoldersShareTheCallsOfASparedOne(t *testing.T) {
	calls := map[transport.NodeID]int{}
	for caller := range 200 {
		node, _ := new(Peers).Choose([]transport.NodeID{1, 2, 3, 4, 5}, Choice{
			Holders: 5, Favourite: caller,
			Usable: func(transport.NodeID) bool { return true },
			Spared: func(node transport.NodeID) bool { return node == 1 },
			Called: func(transport.NodeID) bool { return false },
		})
		calls[node]++
	}
	for node, count := range calls {
		if count != 50 {
			t.Errorf("node %d got %d of 200 calls", node, count)
		}
	}
}
