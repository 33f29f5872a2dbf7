package relay

import (
	"runtime"
	"time"

	"ration/internal/cluster/transport"
)

const (
	// A leader is busy from when it handles busyParcels in a window, for each two
	// cores that it has, until a window passes with a third as many.
	window      = 250 * time.Millisecond
	busyParcels = 400
)

// Desk is a shard leader's end. Its methods are called one at a time.
type Desk struct {
	post  *Post
	shard int

	busy        bool
	limit       int // of parcels in a window
	parcels     int
	windows     int
	windowStart time.Time
	turnedAt    time.Time
	// relayed says if each node's last parcel came through a relay. A reply goes
	// back the way that its request came, so a broken relay can be avoided.
	relayed  map[transport.NodeID]bool
	outgoing map[transport.NodeID][]*Parcel // by relay
}

// NewDesk returns the end for one of this node's replicas of a shard.
func (p *Post) NewDesk(shard int) *Desk {
	return &Desk{
		post: p, shard: shard, limit: busyParcels * max(1, runtime.GOMAXPROCS(0)/2),
		relayed: map[transport.NodeID]bool{}, outgoing: map[transport.NodeID][]*Parcel{},
	}
}

// Receive gives deliver each payload in a bundle, with the node that wrote it.
func (d *Desk) Receive(data []byte, deliver func(from uint32, payload []byte)) {
	received := decode(data)
	if relay := transport.NodeID(received.GatheredBy); relay != 0 {
		d.outgoing[relay] = append(d.outgoing[relay], &Parcel{TakenShard: new(uint32(d.shard))})
	}
	for _, parcel := range received.Parcels {
		d.parcels++
		d.relayed[transport.NodeID(parcel.FromNode)] = parcel.ToShard != nil
		d.post.noteBusy(parcel)
		deliver(parcel.FromNode, parcel.Payload)
	}
}

// Rest returns how long the leader should put off its turn. If that is zero,
// the turn is taken, and Flush must follow it.
func (d *Desk) Rest(now time.Time) time.Duration {
	if now.Sub(d.windowStart) >= window {
		d.busy = d.busy && d.parcels > d.limit/3 && now.Sub(d.windowStart) < 2*window
		d.parcels, d.windowStart, d.windows = 0, now, d.windows+1
	}
	if !d.busy && d.parcels > d.limit {
		d.busy = d.post.relayFor(d.shard, 0) != 0
	}
	if rest := beat - now.Sub(d.turnedAt); d.busy && rest > 0 {
		return rest
	}
	d.turnedAt = now
	return 0
}

// SendNode replies to a node.
func (d *Desk) SendNode(node transport.NodeID, payload []byte) {
	d.parcels++
	d.sendNode(node, &Parcel{Payload: payload})
}

// Resign tells every node that wrote to this leader to write to the next.
func (d *Desk) Resign() {
	for node := range d.relayed {
		d.sendNode(node, &Parcel{ResignedShard: new(uint32(d.shard))})
	}
	d.Flush()
	clear(d.relayed)
}

func (d *Desk) sendNode(node transport.NodeID, parcel *Parcel) {
	parcel.ToNode = uint32(node)
	if d.busy {
		parcel.BusyShard = new(uint32(d.shard))
	}
	if !d.busy || !d.relayed[node] || !d.hold(int(node), parcel) {
		d.post.network.SendNode(node, bundle(parcel))
	}
}

// SendShard writes to another shard's leader. The relay for it changes with each
// window, so that a resend does not meet the same broken link.
func (d *Desk) SendShard(shard int, payload []byte) {
	d.parcels++
	if !d.busy || !d.hold(shard+d.windows, &Parcel{
		Payload: payload, FromNode: uint32(d.post.self), ToShard: new(uint32(shard)), BusyShard: new(uint32(d.shard)),
	}) {
		d.post.Send(shard, payload)
	}
}

func (d *Desk) hold(number int, parcel *Parcel) bool {
	relay := d.post.relayFor(d.shard, number)
	if relay != 0 {
		d.outgoing[relay] = append(d.outgoing[relay], parcel)
	}
	return relay != 0
}

// Flush sends each relay what the turn left for it.
func (d *Desk) Flush() {
	for relay, parcels := range d.outgoing {
		d.post.network.SendNode(relay, bundle(parcels...))
	}
	clear(d.outgoing)
}
