package segmentstore

import (
	"context"
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// All of a group's long scans pass through one of its holders, which so knows how busy the others are without asking them.
// Nodes may disagree about which that is. journal/dispatchers.md has the argument.

const (
	// A group with many holders has several teams of at least leastTeam, each with a dispatcher.
	leastTeam = 1 + mostSubstitutes
	// A dispatcher reserves no memory for the results that it passes on, so it gets none that is larger.
	mostDispatchedBytes = 1 << 20
)

// hasDispatchers is false if many nodes hold several groups. One call, with one delay, then serves for all of those.
func (c *common) hasDispatchers(p *placement) bool {
	nodes := len(p.Rankings[0])
	return p.groups*p.Holders <= nodes+nodes/4 && c.view().Allows(catalog.Release070)
}

// forDispatchers divides a batch by its groups. Each part goes to the dispatcher of the node's team, among the group's first holders.
func (s *Store) forDispatchers(whole batch, p *placement, holders int) (parts []batch) {
	for left := whole.buckets; len(left) > 0; {
		first := left[0]
		isAlike := func(b bucketID) bool { return b.group(p.groups) == first.group(p.groups) }
		part := batch{node: whole.node, buckets: those(left, isAlike)}
		if team := s.teamOf(whole.node, p.ranking(first)[:holders]); len(team) > 1 {
			at := max(0, slices.IndexFunc(team, func(node transport.NodeID) bool { return !s.config.Spared(node) }))
			part.node, part.isDispatched = team[at], true
			part.substitutes = slices.Delete(team, at, at+1)
		}
		parts, left = append(parts, part), those(left, func(b bucketID) bool { return !isAlike(b) })
	}
	return parts
}

// teamOf returns the members that are up, in the order of their ranks.
func (s *Store) teamOf(member transport.NodeID, holders []transport.NodeID) (team []transport.NodeID) {
	teams := max(1, len(holders)/leastTeam)
	for rank := max(0, slices.Index(holders, member)) % teams; rank < len(holders); rank += teams {
		if s.config.Network.Up(holders[rank]) {
			team = append(team, holders[rank])
		}
	}
	return team
}

// dispatch serves a request with one batch. It reads neither the question nor the result.
func (s *Store) dispatch(ctx context.Context, request *segmentstorepb.ScanRequest) *segmentstorepb.ScanReply {
	defer s.gathers.begin()()
	return caller{store: s}.offer(ctx, request)
}

// ExpectScan is for a long job that is about to be charged. It finds out meanwhile whether the dispatchers are alive, by the
// ways that the scan will take. It sends nothing of the job, and does not wait.
func (s *Store) ExpectScan(id uint32) {
	view := s.view()
	dataset := view.DatasetByID(id)
	if dataset == nil {
		return
	}
	if p := s.placementOf(view, dataset); s.hasDispatchers(p) {
		batches := s.forDispatchers(batch{buckets: bucketsOf(dataset)}, p, p.Holders)
		for _, carried := range s.inCalls(batches, batchesPerCall(batches)) {
			s.expect(encodeBatches(carried))
		}
	}
}

// expect asks the first batch's dispatcher, which asks those of the others.
func (s *Store) expect(batches []*segmentstorepb.Batch) {
	if batches[0].IsDispatched {
		s.standings.Expect(transport.NodeID(batches[0].Node), s.askerOf(&segmentstorepb.ScanRequest{OnlyProgress: true, Batches: batches}))
	}
}
