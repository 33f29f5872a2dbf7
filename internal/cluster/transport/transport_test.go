package transport_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

func receive[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func TestMessagesArriveInOrderWithTheirSender(t *testing.T) {
	network := transporttest.New(t, 2)
	const count = 20_000
	for _, from := range []transport.NodeID{1, 2} {
		arrived := make(chan [2]uint32, count)
		network.Node(2).Handle(transport.Route, func(sender transport.NodeID, payload []byte) {
			arrived <- [2]uint32{uint32(sender), binary.BigEndian.Uint32(payload)}
		})
		for i := range uint32(count) {
			network.Node(from).Send(2, transport.Route, append(binary.BigEndian.AppendUint32(nil, i), make([]byte, i%1000)...))
		}
		for i := range uint32(count) {
			if got, want := receive(t, arrived), [2]uint32{uint32(from), i}; got != want {
				t.Fatalf("got sender and number %v, want %v", got, want)
			}
		}
	}
}

func TestNodeWithoutAnAddressIsAnswered(t *testing.T) {
	network := transporttest.New(t, 2)
	network.Node(1).SetPeers(nil)
	network.Node(1).Handle(transport.Route, func(from transport.NodeID, payload []byte) { network.Node(1).Send(from, transport.JobReply, payload) })
	replies := make(chan string, 1)
	network.Node(2).Handle(transport.JobReply, func(_ transport.NodeID, payload []byte) { replies <- string(payload) })
	network.Node(2).Send(1, transport.Route, []byte("hello"))
	if got := receive(t, replies); got != "hello" {
		t.Errorf("got %q", got)
	}
	network.Node(1).Serve(transport.Catalog, func(context.Context, transport.NodeID, []byte) ([]byte, error) { return make([]byte, 1<<20), nil })
	if reply, err := network.Node(2).Call(t.Context(), 1, transport.Catalog, nil); len(reply) != 1<<20 {
		t.Errorf("a large reply came as %d bytes: %v", len(reply), err)
	}
}

func BenchmarkStream(b *testing.B) {
	network := transporttest.New(b, 2)
	window := make(chan struct{}, 1000)
	network.Node(2).Handle(transport.Route, func(transport.NodeID, []byte) { <-window })
	sender, payload := network.Node(1), make([]byte, 200)
	for b.Loop() {
		window <- struct{}{}
		sender.Send(2, transport.Route, payload)
	}
}
