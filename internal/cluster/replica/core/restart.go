package core

import (
	"maps"
	"slices"

	"ration/internal/cluster/replica/raftlog"
)

// A group that has lost most of its disks is never continued. A new, empty one can take its
// place, under an ID of the next generation. What that may safely do is its machine's business.

// generationShift leaves the lower bits of a group's ID for its place: more than a cluster has shards.
const generationShift = 16

// First returns the ID of the first group that had this one's place.
func (g GroupID) First() GroupID { return g % (1 << generationShift) }

// Next returns the ID of the group that would take this one's place.
func (g GroupID) Next() GroupID { return g + 1<<generationShift }

// A Restart founds a group as a charter does: only the disks that it names create a replica uninvited.
type Restart struct {
	Group GroupID
	Disks map[NodeID]uint64
	// Term is the one that the group's empty state stands for.
	Term uint64
}

// Restarts has the newest Restart of each place, by GroupID.First. It never changes.
type Restarts map[GroupID]Restart

// tickRestarts gives each new group that names this node its mailbox.
func (n *Node) tickRestarts() {
	for _, restart := range n.Restarts() {
		if restart.Disks[n.Self] != 0 {
			n.group(restart.Group)
		}
	}
}

// firstMembers returns the disks that found a group, and the term that they start from.
func (g *group) firstMembers() (disks map[NodeID]uint64, term uint64) {
	n := g.node
	if restart, restarted := n.Restarts()[g.id.First()]; restarted && restart.Group == g.id {
		return restart.Disks, restart.Term
	}
	chartered := n.Log.Standing().GetCharter().GetDisks()
	if len(chartered) == 0 || !slices.Contains(n.Founding[g.id], n.Self) || g.isReplaced() {
		return nil, 0
	}
	disks = map[NodeID]uint64{}
	for _, node := range n.Founding[g.id] {
		disks[node] = chartered[node-1]
	}
	return disks, 1
}

func foundersOf(disks map[NodeID]uint64) (replicas []uint64) {
	for _, node := range slices.Sorted(maps.Keys(disks)) {
		replicas = append(replicas, newReplicaID(node, disks[node]))
	}
	return replicas
}

func (g *group) isReplaced() bool { return g.node.Restarts()[g.id.First()].Group > g.id }

// endIfReplaced deletes the replica of a group whose place another has taken.
func (g *group) endIfReplaced() {
	if g.replica == nil || !g.isReplaced() {
		return
	}
	g.node.Logger.Warn("deleting a replica of a group that has been replaced", "group", g.id)
	store := g.replica.origin.Store
	g.recreate(&raftlog.Origin{}, nil, func() { g.node.Stores.Drop(store) })
}
