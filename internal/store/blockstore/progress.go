package blockstore

import (
	"context"
	"sync/atomic"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/store/blockstore/blockstorepb"
)

// A charge pays for the time of one scan, and an analyst can make a scan long or keep it queued. So
// neither its age nor its own progress is a reason to repeat it elsewhere. The reason is that its
// node has stopped finishing work for any scan at all.

var processStart = time.Now()

// progress records when any scan on this node last finished a slice of work.
type progress struct {
	at       atomic.Int64 // nanoseconds from processStart
	reported atomic.Int64 // at, as Store.Advanced last saw it
}

func (p *progress) note()               { p.at.Store(int64(time.Since(processStart))) }
func (p *progress) idle() time.Duration { return time.Since(processStart) - time.Duration(p.at.Load()) }

// Advanced reports whether any scan has made progress since the last call. A scan that waits
// for another node counts too, since that node is watched by whileAdvancing.
func (s *Store) Advanced() bool {
	at := s.progress.at.Load()
	return s.progress.reported.Swap(at) != at || s.peers.anyFlying()
}

// whileAdvancing returns a context for a scan call. It ends once the node's scans have made
// no progress for limits.stuck, or the node does not say whether they have.
func (s *Store) whileAdvancing(ctx context.Context, node transport.NodeID) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	watch := time.AfterFunc(s.limits.stuck, func() {
		defer cancel()
		for s.isAdvancing(ctx, node) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(s.limits.stuck):
			}
		}
	})
	return ctx, func() {
		watch.Stop()
		cancel()
	}
}

func (s *Store) isAdvancing(ctx context.Context, node transport.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply := new(blockstorepb.ScanReply)
	err := s.call(ctx, node, transport.Scan, &blockstorepb.ScanRequest{OnlyProgress: true}, reply)
	return err == nil && time.Duration(reply.IdleMillis)*time.Millisecond < s.limits.stuck
}
