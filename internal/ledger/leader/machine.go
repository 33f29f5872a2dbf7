// Package leader is what a shard's leader does between log entries: it batches commands,
// takes holds on other shards, has charged jobs finished, and runs the scheduler's passes.
// All of its state can be lost, which costs time and nothing else.
package leader

import (
	"time"

	"ration/internal/budget"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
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
	// TokensEnd returns when the last of a user's tokens expires, as a time of day. It returns
	// 0 if one never does, or this node's catalog is not at a version yet.
	TokensEnd(user uint32, version uint64) (millis int64)
	// IsBeingRevoked reports whether this node knows of a revocation of a user's tokens after a version, even one that the vault has yet to take.
	IsBeingRevoked(user uint32, after uint64) bool
	// Nodes lists the nodes that seem able to finish a job.
	Nodes() []uint32
	// Self names the node that this replica is on.
	Self() uint32
	// Up reports whether one node seems to be running.
	Up(node uint32) bool
	// Expect has a node watched, so that Up soon turns false if it has gone.
	Expect(node uint32)
	// Pin names the content of a claim's days at a version of the data. It returns nil if this
	// node's catalog does not have that version, or some day has no copy within reach.
	// It asks for the tables that the job reads only while a folder is half loaded.
	Pin(claim *pb.Claim, version uint64, reads func() *pb.Tables) *pb.Pin
	// IsDeleted reports whether this node's catalog has a dataset's deletion.
	IsDeleted(dataset uint32) bool
	// Staleness says why a waiting job must be planned again before it is tried on a version of its data.
	Staleness(job *pb.Job, dataVersion uint64) ledger.Staleness
	// Check answers a question about a waiting job. It alone may block, and is called only from work given to Go.
	Check(question *Question) ledger.Finding
	// Alarm reports that two nodes have computed different answers for one charge.
	Alarm(job pb.Key)
	// Note tells the timeline that a job has begun to ask for holds, or has a shard's vote.
	Note(step string, job pb.Key, shard int)
	// Report tells operators of the leader's backlog.
	Report(backlog ledger.Backlog)
	// EntryGap is the least time between entries that are not full.
	EntryGap() time.Duration
	// MemoryBytes is the memory that the node may use.
	MemoryBytes() int64
	// WaitingOnNode sums the waiting jobs that the node's leaders last reported.
	WaitingOnNode() int
	// Random fills secret with bytes that nobody can guess.
	Random(secret []byte)
	// Go runs slow work that touches nothing of the Machine's, now or later.
	Go(work func())
	// Wake asks for a Turn after a delay. Work given to Go may call it.
	Wake(after time.Duration)
}

// Machine is one replica of a shard. Its methods are called one at a time.
type Machine struct {
	shard   *state.Shard
	env     Env
	leader  *leader // nil unless this replica leads
	applied uint64  // the index of the last entry
	spend   shippedSpend
}

// NewMachine opens a replica on what its last savepoint left in store.
func NewMachine(shard, shards int, store kv.Store, env Env) *Machine {
	opened := state.Open(shard, shards, store, env.Random)
	return &Machine{shard: opened, env: env, spend: shippedSpend{shard: opened, charges: opened.AllCharges()}}
}

// Apply runs a committed log entry.
func (m *Machine) Apply(term, index uint64, data []byte) {
	if m.applied = index; m.leader != nil {
		m.leader.applied = index
	}
	switch {
	case len(data) == 0:
	case m.leader != nil && m.leader.leadTerm == term:
		if m.leader.applyOwn(data); m.leader.mustStartAfresh {
			m.leadAfresh()
		}
	default:
		m.Follow()
		m.shard.Apply(term, pb.DecodeEntry(data), func(int, state.Result) {})
	}
	m.spend.noteEntry(index)
}

// Savepoint writes to the store all state that is only in memory.
func (m *Machine) Savepoint() { m.shard.Savepoint() }

// Lead starts a term as leader. An entry of that term must have been applied,
// so that every earlier attempt's outcome is in the state.
func (m *Machine) Lead(term uint64) {
	m.Follow()
	m.leader = newLeader(m.shard, term, m.applied, &m.spend, m.env)
	m.leader.forgetDemand()
}

// Follow drops all that the leader had under way. Senders try again elsewhere.
func (m *Machine) Follow() {
	if m.leader == nil {
		return
	}
	m.leader.setReach(budget.InReach)
	m.leader = nil
	m.spend.dropCopies()
	m.env.Report(ledger.Backlog{})
	for _, id := range m.shard.DatasetIDs() {
		m.shard.Dataset(id).Book().WithdrawAll()
	}
}

// Record returns a job as this replica has applied it, which may be out of date, or nil.
func (m *Machine) Record(analyst uint32, id string) *pb.Record {
	return m.shard.Record(pb.Key{Analyst: analyst, ID: id})
}

// Receive takes an encoded Message, to be handled at the next Turn.
func (m *Machine) Receive(from uint32, payload []byte) {
	if m.leader != nil && m.leader.inboxBytes < maxInboxBytes {
		m.leader.inboxBytes += len(payload)
		m.leader.inbox = append(m.leader.inbox, envelope{from, payload})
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
