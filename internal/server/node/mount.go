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
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// The time between looks is at random, so that nodes which wait for each other do not meet again.
// It is at most mountInterval, and mountIntervalPerNode for each node.
const mountInterval, mountIntervalPerNode = 500 * time.Millisecond, 100 * time.Millisecond

// settleTries is how many looks a node that can be spared waits for the cluster to settle. A full folder never lets it.
const settleTries = 30

// watchDisk starts the node again if data_dir is no longer the folder that it claimed. One that is only
// hidden may have votes and copies by now, so the node keeps to it until the cluster can spare them.
func (n *node) watchDisk(ctx context.Context, stop context.CancelCauseFunc) {
	for waiting, tries := false, 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(mountInterval + time.Duration(len(n.catalog.View().Nodes))*mountIntervalPerNode)):
		}
		hidden, emptied := n.folderState()
		switch {
		case emptied || hidden && n.mayLeaveDisk(ctx, &tries):
			n.logger.Warn("data_dir was emptied, moved or mounted over; starting again with what is there now")
			n.left.noteLeft(n.host.Status())
			stop(errStartAgain)
			return
		case !hidden && n.needsLeftFolder(ctx):
			n.logger.Warn("a group has no majority without the folder that this node has left; going back to it until the cluster can spare it")
			n.left.inUse = true
			stop(errStartAgain)
			return
		case hidden && !waiting:
			n.logger.Warn("data_dir was moved or mounted over; keeping to the folder that was there until the cluster can spare it")
		}
		waiting = hidden
	}
}

// folderState compares the folder that the node works in with what data_dir names now.
func (n *node) folderState() (hidden, emptied bool) {
	claimed, err := os.Stat(n.ownerFile())
	if err != nil {
		return false, errors.Is(err, os.ErrNotExist)
	}
	present, err := os.Stat(filepath.Join(n.config.DataDir, n.ownerFile()))
	return errors.Is(err, os.ErrNotExist) || err == nil && !os.SameFile(claimed, present), false
}

// mayLeaveDisk is true for one node at a time: each says that it is leaving before it asks the others.
func (n *node) mayLeaveDisk(ctx context.Context, tries *int) (may bool) {
	n.leavingDisk.Store(true)
	defer func() { n.leavingDisk.Store(may) }()
	view := n.catalog.View()
	// A folder on which the node has yet to catch up with the catalog has nothing to spare.
	if n.catalog.BehindMark() && !n.left.inUse || view.Version == 1 && n.host.Stateless() {
		return true
	}
	self, reports := n.transport.Self(), n.gather(ctx, view)
	if !canSpare(view, self, slices.Clone(reports), n.host.Stateless()) {
		return false
	}
	// Unless the cluster settles between two nodes, they count as having left their folders together.
	gone, _ := lostDisks(view, reports)
	if len(gone) == 0 || !reports[self-1].Answers.disk().IsAmong(view.CustodyOf(self).Disks) || *tries >= settleTries {
		return true
	}
	*tries++
	return n.settle(ctx, view, reports) == nil
}

// canSpare reports whether the other nodes have every copy that they should, and majorities without this one.
func canSpare(view *catalog.View, self transport.NodeID, reports []report, stateless bool) bool {
	if view.Node(self) == nil || !reports[self-1].Node.Up || view.Replicas < 3 {
		return false
	}
	own, asTold, custody := &reports[self-1], slices.Clone(reports), view.CustodyOf(self)
	stopped := !own.isReady() && !stateless
	own.LeavingDisk, own.HiddenFolder = false, true
	// What a hidden folder lacks or refuses is no reason to stay, since that folder is to be left too.
	for i := range reports {
		if r := &reports[i]; r.HiddenFolder {
			r.Node.NotReady, r.Node.BlocksMissing, r.Answers.Fault, r.Answers.Missing, r.Answers.Version = "", 0, "", 0, view.Arranged
		}
		// Another node keeps what it has yet to hand over, perhaps to this very folder. One that the
		// catalog does not miss has only what was left there, which the others have had since.
		if i != int(self)-1 || !own.Answers.disk().IsAmong(slices.Concat(custody.Disks, custody.Awaited)) {
			reports[i].Answers.Surplus = 0
		}
	}
	status, found := summarize(view, nil, reports)
	elsewhere := checkSilentNodes(view, reports).texts() // about answers that are not on this folder
	atStake := answers | blocks
	if own.Answers.Closed { // it can hand none over, and keeps the others from comparing theirs
		atStake = blocks
	}
	lacksCopies := func(p problem) bool {
		return p.stakes&atStake != nothing && !slices.Contains(elsewhere, p.text)
	}
	if slices.ContainsFunc(found, lacksCopies) || slices.ContainsFunc(reports, func(r report) bool { return r.LeavingDisk }) {
		return false
	}
	cannotVote := func(m apitypes.MemberStatus) bool {
		return m.Node == uint32(self) || m.Learner || int(m.Node) > len(reports) || !asTold[m.Node-1].isReady()
	}
	for id, group := range slices.Insert(status.Shards, 0, status.Catalog) {
		// The group's own list may name this node for a replica on the other disk. Stopped replicas are in no report.
		votes := stopped || slices.ContainsFunc(own.Replicas, func(r replica.Status) bool {
			return int(r.Group) == id && r.Applied > 0 && !wasRemoved(r, reports)
		})
		members := len(group.Members)
		if votes && (group.Leader == 0 || 2*len(slices.DeleteFunc(group.Members, cannotVote)) <= members) {
			return false
		}
	}
	return true
}

// wasRemoved reports whether a replica that has got further no longer has this one as a member. Only a leader would tell it so.
func wasRemoved(own replica.Status, reports []report) bool {
	return slices.ContainsFunc(reports, func(r report) bool {
		return slices.ContainsFunc(r.Replicas, func(other replica.Status) bool {
			return other.Group == own.Group && other.Applied > own.Applied &&
				!slices.ContainsFunc(other.Members, func(m replica.Member) bool { return m.Replica == own.Replica })
		})
	})
}
