package blockstore

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

// delayScans has every node call wait before it serves a scan, and idle for its time without progress.
func (c *cluster) delayScans(wait func(context.Context), idle func() time.Duration) {
	for _, store := range c.stores {
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			if request := new(blockstorepb.ScanRequest); proto.Unmarshal(payload, request) == nil && request.OnlyProgress {
				return proto.Marshal(&blockstorepb.ScanReply{IdleMillis: idle().Milliseconds()})
			}
			wait(ctx)
			return store.serveScan(ctx, from, payload)
		})
	}
}

func TestALongScanIsNotRepeatedWhileItsNodeAdvances(t *testing.T) {
	c := newCluster(t, 6, 3, func(c *cluster) { c.limits.stuck = 20 * time.Millisecond })
	c.load(1, allDays)
	c.settle(0)
	var scans, questions atomic.Int32
	done := make(chan struct{})
	c.delayScans(func(ctx context.Context) {
		if scans.Add(1) == 1 {
			select {
			case <-done:
			case <-ctx.Done():
			}
		}
	}, func() time.Duration {
		if questions.Add(1) == 10 {
			close(done)
		}
		return 0
	})
	d := c.awayFromNode1()
	c.must(c.scan(1, c.dataset(), day.Range{First: d, Last: d}))
	if scans.Load() != 1 {
		t.Errorf("one block was asked for %d times", scans.Load())
	}
}
