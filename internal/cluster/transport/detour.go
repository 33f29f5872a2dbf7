package transport

import (
	"cmp"
	"time"
)

// A broken link between a node and a leader causes no election while the other
// members still hear the leader, so the node could reach a majority and yet not
// be served. Messages between them therefore also go through a third node.
//
// Raft's own messages never do, and a detour is no sign of life, so elections
// still favour a node with good links.
func (k Kind) takesDetours() bool { return k == Route || k == JobReply }

// wayLife is how long a way is used after the last message that came by it. A node that
// follows a leader by a detour asks it several times in that period.
const wayLife = time.Second

// A way is the third node through which a peer was last heard.
type way struct {
	via *peer
	at  time.Time
}

// detour passes a message to some peer that is up, to be sent on. Only a few may reach
// the receiver, so it takes the one that the receiver has just been heard through. Without
// such a one the choice varies, so that a resend does not meet a second broken link each time.
// The sender is zero for this node's own message.
func (t *Transport) detour(sender, to NodeID, kind Kind, payload []byte) {
	var via *peer
	if last := t.peer(to).way.Load(); last != nil && time.Since(last.at) < wayLife && !last.via.down.Load() && last.via.node != sender {
		via = last.via
	} else {
		via = t.anyPeerUp(sender)
	}
	if via != nil {
		via.lanes[urgent].offer(frame{verb: verbSendOn, kind: kind, call: uint64(sender)<<32 | uint64(to), payload: payload})
	}
}

func (t *Transport) anyPeerUp(besides NodeID) *peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, p := range t.peers {
		if !p.down.Load() && !t.excludes(p.node) && p.node != besides {
			return p
		}
	}
	return nil
}

// receiveDetour plays the third node's part, a fourth's, or the receiver's. A third node that is cut
// from the receiver too takes a second hop, as between two leaders that only their own followers reach.
// There is never another.
func (p *peer) receiveDetour(f frame) {
	t, other, first := p.transport, NodeID(f.call), NodeID(f.call>>32)
	sender := cmp.Or(first, p.node)
	switch {
	case t.excludes(p.node) || t.excludes(other) || t.excludes(sender):
	case f.verb == verbSendOn && other != t.self && sender != t.self:
		if first != 0 {
			t.peer(first).way.Store(&way{p, time.Now()})
		}
		to := t.peer(other)
		to.lanes[urgent].offer(frame{verb: verbSentOn, kind: f.kind, call: uint64(sender), payload: f.payload})
		if first == 0 && to.down.Load() {
			t.detour(sender, other, f.kind, f.payload)
		}
	case f.verb == verbSentOn:
		t.peer(other).way.Store(&way{p, time.Now()})
		t.deliver(other, f.kind, f.payload)
	}
}
