package transport_test

import (
	"testing"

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
