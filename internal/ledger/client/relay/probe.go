package relay

import (
	"sync"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/ledger/internal/pb"
)

// A node can answer pings and relay nothing, for example while it waits for its disk. So a
// sender tests each relay or hub that it wants to use with a probe: a message that the sender
// addresses to itself. The relay passes a probe on like any other message, provided that it
// knows the shard's leader. The sender uses the relay only while probes come back in time.
const (
	// probeInterval is the least time between probes of one relay. An idle sender sends none.
	probeInterval = 500 * time.Millisecond
	// probePatience is how long a probe may take to come back.
	probePatience = 300 * time.Millisecond
)

// A verdict is what a sender's probes have shown of a relay.
type verdict int

const (
	untested verdict = iota // the first probe after a rest is still on its way
	working
	failing
)

// probes is one sender's record of the relays of one shard. Times are by Clock.Elapsed.
type probes struct {
	mutex   sync.Mutex
	byRelay map[transport.NodeID]probeRecord
}

type probeRecord struct {
	nextAt       time.Duration // when another probe may be sent
	failsAt      time.Duration // unless a probe comes back by then; zero if none is awaited
	trustedUntil time.Duration // zero if no probe ever came back in time
}

// judge says whether a relay passes on a shard's messages. It first sends a probe, if one is due.
func (n *Node) judge(shard uint32, relay transport.NodeID) (_ verdict, trustedUntil time.Duration) {
	if !n.config.Network.Up(relay) {
		return failing, 0
	}
	p, now := &n.shards[shard].probes, n.config.Clock.Elapsed()
	if p.begin(relay, now) {
		probe := &Message{ToNode: uint32(n.config.Self), Probe: &Probe{Shard: shard, Relay: uint32(relay), SentNanos: int64(now)}}
		n.config.Network.SendNode(relay, pb.Encode(&Bundle{Messages: []*Message{probe}}))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch record := p.byRelay[relay]; {
	case record.failsAt != 0 && now >= record.failsAt, n.config.Network.Slow(relay):
		return failing, record.trustedUntil
	case now < record.trustedUntil:
		return working, record.trustedUntil
	default:
		return untested, record.trustedUntil
	}
}

// begin reports whether a probe is due, and if so records it as sent.
func (p *probes) begin(relay transport.NodeID, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.byRelay[relay]
	if now < record.nextAt {
		return false
	}
	record.nextAt = now + probeInterval
	if record.failsAt == 0 {
		record.failsAt = now + probePatience
	}
	p.byRelay[relay] = record
	return true
}

// noteReturned takes one of this node's probes that has come back. A late one counts for nothing.
func (n *Node) noteReturned(probe *Probe) {
	p, sentAt := &n.shards[probe.Shard].probes, time.Duration(probe.SentNanos)
	// A probe from before this process started can seem to come from the future.
	if age := n.config.Clock.Elapsed() - sentAt; age < 0 || age >= probePatience {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.byRelay[transport.NodeID(probe.Relay)] = probeRecord{nextAt: sentAt + probeInterval, trustedUntil: sentAt + probeInterval + probePatience}
}

// relayFor returns the relay in use that a number falls to, or the next one that is not failing.
// It returns 0, for no relay, while that one is untested.
//
// If every relay is failing, the likely cause is an overload or an election, and writing
// directly would add to the leader's work. So the relay that worked last is used.
func (n *Node) relayFor(pace *Pace, number int) (lastWorking transport.NodeID) {
	relays := n.shards[pace.Shard].nodes.Load().relays
	var latest time.Duration
	for i := range relays {
		relay := relays[(number%int(pace.Relays)+i)%len(relays)]
		switch found, trustedUntil := n.judge(pace.Shard, relay); {
		case found == working:
			return relay
		case found == untested:
			return 0
		case trustedUntil > latest:
			lastWorking, latest = relay, trustedUntil
		}
	}
	return lastWorking
}
