package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"testing"

	"ration/internal/cluster/transport"
	"ration/internal/cluster/transport/transporttest"
)

func echo(_ context.Context, _ transport.NodeID, payload []byte) ([]byte, error) { return payload, nil }

func TestCallsOfAnySizeGetTheirOwnReplies(t *testing.T) {
	network := transporttest.New(t, 2)
	var calls sync.WaitGroup
	for _, node := range []transport.NodeID{1, 2} {
		network.Node(node).Serve(transport.Block, echo)
	}
	// Together the large ones overflow the queue, and must wait for room.
	for i, size := range []int{0, 1, 100, 64 << 10, 64<<10 + 1, 5 << 20, 20 << 20, 20 << 20, 20 << 20, 40 << 20} {
		for _, to := range []transport.NodeID{1, 2} {
			calls.Go(func() {
				request := make([]byte, size)
				rand.Read(request[:min(size, 1<<20)])
				if reply, err := network.Node(transport.NodeID(1+i%2)).Call(t.Context(), to, transport.Block, request); err != nil || !bytes.Equal(reply, request) {
					t.Errorf("a call of %d bytes gave %d: %v", size, len(reply), err)
				}
			})
		}
	}
	calls.Wait()
}

func TestCallErrors(t *testing.T) {
	network := transporttest.New(t, 2)
	caller := network.Node(1)
	network.Node(2).Serve(transport.Scan, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
		return nil, errors.New("no such block")
	})
	if _, err := caller.Call(t.Context(), 2, transport.Scan, nil); err != transport.RemoteError("no such block") {
		t.Errorf("a server's error came as %v", err)
	}
	if _, err := caller.Call(t.Context(), 2, transport.Snapshot, nil); !errors.As(err, new(transport.RemoteError)) {
		t.Errorf("a call that nothing serves gave %v", err)
	}
	if _, err := caller.Call(t.Context(), 2, transport.Scan, make([]byte, transport.MaxPayloadBytes+1)); !errors.Is(err, transport.ErrTooLarge) {
		t.Errorf("an oversized call gave %v", err)
	}
	if _, err := caller.Call(t.Context(), 9, transport.Scan, nil); !errors.Is(err, transport.ErrUnreachable) {
		t.Errorf("a call to an unknown node gave %v", err)
	}
}

func TestCallEndsOnBothSides(t *testing.T) {
	for want, interrupt := range map[error]func(*transporttest.Network, context.CancelFunc){
		context.Canceled:         func(_ *transporttest.Network, cancel context.CancelFunc) { cancel() },
		transport.ErrUnreachable: func(network *transporttest.Network, _ context.CancelFunc) { network.Isolate(2, true) },
	} {
		network := transporttest.New(t, 2)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan struct{})
		network.Node(2).Serve(transport.Scan, func(served context.Context, _ transport.NodeID, _ []byte) ([]byte, error) {
			interrupt(network, cancel)
			<-served.Done()
			close(ended)
			return nil, served.Err()
		})
		if _, err := network.Node(1).Call(ctx, 2, transport.Scan, nil); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		receive(t, ended)
		cancel()
	}
}

func TestExcludedNodeIsNeitherHeardNorServed(t *testing.T) {
	network := transporttest.New(t, 2)
	network.Node(1).Serve(transport.Scan, echo)
	network.Node(1).Handle(transport.Route, func(transport.NodeID, []byte) { t.Error("a message from an excluded node was delivered") })
	network.Node(1).Exclude([]transport.NodeID{2})
	network.Node(2).Send(1, transport.Route, nil)
	for from, to := range map[transport.NodeID]transport.NodeID{1: 2, 2: 1} {
		if _, err := network.Node(from).Call(t.Context(), to, transport.Scan, nil); !errors.Is(err, transport.ErrExcluded) {
			t.Errorf("a call from node %d gave %v", from, err)
		}
	}
}

func BenchmarkLoneCall(b *testing.B) {
	network := transporttest.New(b, 2)
	network.Node(2).Serve(transport.Scan, echo)
	caller, payload := network.Node(1), make([]byte, 200)
	for b.Loop() {
		if _, err := caller.Call(b.Context(), 2, transport.Scan, payload); err != nil {
			b.Fatal(err)
		}
	}
}
