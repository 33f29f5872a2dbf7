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

// Network is how a Post reaches others. No method may block.
type Network interface {
	// SendShard delivers to Desk.Receive on the shard's leader.
	SendShard(shard int, bundle []byte)
	// SendNode delivers to Post.Receive on the node.
	SendNode(node transport.NodeID, bundle []byte)
	Up(node transport.NodeID) bool
}

// Client is whatever on this node calls leaders. No method may block.
type Client interface {
	// Deliver is given what a leader sent to this node.
	Deliver(payload []byte)
	// Resend says that the requests under way to a shard will get no reply.
	Resend(shard int)
}

// Post is one node's end. It is safe for concurrent use.
type Post struct {
	self    transport.NodeID
	network Network
	client  Client
	shards  []postShard
	started time.Time
}

type postShard struct {
	relays    atomic.Pointer[[]transport.NodeID]
	busyUntil atomic.Int64 // on the clock of elapsed
	gatherer  gatherer
}

func (p *Post) elapsed() int64 { return int64(time.Since(p.started)) }

// NewPost returns a node's end, which has no relays until Arrange.
func NewPost(self transport.NodeID, shards int, network Network, client Client) *Post {
	p := &Post{self: self, network: network, client: client, shards: make([]postShard, shards), started: time.Now()}
	for shard := range p.shards {
		p.shards[shard].gatherer.send = func(parcels []*Parcel) {
			network.SendShard(shard, encode(&Bundle{Parcels: parcels, GatheredBy: uint32(self)}))
		}
	}
	return p
}

// Arrange picks each shard's relays from the nodes that are not its replicas.
// Nodes that disagree on them lose nothing but some batching.
func (p *Post) Arrange(nodes []transport.NodeID, replicas func(shard int) []transport.NodeID) {
	for shard := range p.shards {
		var relays []transport.NodeID
		for i := 0; len(nodes) >= leastNodes && i < len(nodes) && len(relays) < relaysPerShard; i++ {
			if node := nodes[(shard*relaysPerShard+i)%len(nodes)]; !slices.Contains(replicas(shard), node) {
				relays = append(relays, node)
			}
		}
		p.shards[shard].relays.Store(&relays)
	}
}

// relayFor returns the relay of a shard that a number falls to, or 0 if none is up.
func (p *Post) relayFor(shard int, number int) transport.NodeID {
	if relays := p.shards[shard].relays.Load(); relays != nil {
		for i := range *relays {
			if relay := (*relays)[(number+i)%len(*relays)]; p.network.Up(relay) {
				return relay
			}
		}
	}
	return 0
}

// Send passes a payload to a shard's leader, through a relay if it is busy.
func (p *Post) Send(shard int, payload []byte) {
	if p.elapsed() < p.shards[shard].busyUntil.Load() {
		if relay := p.relayFor(shard, int(p.self)); relay != 0 {
			p.network.SendNode(relay, bundle(&Parcel{Payload: payload, FromNode: uint32(p.self), ToShard: new(uint32(shard))}))
			return
		}
	}
	p.SendDirectly(shard, payload)
}

// SendDirectly uses no relay, and neither will the reply.
func (p *Post) SendDirectly(shard int, payload []byte) {
	p.network.SendShard(shard, bundle(&Parcel{Payload: payload, FromNode: uint32(p.self)}))
}

// Receive takes a bundle for this node, or for it to pass on.
func (p *Post) Receive(data []byte) {
	for _, parcel := range decode(data).Parcels {
		switch {
		case parcel.TakenShard != nil:
			p.shards[*parcel.TakenShard].gatherer.taken()
		case parcel.ToNode == uint32(p.self) && parcel.ResignedShard != nil:
			p.client.Resend(int(*parcel.ResignedShard))
		case parcel.ToNode == uint32(p.self):
			p.noteBusy(parcel)
			p.client.Deliver(parcel.Payload)
		case parcel.ToShard == nil:
			p.network.SendNode(transport.NodeID(parcel.ToNode), bundle(parcel))
		case parcel.BusyShard != nil:
			p.network.SendShard(int(*parcel.ToShard), bundle(parcel)) // it has waited for a beat already
		default:
			p.shards[*parcel.ToShard].gatherer.add(parcel)
		}
	}
}

func (p *Post) noteBusy(parcel *Parcel) {
	if parcel.BusyShard != nil {
		p.shards[*parcel.BusyShard].busyUntil.Store(p.elapsed() + int64(busyMemory))
	}
}

func bundle(parcels ...*Parcel) []byte { return encode(&Bundle{Parcels: parcels}) }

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
