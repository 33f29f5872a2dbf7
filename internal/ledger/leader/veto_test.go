package leader

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/shipping"
	"ration/internal/slicing"
)

// silentHome is a cluster of two shards whose second can ship nothing more, and tells the first of no outcome.
type silentHome struct {
	*cluster
	holder, home *member
	record       *shipping.Record
}

func newVetoCluster(t *testing.T, allowance *pb.Allowance) *cluster {
	c := newCluster(t, 2, immediate())
	c.catalog.Release, c.catalog.ReadableFormat = 7, state.NewestFormat
	c.allow(allowance)
	return c
}

func (c *cluster) stallHome() silentHome {
	c.run(time.Second)
	home := c.members[1]
	home.vault.slow, home.entries = true, nil
	summary := home.machine.Summary(home.vault.ceilings)
	return silentHome{c, c.members[0], home, &shipping.Record{Head: &shipping.Position{Term: home.term}, Summary: summary}}
}

// goSilent lets the holder consult the record for a while.
func (s silentHome) goSilent(duration time.Duration) {
	s.run(time.Second)
	s.home.down = true
	s.consultFor(duration)
}

func (s silentHome) consultFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.run(100 * time.Millisecond) {
		for _, doubt := range s.holder.machine.Doubts(1) {
			s.record.Vetoes = doubt.Veto(s.record)
			doubt.Settle(s.record)
		}
	}
}

func (s silentHome) comeBack() {
	s.home.restart()
	for !s.home.machine.HasHeeded(s.record.Vetoes, shipping.Stale, slices.Values(s.home.entries)) {
		s.run(5 * time.Millisecond)
	}
}

func TestAHolderVetoesASilentHomesChargeWhichThenWaitsAgain(t *testing.T) {
	s := newVetoCluster(t, noAllowance()).stallHome()
	wide, twin, miser := newJob("wide", 0, day.RunDays, 10), newJob("twin", 0, day.RunDays, 10), newJob("miser", 0, day.RunDays, 10)
	wide.Reuse, twin.Fingerprint, twin.Reuse, miser.Fingerprint, miser.Reuse = true, wide.Fingerprint, true, wide.Fingerprint, true
	s.begin(wide)
	s.run(100 * time.Millisecond)
	s.begin(twin)
	miser.Indexing = twin.Indexing
	s.send(1, &pb.Request{Kind: &pb.Request_SubmitReuseOnly{SubmitReuseOnly: pb.Encode(miser)}})
	if s.goSilent(vetoAfter / 2); s.record.Vetoes != nil {
		t.Fatal("a young hold is vetoed")
	}
	s.wantBalance(0, 0, 10, 0)
	s.wantBalance(day.RunDays, day.RunDays, 0, 10)
	s.wantState(s.home.machine.Record(1, "twin"), pb.State_STATE_REUSED)
	s.goSilent(vetoAfter)
	s.wantBalance(0, 0, 0, 0)

	s.comeBack()
	s.wantBalance(0, day.RunDays, 0, 0)
	s.wantState(s.home.machine.Record(1, "wide"), pb.State_STATE_WAITING)
	s.wantState(s.home.machine.Record(1, "twin"), pb.State_STATE_WAITING)
	s.wantState(s.home.machine.Record(1, "miser"), pb.State_STATE_REFUSED)
	if shard := s.home.machine.shard; shard.OriginalFor(twin) != nil || len(shard.AnsweredJobs(1, nil).Jobs) > 0 {
		t.Fatal("the void draw is still offered, or counts as given")
	}
	s.home.vault.slow = false
	s.run(5 * time.Second)
	s.wantState(s.lookup(wide), pb.State_STATE_ANSWERED)
	s.wantBalance(0, day.RunDays, 0, 10)
	s.home.restart()
	if s.wantState(s.lookup(twin), pb.State_STATE_REUSED); s.lookup(miser).State != pb.State_STATE_REFUSED {
		t.Fatal("a job that could only reuse has run")
	}
}

func TestAHoldEndsWhileItsHomeRepliesButCannotCommit(t *testing.T) {
	s := newVetoCluster(t, noAllowance()).stallHome()
	s.home.hung, s.home.vault.slow = true, false
	s.begin(newJob("wide", 0, day.RunDays, 10))
	s.consultFor(vetoAfter / 2)
	s.wantBalance(0, 0, 10, 0)
	s.consultFor(2 * vetoAfter) // the job takes a second hold, once the claim of its ID has failed
	s.wantBalance(0, 0, 0, 0)
}

func TestAVoidChargeLeavesTheLogAsIfItHadNeverBeenThere(t *testing.T) {
	for _, before := range []int{0, ledger.ChargesPerPage - 1, ledger.ChargesPerPage, ledger.ChargesPerPage + 1} {
		c := newVetoCluster(t, noAllowance())
		var narrow []*pb.Job
		sendNarrow := func(count int) {
			for range count {
				narrow = append(narrow, newJob(fmt.Sprint(len(narrow)), day.RunDays, day.RunDays, 1))
				c.begin(narrow[len(narrow)-1])
			}
			c.run(100 * time.Millisecond)
		}
		sendNarrow(before)
		s := c.stallHome()
		for i := range 2 {
			s.begin(newJob(fmt.Sprint("wide", i), 0, day.RunDays, 10))
			s.run(100 * time.Millisecond)
			sendNarrow(1)
			s.home.machine.Savepoint()
		}
		s.goSilent(2 * vetoAfter)
		s.comeBack()
		s.home.restart()

		d, chain := s.home.machine.shard.Dataset(1), [sha256.Size]byte{}
		charges := state.MustDecodeCharges(slices.Concat(d.Pages(0, 9)...))
		for i, charge := range charges {
			chain = charge.ChainAfter(chain)
			head, job := s.home.machine.Record(1, charge.ID).Head, s.home.machine.shard.Unfinished(pb.Key{Analyst: 1, ID: charge.ID})
			if head.Charges != uint64(i+1) || job.Place != head.Charges || [sha256.Size]byte(head.Chain) != chain {
				t.Fatalf("after %d charges, job %s is at %d, and says %v", before, charge.ID, i+1, head)
			}
		}
		if len(charges) != len(narrow) || [sha256.Size]byte(d.Head().Chain) != chain || int(s.block(day.RunDays).Spent) != len(narrow) {
			t.Fatalf("after %d charges, the log has %d, and the day is %+v", before, len(charges), s.block(day.RunDays))
		}
	}
}

func TestAHomeAsksForTheVetoesThatItsVaultHasLost(t *testing.T) {
	s := newVetoCluster(t, noAllowance()).stallHome()
	s.begin(newJob("wide", 0, day.RunDays, 10))
	s.goSilent(2 * vetoAfter)
	s.record.Vetoes = nil
	s.comeBack()
	s.wantBalance(0, day.RunDays, 0, 0)
}

func TestAVoidSliceLeavesItsAnalystsAccount(t *testing.T) {
	s, job := newVetoCluster(t, noAllowance()).stallHome(), newJob("wide", 0, day.RunDays, 10)
	job.Claim.Slice, job.Claim.SlicedCost = []byte(slicing.New(1, slicing.Range{First: 1, Last: 1})), 9
	s.begin(job)
	s.goSilent(2 * vetoAfter)
	s.comeBack()
	if own := s.home.machine.shard.Dataset(1).Book().Spend(1, job.Claim.Days()); own[0] != 0 {
		t.Errorf("the analyst has still spent %v", own)
	}
}

func TestAnEntryOfVetoesStaysSmallHoweverManyJobsHaveReusedTheDraw(t *testing.T) {
	const requestBytes = 1 << 20
	s, wide := newVetoCluster(t, noAllowance()).stallHome(), newJob("wide", 0, day.RunDays, 10)
	s.begin(wide)
	for i := range mostBytesForReusers/requestBytes + 4 {
		s.run(50 * time.Millisecond)
		twin := newJob(fmt.Sprint(i), 0, day.RunDays, 10)
		twin.Fingerprint, twin.Reuse, twin.Request = wide.Fingerprint, true, make([]byte, requestBytes)
		s.begin(twin)
	}
	s.goSilent(2 * vetoAfter)
	s.comeBack()
	var heed *pb.Vetoes // the first, which voids the charge
	for _, entry := range s.home.entries {
		for _, command := range pb.DecodeEntry(entry).Decoded() {
			heed = cmp.Or(heed, command.GetHeed())
		}
	}
	if veto := heed.List[0]; len(veto.Impatient) != 4 || heed.SizeVT() > mostBytesForReusers+requestBytes {
		t.Errorf("the entry has %d bytes, reopens %d jobs and ends %d", heed.SizeVT(), len(veto.Reusers), len(veto.Impatient))
	}
}

func TestAHolderSpendsWhatItsSilentHomeHasShipped(t *testing.T) {
	c := newVetoCluster(t, noAllowance())
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) || request.GetInquire() != nil }
	c.wantSeed(c.submit(newJob("wide", 0, day.RunDays, 10)), true)
	c.stallHome().goSilent(vetoAfter / 2)
	c.wantBalance(0, day.RunDays, 0, 10)
}

func TestOnlyARecordThatNothingCanPassHasASummary(t *testing.T) {
	unupgraded := newVaultedCluster(t, 2, noAllowance())
	for name, c := range map[string]*cluster{"an allowance": newVetoCluster(t, tenth()), "nodes of release 0.6.0": unupgraded} {
		if c.stallHome().record.Summary != nil {
			t.Errorf("there is a summary with %s", name)
		}
	}
}

func TestKnownAHoldStaysIfItsSilentHomeHasDecidedThousandsSince(t *testing.T) {
	c := newVetoCluster(t, noAllowance())
	c.lose = func(_ int, request *pb.Request) bool { return resolves(request) || request.GetInquire() != nil }
	for i := range 17 { // each term starts a page of outcomes
		c.wantSeed(c.submit(newJob(fmt.Sprint(i), 0, day.RunDays, 1)), true)
		c.members[1].restart()
	}
	if c.stallHome().goSilent(2 * vetoAfter); c.block(0).Held != 1 || c.block(0).Spent != 16 {
		t.Fatalf("only the hold that the summary does not reach should stay, and the day is %+v", c.block(0))
	}
	t.Skip("KNOWN BUG: a record decides only its home's newest attempts")
}

func TestKnownAVetoThatTheVaultHasLostIsMissedWhileItsHolderIsDown(t *testing.T) {
	s := newVetoCluster(t, noAllowance()).stallHome()
	s.begin(newJob("wide", 0, day.RunDays, 10))
	s.goSilent(2 * vetoAfter)
	s.wantBalance(0, 0, 0, 0)
	s.record.Vetoes, s.holder.down = nil, true
	if s.comeBack(); s.block(day.RunDays).Spent == 0 {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: the home keeps a charge whose budget the other shard has freed")
}
