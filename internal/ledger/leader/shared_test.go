package leader

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

// A node that outlives a rollback has purchases that the shard has forgotten, in the places of its new ones.
func TestAReaderWithOtherPurchasesIsToldToStartAgain(t *testing.T) {
	settings := immediate()
	settings.Sharing = &budget.Sharing{Percent: budget.MaxSharedPercent}
	c := newCluster(t, 1, settings)
	purchase := newJob("purchase", 3, 3, 10)
	purchase.Claim.Analyst = pb.Buyer
	bought := c.submit(purchase)
	c.notifyStored(purchase, bought.Draw.Nonce)
	for _, test := range []struct {
		skip   uint64
		millis int64
		want   pb.Status
	}{{1, bought.SubmittedMillis, pb.Status_STATUS_OK}, {1, bought.SubmittedMillis - 1, pb.Status_STATUS_STALE}, {2, bought.SubmittedMillis, pb.Status_STATUS_STALE}} {
		read := &pb.ReadShared{Dataset: 1, Skip: test.skip, SkippedMillis: test.millis}
		if reply := c.ask(0, &pb.Request{Kind: &pb.Request_Shared{Shared: read}}); reply.Status != test.want {
			t.Errorf("%v gets %v", read, reply.Status)
		}
	}
}
