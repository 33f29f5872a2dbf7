package core

import "testing"

func TestALeaderWhoseGoroutineHangsSendsItsClientsOn(t *testing.T) {
	for _, isSucceeded := range []bool{false, true} {
		router, sent := newTestRouter()
		g := new(group)
		n := &Node{Config: Config{Router: router}, order: []*group{g}}
		router.lead(0, 2, func(NodeID, []byte) {})
		router.Receive(5, message{verb: verbAskLeader}.encode(0))
		sent.expect(t, "found", "leading 5")
		g.ticked.Store(true)
		for range stalledTicks {
			n.watchGroups()
		}
		sent.expect(t, "not leading 5", "ask 1", "ask 2")
		want := NodeID(9)
		if isSucceeded {
			want = 1
			router.Receive(1, message{verb: verbLeading, number: 3}.encode(0))
		}
		g.ticked.Store(false)
		if n.watchGroups(); router.Leader(0) != want {
			t.Errorf("once it runs again the leader is %d, want %d", router.Leader(0), want)
		}
	}
}

func TestANodeSaysForHowLongOneOfItsReplicasHangs(t *testing.T) {
	router, _ := newTestRouter()
	g := new(group)
	n := &Node{Config: Config{Router: router}, order: []*group{g, {id: 1}}}
	g.ticked.Store(true)
	for tick := 1; tick <= hungTicks+1; tick++ {
		if n.watchGroups(); n.Hangs() != (tick >= hungTicks) {
			t.Fatalf("at tick %d it hangs: %v", tick, n.Hangs())
		}
	}
	g.ticked.Store(false)
	if n.watchGroups(); n.Hangs() {
		t.Error("it still hangs once the replica runs")
	}
}
