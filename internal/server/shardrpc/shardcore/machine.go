package shardcore

import (
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc/relay"
)

// Machine returns the state machine of one of this node's ledger replicas.
func (n *Node) Machine(group core.GroupID, store kv.Store) core.Machine {
	shard := ShardOf(group)
	e := &environment{node: n, shard: shard, leader: n.relays.NewLeader(shard)}
	return machine{ledger.NewMachine(shard, n.Count(), store, e), e}
}

type machine struct {
	*ledger.Machine
	environment *environment
}

func (m machine) Receive(_ transport.NodeID, bundle []byte) {
	m.environment.leader.Receive(bundle, m.Machine.Receive)
}

func (m machine) Follow() {
	m.Machine.Follow()
	m.environment.leader.Resign()
}

func (m machine) Turn(now time.Time) []byte {
	if rest := m.environment.leader.Rest(); rest > 0 {
		m.environment.Wake(rest)
		return nil
	}
	proposal := m.Machine.Turn(now)
	m.environment.leader.Flush()
	return proposal
}

// environment is the ledger.Env of one replica.
type environment struct {
	node   *Node
	shard  int
	leader *relay.Leader
	waking atomic.Bool // a timer for Wake is running
}

func (e *environment) SendShard(shard int, message []byte) { e.leader.SendShard(shard, message) }

func (e *environment) SendNode(node uint32, message []byte) {
	e.leader.SendNode(transport.NodeID(node), message)
}

func (e *environment) Route(shard int) (epoch uint64, reachable bool) {
	return e.node.shards[shard].epoch.Load(), e.node.host.Reachable(shard)
}

func (e *environment) Catalog(after uint64) *pb.Configure {
	return changesAfter(e.node.host.View(), after)
}

func (e *environment) Nodes() (nodes []uint32) {
	for _, node := range e.node.host.View().NodesIn(catalog.Active) {
		if node.ID == e.node.self || e.node.host.Up(node.ID) {
			nodes = append(nodes, uint32(node.ID))
		}
	}
	return nodes
}

func (e *environment) Random(secret []byte) { e.node.host.Random(secret) }

func (e *environment) Go(work func()) { e.node.host.Go(work) }

// Wake sends the shard an empty bundle, since a turn follows every message.
func (e *environment) Wake(after time.Duration) {
	if e.waking.CompareAndSwap(false, true) {
		e.node.host.After(after, func() {
			e.waking.Store(false)
			e.node.host.SendShard(e.shard, []byte{})
		})
	}
}
