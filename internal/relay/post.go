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
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/transport"
)

const (
	// beat spaces a busy leader's turns, and each relay's bundles to it.
	beat = 6 * time.Millisecond
	// relaysPerShard trades the leader's messages against each relay's.
	relaysPerShard = 8
	// leastNodes is the smallest cluster in which relays save a leader much.
	leastNodes = 3 * relaysPerShard
	// busyMemory is how long a node believes a leader's word that it is busy.
	busyMemory = 2 * time.Second
)

// Network is how a Post reaches others. No method may block.
type Network interface {
	// SendShard delivers to Desk.Receive on the shard's leader.
	SendShard(shard int, bundle []byte)
	// SendNode delivers to Post.Receive on the node.
	SendNode(node transport.NodeID, bundle []byte)
	Up(node transport.NodeID) bool
}

// Post is one node's end. It is safe for concurrent use.
type Post struct {
	self    transport.NodeID
	network Network
	deliver func(payload []byte)
	shards  []postShard
}

type postShard struct {
	relays    atomic.Pointer[[]transport.NodeID]
	busyUntil atomic.Int64 // on the clock of elapsed

	// What this node has gathered as one of the shard's relays.
	mutex    sync.Mutex
	gathered []*Parcel
	sentAt   time.Time
}

var started = time.Now()

func elapsed() int64 { return int64(time.Since(started)) }

// NewPost returns a Post that gives deliver what leaders send to this node.
func NewPost(self transport.NodeID, shards int, network Network, deliver func(payload []byte)) *Post {
	return &Post{self: self, network: network, deliver: deliver, shards: make([]postShard, shards)}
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
	if elapsed() < p.shards[shard].busyUntil.Load() {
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
	for _, parcel := range unbundle(data) {
		switch {
		case parcel.ToShard == nil && parcel.ToNode == uint32(p.self):
			p.noteBusy(parcel)
			p.deliver(parcel.Payload)
		case parcel.ToShard == nil:
			p.network.SendNode(transport.NodeID(parcel.ToNode), bundle(parcel))
		case parcel.BusyShard != nil:
			p.network.SendShard(int(*parcel.ToShard), bundle(parcel)) // it has waited for a beat already
		default:
			p.gather(int(*parcel.ToShard), parcel)
		}
	}
}

func (p *Post) noteBusy(parcel *Parcel) {
	if parcel.BusyShard != nil {
		p.shards[*parcel.BusyShard].busyUntil.Store(elapsed() + int64(busyMemory))
	}
}

// gather holds a parcel until a beat after the last bundle to its shard.
func (p *Post) gather(shard int, parcel *Parcel) {
	state := &p.shards[shard]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.gathered = append(state.gathered, parcel); len(state.gathered) > 1 {
		return
	}
	time.AfterFunc(beat-time.Since(state.sentAt), func() {
		state.mutex.Lock()
		gathered := state.gathered
		state.gathered, state.sentAt = nil, time.Now()
		state.mutex.Unlock()
		p.network.SendShard(shard, bundle(gathered...))
	})
}

func bundle(parcels ...*Parcel) []byte {
	data, _ := proto.Marshal(&Bundle{Parcels: parcels}) // it has no field that can fail
	return data
}

// unbundle treats a bundle that it cannot read as lost.
func unbundle(data []byte) []*Parcel {
	var received Bundle
	if proto.Unmarshal(data, &received) != nil {
		return nil
	}
	return received.Parcels
}
