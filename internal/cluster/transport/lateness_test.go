package transport_test

import (
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

func wake(node *transport.Transport, late time.Duration) {
	for range 200 {
		node.NoteWaking(late)
	}
}

func awaitSlow(t *testing.T, judge *transport.Transport, node transport.NodeID, slow bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); judge.Slow(node) != slow; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("node %d takes node %d for slow: %t", judge.Self(), node, !slow)
		}
	}
}

// greet has node 1 exchange a call with each of the two others.
func greet(t *testing.T, network *transporttest.Network) {
	for _, node := range []transport.NodeID{2, 3} {
		network.Node(node).Serve(transport.Status, echo)
		if _, err := network.Node(1).Call(t.Context(), node, transport.Status, nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestANodeThatWakesLateIsSlowUntilItRecoversThoughNothingIsAskedOfIt(t *testing.T) {
	network := transporttest.New(t, 3)
	wake(network.Node(2), 20*time.Millisecond)
	greet(t, network)
	awaitSlow(t, network.Node(1), 2, true)
	if network.Node(1).Slow(1) || network.Node(1).Slow(3) {
		t.Error("a prompt node is slow")
	}
	wake(network.Node(2), 0)
	awaitSlow(t, network.Node(1), 2, false)
}

func TestANodeIsSlowOnlyBesideMostOthers(t *testing.T) {
	network := transporttest.New(t, 3)
	for node := range transport.NodeID(3) {
		wake(network.Node(node+1), 50*time.Millisecond)
	}
	greet(t, network)
	for node := range transport.NodeID(3) {
		awaitSlow(t, network.Node(1), node+1, false)
	}
	wake(network.Node(1), 200*time.Millisecond)
	awaitSlow(t, network.Node(1), 1, true)
}

func TestANodeIsSlowWhileItWarmsUp(t *testing.T) {
	network := transporttest.New(t, 3)
	network.Node(2).SetWarming(true)
	greet(t, network)
	awaitSlow(t, network.Node(1), 2, true)
	network.Node(2).SetWarming(false)
	awaitSlow(t, network.Node(1), 2, false)
}
