package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/cluster/pki"
)

type process struct {
	*Transport
	isReplaced *atomic.Bool
}

// startProcess returns one that answers each call with its name.
func startProcess(t *testing.T, credentials pki.Credentials, name string) process {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := process{isReplaced: new(atomic.Bool)}
	config := Config{Credentials: credentials, Listener: listener, Replaced: func() { p.isReplaced.Store(true) }, Lossless: func() bool { return true }}
	if p.Transport, err = New(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	p.Serve(Status, func(context.Context, NodeID, []byte) ([]byte, error) { return []byte(name), nil })
	return p
}

func issueTwo(t *testing.T) (shared, own pki.Credentials) {
	authority, authorityErr := pki.NewAuthority()
	shared, sharedErr := authority.Issue(1)
	own, err := authority.Issue(2)
	if err := errors.Join(authorityErr, sharedErr, err); err != nil {
		t.Fatal(err)
	}
	return shared, own
}

func (p process) address() string { return p.config.Listener.Addr().String() }

func (p process) reach(node NodeID) {
	for err := ErrUnreachable; err != nil; {
		_, err = p.CallWithin(p.ctx, time.Second, node, Status, nil)
	}
}

func TestAPeerWithAnOldAddressStopsNobody(t *testing.T) {
	shared, own := issueTwo(t)
	old, moved, peer := startProcess(t, shared, "old"), startProcess(t, shared, "new"), startProcess(t, own, "peer")
	old.SetPeers(map[NodeID]string{1: old.address(), 2: peer.address()})
	peer.SetPeers(map[NodeID]string{1: old.address(), 2: peer.address()})
	moved.SetPeers(map[NodeID]string{1: moved.address(), 2: peer.address()})
	old.reach(2)
	if _, err := moved.Call(t.Context(), 2, Status, nil); err == nil || moved.isReplaced.Load() {
		t.Errorf("the call ended with %v, and the node was stopped: %v", err, moved.isReplaced.Load())
	}
}

func TestOfTwoTwinsTheNodeIsTheOneAtItsAddress(t *testing.T) {
	shared, own := issueTwo(t)
	for _, oldComesFirst := range []bool{false, true} {
		old, replacement, peer := startProcess(t, shared, "old"), startProcess(t, shared, "new"), startProcess(t, own, "peer")
		for _, p := range []process{old, replacement, peer} {
			p.SetPeers(map[NodeID]string{1: replacement.address(), 2: peer.address()})
		}
		for _, p := range map[bool][]process{false: {replacement}, true: {old, replacement}}[oldComesFirst] {
			p.reach(2)
		}
		for began := time.Now(); !old.isReplaced.Load(); time.Sleep(10 * time.Millisecond) {
			if old.Send(2, Route, nil); time.Since(began) > time.Minute {
				t.Fatal("the old machine was not told to stop")
			}
		}
		if reply, _ := peer.CallWithin(t.Context(), time.Minute, 1, Status, nil); string(reply) == "old" || replacement.isReplaced.Load() {
			t.Errorf("the old machine has kept the new one's place; it came first: %v", oldComesFirst)
		}
	}
}
