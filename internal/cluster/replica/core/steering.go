package core

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A seat is a member of a group, as its leader sees it.
type seat struct {
	id      uint64
	learner bool
	zone    string
	follower
}

// nextChange returns the next step from a group's members towards the wanted
// nodes, or nil. A replica joins as a learner and votes only once it has caught
// up. It then takes the place of an old voter in one change, so a group never has
// fewer voters than are wanted, and a commit is always on a majority of that many.
func nextChange(self uint64, seats []seat, wanted []NodeID, offered map[NodeID]uint64) []*pb.ConfChangeSingle {
	surplus := func(s seat) bool { return s.gone || !slices.Contains(wanted, nodeOf(s.id)) }
	var voters int
	var ready, replaced *seat
	for i, s := range seats {
		switch {
		case s.learner && surplus(s):
			return changes(pb.ConfChangeRemoveNode, s.id)
		case s.learner && s.caughtUp:
			// A node runs one replica at a time, so it never gets a second vote.
			if old := voterOn(seats, nodeOf(s.id)); old == nil || old.gone {
				ready, replaced = &seats[i], old
			}
		case !s.learner:
			voters++
		}
	}
	outgoing := nextToLeave(self, seats, ready, surplus)
	for _, node := range vacancies(seats, wanted) {
		if id := offered[node]; id != 0 && !slices.ContainsFunc(seats, func(s seat) bool { return s.id == id }) {
			return changes(pb.ConfChangeAddLearnerNode, id)
		}
	}
	switch {
	case outgoing != nil && voters > len(wanted) && canSpare(self, seats, outgoing.id):
		return changes(pb.ConfChangeRemoveNode, outgoing.id)
	case replaced != nil:
		return append(changes(pb.ConfChangeAddNode, ready.id), changes(pb.ConfChangeRemoveNode, replaced.id)...)
	case ready != nil && outgoing != nil && voters == len(wanted):
		return append(changes(pb.ConfChangeAddNode, ready.id), changes(pb.ConfChangeRemoveNode, outgoing.id)...)
	case ready != nil:
		// A leader that is surplus, and finds no standIn, hands over afterwards. Its successor removes it.
		return changes(pb.ConfChangeAddNode, ready.id)
	}
	return nil
}

// standIn returns a voter that should lead before some changes are made, or 0. A leader cannot give its own place to a learner.
// It could only add a vote, and its zone might then have half of them. Another voter can swap the two, even if it is to leave as well.
func standIn(self uint64, seats []seat, wanted []NodeID, planned []*pb.ConfChangeSingle) uint64 {
	voters := slices.DeleteFunc(slices.Clone(seats), func(s seat) bool { return s.learner })
	if len(planned) > 1 || planned[0].GetType() != pb.ConfChangeAddNode || len(voters) != len(wanted) {
		return 0
	}
	return successor(self, withVault(unstrained(voters)), wanted, true)
}

// nextToLeave returns the surplus voter that is of least use, or else the one whose zone has most votes once ready has
// its own. It returns nil if there is none, or if that is the leader, which first hands over.
func nextToLeave(self uint64, seats []seat, ready *seat, surplus func(seat) bool) (outgoing *seat) {
	votes := map[string]int{}
	for i, s := range seats {
		if !s.learner || &seats[i] == ready {
			votes[s.zone]++
		}
	}
	rank := func(s seat) []int {
		if s.id == self {
			return []int{0, votes[s.zone], 0}
		}
		return []int{s.uselessness(), votes[s.zone], 1}
	}
	for i, s := range seats {
		if !s.learner && surplus(s) && (outgoing == nil || slices.Compare(rank(s), rank(*outgoing)) > 0) {
			outgoing = &seats[i]
		}
	}
	if outgoing != nil && outgoing.id == self {
		return nil
	}
	return outgoing
}

func voterOn(seats []seat, node NodeID) *seat {
	if i := slices.IndexFunc(seats, func(s seat) bool { return !s.learner && nodeOf(s.id) == node }); i >= 0 {
		return &seats[i]
	}
	return nil
}

// canSpare reports whether the other voters would have a majority that is caught up.
func canSpare(self uint64, seats []seat, outgoing uint64) bool {
	var voters, sound int
	for _, s := range seats {
		if s.learner || s.id == outgoing {
			continue
		}
		if voters++; s.id == self || s.caughtUp && !s.gone {
			sound++
		}
	}
	return 2*sound > voters
}

func (s seat) uselessness() int {
	switch {
	case s.gone:
		return 2
	case !s.caughtUp:
		return 1
	}
	return 0
}

// vacancies lists the wanted nodes that have no living member.
func vacancies(seats []seat, wanted []NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(wanted), func(node NodeID) bool {
		return slices.ContainsFunc(seats, func(s seat) bool { return nodeOf(s.id) == node && !s.gone })
	})
}

// successor returns the voter that should lead instead of self, or 0. Unless it
// is urgent, that is one on a more preferred node that has been well for a while.
func successor(self uint64, seats []seat, wanted []NodeID, urgent bool) uint64 {
	preference := func(id uint64) int {
		if i := slices.Index(wanted, nodeOf(id)); i >= 0 {
			return i
		}
		return len(wanted)
	}
	var best uint64
	bar := preference(self)
	if urgent {
		bar = len(wanted) + 1
	}
	for _, s := range seats {
		able := s.fitTicks >= settleTicks || urgent && s.fitTicks > 0
		if able && !s.learner && !s.gone && preference(s.id) < bar {
			best, bar = s.id, preference(s.id)
		}
	}
	return best
}

func changes(kind pb.ConfChangeType, id uint64) []*pb.ConfChangeSingle {
	return []*pb.ConfChangeSingle{{Type: kind.Enum(), NodeId: new(id)}}
}

func describe(changes []*pb.ConfChangeSingle) string {
	verbs := map[pb.ConfChangeType]string{
		pb.ConfChangeAddLearnerNode: "add a learner",
		pb.ConfChangeAddNode:        "promote the learner",
		pb.ConfChangeRemoveNode:     "remove the old replica",
	}
	var parts []string
	for _, change := range changes {
		parts = append(parts, fmt.Sprintf("%s on node %d", verbs[change.GetType()], nodeOf(change.GetNodeId())))
	}
	return strings.Join(parts, ", ")
}
