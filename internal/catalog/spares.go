package catalog

import "slices"

// A spare is a node that the cluster keeps drained, and makes active while another is lost. See journal/healing.md.

// IsIdleSpare reports whether the node waits to take a lost one's place.
func (n Node) IsIdleSpare() bool { return n.Spare && n.State == Draining }

// StandsIn reports whether the node is a spare that has taken a lost one's place.
func (n Node) StandsIn() bool { return n.Spare && n.State == Active }

// OutOfService returns an active node as it is once it has been silent for too long.
func (n Node) OutOfService() Node {
	if n.State = Lost; n.Spare {
		n.State = Draining
	}
	return n
}

// StateName is the node's state as operators see it.
func (n Node) StateName() string {
	if n.IsIdleSpare() {
		return "spare"
	}
	return n.State.String()
}

// Unreplaced is the number of lost nodes, less the spares that stand in.
func Unreplaced(nodes []Node) (count int) {
	for _, node := range nodes {
		if node.State == Lost {
			count++
		} else if node.StandsIn() {
			count--
		}
	}
	return count
}

// keepStandIn makes a spare an ordinary node, if the lost one that has just been removed needed it.
func keepStandIn(nodes []Node, removed Node) {
	if removed.State != Lost || Unreplaced(nodes) >= 0 {
		return
	}
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.StandsIn() && n.Zone == removed.Zone })
	if i < 0 {
		i = slices.IndexFunc(nodes, Node.StandsIn)
	}
	nodes[i].Spare = false
}
