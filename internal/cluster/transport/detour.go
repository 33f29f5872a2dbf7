package transport

import "time"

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
func (t *Transport) detour(to NodeID, kind Kind, payload []byte) {
	var via *peer
	if last := t.peer(to).way.Load(); last != nil && time.Since(last.at) < wayLife && !last.via.down.Load() {
		via = last.via
	} else {
		via = t.anyPeerUp()
	}
	if via != nil {
		via.lanes[urgent].offer(frame{verb: verbSendOn, kind: kind, call: uint64(to), payload: payload})
	}
}

func (t *Transport) anyPeerUp() *peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, p := range t.peers {
		if !p.down.Load() && !t.excludes(p.node) {
			return p
		}
	}
	return nil
}

// receiveDetour plays the third node's part, or the receiver's. There is never a second hop.
func (p *peer) receiveDetour(f frame) {
	t, other := p.transport, NodeID(f.call)
	switch {
	case t.excludes(p.node) || t.excludes(other):
	case f.verb == verbSendOn && other != t.self:
		t.peer(other).lanes[urgent].offer(frame{verb: verbSentOn, kind: f.kind, call: uint64(p.node), payload: f.payload})
	case f.verb == verbSentOn:
		t.peer(other).way.Store(&way{p, time.Now()})
		t.deliver(other, f.kind, f.payload)
	}
}
