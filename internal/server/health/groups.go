package health

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// laggingEntries is more than a healthy replica has in flight.
const laggingEntries = 1000

// memberNodes is nil if no node has a replica to tell. The group may then be on any node's other disk.
func memberNodes(group apitypes.GroupStatus) (nodes []uint32) {
	for _, member := range group.Members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// Frozen reports whether a group would have no majority even if every node came back.
func Frozen(view *catalog.View, group replica.GroupID, reports []Report) bool {
	var newest replica.Status
	present := map[uint64]bool{}
	for _, report := range reports {
		for _, r := range report.Replicas {
			if r.Group == group {
				present[r.Replica] = true
			}
			if r.Group == group && r.Applied > newest.Applied {
				newest = r
			}
		}
	}
	// Only a node whose replicas are running, or that is gone for good, can be said to lack one.
	accountedFor := func(node transport.NodeID) bool {
		return int(node) <= len(reports) && (reports[node-1].IsReady() || view.Node(node).State == catalog.Removed)
	}
	// The group may be on any of the silent nodes, wherever it is wanted by now or was last seen.
	silent := slices.DeleteFunc(slices.Clone(view.Nodes), func(node catalog.Node) bool { return accountedFor(node.ID) })
	if 2*len(silent) > view.Replicas {
		return false
	}
	if newest.Applied == 0 {
		return view.Version > 1 && !slices.ContainsFunc(view.Placement[group], func(node transport.NodeID) bool {
			return !accountedFor(node)
		})
	}
	var voters, lost int
	for _, member := range newest.Members {
		if member.Learner {
			continue
		}
		voters++
		if accountedFor(member.Node) && !present[member.Replica] {
			lost++
		}
	}
	return 2*lost >= voters
}

// bestKnown describes each group as its most advanced replica does.
func bestKnown(view *catalog.View, reports []Report) []apitypes.GroupStatus {
	groups := make([]apitypes.GroupStatus, 1+view.Shards)
	for i := range groups {
		groups[i].Members = []apitypes.MemberStatus{}
		for _, id := range view.Placement[replica.GroupID(i)] {
			groups[i].Wanted = append(groups[i].Wanted, uint32(id))
		}
	}
	for _, report := range reports {
		for _, r := range report.Replicas {
			group := &groups[r.Group]
			leaderKnown := group.Leader != 0
			newer := r.Term > group.Term || r.Term == group.Term && r.Committed >= group.Committed
			if r.Leading == leaderKnown && !newer || leaderKnown && !r.Leading {
				continue
			}
			group.Term, group.Committed, group.Members = r.Term, r.Committed, group.Members[:0]
			if r.Leading {
				group.Leader = uint32(r.Leader)
			}
			for _, member := range r.Members {
				learner := member.Learner || member.Gone || int(member.Node) <= len(reports) && reports[member.Node-1].denies(r)
				group.Members = append(group.Members, apitypes.MemberStatus{Node: uint32(member.Node), Learner: learner, Lag: member.Lag})
			}
		}
	}
	return groups
}

// denies reports whether a member's node has another idea of the group. For a
// moment after a node returns without its disk, only it knows that. And until a
// follower has applied a change of members, it needs the old ones' votes to
// replace the leader.
func (r Report) denies(group replica.Status) bool {
	return r.Node.Up && !slices.ContainsFunc(r.Replicas, func(own replica.Status) bool {
		return own.Group == group.Group && own.Term >= group.Term &&
			slices.EqualFunc(own.Members, group.Members, func(a, b replica.Member) bool {
				return a.Replica == b.Replica && a.Learner == b.Learner
			})
	})
}

// checkGroup says why a group could not spare a node, if it couldn't.
func checkGroup(view *catalog.View, id replica.GroupID, group apitypes.GroupStatus, reports []Report) (found Problems) {
	const isFrozen = "%s has no leader, and is frozen: it has lost the disks of too many replicas"
	name, members, wanted := catalog.GroupName(id), slices.Sorted(slices.Values(memberNodes(group))), slices.Sorted(slices.Values(group.Wanted))
	behind := slices.IndexFunc(group.Members, isBehind)
	switch {
	// A frozen group never moves again, and what is left of it is the last record of its spend.
	case group.Leader == 0 && Frozen(view, id, reports):
		switch {
		case hasVault(view, reports): // a node sets a disk aside if it sees that it is a backup
			found.Add(groupFrozen, isFrozen+", or they are older than the vault", name).Advise(`see "ration restore"`).Needs(members...)
		case id == catalog.Group:
			found.Add(groupFrozen, isFrozen, name).Advise(`see "ration cluster restart-catalog"`).Needs(members...)
		default:
			found.Add(groupFrozen, isFrozen, name).Needs(members...)
		}
	case group.Leader == 0:
		found.Add(groupLeaderless, "%s has no leader", name)
	case behind >= 0:
		node := transport.NodeID(group.Members[behind].Node)
		found.Add(groupCatchingUp, "%s is waiting for node %d to catch up", name, node).About(node)
	case !slices.Equal(members, wanted):
		found.Add(groupMoving, "%s is moving from nodes %v to %v", name, members, wanted)
	}
	return found
}

func isBehind(member apitypes.MemberStatus) bool {
	return member.Learner || member.Lag > laggingEntries
}
