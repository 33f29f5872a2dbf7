package transport_test

import (
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

func TestMessagesForLeadersGoRoundABrokenLink(t *testing.T) {
	network := transporttest.New(t, 3)
	sender, receiver := network.Node(1), network.Node(3)
	sender.SetPeers(map[transport.NodeID]string{2: network.Address(2)})
	changes := watch(t, network)
	senders := make(chan transport.NodeID, 1)
	receiver.Handle(transport.Route, func(from transport.NodeID, _ []byte) { senders <- from })
	receiver.Handle(transport.Raft, func(transport.NodeID, []byte) { t.Error("a Raft message took a detour") })

	sender.Send(3, transport.Raft, nil)
	if receive(t, changes) {
		t.Fatal("a node that cannot be dialled is up")
	}
	sender.Send(3, transport.Raft, nil)
	sender.Send(3, transport.Route, nil)
	if from := receive(t, senders); from != 1 || sender.Up(3) {
		t.Errorf("the message came from %d, and its receiver is up: %v", from, sender.Up(3))
	}
}

func TestADetourKeepsToTheOneNodeThatReachesBothEnds(t *testing.T) {
	const near, bridge, far = 1, 2, 8
	network := transporttest.New(t, far)
	addresses := map[transport.NodeID]string{}
	for node := transport.NodeID(near); node < far; node++ {
		addresses[node] = network.Address(node)
	}
	for node := range addresses {
		if node != bridge {
			network.Node(node).SetPeers(addresses)
		}
		network.Node(near).Send(node, transport.Raft, nil) // a detour takes only peers that are known
	}
	network.Node(far).SetPeers(map[transport.NodeID]string{bridge: network.Address(bridge)})
	network.Node(far).Handle(transport.Route, func(from transport.NodeID, payload []byte) {
		network.Node(far).Send(from, transport.JobReply, payload)
	})
	echoes := make(chan string, 1<<12)
	network.Node(near).Handle(transport.JobReply, func(_ transport.NodeID, payload []byte) { echoes <- string(payload) })

	for len(echoes) == 0 {
		network.Node(near).Send(far, transport.Route, []byte("search"))
		time.Sleep(10 * time.Millisecond)
	}
	const messages = 20
	for range messages {
		network.Node(near).Send(far, transport.Route, []byte("once"))
	}
	for arrived := 0; arrived < messages; {
		if receive(t, echoes) == "once" {
			arrived++
		}
	}
}

func TestADetourTakesASecondHopWhereNoNodeReachesBothEnds(t *testing.T) {
	const near, far = 1, 4
	network := transporttest.New(t, far)
	for node := transport.NodeID(near); node <= far; node++ {
		neighbours := map[transport.NodeID]string{}
		for other := max(near, node-1); other <= min(far, node+1); other++ {
			neighbours[other] = network.Address(other)
		}
		network.Node(node).SetPeers(neighbours)
	}
	for node := transport.NodeID(near); node < far; node++ {
		network.Node(node).Send(node+1, transport.Raft, nil) // a detour takes only peers that are known
	}
	network.Node(far).Handle(transport.Route, func(from transport.NodeID, payload []byte) {
		network.Node(far).Send(from, transport.JobReply, payload)
	})
	echoes := make(chan transport.NodeID, 1<<12)
	network.Node(near).Handle(transport.JobReply, func(from transport.NodeID, _ []byte) { echoes <- from })

	for giveUp := time.Now().Add(time.Minute); len(echoes) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("no message came back")
		}
		network.Node(near).Send(far, transport.Route, nil)
	}
	if from := <-echoes; from != far || network.Node(near).Up(far) {
		t.Errorf("the echo came from %d, which is up: %v", from, network.Node(near).Up(far))
	}
}
