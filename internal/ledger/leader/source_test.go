package leader

import (
	"testing"

	"ration/internal/ledger/internal/pb"
)

func TestOneNodesBrokenLinksMakeNoJobPay(t *testing.T) {
	for _, node := range []uint32{1, 2} { // the leader's own is 2
		c := newCluster(t, 1, immediate())
		first, again := newJob("first", 0, 6, 10), newJob("again", 0, 6, 10)
		again.Fingerprint, again.Reuse, again.Indexing = first.Fingerprint, true, pb.Indexing_INDEXING_HERE
		c.notifyStored(first, c.submit(first).Release.Nonce)
		c.run(lazyDelay * 2)
		c.lameNode = node
		reply := c.await(c.sendFrom(node, 0, &pb.Request{Kind: &pb.Request_Submit{Submit: pb.Encode(again)}}))
		c.wantState(pb.Decode[pb.Record](reply.Record), pb.State_STATE_REUSED)
	}
}
