package catalog

import (
	"cmp"
	"context"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// Node is a member of the cluster. An ID is never used for a second node.
type Node struct {
	ID          transport.NodeID
	URL         string // where clients reach it
	PeerAddress string // where other nodes reach it
	Zone        string // nodes in one zone may fail together
	State       NodeState
	Spare       bool // it is Draining, or Active in place of a Lost node
}

// NodeState says whether a node should hold replicas and blocks. Only an Active
// one should. The others may still have copies, until those have moved.
type NodeState uint32

// The states of a node. Their values are stored.
const (
	Active   NodeState = iota
	Draining           // an operator is taking it out; it still serves
	Lost               // silent for too long; Active again if it returns
	Removed            // gone for good, and no longer a peer
)

func (s NodeState) String() string { return [...]string{"active", "draining", "lost", "removed"}[s] }

// Members are the nodes of a View, and the Raft groups that are placed on them.
type Members struct {
	Shards    int
	Replicas  int
	Nodes     []Node // in order of ID, removed ones too
	Placement map[replica.GroupID][]transport.NodeID
	// Arranged is the version at which Nodes or Placement last changed.
	Arranged uint64
}

// Node returns the node with this ID, or nil.
func (v *Members) Node(id transport.NodeID) *Node {
	if id == 0 || int(id) > len(v.Nodes) {
		return nil
	}
	return &v.Nodes[id-1]
}

// ZoneOf is empty for a node that is newer than the view.
func (v *Members) ZoneOf(id transport.NodeID) string {
	if node := v.Node(id); node != nil {
		return node.Zone
	}
	return ""
}

// NodesIn returns the nodes that are in one of the states, in order of ID.
func (v *Members) NodesIn(states ...NodeState) []Node {
	return slices.DeleteFunc(slices.Clone(v.Nodes), func(n Node) bool { return !slices.Contains(states, n.State) })
}

// Peers returns the address of every node that is not removed.
func (v *Members) Peers() map[transport.NodeID]string {
	peers := make(map[transport.NodeID]string, len(v.Nodes))
	for _, node := range v.NodesIn(Active, Draining, Lost) {
		peers[node.ID] = node.PeerAddress
	}
	return peers
}

// MaxReplicas bounds View.Replicas. A leader sends every entry to each of them.
const MaxReplicas = 9

// ShardGroup returns the Raft group of a shard.
func ShardGroup(shard int) replica.GroupID { return replica.GroupID(shard + 1) }

// ShardOf returns the shard that a group, other than the catalog's, serves.
func ShardOf(group replica.GroupID) int { return int(group) - 1 }

var errNodesChanged = refuse(CodeConflict, "the cluster's nodes changed meanwhile: try again")

func (v *draft) arrange(change *catalogpb.Arrange) error {
	if change.BaseVersion != v.Arranged {
		return errNodesChanged
	}
	if len(change.Nodes)+len(change.Placement) == 0 {
		return nil
	}
	if change.Examined != 0 && v.lastLoad > change.Examined {
		return refuse(CodeNotDrained, "a load has just ended, and may need the node: try again")
	}
	v.Arranged, v.Nodes = v.Version, slices.Clone(v.Nodes)
	for _, n := range change.Nodes {
		node := Node{transport.NodeID(n.Id), n.Url, n.PeerAddress, n.Zone, NodeState(n.State), n.Spare}
		if node.State == Removed {
			v.RemovedNodeHasKey, v.lastRemoval = true, v.Version
		}
		if int(n.Id) > len(v.Nodes) {
			v.Nodes = append(v.Nodes, node)
		} else {
			v.Nodes[n.Id-1] = node
		}
	}
	v.Placement = make(map[replica.GroupID][]transport.NodeID, len(change.Placement))
	for place, members := range change.Placement {
		group := replica.GroupID(place)
		for _, id := range members.Nodes {
			v.Placement[group] = append(v.Placement[group], transport.NodeID(id))
		}
	}
	v.Replicas = max(cmp.Or(int(change.Replicas), v.Replicas), min(v.Replicas, fewestLowered)) // also if an entry asks for fewer
	return nil
}

// arrangement returns the change from v to these nodes. It carries the
// placement, so that a later version can place differently and still replay it.
func (v *Members) arrangement(nodes []Node) (*catalogpb.Arrange, error) {
	change := &catalogpb.Arrange{BaseVersion: v.Arranged}
	owners := map[string]transport.NodeID{}
	for i, n := range nodes {
		if n.State != Removed {
			if owner, taken := owners[n.PeerAddress]; taken {
				return nil, refuse(CodeInvalid, "node %d already has the address %s: choose another, or remove that node first", owner, n.PeerAddress)
			}
			owners[n.PeerAddress] = n.ID
		}
		if i >= len(v.Nodes) || n != v.Nodes[i] {
			change.Nodes = append(change.Nodes, &catalogpb.Node{Id: uint32(n.ID), Url: n.URL, PeerAddress: n.PeerAddress, Zone: n.Zone, State: uint32(n.State), Spare: n.Spare})
		}
	}
	current := make([][]transport.NodeID, 1+v.Shards)
	for group := range current {
		current[group] = v.Placement[replica.GroupID(group)]
	}
	placement, err := place(nodes, current, v.Replicas)
	for _, members := range placement {
		stored := &catalogpb.Members{}
		for _, id := range members {
			stored.Nodes = append(stored.Nodes, uint32(id))
		}
		change.Placement = append(change.Placement, stored)
	}
	return change, err
}

// sameArrangement returns the change for an order that leaves the nodes as they are. Every release knows this form of
// restatement: see restatementOf.
func (v *Members) sameArrangement() *catalogpb.Arrange {
	return &catalogpb.Arrange{BaseVersion: v.Arranged}
}

// Arrange alters the list of nodes, and places the Raft groups on the result.
// edit gets a copy of View.Nodes, and may alter nodes or append new ones with
// the next IDs. It is called again if another arrangement commits first.
func (c *Catalog) Arrange(ctx context.Context, actor string, edit func([]Node) ([]Node, error)) (*View, error) {
	return c.rearrange(ctx, actor, func(view *View) ([]Node, Removal, error) {
		nodes, err := edit(slices.Clone(view.Nodes))
		return nodes, Removal{}, err
	})
}

// A Removal is what the check of a node's removal has found.
type Removal struct {
	// LosesAnswers says that the node may have the only copies of some answers.
	LosesAnswers bool
	// Examined is the last version whose rows are known not to need the node, or 0 if they may be lost.
	Examined uint64
}

// Remove removes a node for good, if check allows that under the newest View.
func (c *Catalog) Remove(ctx context.Context, actor string, id transport.NodeID, check func(*View) (Removal, error)) error {
	_, err := c.rearrange(ctx, actor, func(view *View) ([]Node, Removal, error) {
		removal, err := check(view)
		if err != nil {
			return nil, removal, err
		}
		nodes := slices.Clone(view.Nodes)
		nodes[id-1].State, nodes[id-1].Spare = Removed, false
		keepStandIn(nodes, view.Nodes[id-1])
		return nodes, removal, nil
	})
	return err
}

func (c *Catalog) rearrange(ctx context.Context, actor string, edit func(*View) ([]Node, Removal, error)) (*View, error) {
	err := c.retryConflicts(ctx, func(view *View) error {
		nodes, removal, err := edit(view)
		if err != nil {
			return cmp.Or(c.checkNodesAreCurrent(ctx, view), err)
		}
		change, err := view.arrangement(nodes)
		if err != nil || len(change.Nodes) == 0 && actor == ClusterActor {
			return cmp.Or(c.checkNodesAreCurrent(ctx, view), err)
		}
		change.LosesAnswers, change.Examined = removal.LosesAnswers, removal.Examined
		if len(change.Nodes) == 0 {
			change = view.sameArrangement()
		}
		_, err = c.obey(ctx, actor, view, &catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: change}})
		return err
	})
	return c.View(), err
}

// checkNodesAreCurrent is for an outcome that commits nothing, which the group
// therefore cannot refuse for resting on an old list of nodes.
func (c *Catalog) checkNodesAreCurrent(ctx context.Context, view *View) error {
	if !c.passBarrier(ctx) { // such as on a node that has just been removed
		return refuse(CodeStale, "this node cannot reach the catalog, and its list of nodes may be old: use another")
	}
	if c.View().Arranged != view.Arranged {
		return errNodesChanged
	}
	return nil
}
