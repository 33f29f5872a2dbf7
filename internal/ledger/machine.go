package ledger

import (
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/kv"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
)

// Env is the world as a shard's leader sees it. No method blocks or calls back
// into the Machine, and any message may be lost.
type Env interface {
	// SendShard sends an encoded Message to a shard's leader, even this one's.
	SendShard(shard int, message []byte)
	// SendNode sends an encoded Message to a node.
	SendNode(node uint32, message []byte)
	// Route reports whether a shard seems to have a leader that can be reached.
	// The epoch changes when another node is believed to lead it.
	Route(shard int) (epoch uint64, reachable bool)
	// Catalog returns what changed after a catalog version, or nil if nothing did.
	Catalog(after uint64) *pb.Configure
	// Nodes lists the nodes that seem able to finish a job.
	Nodes() []uint32
	// Random fills secret with bytes that nobody can guess.
	Random(secret []byte)
	// Go runs slow work that touches nothing of the Machine's, now or later.
	Go(work func())
	// Wake asks for a Turn after a delay. Work given to Go may call it.
	Wake(after time.Duration)
}

// Machine is one replica of a shard. Its methods are called one at a time.
type Machine struct {
	shard  *shard
	env    Env
	leader *leader // nil unless this replica leads
}

// NewMachine opens a replica on what its last checkpoint left in store.
func NewMachine(shard, shards int, store kv.Store, env Env) *Machine {
	return &Machine{shard: openShard(shard, shards, store), env: env}
}

// Apply runs a committed log entry.
func (m *Machine) Apply(term, _ uint64, data []byte) {
	switch {
	case len(data) == 0:
	case m.leader != nil && m.leader.leadTerm == term:
		m.leader.applyOwn(data)
	default:
		m.Follow()
		m.shard.apply(term, decode[pb.Batch](data), func(int, result) {})
	}
}

// Checkpoint writes to the store all state that is only in memory.
func (m *Machine) Checkpoint() { m.shard.checkpoint() }

// Lead starts a term as leader. An entry of that term must have been applied,
// so that every earlier attempt's outcome is in the state.
func (m *Machine) Lead(term uint64) {
	m.Follow()
	// Demand that this replica saw as a follower was the last leader's to report.
	for _, d := range m.shard.datasets {
		d.demand = scheduler.Demand{}
	}
	m.leader = newLeader(m.shard, term, m.env)
}

// Follow drops all that the leader had under way. Senders try again elsewhere.
func (m *Machine) Follow() {
	if m.leader == nil {
		return
	}
	m.leader = nil
	for _, d := range m.shard.datasets {
		d.book.WithdrawAll()
	}
}

// Record returns a job as this replica has applied it, which may be out of date, or nil.
func (m *Machine) Record(analyst uint32, id string) *pb.Record {
	return decode[pb.Record](m.shard.stored(jobKey{analyst, id}))
}

// Receive takes an encoded Message, to be handled at the next Turn.
func (m *Machine) Receive(from uint32, payload []byte) {
	message := &pb.Message{}
	if m.leader != nil && m.leader.inboxBytes < maxInboxBytes && proto.Unmarshal(payload, message) == nil {
		m.leader.inboxBytes += len(payload)
		m.leader.inbox = append(m.leader.inbox, envelope{from, message})
	}
}

// Turn lets a leader act, and returns an entry to append to the log, or nil.
// It is due after every Receive or Apply, and otherwise every 50 ms.
func (m *Machine) Turn(now time.Time) []byte {
	if m.leader == nil {
		return nil
	}
	return m.leader.turn(now)
}
