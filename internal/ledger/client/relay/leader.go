package relay

import (
	"maps"
	"slices"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/ledger/internal/pb"
)

const (
	// A leader is busy from when it handles Thresholds.BusyMessages in a window,
	// until a window passes with calmDivisor times fewer.
	window                  = 250 * time.Millisecond
	busyMessagesPerTwoCores = 500
	usualTurns              = 8
	calmDivisor             = 3
)

// Leader sends and receives for a shard's leader. Its methods are called one at a time.
type Leader struct {
	node  *Node
	shard int

	pace        *Pace // nil unless it is busy
	messages    int   // in this window
	windows     int
	windowStart time.Duration
	turnedAt    time.Duration
	// work is the time that the machine has taken since the last turn began, and usualWork its running mean.
	work, usualWork time.Duration
	// routes has the relay that each node's last message came through, or 0. A reply goes
	// back the way that its request came, so a broken relay can be avoided.
	routes   map[transport.NodeID]transport.NodeID
	outgoing map[transport.NodeID]*Bundle // by relay
	relays   []transport.NodeID           // the keys of outgoing, in the order first written to
}

// NewLeader returns the Leader for one of this node's replicas of a shard.
func (n *Node) NewLeader(shard int) *Leader {
	return &Leader{node: n, shard: shard, routes: map[transport.NodeID]transport.NodeID{}, outgoing: map[transport.NodeID]*Bundle{}}
}

// Receive gives deliver each payload in a bundle, with the node that wrote it.
func (l *Leader) Receive(data []byte, deliver func(from uint32, payload []byte)) {
	received := decode(data)
	l.node.notePace(received.Pace)
	relay := transport.NodeID(received.GatheredBy)
	if relay != 0 {
		l.bundleFor(relay).Taken++
	}
	for i, message := range received.Messages {
		if i == 0 || message.FromNode != received.Messages[i-1].FromNode {
			l.messages++
			l.routes[transport.NodeID(message.FromNode)] = relay
		}
		deliver(message.FromNode, message.Payload)
	}
}

// Rest returns how long the leader should put off its turn. If that is zero,
// the turn is taken, and Flush must follow it. At the least beat it never rests: its
// relays then leave it less to do than a leader has that is just short of busy.
func (l *Leader) Rest() time.Duration {
	now := l.node.config.Clock.Elapsed()
	l.setPace(now)
	if rest := l.turnedAt + l.pace.beat() - now; l.pace.beat() > leastBeat && rest > 0 {
		return rest
	}
	l.turnedAt = now
	l.work, l.usualWork = 0, l.usualWork+(min(l.work, longestBeat)-l.usualWork)/usualTurns
	return 0
}

// Worked counts time that the shard's machine has taken.
func (l *Leader) Worked(since time.Duration) { l.work += l.node.config.Clock.Elapsed() - since }

// EntryGap returns the least time between this leader's entries. While another shard is busy, all
// of them are written to from every side, and an entry costs several messages and syncs.
func (l *Leader) EntryGap() (gap time.Duration) {
	if l.pace == nil {
		gap = l.node.paceOf(int(l.node.busiest.Load())).beat() / 2
	}
	return gap
}

// setPace takes on relays as soon as they are needed, and lets one go in each window that needs fewer.
func (l *Leader) setPace(now time.Duration) {
	limit, relays := l.node.config.Thresholds.BusyMessages, int(l.pace.GetRelays())
	needed := l.messages/max(1, limit) + 1
	if now-l.windowStart >= window {
		if l.messages <= limit/calmDivisor || now-l.windowStart >= 2*window {
			relays = 0
		} else if needed < relays {
			relays--
		}
		l.messages, l.windowStart, l.windows = 0, now, l.windows+1
	} else if l.messages > limit {
		relays = max(relays, needed)
	}
	relays = min(relays, len(l.node.shards[l.shard].nodes.Load().relays))
	if relays == 0 {
		l.pace = nil
	} else {
		beat := min(max(leastBeat, time.Duration(relays)*beatPerRelay, beatsPerWork*l.usualWork), longestBeat)
		l.pace = &Pace{
			Shard: uint32(l.shard), Leader: uint32(l.node.config.Self), Relays: uint32(relays), BeatMillis: uint32(beat.Milliseconds()), Hub: l.hubFor(beat),
		}
	}
	l.node.notePace(l.pace)
}

// SendNode replies to a node.
func (l *Leader) SendNode(node transport.NodeID, payload []byte) {
	l.messages++
	l.sendNode(&Message{Payload: payload, ToNode: uint32(node)})
}

// Resign tells every node that wrote to this leader to write to the next.
func (l *Leader) Resign() {
	for _, node := range slices.Sorted(maps.Keys(l.routes)) {
		l.sendNode(resignation(node, l.shard))
	}
	l.Flush()
	clear(l.routes)
}

func (l *Leader) sendNode(message *Message) {
	node := transport.NodeID(message.ToNode)
	if relay := l.routes[node]; l.pace != nil && relay != 0 && l.node.config.Network.Up(relay) {
		l.queue(relay, message)
		return
	}
	l.node.config.Network.SendNode(node, pb.Encode(&Bundle{Messages: []*Message{message}, Pace: l.pace}))
}

// SendShard writes to another shard's leader. Neighbouring shards share a relay, as they share
// jobs. It changes with each window, so that a resend does not meet the same broken link.
func (l *Leader) SendShard(shard int, payload []byte) {
	l.messages++
	var relay transport.NodeID
	if l.pace != nil {
		relay = l.node.relayFor(l.pace, shard*int(l.pace.Relays)/len(l.node.shards)+l.windows)
	}
	if relay != 0 {
		l.queue(relay, &Message{Payload: payload, FromNode: uint32(l.node.config.Self), ToShard: new(uint32(shard))})
	} else if !l.node.sendThroughHub(shard, payload) {
		l.node.Send(shard, payload, false)
	}
}

func (l *Leader) queue(relay transport.NodeID, message *Message) {
	bundle := l.bundleFor(relay)
	bundle.Messages = append(bundle.Messages, message)
}

func (l *Leader) bundleFor(relay transport.NodeID) *Bundle {
	if l.outgoing[relay] == nil {
		l.outgoing[relay], l.relays = &Bundle{TakenShard: uint32(l.shard)}, append(l.relays, relay)
	}
	return l.outgoing[relay]
}

// Flush sends each relay what the turn left for it.
func (l *Leader) Flush() {
	for _, relay := range l.relays {
		l.outgoing[relay].Pace = l.pace
		l.node.config.Network.SendNode(relay, pack(l.outgoing[relay]))
	}
	clear(l.outgoing)
	l.relays = l.relays[:0]
}
