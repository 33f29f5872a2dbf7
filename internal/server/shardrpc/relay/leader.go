package relay

import (
	"maps"
	"slices"
	"time"

	"ration/internal/cluster/transport"
)

const (
	// A leader is busy from when it handles Thresholds.BusyMessages in a window,
	// until a window passes with calmDivisor times fewer.
	window                  = 250 * time.Millisecond
	busyMessagesPerTwoCores = 400
	calmDivisor             = 3
)

// Leader sends and receives for a shard's leader. Its methods are called one at a time.
type Leader struct {
	node  *Node
	shard int

	busy        bool
	messages    int // in this window
	windows     int
	windowStart time.Duration
	turnedAt    time.Duration
	// relayed says if each node's last message came through a relay. A reply goes
	// back the way that its request came, so a broken relay can be avoided.
	relayed  map[transport.NodeID]bool
	outgoing map[transport.NodeID][]*Message // by relay
	relays   []transport.NodeID              // the keys of outgoing, in the order first written to
}

// NewLeader returns the Leader for one of this node's replicas of a shard.
func (n *Node) NewLeader(shard int) *Leader {
	return &Leader{
		node: n, shard: shard, relayed: map[transport.NodeID]bool{}, outgoing: map[transport.NodeID][]*Message{},
	}
}

// Receive gives deliver each payload in a bundle, with the node that wrote it.
func (l *Leader) Receive(data []byte, deliver func(from uint32, payload []byte)) {
	received := decode(data)
	if relay := transport.NodeID(received.GatheredBy); relay != 0 {
		l.queue(relay, &Message{TakenShard: new(uint32(l.shard))})
	}
	for _, message := range received.Messages {
		l.messages++
		l.relayed[transport.NodeID(message.FromNode)] = message.ToShard != nil
		l.node.noteBusy(message)
		deliver(message.FromNode, message.Payload)
	}
}

// Rest returns how long the leader should put off its turn. If that is zero,
// the turn is taken, and Flush must follow it.
func (l *Leader) Rest() time.Duration {
	now, limit := l.node.config.Clock.Elapsed(), l.node.config.Thresholds.BusyMessages
	if now-l.windowStart >= window {
		l.busy = l.busy && l.messages > limit/calmDivisor && now-l.windowStart < 2*window
		l.messages, l.windowStart, l.windows = 0, now, l.windows+1
	}
	if !l.busy && l.messages > limit {
		l.busy = l.node.relayFor(l.shard, 0) != 0
	}
	if rest := l.turnedAt + beat - now; l.busy && rest > 0 {
		return rest
	}
	l.turnedAt = now
	return 0
}

// SendNode replies to a node.
func (l *Leader) SendNode(node transport.NodeID, payload []byte) {
	l.messages++
	l.sendNode(node, &Message{Payload: payload})
}

// Resign tells every node that wrote to this leader to write to the next.
func (l *Leader) Resign() {
	for _, node := range slices.Sorted(maps.Keys(l.relayed)) {
		l.sendNode(node, &Message{ResignedShard: new(uint32(l.shard))})
	}
	l.Flush()
	clear(l.relayed)
}

func (l *Leader) sendNode(node transport.NodeID, message *Message) {
	message.ToNode = uint32(node)
	var relay transport.NodeID
	if l.busy {
		message.BusyShard = new(uint32(l.shard))
		if l.relayed[node] {
			relay = l.node.relayFor(l.shard, int(node))
		}
	}
	if relay == 0 {
		l.node.config.Network.SendNode(node, bundle(message))
		return
	}
	l.queue(relay, message)
}

// SendShard writes to another shard's leader. The relay for it changes with each
// window, so that a resend does not meet the same broken link.
func (l *Leader) SendShard(shard int, payload []byte) {
	l.messages++
	var relay transport.NodeID
	if l.busy {
		relay = l.node.relayFor(l.shard, shard+l.windows)
	}
	if relay == 0 {
		l.node.Send(shard, payload)
		return
	}
	l.queue(relay, &Message{
		Payload: payload, FromNode: uint32(l.node.config.Self),
		ToShard: new(uint32(shard)), BusyShard: new(uint32(l.shard)),
	})
}

func (l *Leader) queue(relay transport.NodeID, message *Message) {
	queued := l.outgoing[relay]
	if queued == nil {
		l.relays = append(l.relays, relay)
	}
	l.outgoing[relay] = append(queued, message)
}

// Flush sends each relay what the turn left for it.
func (l *Leader) Flush() {
	for _, relay := range l.relays {
		l.node.config.Network.SendNode(relay, bundle(l.outgoing[relay]...))
	}
	clear(l.outgoing)
	l.relays = l.relays[:0]
}
