package clustersim

import (
	"encoding/binary"
	"hash/crc64"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
)

// machine is a ledger replica that shows the model all that it applies and says.
// It keeps a hash of its entries in its store, so an entry that is skipped or
// repeated across a restart or a snapshot is noticed.
type machine struct {
	*ledger.Machine
	process *process
	shard   int
	store   kv.Store
	history uint64
}

var (
	historyKey   = []byte{0xff}
	historyTable = crc64.MakeTable(crc64.ECMA)
)

func (p *process) newMachine(group core.GroupID, store kv.Store) core.Machine {
	m := &machine{process: p, shard: shardOf(group), store: store}
	if saved := store.Get(historyKey); saved != nil {
		m.history = binary.BigEndian.Uint64(saved)
		if p.replicas != nil {
			p.count("recovery: snapshot installed")
		}
	}
	m.Machine = ledger.NewMachine(m.shard, p.shards, store, environment{m})
	return m
}

func (m *machine) Apply(term, index uint64, data []byte) {
	before := m.history
	m.history = crc64.Update(before^term<<32^index, historyTable, data)
	m.process.model.applied(m.process.id, m.shard, term, index, data, before, m.history)
	m.Machine.Apply(term, index, data)
}

func (m *machine) Checkpoint() {
	m.Machine.Checkpoint()
	m.store.Set(historyKey, binary.BigEndian.AppendUint64(nil, m.history))
}

func (m *machine) Lead(term uint64) {
	m.process.model.led(m.process.id, m.shard, term)
	m.Machine.Lead(term)
}

func (m *machine) Receive(from core.NodeID, payload []byte) { m.Machine.Receive(uint32(from), payload) }

// environment is a replica's ledger.Env.
type environment struct{ machine *machine }

func (e environment) SendShard(shard int, message []byte) {
	e.machine.process.router.Send(groupOf(shard), message)
}

func (e environment) SendNode(node uint32, message []byte) {
	e.machine.process.model.replied(message)
	e.machine.process.Send(core.NodeID(node), transport.JobReply, message)
}

func (e environment) Route(shard int) (epoch uint64, reachable bool) {
	return e.machine.process.epochs[shard], e.machine.process.router.Reachable(groupOf(shard))
}

func (e environment) Catalog(after uint64) *pb.Configure { return e.machine.process.catalog(after) }

func (e environment) Nodes() (nodes []uint32) {
	for _, n := range e.machine.process.nodes {
		nodes = append(nodes, uint32(n.id))
	}
	return nodes
}

func (e environment) Random(secret []byte) {
	for i := range secret {
		secret[i] = byte(e.machine.process.random.Uint32())
	}
}

func (e environment) Go(work func()) {
	e.machine.process.later(e.machine.process.between(0, 10*time.Millisecond), work)
}

func (e environment) Wake(after time.Duration) {
	e.machine.process.later(after, func() { e.SendShard(e.machine.shard, nil) })
}
