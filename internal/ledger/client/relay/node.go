// Package relay carries messages between nodes and ledger leaders, and keeps a
// busy leader from drowning in them.
//
// The simple version sends each message straight to its receiver, and so does
// this one until a leader is busy. A message costs a small machine about as much
// whatever it holds, and the newest shard's leader hears from every node and
// every other shard. So a busy leader works in beats, and on each beat exchanges
// one bundle with each of a few relays, which deal with everyone else.
//
// The busier it is, the more relays it needs, so that none of them is overrun. It then
// takes longer beats, so that its own messages stay as few as they were. A longer beat
// also lets each node put more of its jobs in one message.
//
// Relays keep no state that matters: any message may be lost. A sender tests the
// relays that it uses (see probe.go), and writes directly if its retries go unanswered.
//
// The package has no clock, goroutine or randomness of its own, so a simulation can run it.
package relay

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/ledger/internal/pb"
)

const (
	// A leader's beat lasts beatPerRelay for each relay in use, and at least leastBeat. That
	// keeps its messages to relays at a sixth of a slow core.
	beatPerRelay, leastBeat = 2 * time.Millisecond, 4 * time.Millisecond
	// A beat also lasts beatsPerWork times the work in it, up to longestBeat. Much of that work
	// is the same for few jobs as for many, so this is how a slow machine keeps up.
	beatsPerWork, longestBeat = 3, 30 * time.Millisecond
	// A relay sends its bundle this long before it expects the leader's next message, which is
	// about a round trip. It then arrives just before a turn, and not just after one.
	headStart = 3500 * time.Microsecond
	// A shard can have one of nodesPerRelay nodes as relays, and at least leastRelays.
	nodesPerRelay, leastRelays = 8, 6
	// leastNodes is the smallest cluster in which relays save a leader much.
	leastNodes = 24
	// busyMemory is how long a node believes a leader's word that it is busy.
	busyMemory = 10 * time.Second
	// spareMemory is how long it then gives that leader and its relays no other work. It
	// outlasts an election, so that no job is sent to a leader that has just fallen silent.
	spareMemory = 3 * time.Second
	// Its followers and the other shards' leaders are on every job's path too. So they are
	// spared as well, if they are at most one in sparedOneIn of the nodes.
	sparedOneIn = 4
)

func (p *Pace) beat() time.Duration { return time.Duration(p.GetBeatMillis()) * time.Millisecond }

func (p *Pace) isSame(other *Pace) bool {
	return p.GetLeader() == other.Leader && p.GetRelays() == other.Relays && p.GetBeatMillis() == other.BeatMillis && p.GetHub() == other.Hub
}

// Network is how a Node reaches others. No method may block.
type Network interface {
	// SendShard delivers to Leader.Receive on the shard's leader.
	SendShard(shard int, bundle []byte)
	// SendNode delivers to Node.Receive on the node.
	SendNode(node transport.NodeID, bundle []byte)
	// Up is false while a node is silent, and Slow is true while it is much slower than most.
	Up(node transport.NodeID) bool
	Slow(node transport.NodeID) bool
	// KnowsLeader reports whether SendShard has a node to deliver to. If not, one is sought.
	KnowsLeader(shard int) bool
}

// Clock is a node's time, which never jumps.
type Clock interface {
	// Elapsed is the time since the process started.
	Elapsed() time.Duration
	// After calls action once a delay has passed, and never before it has returned.
	After(delay time.Duration, action func())
}

// Client is whatever on this node calls leaders. No method may block.
type Client interface {
	// Deliver is given what a leader sent to this node.
	Deliver(payload []byte)
	// Resend says that the requests under way to a shard will get no reply.
	Resend(shard int)
}

// Thresholds say when relays are worth using.
type Thresholds struct {
	// LeastNodes is the smallest cluster that has relays.
	LeastNodes int
	// BusyMessages is how many messages in a window make a leader busy, and take one more relay.
	BusyMessages int
	// A busy leader names a hub if its beat is at least HubBeat, and there are at least HubShards.
	HubBeat   time.Duration
	HubShards int
}

// ThresholdsFor returns the thresholds for a machine with this many cores.
func ThresholdsFor(cores int) Thresholds {
	return Thresholds{LeastNodes: leastNodes, BusyMessages: busyMessagesPerTwoCores * max(1, cores/2), HubBeat: hubBeat, HubShards: leastShardsForHub}
}

// Config holds what a Node needs.
type Config struct {
	Self       transport.NodeID
	Shards     int
	Network    Network
	Clock      Clock
	Client     Client
	Thresholds Thresholds
}

// Node sends one node's messages to leaders, and relays those of other nodes.
// It is safe for concurrent use.
type Node struct {
	config Config
	shards []shardRelays
	// busiest is the shard that has had the most relays of late.
	busiest atomic.Uint32
	// sparedUntil has a time by Clock.Elapsed for each node, by its ID.
	sparedUntil atomic.Pointer[[]atomic.Int64]
	// forHub has what this node's leaders write to other shards.
	forHub gatherer
}

type shardRelays struct {
	nodes atomic.Pointer[shardNodes]
	heard atomic.Pointer[heardPace]
	// own has this node's messages on their way to its relay, and gathered has others'
	// on their way to the leader.
	own, gathered gatherer
	// asHub has other leaders' messages on their way to this shard's.
	asHub  gatherer
	probes probes

	mutex sync.Mutex
	// senders have written through this relay since the leader last changed.
	senders map[transport.NodeID]bool
}

type shardNodes struct {
	relays []transport.NodeID
	spared []transport.NodeID // while the shard is busy, besides its leader and relays
}

type heardPace struct {
	*Pace
	at time.Duration
}

// NewNode returns a Node, which has no relays until Arrange.
func NewNode(config Config) *Node {
	n := &Node{config: config, shards: make([]shardRelays, config.Shards)}
	n.sparedUntil.Store(new([]atomic.Int64))
	n.forHub = gatherer{clock: config.Clock, send: n.flushToHub}
	for shard := range n.shards {
		s := &n.shards[shard]
		s.nodes.Store(&shardNodes{})
		s.heard.Store(&heardPace{})
		s.probes.byRelay = map[transport.NodeID]probeRecord{}
		s.senders = map[transport.NodeID]bool{}
		s.own = gatherer{clock: config.Clock, send: func(messages []*Message) { n.sendOwn(shard, messages) }}
		s.asHub = gatherer{clock: config.Clock, send: func(messages []*Message) { config.Network.SendShard(shard, pack(&Bundle{Messages: messages})) }}
		s.gathered = gatherer{clock: config.Clock, awaitsTaking: true, send: func(messages []*Message) {
			config.Network.SendShard(shard, pack(&Bundle{Messages: messages, GatheredBy: uint32(config.Self)}))
		}}
	}
	return n
}

// Arrange picks each shard's relays from the nodes that are not its replicas, and first from
// those that lead no other. Nodes that disagree on them lose nothing but some batching.
func (n *Node) Arrange(nodes []transport.NodeID, replicas func(shard int) []transport.NodeID) {
	if len(nodes) < max(1, n.config.Thresholds.LeastNodes) {
		nodes = nil
	} else {
		n.sparedUntil.Store(new(make([]atomic.Int64, slices.Max(nodes)+1)))
	}
	leaders := map[transport.NodeID]int{}
	for shard := range n.shards {
		if members := replicas(shard); len(members) > 0 {
			leaders[members[0]] = 1
		}
	}
	most := max(leastRelays, len(nodes)/nodesPerRelay)
	for shard := range n.shards {
		var relays []transport.NodeID
		for i := range nodes {
			if node := nodes[(shard*most+i)%len(nodes)]; !slices.Contains(replicas(shard), node) {
				relays = append(relays, node)
			}
		}
		slices.SortStableFunc(relays, func(a, b transport.NodeID) int { return leaders[a] - leaders[b] })
		spared := slices.AppendSeq(slices.Clone(replicas(shard)), maps.Keys(leaders))
		if len(spared) > len(nodes)/sparedOneIn {
			spared = nil
		}
		n.shards[shard].nodes.Store(&shardNodes{relays[:min(len(relays), most)], spared})
	}
}

// paceOf returns nil unless a shard's leader has lately said that it is busy.
func (n *Node) paceOf(shard int) *Pace {
	heard := n.shards[shard].heard.Load()
	if n.config.Clock.Elapsed()-heard.at >= busyMemory {
		return nil
	}
	return heard.Pace
}

// Busy reports whether a shard's leader has lately said that it is.
func (n *Node) Busy(shard int) bool { return n.paceOf(shard) != nil }

// Spared reports whether a node has its hands full with a busy shard.
func (n *Node) Spared(node transport.NodeID) bool {
	until := *n.sparedUntil.Load()
	return int(node) < len(until) && int64(n.config.Clock.Elapsed()) < until[node].Load()
}

func (n *Node) notePace(pace *Pace) {
	if pace == nil {
		return
	}
	s, now := &n.shards[pace.Shard], n.config.Clock.Elapsed()
	if last := s.heard.Load(); last.isSame(pace) && now-last.at < window {
		return
	}
	s.heard.Store(&heardPace{pace, now})
	if pace.Relays >= n.paceOf(int(n.busiest.Load())).GetRelays() {
		n.busiest.Store(pace.Shard)
	}
	nodes := s.nodes.Load()
	spared := slices.Concat([]transport.NodeID{transport.NodeID(pace.Leader), transport.NodeID(pace.Hub)},
		nodes.relays[:min(len(nodes.relays), int(pace.Relays))], nodes.spared)
	until := *n.sparedUntil.Load()
	for _, node := range spared {
		if int(node) < len(until) {
			until[node].Store(int64(now + spareMemory))
		}
	}
}

// Send passes a payload to a shard's leader: if that is busy, through a relay, and at most once a beat.
//
// unanswered says that the node still awaits a reply to an earlier one. It then writes as if
// the leader were busy. A sudden burst from every node could otherwise keep the leader's
// machine so busy with packets that it never got to say so.
func (n *Node) Send(shard int, payload []byte, unanswered bool) {
	s := &n.shards[shard]
	if len(s.nodes.Load().relays) == 0 || !unanswered && !n.Busy(shard) {
		n.SendDirectly(shard, payload)
		return
	}
	s.own.add(&Message{Payload: payload, FromNode: uint32(n.config.Self), ToShard: new(uint32(shard))}, n.assumedPace(shard).beat())
}

// assumedPace is the pace to write at through relays, whether or not the leader has named one.
func (n *Node) assumedPace(shard int) *Pace {
	return cmp.Or(n.paceOf(shard), &Pace{Shard: uint32(shard), Relays: leastRelays, BeatMillis: uint32(leastBeat.Milliseconds())})
}

func (n *Node) sendOwn(shard int, messages []*Message) {
	data := pb.Encode(&Bundle{Messages: messages})
	if relay := n.relayFor(n.assumedPace(shard), int(n.config.Self)); relay != 0 {
		n.config.Network.SendNode(relay, data)
	} else {
		n.config.Network.SendShard(shard, data)
	}
}

// SendDirectly uses no relay, and neither will the reply.
func (n *Node) SendDirectly(shard int, payload []byte) {
	n.config.Network.SendShard(shard, pb.Encode(&Bundle{Messages: []*Message{{Payload: payload, FromNode: uint32(n.config.Self)}}}))
}

// Receive takes a bundle for this node, or for it to pass on.
func (n *Node) Receive(data []byte) {
	received := decode(data)
	n.notePace(received.Pace)
	if received.Taken > 0 {
		n.shards[received.TakenShard].gathered.taken(int(received.Taken), received.Pace.beat())
	}
	for _, message := range received.Messages {
		onward := &Bundle{Messages: []*Message{message}, Pace: received.Pace}
		switch to := transport.NodeID(message.ToNode); {
		case to == n.config.Self && message.ResignedShard != nil:
			n.config.Client.Resend(int(*message.ResignedShard))
		case to == n.config.Self && message.Probe != nil:
			n.noteReturned(message.Probe)
		case message.Probe != nil && !n.config.Network.KnowsLeader(int(message.Probe.Shard)): // its sender is to use another relay
		case to == n.config.Self:
			n.config.Client.Deliver(message.Payload)
		case message.ToShard == nil:
			n.config.Network.SendNode(to, pb.Encode(onward))
		case received.HubBeatMillis > 0:
			n.shards[*message.ToShard].asHub.add(message, time.Duration(received.HubBeatMillis)*time.Millisecond)
		case received.Pace != nil:
			n.config.Network.SendShard(int(*message.ToShard), pb.Encode(onward)) // it has waited for a beat already
		default:
			n.gather(int(*message.ToShard), message)
		}
	}
}

func (n *Node) gather(shard int, message *Message) {
	s := &n.shards[shard]
	s.mutex.Lock()
	s.senders[transport.NodeID(message.FromNode)] = true
	s.mutex.Unlock()
	s.gathered.add(message, n.assumedPace(shard).beat())
}

// LeaderChanged passes the news on to those who write through this relay, since they
// don't hear from the leader's machine themselves.
func (n *Node) LeaderChanged(shard int) {
	s := &n.shards[shard]
	s.mutex.Lock()
	senders := slices.Sorted(maps.Keys(s.senders))
	clear(s.senders)
	s.mutex.Unlock()
	s.gathered.taken(bundlesInFlight, 0)
	for _, node := range senders {
		n.config.Network.SendNode(node, pb.Encode(&Bundle{Messages: []*Message{resignation(node, shard)}}))
	}
}

// NodeSilent has the calls resent that a node may have been relaying. A busy leader's relays
// also carry what it and the other leaders write to any shard.
func (n *Node) NodeSilent(node transport.NodeID) {
	relaysFor := func(shard int) bool { return slices.Contains(n.shards[shard].nodes.Load().relays, node) }
	busiest := int(n.busiest.Load())
	for shard := range n.shards {
		if relaysFor(shard) || n.Busy(busiest) && relaysFor(busiest) {
			n.config.Client.Resend(shard)
		}
	}
}

func resignation(to transport.NodeID, shard int) *Message {
	return &Message{ToNode: uint32(to), ResignedShard: new(uint32(shard))}
}
