package segmentstore

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/transport"
	"ration/internal/privacy"
	"ration/internal/store/segmentstore/segmentstorepb"
)

func TestABucketThatMayHaveBeenReadIsScannedAgainWithALongerDelay(t *testing.T) {
	simulate(t, 6, 3, func(c *cluster) {
		c.fill()
		const first = time.Millisecond
		var jitters []time.Duration
		asker := c.node(c.outsider(firstBucket))
		for _, id := range c.ids() {
			n := c.node(id)
			n.Serve(transport.BucketScan, func(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
				request := new(segmentstorepb.ScanRequest)
				must(0, proto.Unmarshal(payload, request))
				switch jitters = append(jitters, must(n.store.gatherFor(ctx, request)).scan.Jitter); len(jitters) {
				case 1:
					request.Batches[0].IsUntouched = true
					return proto.Marshal(&segmentstorepb.ScanReply{Skipped: request.Batches})
				case 2:
					return nil, transport.ErrUnreachable
				}
				return nil, nil
			})
		}
		for _, q := range c.bothQuestions() {
			jitters, q.scan = nil, new(*q.scan)
			if q.scan.Jitter = first; q.program != nil {
				q.program.Scan = q.scan
			}
			g := &gather{store: asker.store, question: q, first: q, dataset: 1, revision: c.dataset().Revision}
			g.pinVersion = headOf(c.dataset()).version
			g.pinHistory = c.dataset().History(g.pinVersion)
			must(g.collect(asker.ctx, []bucketID{firstBucket}))
			if !slices.Equal(jitters, []time.Duration{first, first, privacy.RepeatJitter(first, privacy.NewestShares, 1)}) {
				c.t.Errorf("the holders were asked for the jitters %s", jitters)
			}
		}
	})
}

func TestANodeThatIsStillStartingCostsNoLongerDelay(t *testing.T) {
	simulate(t, 6, 3, func(c *cluster) {
		c.fill()
		asker, calls := c.node(c.outsider(firstBucket)), 0
		for _, id := range c.ids() {
			c.node(id).Serve(transport.BucketScan, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
				if calls++; calls == 1 {
					return nil, transport.NotServed(id, transport.BucketScan)
				}
				return nil, nil
			})
		}
		q := c.bothQuestions()[0]
		g := &gather{store: asker.store, question: q, first: q, dataset: 1, revision: c.dataset().Revision, pinVersion: headOf(c.dataset()).version}
		if must(g.collect(asker.ctx, []bucketID{firstBucket})); calls != 2 || g.pass != 0 {
			c.t.Errorf("after %d calls the pass is number %d", calls, g.pass)
		}
	})
}

func TestAScanEndsThoughNoNodeReachesAllOfItsBuckets(t *testing.T) {
	simulate(t, 4, 1, func(c *cluster) {
		c.fill()
		c.cutLinks.Store([2]transport.NodeID{1, 2}, nil)
		c.cutLinks.Store([2]transport.NodeID{3, 4}, nil)
		c.announce(1)
		time.Sleep(time.Minute)
		for _, id := range c.ids() {
			if s := c.node(id).store; s.Reachable(c.dataset(), allDays) || !s.ReachableByAny(c.dataset(), allDays) {
				c.t.Fatalf("node %d reaches all buckets, or would have no job charged", id)
			}
			c.must(c.scan(id, c.view(), allDays))
		}
	}, withoutShardCopies)
}
