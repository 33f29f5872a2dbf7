// Package relay carries messages between nodes and ledger leaders, and keeps a
// busy leader from drowning in them.
//
// The simple version sends each message straight to its receiver, and so does
// this one until a leader is busy. A message costs a small machine about as much
// whatever it holds, and the newest shard's leader hears from every node and
// every other shard. So a busy leader works in beats, and on each beat exchanges
// one bundle with each of a few relays, which deal with everyone else.
//
// Relays keep no state that matters: any message may be lost, and a sender whose
// retries go unanswered writes directly.
//
// The package has no clock, goroutine or randomness of its own, so a simulation can run it.
package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/transport"
)

const (
	// beat spaces a busy leader's turns, and each relay's bundles to it.
	beat = 6 * time.Millisecond
	// relaysPerShard trades the leader's messages against each relay's.
	relaysPerShard = 8
	// leastNodes is the smallest cluster in which relays save a leader much.
	leastNodes = 3 * relaysPerShard
	// busyMemory is how long a node believes a leader's word that it is busy.
	busyMemory = 10 * time.Second
)

// Network is how a Node reaches others. No method may block.
type Network interface {
	// SendShard delivers to Leader.Receive on the shard's leader.
	SendShard(shard int, bundle []byte)
	// SendNode delivers to Node.Receive on the node.
	SendNode(node transport.NodeID, bundle []byte)
	Up(node transport.NodeID) bool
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
	// BusyMessages is how many messages in a window make a leader busy.
	BusyMessages int
}

// ThresholdsFor returns the thresholds for a machine with this many cores.
func ThresholdsFor(cores int) Thresholds {
	return Thresholds{LeastNodes: leastNodes, BusyMessages: busyMessagesPerTwoCores * max(1, cores/2)}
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
}

type shardRelays struct {
	relays    atomic.Pointer[[]transport.NodeID]
	busyUntil atomic.Int64 // by Clock.Elapsed
	gatherer  gatherer
}

// NewNode returns a Node, which has no relays until Arrange.
func NewNode(config Config) *Node {
	n := &Node{config: config, shards: make([]shardRelays, config.Shards)}
	for shard := range n.shards {
		n.shards[shard].gatherer.clock = config.Clock
		n.shards[shard].gatherer.send = func(messages []*Message) {
			config.Network.SendShard(shard, encode(&Bundle{Messages: messages, GatheredBy: uint32(config.Self)}))
		}
	}
	return n
}

// Arrange picks each shard's relays from the nodes that are not its replicas.
// Nodes that disagree on them lose nothing but some batching.
func (n *Node) Arrange(nodes []transport.NodeID, replicas func(shard int) []transport.NodeID) {
	if len(nodes) < n.config.Thresholds.LeastNodes {
		nodes = nil
	}
	for shard := range n.shards {
		var relays []transport.NodeID
		for i := 0; i < len(nodes) && len(relays) < relaysPerShard; i++ {
			if node := nodes[(shard*relaysPerShard+i)%len(nodes)]; !slices.Contains(replicas(shard), node) {
				relays = append(relays, node)
			}
		}
		n.shards[shard].relays.Store(&relays)
	}
}

// relayFor returns the relay of a shard that a number falls to, or 0 if none is up.
func (n *Node) relayFor(shard int, number int) transport.NodeID {
	if relays := n.shards[shard].relays.Load(); relays != nil {
		for i := range *relays {
			if relay := (*relays)[(number+i)%len(*relays)]; n.config.Network.Up(relay) {
				return relay
			}
		}
	}
	return 0
}

// Send passes a payload to a shard's leader, through a relay if it is busy.
func (n *Node) Send(shard int, payload []byte) {
	if int64(n.config.Clock.Elapsed()) < n.shards[shard].busyUntil.Load() {
		if relay := n.relayFor(shard, int(n.config.Self)); relay != 0 {
			message := &Message{Payload: payload, FromNode: uint32(n.config.Self), ToShard: new(uint32(shard))}
			n.config.Network.SendNode(relay, bundle(message))
			return
		}
	}
	n.SendDirectly(shard, payload)
}

// SendDirectly uses no relay, and neither will the reply.
func (n *Node) SendDirectly(shard int, payload []byte) {
	n.config.Network.SendShard(shard, bundle(&Message{Payload: payload, FromNode: uint32(n.config.Self)}))
}

// Receive takes a bundle for this node, or for it to pass on.
func (n *Node) Receive(data []byte) {
	for _, message := range decode(data).Messages {
		switch {
		case message.TakenShard != nil:
			n.shards[*message.TakenShard].gatherer.taken()
		case message.ToNode == uint32(n.config.Self) && message.ResignedShard != nil:
			n.config.Client.Resend(int(*message.ResignedShard))
		case message.ToNode == uint32(n.config.Self):
			n.noteBusy(message)
			n.config.Client.Deliver(message.Payload)
		case message.ToShard == nil:
			n.config.Network.SendNode(transport.NodeID(message.ToNode), bundle(message))
		case message.BusyShard != nil:
			n.config.Network.SendShard(int(*message.ToShard), bundle(message)) // it has waited for a beat already
		default:
			n.shards[*message.ToShard].gatherer.add(message)
		}
	}
}

func (n *Node) noteBusy(message *Message) {
	if message.BusyShard != nil {
		n.shards[*message.BusyShard].busyUntil.Store(int64(n.config.Clock.Elapsed() + busyMemory))
	}
}

func bundle(messages ...*Message) []byte { return encode(&Bundle{Messages: messages}) }

func encode(b *Bundle) []byte {
	data, _ := proto.Marshal(b) // it has no field that can fail
	return data
}

// decode treats a bundle that it cannot read as lost.
func decode(data []byte) *Bundle {
	received := &Bundle{}
	if proto.Unmarshal(data, received) != nil {
		return &Bundle{}
	}
	return received
}
