package simulation

import (
	"time"

	raftpb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
)

// network has a link each way between any two nodes. A link keeps order unless
// the weather says otherwise.
type network struct {
	links   [][]link // by sender and receiver, from 0
	weather weather
	latency time.Duration // added to every message
}

type link struct {
	cuts    int // how many partitions block it
	clearAt time.Duration
}

// weather gives the chance of each mishap to a message.
type weather struct{ loss, repeat, reorder, longDelay float64 }

func newNetwork(nodes int) (n network) {
	for range nodes {
		n.links = append(n.links, make([]link, nodes))
	}
	return n
}

func (n *network) link(from, to core.NodeID) *link { return &n.links[from-1][to-1] }

// carry runs arrive on the process that the receiver has by then, if any.
func (p *process) carry(to core.NodeID, arrive func(receiver *process)) {
	p.burnFuse()
	if to == p.id {
		p.later(0, func() { arrive(p) })
		return
	}
	if p.timing != nil {
		p.timeMessage(to, arrive)
		return
	}
	link := p.link(p.id, to)
	if link.cuts > 0 || p.chance(p.weather.loss) {
		return
	}
	for again := true; again; again = p.chance(p.weather.repeat) {
		delay := p.latency + p.between(200*time.Microsecond, 2*time.Millisecond)
		switch {
		case p.chance(p.weather.longDelay):
			delay += p.between(0, 20*time.Second)
		case p.chance(p.weather.reorder):
			delay += p.between(0, 200*time.Millisecond)
		default:
			link.clearAt = max(link.clearAt, p.now+delay)
			delay = link.clearAt - p.now
		}
		p.after(delay, func() {
			if receiver := p.machineAt(to).process; receiver != nil {
				receiver.step(func() { arrive(receiver) })
			}
		})
	}
}

func (p *process) Send(to core.NodeID, kind transport.Kind, payload []byte) {
	p.carry(to, func(receiver *process) {
		switch {
		case kind == transport.Route:
			receiver.router.Receive(p.id, payload)
		case kind == transport.JobReply:
			receiver.client.Receive(payload)
		case receiver.replicas != nil:
			receiver.replicas.Receive(p.id, payload)
		}
	})
}

func (p *process) SendSnapshot(
	to core.NodeID, message []byte, at *raftpb.SnapshotMetadata, contents core.Export, done func(sent bool),
) {
	saved, arrived := savepoint{kv.Memory{}, at}, false
	for key, value := range contents.Pairs() {
		saved.content.Set(key, value)
	}
	transfer := p.between(0, 200*time.Millisecond)
	p.later(transfer, func() {
		p.carry(to, func(receiver *process) {
			if receiver.replicas != nil {
				id := p.drawID()
				receiver.stores.committed[id], arrived = saved, true
				receiver.stores.flush()
				receiver.replicas.ReceiveSnapshot(p.id, message, id)
			}
		})
	})
	p.later(transfer+20*time.Millisecond, func() { done(arrived) })
}

// downTicks of silence make the transport report a node down.
const downTicks = 20

func (p *process) Up(peer core.NodeID) bool { return p.silence[peer-1] < downTicks }

func (*process) Slow(core.NodeID) bool { return false }

// watchPeers is the transport's liveness check, once a tick.
func (p *process) watchPeers() {
	for i, peer := range p.site.machines {
		if peer.process != nil && peer.pauses == 0 && p.link(p.id, peer.id).cuts+p.link(peer.id, p.id).cuts == 0 {
			if !p.Up(peer.id) {
				p.replicas.NodeUp(peer.id)
			}
			p.silence[i] = 0
		} else if p.silence[i]++; p.silence[i] == downTicks {
			p.peerDown(peer.id)
		}
	}
}

func (p *process) peerDown(peer core.NodeID) {
	p.silence[peer-1] = downTicks
	p.router.NodeDown(peer)
	p.client.NodeSilent(peer)
	if p.replicas != nil {
		p.replicas.NodeDown(peer)
	}
}
