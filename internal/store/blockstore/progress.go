package blockstore

import (
	"context"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/store/blockstore/blockstorepb"
)

// Advanced reports whether any scan has made progress since the last call. A scan that waits
// for another node counts too, since that node is watched by scanning.WhileAdvancing.
func (s *Store) Advanced() bool {
	return s.progress.Advanced() || s.peers.AnyFlying()
}

func (s *Store) isAdvancing(ctx context.Context, node transport.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply := new(blockstorepb.ScanReply)
	err := s.call(ctx, node, transport.Scan, &blockstorepb.ScanRequest{OnlyProgress: true}, reply)
	return err == nil && time.Duration(reply.IdleMillis)*time.Millisecond < s.limits.stuck
}

// DiskHangs reports whether a scan's read has stalled, and none has ended since.
func (s *Store) DiskHangs() bool { return s.shelf.reader.Hangs() }
