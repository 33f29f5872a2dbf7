package leader

import (
	"maps"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
	"ration/internal/slicing"
)

// testVault is one shard's record. Unless the vault is down, each turn ships all that is applied.
type testVault struct {
	down       bool
	slow       bool // it ships nothing, and no outage has started yet
	barred     bool // the allowance may not be used while it is down
	head, term uint64
	state      kv.Memory
	ceilings   []byte
	epoch      shipping.Epoch
}

func (m *member) apply(entry []byte) {
	if m.applied++; entry != nil {
		m.entries = append(m.entries, entry)
	}
	m.machine.Apply(m.term, m.applied, entry)
}

func (m *member) ship() {
	switch v := &m.vault; {
	case !m.machine.Attached() || v.slow:
	case v.down:
		m.machine.Outage(!v.barred)
	case v.head < m.applied:
		m.machine.Savepoint()
		v.head, v.term, v.state, v.ceilings = m.applied, m.term, maps.Clone(m.store), m.machine.Ceilings(v.ceilings)
		m.machine.Shipped(v.head, v.ceilings)
	}
}

func (c *cluster) allow(allowance *pb.Allowance) {
	c.change(func(uint64, *pb.DatasetChange) { c.catalog.Allowance = allowance })
	c.run(time.Second)
}

// tenth is an allowance of 100, as testCap is 1000.
func tenth() *pb.Allowance { return &pb.Allowance{Limited: true, PartsPerMillion: 100_000} }

func newVaultedCluster(t *testing.T, shards int, allowance *pb.Allowance) *cluster {
	c := newCluster(t, shards, immediate())
	c.allow(allowance)
	return c
}

// restore replaces a shard by a new epoch, from its record.
func (m *member) restore() {
	v := &m.vault
	v.epoch, _ = v.epoch.Next(7)
	v.down, m.store, m.term = false, maps.Clone(v.state), v.term
	m.machine = NewMachine(m.index, len(m.members), m.store, m)
	m.machine.Restore(v.epoch, v.ceilings)
	m.restart()
	m.change(func(uint64, *pb.DatasetChange) {
		m.catalog.Epochs = nil
		for _, each := range m.members {
			m.catalog.Epochs = append(m.catalog.Epochs, uint64(each.vault.epoch))
		}
	})
	m.run(time.Second)
}

func (c *cluster) wantSeed(record *pb.Record, wanted bool) {
	c.t.Helper()
	if c.wantState(record, pb.State_STATE_ANSWERED); (record.Draw.Seed != nil) != wanted {
		c.t.Fatalf("the record is %v, and a seed is wanted: %t", record, wanted)
	}
}

func (c *cluster) wantWaitForVault(record *pb.Record) {
	c.t.Helper()
	if c.wantState(record, pb.State_STATE_WAITING); !record.Obstacle.GetVerdict().GetAwaitsVault() {
		c.t.Fatalf("the job waits for %v, and not for the vault", record.Obstacle)
	}
}

func TestASeedWaitsUntilItsChargeAndHoldsAreShipped(t *testing.T) {
	for slow := range 2 {
		c := newVaultedCluster(t, 2, tenth())
		c.members[slow].vault.slow = true
		call := c.begin(newJob("a", 0, day.RunDays, 10))
		if c.run(500 * time.Millisecond); c.replies[call] != nil {
			t.Fatalf("a reply left before shard %d had shipped", slow)
		}
		c.members[slow].vault.slow = false
		c.wantSeed(pb.Decode[pb.Record](c.await(call).Record), true)
	}
}

func TestAJobOnOneShardWaitsForNoWriteOfItsIndexAndKeepsItsIDIfThatIsLost(t *testing.T) {
	c := newVaultedCluster(t, 3, &pb.Allowance{Limited: true})
	other := newJob("job", 2*day.RunDays, 2*day.RunDays, 10)
	other.Request = []byte("other")
	c.wantSeed(c.submit(newJob("earlier", 2*day.RunDays, 2*day.RunDays, 10)), true)
	c.change(func(uint64, *pb.DatasetChange) { c.catalog.Meanings = 1 })
	c.run(time.Second)
	c.members[1].vault.slow = true
	call := c.begin(newJob("job", 0, 0, 10))
	if c.run(500 * time.Millisecond); c.replies[call] == nil {
		t.Fatal("the job waits for its index to ship")
	}
	c.wantSeed(pb.Decode[pb.Record](c.replies[call].Record), true)
	c.members[1].vault.slow = false
	c.members[1].restore()
	if reply := c.await(c.begin(other)); reply.Status != pb.Status_STATUS_CONFLICT {
		t.Fatalf("after the index was restored, another request under the ID gets %v", reply)
	}
}

func TestAnOutageSpendsTheAllowanceAndThenJobsWaitUncharged(t *testing.T) {
	for down := range 2 {
		c := newVaultedCluster(t, 2, tenth())
		c.members[down].vault.down = true
		c.wantSeed(c.submit(newJob("a", 0, day.RunDays, 60)), true)
		c.members[down].restart() // the next leader knows the ceilings too
		c.wantSeed(c.submit(newJob("b", 0, day.RunDays, 40)), true)
		beyond := newJob("c", 0, day.RunDays, 1)
		c.wantWaitForVault(c.submit(beyond))
		c.run(time.Minute)
		c.wantBalance(0, day.RunDays, 0, 100)

		c.members[down].vault.down = false
		c.run(10 * time.Second)
		c.wantBalance(0, day.RunDays, 0, 101)
	}
}

func TestAChargeBeyondTheCeilingKeepsItsSeedThroughAnOutage(t *testing.T) {
	c := newVaultedCluster(t, 1, tenth())
	vault := &c.members[0].vault
	vault.slow = true
	large, again := newJob("large", 0, 0, 500), newJob("again", 0, 0, 500)
	again.Fingerprint, again.Reuse = large.Fingerprint, true
	small, beyond := c.begin(newJob("small", 0, 0, 50)), c.begin(large)
	c.run(time.Second)
	vault.slow, vault.down = false, true
	c.wantSeed(pb.Decode[pb.Record](c.await(small).Record), true)
	c.wantSeed(pb.Decode[pb.Record](c.await(beyond).Record), false)
	c.wantSeed(pb.Decode[pb.Record](c.await(c.begin(again)).Original), false)
	for range 2 {
		c.run(20 * time.Second)
		c.wantSeed(c.lookup(large), false)
		c.members[0].restart()
	}
	for _, records := range c.reminded {
		for _, record := range records {
			if record.Job.Id == large.Id {
				t.Fatal("a node was leased the job")
			}
		}
	}
	vault.down = false
	c.run(2 * reportTime)
	c.wantSeed(c.lookup(large), true)
}

func TestALeaderThatHasAppliedNothingKeepsAnUnshippedSeed(t *testing.T) {
	c := newVaultedCluster(t, 1, tenth())
	m, large := c.members[0], newJob("large", 0, 0, 500)
	m.vault.slow = true
	c.begin(large)
	c.run(time.Second)
	m.vault.slow, m.vault.down = false, true
	m.machine.Savepoint()
	m.machine = NewMachine(m.index, len(m.members), m.store, m)
	m.machine.Resume(m.applied)
	m.term++
	m.machine.Lead(m.term)
	c.run(20 * time.Second)
	c.wantSeed(c.lookup(large), false)
	leasedInOutage := len(c.reminded)
	m.vault.down = false
	if c.run(time.Minute); leasedInOutage > 0 || len(c.reminded) == 0 {
		t.Errorf("%d nodes were leased the job in the outage, and %d by a minute after it", leasedInOutage, len(c.reminded))
	}
}

func TestAHoldBeyondTheCeilingIsNoYesInAnOutage(t *testing.T) {
	c := newVaultedCluster(t, 2, tenth())
	vault := &c.members[0].vault
	vault.slow = true
	call := c.begin(newJob("a", 0, day.RunDays, 500))
	c.run(time.Second)
	vault.slow, vault.down = false, true
	c.wantWaitForVault(pb.Decode[pb.Record](c.await(call).Record))
	c.run(time.Second)
	c.wantBalance(0, day.RunDays, 0, 0)
}

func TestWithNoAllowanceNotEvenAnAbortLeavesUnshipped(t *testing.T) {
	c := newVaultedCluster(t, 2, &pb.Allowance{Limited: true})
	for shard, request := range []*pb.Request{
		{Kind: &pb.Request_Inquire{Inquire: &pb.Attempt{Term: 1, Sequence: 9}}},
		{Kind: &pb.Request_Fence{Fence: &pb.Attempt{Term: 1, Sequence: 9}}},
	} {
		for _, wanted := range []pb.Outcome{pb.Outcome_OUTCOME_UNKNOWN, pb.Outcome_OUTCOME_ABORTED} {
			c.members[shard].vault.down = wanted == pb.Outcome_OUTCOME_UNKNOWN
			if got := c.ask(shard, request).Outcome; got != wanted {
				t.Errorf("%v gives %v, want %v", request, got, wanted)
			}
		}
	}
}

func TestALowerAllowanceBindsAtOnceAndLowersTheWriteOff(t *testing.T) {
	c := newVaultedCluster(t, 1, &pb.Allowance{})
	m := c.members[0]
	m.vault.down = true
	c.allow(tenth())
	c.wantWaitForVault(c.submit(newJob("a", 0, 0, 101)))
	c.wantSeed(c.submit(newJob("b", 1, 1, 100)), true)
	m.vault.down = false
	c.run(time.Second)
	m.restore()
	c.wantBalance(1, 1, 0, 200)
	c.wantBalance(2, testDays-1, 0, 100)
}

func TestARestoreWritesOffTheCeilingAgainstEveryLimit(t *testing.T) {
	c := newCluster(t, 1, &budget.Settings{Immediate: true, DefaultLimit: new(int64(500))})
	c.allow(tenth())
	shipped := newJob("shipped", 0, 0, 300)
	seed := c.submit(shipped).Draw.Seed
	c.run(time.Second)
	m := c.members[0]
	m.vault.down = true
	c.wantSeed(c.submit(newJob("lost", 0, 0, 100)), true)
	m.restore()

	if block := c.block(0); block.Spent != 400 || block.WrittenOff != 100 {
		t.Errorf("the day has %+v, want 400 spent with 100 written off", block)
	}
	if string(c.lookup(shipped).Draw.Seed) != string(seed) {
		t.Error("the unfinished job has lost its seed")
	}
	c.wantState(c.submit(newJob("over", 0, 0, 101)), pb.State_STATE_REFUSED)
	c.wantSeed(c.submit(newJob("within", 0, 0, 100)), true)
}

func TestAHoldWhoseRestoredHomeHasNoOutcomeBecomesSpend(t *testing.T) {
	c := newVaultedCluster(t, 2, tenth())
	home := c.members[1]
	home.vault.down = true
	home.restart() // the new epoch will use this Raft term again
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) }
	c.wantSeed(c.submit(newJob("lost", 0, day.RunDays, 30)), true)
	c.lose = nil
	home.restore()
	c.wantSeed(c.submit(newJob("new", 0, day.RunDays, 5)), true)
	c.run(5 * time.Second)
	c.wantBalance(0, 0, 0, 35)
}

func TestAShardDecidesNoAttemptOfAnotherEpoch(t *testing.T) {
	c := newVaultedCluster(t, 3, tenth())
	c.members[0].restore()
	later := &pb.Attempt{Home: 2, Term: 1, Sequence: 1, RestoredShards: []uint32{1, 2}, Epochs: []uint64{1 << 52, 1 << 52}}
	for shard := range 2 {
		round := &pb.Round{Reserves: []*pb.Reserve{{Attempt: later, Claim: newJob("", 0, 2*day.RunDays, 5).Claim}}}
		if len(c.ask(shard, &pb.Request{Kind: &pb.Request_Round{Round: round}}).Refusals) == 0 {
			t.Errorf("shard %d holds it", shard)
		}
		if got := c.ask(shard, &pb.Request{Kind: &pb.Request_Fence{Fence: later}}).Outcome; got != pb.Outcome_OUTCOME_UNKNOWN {
			t.Errorf("shard %d says %v", shard, got)
		}
	}
	if got := c.ask(2, &pb.Request{Kind: &pb.Request_Inquire{Inquire: later}}).Outcome; got != pb.Outcome_OUTCOME_UNKNOWN {
		t.Errorf("the old home says %v", got)
	}
}

// The hold fits under another value's counter, so it hardly raises the day's spend. Its job may have been answered all the same.
func TestARestoreWritesOffASlicedHoldAtItsWholeCost(t *testing.T) {
	c := newVaultedCluster(t, 2, &pb.Allowance{Limited: true})
	onValue := func(value uint32, claim *pb.Claim) {
		claim.Slice, claim.SlicedCost = []byte(slicing.New(1, slicing.Range{First: value, Last: value})), claim.Cost-1
	}
	narrow, wide := newJob("narrow", 0, 0, 100), newJob("wide", 0, day.RunDays, 30)
	onValue(1, narrow.Claim)
	onValue(2, wide.Claim)
	c.wantSeed(c.submit(narrow), true)
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) }
	c.wantSeed(c.submit(wide), true)
	c.wantBalance(0, 0, 1, 100)
	c.members[0].restore()
	if block := c.block(0); block.Spent != 130 || block.WrittenOff != 30 {
		t.Errorf("the day has %+v, want 130 spent with 30 written off", block)
	}
}

func TestALoadIsConfirmedOnlyOnceItsNewDaysHaveCeilings(t *testing.T) {
	const newDay = 1000
	c := newVaultedCluster(t, 1, tenth())
	for _, test := range []struct {
		isDown bool
		want   pb.Status
	}{{true, pb.Status_STATUS_BEHIND}, {false, pb.Status_STATUS_OK}, {true, pb.Status_STATUS_OK}} {
		c.members[0].vault.down = test.isDown
		c.reload(newDay, newDay)
		c.run(time.Second)
		read := &pb.Read{CeilingsOf: 1, First: newDay, Last: newDay}
		if reply := c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: read}}); reply.Status != test.want {
			t.Fatalf("with %+v, the reply is %v", test, reply)
		}
	}
	c.wantSeed(c.submit(newJob("a", newDay, newDay, 60)), true)
}

// A restore brings back the vault's catalog, which gives the same versions to other changes.
func TestAShardWithAVaultFollowsNoCatalogThatHasLostIt(t *testing.T) {
	c := newVaultedCluster(t, 1, tenth())
	want := c.catalog.CatalogVersion
	c.allow(nil)
	if got := c.members[0].machine.shard.CatalogVersion(); got != want {
		t.Errorf("the shard has logged version %d, want %d", got, want)
	}
}

func TestALeaderThatMayNotUseItsAllowanceReleasesNothing(t *testing.T) {
	for down := range 2 {
		c := newVaultedCluster(t, 2, &pb.Allowance{})
		vault := &c.members[down].vault
		vault.slow = true
		early := c.begin(newJob("early", 0, day.RunDays, 10))
		c.run(time.Second)
		vault.slow, vault.down, vault.barred = false, true, true
		if record := pb.Decode[pb.Record](c.await(early).Record); record.GetDraw().GetSeed() != nil {
			t.Errorf("a seed left while shard %d was barred", down)
		}
		late := newJob("late", 0, day.RunDays, 10)
		c.wantWaitForVault(c.submit(late))
		c.run(time.Minute)
		c.wantWaitForVault(c.lookup(late))
		vault.barred = false
		c.run(10 * time.Second)
		c.wantSeed(c.lookup(late), true)
	}
}

func TestNobodyIsToldOfAnEndThatARestoreCouldUndo(t *testing.T) {
	c := newCluster(t, 1, &budget.Settings{})
	c.allow(tenth())
	m, early, late := c.members[0], newJob("early", 0, 0, testCap), newJob("late", 0, 0, testCap)
	cancel := func(job *pb.Job) *pb.Reply {
		return c.ask(0, &pb.Request{Kind: &pb.Request_Cancel{Cancel: &pb.JobKey{Analyst: job.Claim.Analyst, Id: job.Id}}})
	}
	c.wantState(c.submit(early), pb.State_STATE_WAITING)
	c.wantState(c.submit(late), pb.State_STATE_WAITING)
	cancel(early)
	m.vault.down = true
	c.wantState(c.lookup(early), pb.State_STATE_CANCELLED)
	for range 2 {
		if reply := cancel(late); reply.Record != nil || !reply.Obstacle.GetVerdict().GetAwaitsVault() {
			t.Fatalf("a cancellation that the vault lacks gets %v", reply)
		}
		m.restart()
	}
	m.vault.down = false
	c.wantState(c.lookup(late), pb.State_STATE_CANCELLED)
	m.restore()
	c.wantState(c.lookup(late), pb.State_STATE_CANCELLED)
}

func TestAWideJobRunsOverAVaultWhoseWritesOutlastTheSilence(t *testing.T) {
	for _, allowance := range []*pb.Allowance{{}, {Limited: true}} {
		c := newVaultedCluster(t, 2, allowance)
		job := newJob("wide", 0, day.RunDays, 10)
		vault := &c.members[1-c.homeOf(job)].vault
		vault.slow = true
		call := c.begin(job)
		c.run(shipping.SilentAfter)
		vault.slow, vault.down, vault.barred = false, true, true
		if c.run(4 * time.Second); c.replies[call] != nil {
			t.Fatalf("before its hold is shipped, the job gets %v", pb.Decode[pb.Record](c.replies[call].Record).Obstacle)
		}
		vault.down = false
		c.wantSeed(pb.Decode[pb.Record](c.await(call).Record), true)
	}
}

func TestWithNoAllowanceAFreeAnswerWaitsForTheVault(t *testing.T) {
	c := newVaultedCluster(t, 1, &pb.Allowance{Limited: true})
	m, paid := c.members[0], newJob("paid", 0, 0, 10)
	reusing := func(id string) *pb.Job {
		job := newJob(id, 0, 0, 10)
		job.Fingerprint, job.Reuse = paid.Fingerprint, true
		return job
	}
	wantWithheld := func(id string) {
		t.Helper()
		if reply := c.await(c.begin(reusing(id))); reply.Record != nil || !reply.Obstacle.GetVerdict().GetAwaitsVault() {
			t.Fatalf("%s is not in the vault, and gets %v", id, reply)
		}
	}
	nonce := c.submit(paid).Draw.Nonce
	c.wantState(c.submit(reusing("early")), pb.State_STATE_REUSED)
	m.vault.down = true
	wantWithheld("with the seed")
	c.notifyStored(paid, nonce)
	c.run(lazyDelay * 2)
	wantWithheld("late")
	if listed := c.ask(0, &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: 1, Id: "late", Brief: true}}}); listed.Record != nil {
		t.Error("a list would call it answered")
	}
	c.wantState(c.lookup(reusing("early")), pb.State_STATE_REUSED)
	m.restart()
	wantWithheld("late")
	m.vault.down = false
	c.wantState(c.lookup(reusing("late")), pb.State_STATE_REUSED)
	m.restore()
	c.wantState(c.lookup(reusing("late")), pb.State_STATE_REUSED)
}

func TestAWideJobRunsOverAVaultThatTakesSecondsForEachWrite(t *testing.T) {
	c := newVaultedCluster(t, 2, &pb.Allowance{Limited: true})
	job := newJob("wide", 0, day.RunDays, 10)
	m := c.members[1-c.homeOf(job)]
	m.vault.slow = true
	m.machine.leader.barrier(func() {}) // a write is under way when the hold comes
	c.run(time.Second)
	underWay, call := m.applied, c.begin(job)
	c.run(shipping.SilentAfter)
	m.vault.slow, m.vault.down, m.vault.barred = false, true, true
	c.run(5 * time.Second)
	m.machine.Shipped(underWay, m.vault.ceilings)
	if c.run(9 * time.Second); c.replies[call] != nil {
		t.Fatalf("before its hold is shipped, the job gets %v", pb.Decode[pb.Record](c.replies[call].Record).Obstacle)
	}
	m.vault.down = false
	c.wantSeed(pb.Decode[pb.Record](c.await(call).Record), true)
}

func TestAShippedAbortLeavesThoughLaterEntriesAreNotShipped(t *testing.T) {
	c := newVaultedCluster(t, 2, &pb.Allowance{Limited: true})
	job := newJob("wide", 0, day.RunDays, 10)
	home := c.members[c.homeOf(job)]
	for _, m := range c.members {
		m.vault.slow = true
	}
	c.begin(job)
	c.run(time.Second)
	for _, m := range c.members {
		m.vault.slow, m.vault.down, m.vault.barred = false, true, true
	}
	c.run(20 * time.Second)
	c.wantBalance(0, 0, 10, 0)
	aborted := home.applied
	c.submit(newJob("later", day.RunDays, day.RunDays, 1))
	home.machine.Shipped(aborted, home.vault.ceilings)
	c.run(5 * time.Second)
	c.wantBalance(0, 0, 0, 0)
}
