package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// A peer is everything that is kept about one other node.
type peer struct {
	certificate atomic.Pointer[x509.Certificate] // of its newest link

	transport *Transport
	node      NodeID
	lanes     [laneCount]*lane
	liveness
	way atomic.Pointer[way] // nil until it is heard by a detour
	// lateness is the peer's own last word, and toldLateness this node's last word to it. Both are nanoseconds.
	lateness, toldLateness atomic.Int64

	lastCall atomic.Uint64
	mutex    sync.Mutex
	awaited  map[uint64]*awaitedCall       // our calls
	serving  map[uint64]context.CancelFunc // the peer's calls
}

func newPeer(t *Transport, node NodeID) *peer {
	p := &peer{transport: t, node: node, awaited: map[uint64]*awaitedCall{}, serving: map[uint64]context.CancelFunc{}}
	// A reply to a call from before a restart must not match a new call.
	p.lastCall.Store(rand.Uint64())
	for index := range p.lanes {
		p.lanes[index] = &lane{peer: p, index: index, wake: make(chan struct{}, 1)}
	}
	return p
}

func (p *peer) laneFor(f frame) *lane {
	switch {
	case f.verb == verbMessage && f.kind == Raft:
		return p.lanes[consensus]
	case f.verb != verbMessage && len(f.payload) > maxUrgentCallBytes:
		return p.lanes[bulk]
	}
	return p.lanes[urgent]
}

func (l *lane) receive(f frame) {
	p := l.peer
	switch f.verb {
	case verbMessage:
		p.transport.deliver(p.node, f.kind, f.payload)
	case verbSendOn, verbSentOn:
		p.receiveDetour(f)
	case verbCall:
		p.serve(f)
	case verbReply, verbFailure:
		if reply := p.stopAwaiting(f.call); reply != nil {
			reply <- f
		}
	case verbCancel:
		p.stopServing(f.call)
	case verbInquire:
		p.answerInquiry(f.call)
	case verbDisown:
		p.noteDisowned(f.call)
	case verbAskClock:
		l.tellClock(f)
	case verbClock:
		p.hearClock(f)
	case verbWarn:
		p.transport.heedWarning(NodeID(f.call))
	case verbLateness:
		p.lateness.Store(int64(f.call))
	case verbPing:
		l.offer(frame{verb: verbPong})
	}
}

// PublicKeyOf returns the key in a node's certificate, or nil if this process has had no link to it.
func (t *Transport) PublicKeyOf(node NodeID) (key ed25519.PublicKey) {
	if p := t.knownPeer(node); p != nil && p.certificate.Load() != nil {
		key, _ = p.certificate.Load().PublicKey.(ed25519.PublicKey)
	}
	return key
}
