package core

import "slices"

// A group is in an outage whenever its leader cannot reach the vault, even if every other member can.
// So each follower says whether its node reaches the vault, and the lead goes to those that do.

const (
	// withoutVault is added to a follower's fitness on the wire while its node does not reach the vault.
	withoutVault fitness = 1 << 63
	// Nodes notice the start and the end of a common outage a few seconds apart. To keep that
	// from moving any group, a leader hands over only after it has been worse off for cutOffTicks.
	cutOffTicks = 100
)

func (n *Node) lacksVault() bool { return n.LacksVault != nil && n.LacksVault() }

// statedFitness is what a follower sends in answer to a heartbeat.
func (r *replica) statedFitness() fitness {
	if r.node.lacksVault() {
		return r.fitness() | withoutVault
	}
	return r.fitness()
}

func withVault(seats []seat) []seat {
	return slices.DeleteFunc(seats, func(s seat) bool { return s.lacksVault })
}

// handOverIfCutOff reports whether this leader has begun to hand over to a member that still reaches the vault.
func (r *replica) handOverIfCutOff(wanted []NodeID) bool {
	var to uint64
	if r.node.lacksVault() {
		to = successor(r.id, withVault(r.seats()), wanted, true)
	}
	if r.leadership.ticksCutOff++; to == 0 {
		r.leadership.ticksCutOff = 0
	}
	if r.leadership.ticksCutOff < cutOffTicks {
		return false
	}
	r.node.Logger.Warn("handing a group over, because this node cannot reach the vault", "group", r.group.id, "to", nodeOf(to))
	r.handOver(to)
	return true
}
