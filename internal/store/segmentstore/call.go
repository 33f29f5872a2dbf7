package segmentstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/admission"
	"ration/internal/cluster/transport"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A caller has other nodes serve requests for scans. A failure is a reply that skips all batches.
type caller struct {
	store     *Store
	isPatient bool // see mostStuckCalls
}

// send has a request served by the dispatcher of its first batch, or else by one of that batch's holders. It changes the request.
func (c caller) send(ctx context.Context, request *segmentstorepb.ScanRequest) *segmentstorepb.ScanReply {
	s, first := c.store, request.Batches[0]
	if len(first.Substitutes) == 0 {
		return c.call(ctx, request)
	}
	if node := transport.NodeID(first.Node); first.IsDispatched && (node == s.self || s.standings.Answers(ctx, node, s.askerFor(request))) {
		reply := c.call(ctx, request)
		if reply.Cores > 0 {
			s.standings.Seen(node)
		}
		if !isTurnedAway(reply) {
			return reply
		}
	}
	return c.offer(ctx, request)
}

// call makes one call, to the node of the first batch.
func (c caller) call(ctx context.Context, request *segmentstorepb.ScanRequest) *segmentstorepb.ScanReply {
	s, node, began := c.store, transport.NodeID(request.Batches[0].Node), time.Now()
	request.User = admission.UserOf(ctx)
	if !c.isPatient {
		var end func()
		isRelay := len(request.Batches) > 1 || request.Batches[0].IsDispatched
		ctx, end = scanning.WhileAdvancing(ctx, s.limits.stuck, func(ctx context.Context) bool { return s.isAdvancing(ctx, node, isRelay) })
		defer end()
	}
	s.peers.Begin(node)
	reply, err := s.callForScan(ctx, node, request)
	s.peers.End(node, time.Since(began)-time.Duration(reply.GetWorkedMicros())*time.Microsecond)
	if err != nil {
		return skipAll(request, errors.Is(err, transport.NotServed(node, transport.BucketScan)))
	}
	return reply
}

// skipAll returns the reply of a node that has failed, or has turned a request away.
func skipAll(request *segmentstorepb.ScanRequest, isUntouched bool) *segmentstorepb.ScanReply {
	reply := new(segmentstorepb.ScanReply)
	for i, one := range request.Batches {
		reply.Skipped = append(reply.Skipped, &segmentstorepb.Batch{Buckets: one.Buckets, IsUntouched: isUntouched})
		if i == 0 { // the other nodes may never have been asked
			reply.Skipped[0].Node = one.Node
		}
	}
	return reply
}

// isTurnedAway reports whether a request is known to have read no row, so that it may be sent again with the same jitter.
func isTurnedAway(reply *segmentstorepb.ScanReply) bool {
	mayBeRead := func(one *segmentstorepb.Batch) bool { return !one.IsUntouched }
	return len(reply.Partial) == 0 && len(reply.Skipped) > 0 && !slices.ContainsFunc(reply.Skipped, mayBeRead)
}

// isAdvancing reports whether a node has lately finished some work for any scan, or waits for another node that it watches.
func (s *Store) isAdvancing(ctx context.Context, node transport.NodeID, isRelay bool) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, err := s.callForScan(ctx, node, &segmentstorepb.ScanRequest{OnlyProgress: true})
	return err == nil && (time.Duration(reply.IdleMillis)*time.Millisecond < s.limits.stuck || isRelay && reply.IsWaiting)
}

func (s *Store) callForScan(ctx context.Context, node transport.NodeID, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	payload, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	if payload, err = s.config.Network.Call(ctx, node, transport.BucketScan, payload); err != nil {
		return nil, err
	}
	reply := new(segmentstorepb.ScanReply)
	return reply, proto.Unmarshal(payload, reply)
}
