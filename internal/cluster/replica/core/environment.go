// Package core is a node's replicas and its routes to the groups' leaders, as
// steps. It has no goroutine, clock, socket or file of its own, so the simulator
// runs the same code as a real node.
package core

import (
	"iter"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/transport"
	"ration/internal/kv"
)

// TickInterval is how often Tick must be called. All timeouts count ticks, and
// ticks that a busy or paused node misses are dropped, so neither overload nor a
// jumping clock causes an election.
const TickInterval = 50 * time.Millisecond

// Network may lose, repeat, reorder and delay messages. Its methods do not block.
type Network interface {
	Send(to NodeID, kind transport.Kind, payload []byte)
	// Up and Slow are hints, on which only speed depends.
	Up(node NodeID) bool
	Slow(node NodeID) bool
}

// Runner does a Node's work that needs time. Its methods do not block.
type Runner interface {
	// Wake asks for a call of Node.Run for the group.
	Wake(group GroupID)
	// SendSnapshot copies the contents into a new durable store on another node,
	// with a savepoint at the given entry, passes that store and the message to
	// that node's ReceiveSnapshot, and then closes the contents and calls done.
	SendSnapshot(to NodeID, message []byte, at *pb.SnapshotMetadata, contents Export, done func(sent bool))
	// Flush makes the stores' finished commits durable, and then calls done.
	Flush(done func())
	// Fail stops the node. The error wraps raftlog.ErrUntrusted if its data must
	// not be used again.
	Fail(err error)
}

// Stores holds the machines' states. A store's ID is never used again.
type Stores interface {
	// Open returns a store, empty if it is new, and its last savepoint or nil.
	Open(id uint64) (Store, *pb.SnapshotMetadata, error)
	Drop(id uint64)
	// DropOthers is called before any Open.
	DropOthers(keep []uint64) error
}

// Store is one machine's state. If the disk fails, a method panics with a Failure.
type Store interface {
	kv.Store
	// Commit starts to save the writes so far and the savepoint, all or nothing.
	// It may be called only when the store is not Busy.
	Commit(at *pb.SnapshotMetadata)
	Busy() bool
	// UncommittedBytes is the size of the writes since the last Commit.
	UncommittedBytes() int
	Export() Export
}

// Export is a store's contents at one moment. Any one goroutine may use it.
type Export interface {
	// Pairs yields each key and value, valid until the next.
	Pairs() iter.Seq2[[]byte, []byte]
	// Close reports an error that cut Pairs short.
	Close() error
}

// Failure is the panic that unwinds a machine or Raft from a failed read, as
// neither has a way to be given an error.
type Failure struct{ Err error }
