package shardrpc

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc/relay"
)

// GroupOf returns a ledger shard's Raft group. Group 0 is the catalog.
func GroupOf(shard int) replica.GroupID { return replica.GroupID(shard + 1) }

// ShardOf is the inverse of GroupOf.
func ShardOf(group replica.GroupID) int { return int(group) - 1 }

// Machine returns the state machine of one of this node's ledger replicas.
func (c *Client) Machine(group replica.GroupID, store kv.Store) replica.Machine {
	shard := int(group) - 1
	e := &environment{client: c, shard: shard, desk: c.post.NewDesk(shard)}
	return machine{ledger.NewMachine(shard, c.Count(), store, e), e}
}

type machine struct {
	*ledger.Machine
	environment *environment
}

func (m machine) Receive(_ transport.NodeID, bundle []byte) {
	m.environment.desk.Receive(bundle, m.Machine.Receive)
}

func (m machine) Follow() {
	m.Machine.Follow()
	m.environment.desk.Resign()
}

func (m machine) Turn(now time.Time) []byte {
	if rest := m.environment.desk.Rest(now); rest > 0 {
		m.environment.Wake(rest)
		return nil
	}
	defer m.environment.desk.Flush()
	return m.Machine.Turn(now)
}

// environment is the ledger.Env of one replica.
type environment struct {
	client *Client
	shard  int
	desk   *relay.Desk
	waking atomic.Bool // a timer for Wake is running
}

func (e *environment) SendShard(shard int, message []byte) { e.desk.SendShard(shard, message) }

func (e *environment) SendNode(node uint32, message []byte) {
	e.desk.SendNode(transport.NodeID(node), message)
}

func (e *environment) Route(shard int) (epoch uint64, reachable bool) {
	return e.client.route(shard)
}

func (e *environment) Nodes() (nodes []uint32) {
	for _, node := range e.client.catalog.View().NodesIn(catalog.Active) {
		if node.ID == e.client.Self() || e.client.Up(node.ID) {
			nodes = append(nodes, uint32(node.ID))
		}
	}
	return nodes
}

func (e *environment) Random(secret []byte) { rand.Read(secret) }

func (e *environment) Go(work func()) { go work() }

// Wake sends the shard an empty bundle, since a turn follows every message.
func (e *environment) Wake(after time.Duration) {
	if e.waking.CompareAndSwap(false, true) {
		time.AfterFunc(after, func() {
			e.waking.Store(false)
			e.client.SendShard(e.shard, []byte{})
		})
	}
}

func (e *environment) Catalog(after uint64) *pb.Configure {
	view := e.client.catalog.View()
	if view.Version <= after {
		return nil
	}
	configure := &pb.Configure{CatalogVersion: view.Version}
	for _, dataset := range view.Datasets() {
		settings := proto.CloneOf(cmp.Or(dataset.Settings, &budget.Settings{}))
		settings.Analysts = uint32(view.Analysts)
		configure.Datasets = append(configure.Datasets, &pb.DatasetChange{
			Id: dataset.ID, Cap: int64(dataset.Schema.Cap.Rho), Settings: settings, SettingsVersion: dataset.SettingsVersion,
			Newest: int32(dataset.Newest), Changes: dayChanges(dataset, after),
		})
	}
	for _, user := range view.Users() {
		if user.RevokedAt > after {
			configure.Revocations = append(configure.Revocations, &pb.Revocation{User: user.ID, Version: user.RevokedAt, Reissued: len(user.Tokens) > 0})
		}
	}
	return configure
}

func dayChanges(dataset *catalog.Dataset, after uint64) (changes []*pb.DayChange) {
	for _, load := range dataset.Loads {
		if load.Version > after {
			changes = append(changes, &pb.DayChange{First: int32(load.Days.First), Last: int32(load.Days.Last), Version: load.Version})
		}
	}
	for _, unlock := range dataset.EarlyUnlocks {
		if unlock.Version > after && unlock.PartsPerMillion > 0 {
			changes = append(changes, &pb.DayChange{
				First: int32(unlock.Days.First), Last: int32(unlock.Days.Last), Version: unlock.Version, PartsPerMillion: unlock.PartsPerMillion,
			})
		}
	}
	slices.SortStableFunc(changes, func(a, b *pb.DayChange) int { return cmp.Compare(a.Version, b.Version) })
	return changes
}
