package core

import "testing"

func TestAFollowerOnASlowNodeGivesWayToAReserveThoughItIsAhead(t *testing.T) {
	const served, reserve = 1<<32 | 1, 2<<32 | 2
	x := reserves{held: []heldAppend{{to: reserve}}}
	for slow, keepsItsPlace := range map[NodeID]bool{0: true, nodeOf(served): false} {
		network := &recorder{slow: slow}
		if kept := x.standing(served, 100, network) > x.standing(reserve, 90, network); kept != keepsItsPlace {
			t.Errorf("with node %d slow, the follower keeps its place: %t", slow, kept)
		}
	}
}
