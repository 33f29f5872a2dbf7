package segmentstore

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

func TestKnownALostReplyHasABucketScannedTwiceForOneCharge(t *testing.T) {
	simulate(t, 6, 3, func(c *cluster) {
		c.fill()
		var scans atomic.Int64 // of the first bucket
		for _, id := range c.ids() {
			n := c.node(id)
			n.Serve(transport.BucketScan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
				request := new(segmentstorepb.ScanRequest)
				must(0, proto.Unmarshal(payload, request))
				reply, err := n.store.serveScan(ctx, from, payload)
				if bucketID(request.Batches[0].Buckets[0]) == firstBucket && scans.Add(1) == 1 {
					return nil, transport.ErrUnreachable
				}
				return reply, err
			})
		}
		if c.must(c.scan(c.outsider(firstBucket), c.view(), oldDays)); scans.Load() < 2 {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		}
	})
	t.Skip("KNOWN BUG: a repeated scan shows its time again, with the same jitter, and nobody pays for that")
}
