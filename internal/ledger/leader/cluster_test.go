package leader

import (
	"crypto/rand"
	"maps"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

const (
	testCap  = 1000
	testDays = 4 * day.RunDays
)

// cluster runs one replica of each shard, whose proposals commit at once. It
// is for scripted cases; internal/ledger/simulation runs the same code under Raft.
type cluster struct {
	t       *testing.T
	now     time.Time
	members []*member
	catalog *pb.Configure
	calls   uint64
	replies map[uint64]*pb.Reply
	// lose says which requests between shards are dropped.
	lose func(to int, request *pb.Request) bool
	// sent has every request between shards.
	sent []*pb.Request
	// reminded has, by node, the jobs that it was asked to finish.
	reminded map[uint32][]*pb.Record
	hurried  []uint32 // the nodes that were told that an answer is awaited
	// tokensEnd is when every user's last token expires.
	tokensEnd int64
	isBarred  bool // every user
	// memoryBytes is each node's.
	memoryBytes int64
	// waitingElsewhere counts the jobs that wait at a node's other leaders.
	waitingElsewhere int
	// What the nodes find.
	unreadable, noData bool
	firstWithData      int32  // earlier days are out of reach
	daysLookedUp       int    // in all questions about reach
	unchecking         bool   // no node says whether it can read an answer
	deleted            bool   // the dataset
	checks             int    // how often a node was asked to read an answer
	lameNode           uint32 // can read no answer
	downNode           uint32
	unnoticedNode      uint32 // has gone, and is down once it is expected
	alarms             int
	// commands counts all that the shards have logged.
	commands int
}

type member struct {
	*cluster
	index   int
	store   kv.Memory
	machine *Machine
	term    uint64
	down    bool
	hung    bool        // its disks, so that no entry commits
	checked []*pb.Reply // from nodes, for its next turn
	applied uint64
	vault   testVault
	entries [][]byte // that it has applied
}

func newCluster(t *testing.T, shards int, settings *budget.Settings) *cluster {
	c := &cluster{t: t, memoryBytes: 1 << 40, now: time.Unix(1_800_000_000, 0), replies: map[uint64]*pb.Reply{}, reminded: map[uint32][]*pb.Record{}}
	c.catalog = &pb.Configure{CatalogVersion: 1, Datasets: []*pb.DatasetChange{{
		Id: 1, Cap: testCap, Settings: pb.EncodeOrdered(settings), Newest: testDays - 1, Changes: []*pb.DayChange{{Last: testDays - 1, Version: 1}},
	}}}
	for index := range shards {
		c.members = append(c.members, &member{cluster: c, index: index, store: kv.Memory{}})
	}
	for _, m := range c.members {
		m.restart()
	}
	c.run(50 * time.Millisecond)
	return c
}

func immediate() *budget.Settings { return &budget.Settings{Immediate: true} }

// restart reopens the shard from a savepoint, under a new leader.
func (m *member) restart() {
	if m.machine != nil {
		m.machine.Savepoint()
	}
	m.store, m.down = maps.Clone(m.store), false
	m.machine = NewMachine(m.index, len(m.members), m.store, m)
	m.machine.Resume(m.applied)
	m.term++
	m.apply(nil)
	m.machine.Lead(m.term)
}

func (m *member) SendShard(shard int, data []byte) {
	message := pb.Decode[pb.Message](data)
	kept := &pb.Message{Shard: message.Shard, Replies: message.Replies}
	for _, request := range message.Requests {
		if m.sent = append(m.sent, request); m.lose == nil || !m.lose(shard, request) {
			kept.Requests = append(kept.Requests, request)
		}
	}
	if !m.members[shard].down {
		m.members[shard].machine.Receive(0, pb.Encode(kept))
	}
}

func (m *member) SendNode(node uint32, data []byte) {
	message := pb.Decode[pb.Message](data)
	for _, reply := range message.Replies {
		m.replies[reply.Call] = reply
	}
	for _, request := range message.Requests {
		reply := &pb.Reply{Call: request.Call}
		if m.unreadable || node == m.lameNode {
			reply.Status = pb.Status_STATUS_UNREADABLE
		}
		m.checks++
		if !m.unchecking {
			m.checked = append(m.checked, reply)
		}
	}
	if message.Awaited {
		m.hurried = append(m.hurried, node)
	}
	for _, record := range message.Unfinished {
		m.reminded[node] = append(m.reminded[node], pb.Decode[pb.Record](record))
	}
}

func (m *member) Route(shard int) (uint64, bool) {
	return m.members[shard].term, !m.members[shard].down
}
func (m *member) Pin(claim *pb.Claim, version uint64, _ func() *pb.Tables) *pb.Pin {
	m.daysLookedUp += claim.Days().Len()
	if m.noData || claim.First < m.firstWithData {
		return nil
	}
	return &pb.Pin{Version: version, History: 1000 + version}
}

func (m *member) IsBeingRevoked(uint32, uint64) bool { return m.isBarred }
func (m *member) TokensEnd(uint32, uint64) int64     { return m.tokensEnd }

func (m *member) Self() uint32        { return 2 }
func (m *member) Up(node uint32) bool { return node != m.downNode }
func (m *member) Expect(node uint32) {
	if node == m.unnoticedNode {
		m.downNode = node
	}
}
func (*member) Note(string, pb.Key, int)  {}
func (m *member) Alarm(pb.Key)            { m.alarms++ }
func (m *member) Report(ledger.Backlog)   {}
func (m *member) MemoryBytes() int64      { return m.memoryBytes }
func (m *member) WaitingOnNode() int      { return m.machine.shard.Waiting() + m.waitingElsewhere }
func (m *member) EntryGap() time.Duration { return 0 }
func (m *member) Nodes() []uint32         { return []uint32{1, 2, 3} }
func (m *member) Random(secret []byte)    { rand.Read(secret) }
func (m *member) Go(work func())          { work() }
func (m *member) Wake(time.Duration)      {}

func (m *member) Catalog(after uint64) *pb.Configure {
	if after < m.catalog.CatalogVersion {
		return pb.Decode[pb.Configure](pb.Encode(m.catalog))
	}
	return nil
}

func (c *cluster) run(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(5 * time.Millisecond) {
		for _, m := range c.members {
			if !m.down {
				m.turn()
			}
		}
	}
}

func (m *member) turn() {
	m.machine.Receive(1, pb.Encode(&pb.Message{Replies: m.checked}))
	m.checked = nil
	m.ship()
	if entry := m.machine.Turn(m.now); entry != nil && !m.hung {
		m.commands += len(pb.DecodeEntry(entry).Commands)
		m.apply(entry)
	}
}

func reserves(request *pb.Request) []*pb.Reserve { return request.GetRound().GetReserves() }
func resolves(request *pb.Request) bool          { return len(request.GetRound().GetResolves()) > 0 }

// send gives a shard a request without running the cluster.
func (c *cluster) send(shard int, request *pb.Request) (call uint64) {
	return c.sendFrom(1, shard, request)
}

func (c *cluster) sendFrom(node uint32, shard int, request *pb.Request) (call uint64) {
	c.calls++
	request.Call = c.calls
	c.members[shard].machine.Receive(node, pb.Encode(&pb.Message{Requests: []*pb.Request{request}}))
	return c.calls
}

func (c *cluster) await(call uint64) *pb.Reply {
	c.t.Helper()
	for waited := 0; c.replies[call] == nil; waited++ {
		if waited == 2000 {
			c.t.Fatalf("call %d has no reply", call)
		}
		c.run(5 * time.Millisecond)
	}
	return c.replies[call]
}

func (c *cluster) ask(shard int, request *pb.Request) *pb.Reply {
	c.t.Helper()
	return c.await(c.send(shard, request))
}

func newJob(id string, first, last int32, cost int64) *pb.Job {
	return &pb.Job{
		Id: id, Claim: &pb.Claim{Dataset: 1, Analyst: 1, First: first, Last: last, Cost: cost},
		Request: []byte(id), Fingerprint: []byte(id), Noise: []byte("[]"), NoiseSize: 1 / float64(cost), DataVersion: 1, PatienceMillis: 3_600_000,
	}
}

func (c *cluster) homeOf(job *pb.Job) int {
	return ledger.Home(job.Claim.Budget().Days, len(c.members))
}

func (c *cluster) begin(job *pb.Job) (call uint64) {
	job.Indexing = job.IndexingAt(c.homeOf(job), len(c.members))
	return c.send(c.homeOf(job), &pb.Request{Kind: &pb.Request_Submit{Submit: pb.Encode(job)}})
}

func (c *cluster) submit(job *pb.Job) *pb.Record {
	c.t.Helper()
	return pb.Decode[pb.Record](c.await(c.begin(job)).Record)
}

// change moves the catalog on by one version, which edit is given.
func (c *cluster) change(edit func(version uint64, dataset *pb.DatasetChange)) {
	c.catalog.CatalogVersion++
	c.catalog.Datasets[0].Changes = nil
	edit(c.catalog.CatalogVersion, c.catalog.Datasets[0])
}

func (c *cluster) reload(first, last int32) {
	c.change(func(version uint64, dataset *pb.DatasetChange) {
		dataset.Changes = []*pb.DayChange{{First: first, Last: last, Version: version}}
	})
	c.run(50 * time.Millisecond)
}

func (c *cluster) revoke(user uint32) {
	c.change(func(version uint64, _ *pb.DatasetChange) {
		c.catalog.Revocations = []*pb.Revocation{{User: user, Version: version}}
	})
	c.run(50 * time.Millisecond)
}

func (c *cluster) lookup(job *pb.Job) *pb.Record {
	c.t.Helper()
	return pb.Decode[pb.Record](c.ask(c.homeOf(job), &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: job.Claim.Analyst, Id: job.Id}}}).Record)
}

func (c *cluster) block(d day.Day) budget.Block {
	return c.members[d.Run().Shard(len(c.members))].machine.shard.Dataset(1).Book().Blocks(day.Range{First: d, Last: d})[0]
}

func (c *cluster) wantBalance(first, last day.Day, held, spent privacy.Rho) {
	c.t.Helper()
	for d := first; d <= last; d++ {
		if block := c.block(d); block.Held != held || block.Spent != spent {
			c.t.Fatalf("day %d has %d held and %d spent, want %d and %d", d, block.Held, block.Spent, held, spent)
		}
	}
}

func (c *cluster) wantState(record *pb.Record, state pb.State) {
	c.t.Helper()
	paid, reused := state == pb.State_STATE_ANSWERED, state == pb.State_STATE_REUSED
	if record == nil || record.State != state || (record.Draw != nil) != paid || (record.Original != nil) != reused {
		c.t.Fatalf("the record is %v, want %v", record, state)
	}
}
