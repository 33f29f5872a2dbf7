package leader

import (
	"fmt"
	"testing"
	"time"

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
