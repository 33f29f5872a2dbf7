package client

import (
	"cmp"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/leader"
	"ration/internal/shipping"
	"ration/internal/timeline"
)

// Machine returns the state machine of one of this node's ledger replicas.
func (c *Client) Machine(group core.GroupID, store kv.Store) core.Machine {
	shard := catalog.ShardOf(group)
	e := &environment{client: c, shard: shard, epoch: shipping.EpochOf(store), relay: c.relays.NewLeader(shard)}
	return machine{leader.NewMachine(shard, c.Shards(), store, e), e}
}

type machine struct {
	*leader.Machine
	environment *environment
}

func (m machine) Receive(_ transport.NodeID, bundle []byte) {
	defer m.environment.relay.Worked(m.now())
	m.environment.relay.Receive(bundle, m.Machine.Receive)
}

func (m machine) now() time.Duration { return m.environment.client.host.Elapsed() }

func (m machine) Apply(term, index uint64, data []byte) {
	defer m.environment.relay.Worked(m.now())
	if e := m.environment; len(e.proposedAt) > 0 {
		timeline.Log("commit", e.proposedAt[0], slog.Int("shard", e.shard))
		e.proposedAt = e.proposedAt[1:]
	}
	m.Machine.Apply(term, index, data)
}

func (m machine) Follow() {
	m.Machine.Follow()
	m.environment.relay.Resign()
	m.environment.proposedAt = nil
}

// Abstains is true while the node's catalog is behind its mark. A revocation does not wait for a frozen
// shard, whose disks may yet come back. Their nodes' marks then show what they lack.
func (m machine) Abstains() bool {
	behind := m.environment.client.behindMark
	return behind != nil && behind()
}

func (m machine) Turn(now time.Time) []byte {
	// A restored shard waits until the catalog names it, and so first logs the revocations that it missed while it was frozen.
	if e := m.environment; m.Abstains() || e.client.host.View().Epoch(e.shard) < e.epoch {
		return nil
	}
	if rest := m.environment.relay.Rest(); rest > 0 {
		m.environment.Wake(rest)
		return nil
	}
	defer m.environment.relay.Worked(m.now())
	proposal := m.Machine.Turn(now)
	m.environment.relay.Flush()
	if len(proposal) > 0 && timeline.IsOn() {
		m.environment.proposedAt = append(m.environment.proposedAt, time.Now())
	}
	return proposal
}

// environment is the leader.Env of one replica.
type environment struct {
	client *Client
	shard  int
	epoch  shipping.Epoch
	relay  *relay.Leader
	waking atomic.Bool // a timer for Wake is running
	// proposedAt has a time for each entry that is under way, if the timeline is on.
	proposedAt []time.Time
}

func (e *environment) SendShard(shard int, message []byte) { e.relay.SendShard(shard, message) }

func (e *environment) SendNode(node uint32, message []byte) {
	e.relay.SendNode(transport.NodeID(node), message)
}

func (e *environment) Route(shard int) (epoch uint64, reachable bool) {
	return e.client.caller.shards[shard].epoch.Load(), e.client.host.Reachable(shard)
}

// Catalog copies nothing from a view in which the shard has another epoch. So a group that
// outlives its restart never learns of a day that its successor may charge.
func (e *environment) Catalog(after uint64) *pb.Configure {
	view := e.client.host.View()
	if view.Epoch(e.shard) != e.epoch {
		return nil
	}
	return changesAfter(view, after)
}

func (e *environment) TokensEnd(user uint32, version uint64) int64 {
	return tokensEnd(e.client.host.View(), user, version)
}

func (e *environment) IsBeingRevoked(id uint32, after uint64) bool {
	if isBarred := e.client.isBarred; isBarred != nil && isBarred(id) {
		return true
	}
	user := e.client.host.View().User(id) // which is read last, since a bar ends once the view has its revocation
	return user != nil && user.RevokedAt > after
}

func (e *environment) IsDeleted(id uint32) bool {
	dataset := e.client.host.View().DatasetByID(id)
	return dataset != nil && dataset.IsDeleted()
}

func (e *environment) Nodes() []uint32 { return workers(e.client.host.View(), e.Up) }

// workers lists the active nodes that are up, or if there is none the draining ones.
func workers(view *catalog.View, up func(uint32) bool) (nodes []uint32) {
	for _, state := range []catalog.NodeState{catalog.Active, catalog.Draining} {
		for _, node := range view.NodesIn(state) {
			if up(uint32(node.ID)) {
				nodes = append(nodes, uint32(node.ID))
			}
		}
		if len(nodes) > 0 {
			break
		}
	}
	return nodes
}

func (e *environment) Self() uint32 { return uint32(e.client.self) }

func (e *environment) Up(node uint32) bool {
	return transport.NodeID(node) == e.client.self || e.client.host.Up(transport.NodeID(node))
}

func (e *environment) Expect(node uint32) {
	if e.client.expect != nil {
		e.client.expect(transport.NodeID(node))
	}
}

func (e *environment) Pin(claim *pb.Claim, version uint64, reads func() *pb.Tables) *pb.Pin {
	dataset, err := PinnedData(e.client.host.View(), claim.Dataset, claim.Days(), Pin{Version: version})
	if worker := e.client.Finisher.worker(); err != nil || worker == nil || !worker.CanScan(dataset, claim.Days()) {
		return nil
	}
	tables := func() []uint32 { return reads().GetPositions() }
	if e.client.host.View().DatasetByID(claim.Dataset).IsAmidFolder(claim.Days(), version, tables) {
		return nil
	}
	return &pb.Pin{Version: version, History: dataset.History(version)}
}

func (e *environment) Note(step string, job pb.Key, shard int) {
	if timeline.IsOn() {
		timeline.Log(step, time.Now(), timeline.Job(job.ID), slog.Int("shard", shard))
	}
}

func (e *environment) Alarm(job pb.Key) {
	if worker := e.client.Finisher.worker(); worker != nil {
		worker.Alarm(job.Analyst, job.ID)
	}
}

func (e *environment) Report(backlog ledger.Backlog) {
	e.client.caller.shards[e.shard].backlog.Store(&backlog)
}

func (e *environment) EntryGap() time.Duration { return e.relay.EntryGap() }

func (e *environment) MemoryBytes() int64 { return cmp.Or(e.client.MemoryBytes, math.MaxInt64) }

func (e *environment) WaitingOnNode() int { return e.client.Backlog().Waiting }

func (e *environment) Random(secret []byte) { e.client.host.Random(secret) }

func (e *environment) Go(work func()) { e.client.host.Go(work) }

// Wake sends the shard an empty bundle, since a turn follows every message.
func (e *environment) Wake(after time.Duration) {
	if e.waking.CompareAndSwap(false, true) {
		e.client.host.After(after, func() {
			e.waking.Store(false)
			e.client.host.SendShard(e.shard, []byte{})
		})
	}
}

// Backlog sums what the leaders on this node have in hand.
func (c *Client) Backlog() (sum ledger.Backlog) {
	for i := range c.caller.shards {
		if backlog := c.caller.shards[i].backlog.Load(); backlog != nil {
			sum.Waiting += backlog.Waiting
			sum.Deciding += backlog.Deciding
			sum.Held += backlog.Held
			sum.Unfinished += backlog.Unfinished
			sum.Unvaulted += backlog.Unvaulted
			sum.InDoubt += backlog.InDoubt
			sum.Granted += backlog.Granted
			sum.OldestHold, sum.Unscheduled = max(sum.OldestHold, backlog.OldestHold), max(sum.Unscheduled, backlog.Unscheduled)
		}
	}
	return sum
}
