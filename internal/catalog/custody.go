package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// No list of all answers exists, so nobody can check that the other nodes have what a
// silent node had. It follows by counting instead. Every answer is on a majority of the
// replica count, so while fewer nodes than that are silent or have lost their disks, each
// answer is on one of the rest. Once those have copied all they have to its keepers, the
// cluster is *settled*, and the count starts again. The catalog records those moments.

// Custody is what the catalog knows of one node's answers.
type Custody struct {
	// Disk names the disk that the node had when the cluster last settled, or its first since. It is 0 if neither is known.
	Disk uint64
	// Accounted is true if the node is out of service, and the others have all that it had.
	Accounted bool
	// FewZones is true if the node has served since then in a cluster whose writes need only one zone.
	// Only then can one of its answers have all of its copies in the node's zone.
	FewZones bool
	// Awaited names an earlier disk of the node, until that is back, if so many went at once that
	// they may have the only copies of some answers. They may only be mounted late.
	Awaited uint64
}

// CustodyOf returns the zero Custody for a node that the View does not list.
func (v *View) CustodyOf(id transport.NodeID) Custody {
	if id == 0 || int(id) > len(v.custody) {
		return Custody{}
	}
	return v.custody[id-1]
}

// FewestCopies is how many nodes each answer is known to have reached. After the number of
// replicas is raised, that stays a majority of the old number until the cluster has settled.
func (v *View) FewestCopies() int { return v.Replicas/2 + 1 }

// CouldHoldEveryCopy reports whether some answer may be on no other nodes.
func (v *View) CouldHoldEveryCopy(nodes []transport.NodeID) bool {
	return len(nodes) >= v.FewestCopies() && slices.ContainsFunc(nodes, func(id transport.NodeID) bool {
		return v.CustodyOf(id).FewZones || v.Node(id).Zone != v.Node(nodes[0]).Zone
	})
}

// SpreadsOverZones reports whether a write must reach two zones. That takes three zones, and enough
// nodes outside each for a majority. Otherwise one zone holds a ledger majority, and writes must go
// on without the others.
func (v *View) SpreadsOverZones() bool {
	active, zones, largest := v.NodesIn(Active), map[string]int{}, 0
	for _, node := range active {
		zones[node.Zone]++
		largest = max(largest, zones[node.Zone])
	}
	return len(zones) > 2 && v.Replicas > 1 && len(active)-largest > v.Replicas/2
}

// followArrangement brings the custody in line with nodes that have just been arranged.
func (v *View) followArrangement(change *catalogpb.Arrange) {
	v.custody = slices.Concat(v.custody, make([]Custody, len(v.Nodes)-len(v.custody)))
	for _, node := range change.Nodes {
		if NodeState(node.State) == Removed && !change.LosesAnswers {
			v.custody[node.Id-1].Accounted = true
		}
	}
	if change.LosesAnswers {
		v.LostAnswersAcknowledged = time.Time{}
	}
	fewZones := !v.SpreadsOverZones()
	for _, node := range v.NodesIn(Active) {
		c := &v.custody[node.ID-1]
		c.Accounted, c.FewZones = false, c.FewZones || fewZones
	}
}

// settled returns the custody after the cluster has settled with these disks.
func (v *View) settled(disks map[uint32]uint64) []Custody {
	custody, fewZones := make([]Custody, len(v.Nodes)), !v.SpreadsOverZones()
	var replaced []transport.NodeID
	for i, node := range v.Nodes {
		was, disk := v.CustodyOf(node.ID), disks[uint32(node.ID)]
		custody[i] = Custody{Accounted: true, Awaited: was.Awaited}
		if node.State != Active {
			continue
		}
		custody[i] = Custody{Disk: disk, FewZones: fewZones, Awaited: was.Awaited}
		if disk == was.Awaited {
			custody[i].Awaited = 0
		} else if was.Disk != 0 && was.Disk != disk {
			replaced = append(replaced, node.ID)
		}
	}
	if v.CouldHoldEveryCopy(replaced) {
		for _, id := range replaced {
			custody[id-1].Awaited = cmp.Or(custody[id-1].Awaited, v.CustodyOf(id).Disk)
		}
	}
	return custody
}

// Settle records, unless it is no news, that under a view's nodes every answer is on all
// of its keepers. disks names the disk of each active node.
func (c *Catalog) Settle(ctx context.Context, view *View, disks map[uint32]uint64) error {
	if slices.Equal(view.custody, view.settled(disks)) {
		return nil
	}
	change := &catalogpb.Settle{BaseVersion: view.Arranged, Disks: disks}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: change}})
	return err
}

// NoteFirstDisks records the disks of nodes that have entered service since the cluster settled, and so take answers.
func (c *Catalog) NoteFirstDisks(ctx context.Context, view *View, disks map[uint32]uint64) error {
	change := &catalogpb.Settle{BaseVersion: view.Arranged, Disks: disks, OnlyFirstDisks: true}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: change}})
	return err
}

func (v *View) settle(change *catalogpb.Settle) error {
	if change.BaseVersion != v.Arranged {
		return errNodesChanged
	}
	if change.OnlyFirstDisks {
		v.custody = slices.Clone(v.custody)
		for i := range v.custody {
			v.custody[i].Disk = cmp.Or(v.custody[i].Disk, change.Disks[uint32(i+1)])
		}
		return nil
	}
	settled := v.settled(change.Disks)
	for i, was := range v.custody {
		if was.Disk != 0 && settled[i].Disk != 0 && was.Disk != settled[i].Disk {
			v.LostAnswersAcknowledged = time.Time{} // more may have gone with that disk
		}
	}
	v.custody = settled
	return nil
}
