package transport_test

import (
	"testing"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

func watch(t *testing.T, network *transporttest.Network) <-chan bool {
	changes := make(chan bool, 100)
	network.Node(1).OnChange(func(_ transport.NodeID, up bool) { changes <- up })
	network.Node(2).Serve(transport.Status, echo)
	if _, err := network.Node(1).Call(t.Context(), 2, transport.Status, nil); err != nil {
		t.Fatal(err)
	}
	return changes
}

func TestRestartOnAnotherAddressIsNoticedWithoutTraffic(t *testing.T) {
	network := transporttest.New(t, 2)
	changes := watch(t, network)
	network.Node(2).Close()
	if receive(t, changes) || network.Node(1).Up(2) {
		t.Fatal("a closed node is up")
	}
	network.Start(2)
	if !receive(t, changes) || !network.Node(1).Up(2) {
		t.Fatal("a restarted node is down")
	}
}

func TestSilentNodeIsDownUntilItAnswers(t *testing.T) {
	network := transporttest.New(t, 2)
	changes := watch(t, network)
	network.Silence(2, true)
	network.Node(1).Send(2, transport.Route, nil)
	if receive(t, changes) {
		t.Fatal("a silent node is up")
	}
	network.Silence(2, false)
	if !receive(t, changes) {
		t.Fatal("a node that answers again is down")
	}
}
