package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/slicing"
)

func TestAnAnalystWhoSwellsTheCountersPaysOnTheBase(t *testing.T) {
	c := newCluster(t, 2, immediate())
	for number := range uint32(8) {
		var ranges []slicing.Range
		for i := range uint32(slicing.MaxRanges) {
			first := (number*slicing.MaxRanges + i) << 10
			ranges = append(ranges, slicing.Range{First: first + 1, Last: first + 1022}) // 36 steps
		}
		job := newJob(fmt.Sprint(number), 20, 40, 11)
		job.Claim.Slice, job.Claim.SlicedCost = []byte(slicing.New(1, ranges...)), 10
		c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
		for _, m := range c.members {
			m.restart()
		}
	}
	c.run(30 * time.Second)
	c.wantBalance(20, 40, 0, 4+10+4*11)
	for shard := range c.members {
		reply := c.ask(shard, &pb.Request{Kind: &pb.Request_Charges{Charges: &pb.ReadCharges{Dataset: 1}}})
		charges, err := ledger.DecodeCharges(reply.Pages[0])
		onBase := 0
		for _, charge := range charges {
			if charge.OnBase {
				onBase++
			}
		}
		if err != nil || len(charges) != 8 || onBase != 4 {
			t.Errorf("shard %d logged %d of %d charges on the base: %v", shard, onBase, len(charges), err)
		}
	}
}

func TestTheCountersOfAllRunsAndAnalystsKeepToTheNodesMemory(t *testing.T) {
	const mostBytes, jobBytes = 1 << 20, 50_000
	c := newCluster(t, 1, immediate())
	c.memoryBytes = counterParts * mostBytes
	c.finishUpgrade()
	book := func() *budget.Book { return c.members[0].machine.shard.Dataset(1).Book() }
	var sent uint32
	send := func(jobs int, codes uint32) {
		for range jobs {
			sent++
			var ranges []slicing.Range
			for i := range codes {
				ranges = append(ranges, slicing.Range{First: sent<<8 + 2*i, Last: sent<<8 + 2*i})
			}
			job := newJob(fmt.Sprint(sent), 0, int32(sent%testDays), 2)
			job.Claim.Analyst, job.Claim.Slice, job.Claim.SlicedCost = sent, []byte(slicing.New(1, ranges...)), 1
			c.wantState(c.submit(job), pb.State_STATE_ANSWERED)
			c.run(2 * crowdingInterval)
		}
	}
	wantAbout := func(want int64) {
		t.Helper()
		if got := book().CounterBytes(); got < want || got > want+jobBytes {
			t.Fatalf("the counters take %d bytes, and should stop at %d", got, want)
		}
	}
	send(40, slicing.MaxRanges)
	wantAbout(mostBytes / 2)
	send(80, 16)
	c.members[0].restart()
	small := budget.Claim{Analyst: 999, Days: ledger.Days(0, 0), Cost: 2, Sliced: slicing.Part{Slice: slicing.New(1, slicing.Range{}), Cost: 1}}
	if !book().OnBase(small) || !budget.Assemble(book().Export(small.Days, nil)).OnBase(small) {
		t.Error("a restarted replica, or a quote, does not know that the shard is full")
	}
	wantAbout(mostBytes)
	c.memoryBytes *= 4
	c.run(time.Second)
	if book().OnBase(small) {
		t.Error("more memory did not bring slices back")
	}
}

// finishUpgrade tells the shards that every node has this release.
func (c *cluster) finishUpgrade() {
	c.change(func(uint64, *pb.DatasetChange) { c.catalog.Meanings = 1 })
	c.run(time.Second)
}

func TestWhereReuseIsPrivateNoOutcomeShowsWhichValueWasAskedAbout(t *testing.T) {
	for reuse, want := range map[budget.Reuse]pb.State{budget.Reuse_REUSE_ANYONE: pb.State_STATE_ANSWERED, budget.Reuse_REUSE_OWN: pb.State_STATE_REFUSED} {
		c := newCluster(t, 2, &budget.Settings{Immediate: true, Reuse: reuse})
		about := func(analyst, value uint32) *pb.Record {
			job := newJob(fmt.Sprint(analyst, "-", value), 20, 40, testCap*2/3)
			job.Claim.Analyst, job.Claim.SlicedCost = analyst, job.Claim.Cost-1
			job.Claim.Slice = []byte(slicing.New(1, slicing.Range{First: value, Last: value}))
			return c.submit(job)
		}
		c.wantState(about(1, 30), pb.State_STATE_ANSWERED) // on its slice, as release 0.4.0 would
		c.finishUpgrade()
		for analyst := range uint32(2) {
			c.wantState(about(2+analyst, 30), pb.State_STATE_REFUSED)
			c.wantState(about(2+analyst, 31+analyst), want)
			for _, m := range c.members {
				m.restart()
			}
		}
	}
}
