package core

import (
	"maps"
	"slices"

	"ration/internal/cluster/replica/raftlog"
)

// A replica is created only by an invitation, from the group's leader or from its
// founder, the first node of its founding placement. The founder makes the first
// configuration from the replicas that it is offered, and only if every founding
// member is blank. Any election leaves a majority of them not blank, so a group
// that has ever had a leader is not founded again while one of those nodes has
// kept its data or its mark file.

// foundingIndex is the entry, of term 1, that a group's empty state stands for.
// Being compacted from the start, it makes every other replica begin with a
// snapshot, which tells it the members.
const foundingIndex = 1

// blank reports whether this node can be sure that it never took part in the
// group, and has not heard of it having a leader.
func (g *group) blank() bool {
	return g.node.Log.Original() && !g.log.Origin().GetRejoined() && (g.replica == nil || g.replica.term == 0) &&
		!g.node.Router.hasKnownLeader(g.id)
}

func (g *group) answerInvitation(from NodeID, m message) {
	offer := func() {
		reply := message{verb: verbOffer, group: g.id, number: m.number, flag: g.blank()}
		if g.replica != nil {
			reply.replica = g.replica.id
		}
		g.node.send(from, reply)
	}
	if !m.flag {
		g.offers = nil // only a leader sends these
	}
	switch {
	case g.recreating:
	case g.replica != nil || m.flag && !g.blank():
		offer()
	default:
		g.recreate(&raftlog.Origin{Replica: newReplicaID(g.node.Self, g.node.Random()), Rejoined: g.log.Origin().GetRejoined() || !m.flag}, offer)
	}
}

// canvass invites the founding members that have not answered, and founds the
// group once all have.
func (g *group) canvass() {
	if g.offers == nil || g.recreating {
		return
	}
	if !g.blank() {
		g.offers = nil
		return
	}
	members := g.node.Founding[g.id]
	for _, node := range members[1:] {
		if g.offers[node] == 0 {
			g.node.send(node, message{verb: verbInvite, flag: true, group: g.id, number: g.node.Log.Mark().Boot})
		}
	}
	if len(g.offers) < len(members)-1 {
		return
	}
	id := newReplicaID(g.node.Self, g.node.Random())
	g.offers[g.node.Self] = id
	origin := &raftlog.Origin{Replica: id, Store: g.node.Random(), Index: foundingIndex, Term: 1, Founders: slices.Sorted(maps.Values(g.offers))}
	g.offers = nil
	g.node.Logger.Debug("founding a group", "group", g.id, "nodes", members)
	g.recreate(origin, func() { g.replica.campaign() })
}

func (g *group) countOffer(from NodeID, m message) {
	switch {
	case m.number != g.node.Log.Mark().Boot:
	case m.flag:
		g.offers[from] = m.replica
	default:
		g.offers = nil
	}
}
