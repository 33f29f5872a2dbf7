package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/cluster/replica"
)

// mountInterval is the mean time between looks. They are at random, so that two nodes which wait for each other do not meet again.
const mountInterval = 500 * time.Millisecond

// watchDisk starts the node again if data_dir is no longer the folder that it claimed. One that is only
// hidden may have votes and copies by now, so the node keeps to it until the cluster can spare them.
func (n *node) watchDisk(ctx context.Context, stop context.CancelCauseFunc) {
	for waiting := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(2 * mountInterval)):
		}
		claimed, claimedErr := os.Stat(n.ownerFile())
		present, err := os.Stat(filepath.Join(n.config.DataDir, n.ownerFile()))
		hidden := claimedErr == nil && (errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(claimed, present))
		switch {
		case errors.Is(claimedErr, os.ErrNotExist) || hidden && n.mayLeaveDisk(ctx):
			n.logger.Warn("data_dir was emptied, moved or mounted over; starting again with what is there now")
			stop(errStartAgain)
			return
		case hidden && !waiting:
			n.logger.Warn("data_dir was moved or mounted over; keeping to the folder that was there until the cluster can spare it")
		}
		waiting = hidden
	}
}

// mayLeaveDisk is true for one voter at a time: each says that it is leaving before it asks the others.
func (n *node) mayLeaveDisk(ctx context.Context) (may bool) {
	n.leavingDisk.Store(true)
	defer func() { n.leavingDisk.Store(may) }()
	view := n.catalog.View()
	reports := n.gather(ctx, view)
	status, found := summarize(view, nil, reports)
	self, groups := n.transport.Self(), slices.Insert(status.Shards, 0, status.Catalog)
	return view.Node(self) != nil && reports[self-1].Node.Up && canSpare(uint32(self), groups, reports, found)
}

// canSpare is given the groups in the order of their IDs.
func canSpare(node uint32, groups []apitypes.GroupStatus, reports []report, found problems) bool {
	cannotVote := func(m apitypes.MemberStatus) bool {
		return m.Node == node || m.Learner || int(m.Node) > len(reports) || !reports[m.Node-1].isReady() || reports[m.Node-1].LeavingDisk
	}
	own, leaderless := reports[node-1], false
	for id, group := range groups {
		leaderless = leaderless || group.Leader == 0
		// The group's own list may name this node for a replica on the other disk.
		votes := slices.ContainsFunc(own.Replicas, func(r replica.Status) bool { return int(r.Group) == id && r.Applied > 0 })
		others := slices.DeleteFunc(slices.Clone(group.Members), cannotVote)
		if votes && (group.Leader == 0 || 2*len(others) <= len(group.Members)) {
			return false
		}
	}
	// The copies never settle while this folder fails, or a group waits for the other disk.
	return leaderless || !own.isReady() || own.Answers.Fault != "" ||
		!slices.ContainsFunc(found, func(p problem) bool { return p.stakes&(answers|blocks) != nothing })
}
