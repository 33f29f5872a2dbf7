package leader

import (
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// noAllowance is the default, once every node has this release.
func noAllowance() *pb.Allowance { return &pb.Allowance{Limited: true, Exact: true, Lossless: true} }

// chargeUnshipped has a job charged just as its home loses the vault.
func (c *cluster) chargeUnshipped(job *pb.Job) {
	c.t.Helper()
	c.submit(newJob("first", testDays-1, testDays-1, 1)) // a leader's first claim of an ID waits for its vault
	vault := &c.members[c.homeOf(job)].vault
	vault.slow = true
	call := c.begin(job)
	c.run(time.Second)
	vault.slow, vault.down = false, true
	c.wantSeed(pb.Decode[pb.Record](c.await(call).Record), false)
}

func (c *cluster) readSettled(d day.Day, listHolds bool) *pb.Reply {
	read := &pb.Read{Dataset: 1, First: int32(d), Last: int32(d), Freshness: pb.Freshness_FRESHNESS_SETTLED, ListHolds: listHolds}
	return c.ask(d.Run().Shard(len(c.members)), &pb.Request{Kind: &pb.Request_Read{Read: read}})
}

func (c *cluster) wantShown(d day.Day, held, spent privacy.Rho) {
	c.t.Helper()
	reply := c.readSettled(d, false)
	if blocks := budget.Assemble(reply.Snapshot).Blocks(day.Range{First: d, Last: d}); len(blocks) != 1 || blocks[0].Held != held || blocks[0].Spent != spent {
		c.t.Fatalf("day %d is shown as %+v with %v, want %d held and %d spent", d, blocks, reply.Status, held, spent)
	}
}

func (c *cluster) wantUnconfirmed(reply *pb.Reply) {
	c.t.Helper()
	if reply.Record != nil || reply.Snapshot != nil || !reply.Obstacle.GetVerdict().GetAwaitsVault() {
		c.t.Fatalf("what the vault lacks has left as %v", reply)
	}
}

func TestALosslessRestoreSpendsNoAbandonedHold(t *testing.T) {
	for _, restored := range [][]int{{1}, {0, 1}, {1, 0}, {1, 1, 0, 0}} {
		c := newVaultedCluster(t, 2, noAllowance())
		c.chargeUnshipped(newJob("wide", 0, day.RunDays, 30))
		c.run(5 * time.Second)
		c.wantBalance(0, 0, 30, 0)
		for _, shard := range restored {
			c.members[shard].restore()
		}
		c.run(5 * time.Second)
		c.wantBalance(0, day.RunDays, 0, 0)
	}
}

func TestALosslessRestoreKeepsTheHoldOfAnAnsweredJob(t *testing.T) {
	c := newVaultedCluster(t, 2, noAllowance())
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) || request.GetInquire() != nil }
	c.wantSeed(c.submit(newJob("wide", 0, day.RunDays, 30)), true)
	c.members[0].restore()
	c.members[1].restore()
	c.wantBalance(0, 0, 30, 0)
	c.lose = nil
	c.run(20 * time.Second)
	if c.wantBalance(0, day.RunDays, 0, 30); c.block(0).WrittenOff != 0 {
		t.Errorf("the day has %+v", c.block(0))
	}
}

// Their leaders told of commits that the vault lacked, and stored entries keep their meaning.
func TestARecordOfAnEarlierReleaseIsRestoredAsItWas(t *testing.T) {
	for _, earlier := range []*pb.Allowance{{Limited: true}, {Limited: true, Exact: true}} {
		for restored, writtenOff := range []privacy.Rho{30, 0} {
			c := newVaultedCluster(t, 2, earlier)
			c.chargeUnshipped(newJob("wide", 0, day.RunDays, 30))
			c.members[restored].restore()
			c.run(5 * time.Second)
			if c.wantBalance(0, 0, 0, 30); c.block(0).WrittenOff != writtenOff {
				t.Errorf("with %v and shard %d restored, the day has %+v", earlier, restored, c.block(0))
			}
		}
	}
}

func TestALosslessRestoreAbortsNothingThatAnEarlierOneForgot(t *testing.T) {
	c := newVaultedCluster(t, 2, &pb.Allowance{Exact: true, Lossless: true})
	home := c.members[1]
	home.vault.down = true
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) || request.GetInquire() != nil }
	c.wantSeed(c.submit(newJob("forgotten", 0, day.RunDays, 30)), true)
	home.restore()
	c.allow(noAllowance())
	home.restore()
	c.lose = nil
	c.run(20 * time.Second)
	c.wantBalance(0, 0, 0, 30)
}

func TestAnAllowanceThatTheVaultLacksLetsNoCommitLeave(t *testing.T) {
	c := newVaultedCluster(t, 2, noAllowance())
	c.chargeUnshipped(newJob("wide", 0, day.RunDays, 30))
	c.allow(&pb.Allowance{Exact: true, Lossless: true})
	c.run(5 * time.Second)
	c.members[1].restore()
	c.run(5 * time.Second)
	c.wantBalance(0, day.RunDays, 0, 0)
}

func TestWithNoAllowanceARefusalWaitsForTheVault(t *testing.T) {
	c := newVaultedCluster(t, 1, noAllowance())
	m, early, late := c.members[0], newJob("early", 0, 0, testCap+1), newJob("late", 0, 0, testCap+1)
	c.wantState(c.submit(early), pb.State_STATE_REFUSED)
	m.vault.down = true
	c.wantUnconfirmed(c.await(c.begin(late)))
	c.wantState(c.lookup(early), pb.State_STATE_REFUSED)
	m.restart()
	c.wantUnconfirmed(c.await(c.begin(late)))
	m.vault.down = false
	c.wantState(c.lookup(late), pb.State_STATE_REFUSED)
	m.restore()
	c.wantState(c.lookup(late), pb.State_STATE_REFUSED)
}

func TestNoHomeRefusesAJobBecauseOfAChargeThatAnotherShardMayForget(t *testing.T) {
	c := newVaultedCluster(t, 2, noAllowance())
	c.chargeUnshipped(newJob("forgotten", 0, 0, testCap))
	wide := newJob("wide", 0, day.RunDays, 30)
	c.wantWaitForVault(c.submit(wide))
	c.run(time.Minute)
	c.wantWaitForVault(c.lookup(wide))
	c.members[0].restore()
	c.run(10 * time.Second)
	c.wantBalance(0, day.RunDays, 0, 30)
}

func TestABalanceShowsNoSpendThatARestoreWouldForget(t *testing.T) {
	c := newVaultedCluster(t, 1, noAllowance())
	m, shipped, forgotten := c.members[0], newJob("shipped", 0, 0, 100), newJob("forgotten", 0, 0, 30)
	for value, claim := range []*pb.Claim{shipped.Claim, forgotten.Claim} { // so the second adds less than it costs
		claim.Slice, claim.SlicedCost = []byte(slicing.New(1, slicing.Range{First: uint32(value), Last: uint32(value)})), claim.Cost-1
	}
	c.wantSeed(c.submit(shipped), true)
	c.chargeUnshipped(forgotten)
	c.wantShown(0, 1, 100)
	c.wantUnconfirmed(c.readSettled(0, true))
	m.restart()
	c.wantUnconfirmed(c.readSettled(0, false))
	m.restore()
	c.wantShown(0, 0, 100)
}

func TestALeaderThatTakesOverInAnOutageShowsSpendThatItsLogCallsShipped(t *testing.T) {
	c := newVaultedCluster(t, 1, noAllowance())
	m := c.members[0]
	c.wantSeed(c.submit(newJob("shipped", 0, 0, 100)), true)
	m.machine.Noted(m.vault.head)
	m.vault.down = true
	m.term++
	m.apply(nil)
	m.machine.Lead(m.term)
	if c.wantShown(0, 0, 100); c.readSettled(0, true).Head.GetCharges() != 1 {
		t.Error("an export would not get the shard")
	}
}

// The home has no ceiling, since the vault has no record with any of its days. Its allowance is in the vault all the same.
func TestWithAnAllowanceHoldsEndInAnOutageOfAHomeWhoseDaysAreAllNew(t *testing.T) {
	c := newCluster(t, 6, immediate()) // the last two have no days
	c.allow(&pb.Allowance{Exact: true, Lossless: true})
	c.members[testDays/day.RunDays].vault.slow = true
	c.reload(testDays, testDays)
	wide := newJob("wide", testDays-1, testDays, 30)
	wide.DataVersion = c.catalog.CatalogVersion
	c.begin(wide)
	c.run(time.Second)
	vault := &c.members[c.homeOf(wide)].vault
	vault.slow, vault.down = false, true
	if c.run(30 * time.Second); c.block(testDays-1).Held != 0 {
		t.Errorf("the other shard's day has %+v", c.block(testDays-1))
	}
}

// Such a leader may be a backup, in which a job that has paid is new.
func TestALeaderThatMayNotUseItsAllowanceKeepsARefusalBack(t *testing.T) {
	c := newVaultedCluster(t, 1, tenth())
	m, job := c.members[0], newJob("late", 0, 0, testCap+1)
	c.submit(newJob("first", 0, 0, 1))
	m.vault.down, m.vault.barred = true, true
	c.wantUnconfirmed(c.await(c.begin(job)))
	m.vault.barred = false
	c.wantState(c.submit(job), pb.State_STATE_REFUSED)
}
