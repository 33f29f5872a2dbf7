package relay

import (
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/ledger/internal/pb"
)

// While one shard is very busy, the others are home to a few wide jobs each. So every leader
// writes to every other, a few times a second, which is too seldom for messages to gather.
// The busy leader then names a hub. Each of the others exchanges one bundle a beat with that,
// whoever its messages are for.
const (
	// hubBeat is the least beat with a hub. A hub adds two beats to each message, which a shorter
	// beat shows to be needless.
	hubBeat = 20 * time.Millisecond
	// With fewer shards, a leader writes to each other more often than once a beat.
	leastShardsForHub = 12
	// The hub is one of the last few relays. It changes every second, so that a resend does not meet the same broken link.
	hubs, windowsPerHub = 3, 4
)

// hubFor returns the hub that a leader with this beat names, or 0.
func (l *Leader) hubFor(beat time.Duration) uint32 {
	relays, least := l.node.shards[l.shard].nodes.Load().relays, l.node.config.Thresholds
	if beat < least.HubBeat || len(l.node.shards) < least.HubShards {
		return 0
	}
	return uint32(relays[len(relays)-1-l.windows/windowsPerHub%min(hubs, len(relays))])
}

// hasWorkingHub reports whether a pace, which may be nil, names a hub that passes messages on.
func (n *Node) hasWorkingHub(pace *Pace) bool {
	if pace.GetHub() == 0 {
		return false
	}
	found, _ := n.judge(pace.Shard, transport.NodeID(pace.Hub))
	return found == working
}

// sendThroughHub reports false if there is none for messages to this shard.
func (n *Node) sendThroughHub(shard int, payload []byte) bool {
	pace := n.paceOf(int(n.busiest.Load()))
	if n.Busy(shard) || !n.hasWorkingHub(pace) {
		return false
	}
	n.forHub.add(&Message{Payload: payload, FromNode: uint32(n.config.Self), ToShard: new(uint32(shard))}, pace.beat())
	return true
}

// flushToHub sends straight to each shard if the hub has gone meanwhile.
func (n *Node) flushToHub(messages []*Message) {
	pace := n.paceOf(int(n.busiest.Load()))
	if n.hasWorkingHub(pace) {
		n.config.Network.SendNode(transport.NodeID(pace.Hub), pb.Encode(&Bundle{Messages: messages, HubBeatMillis: pace.BeatMillis}))
		return
	}
	for _, message := range messages {
		n.SendDirectly(int(*message.ToShard), message.Payload)
	}
}
