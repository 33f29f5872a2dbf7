package catalog

import (
	"context"
	"reflect"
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

// A Disk is what a node keeps its answers on.
type Disk struct {
	// ID changes in its DamageBits alone when the disk forgets some answers.
	ID uint64
	// Later is false only for the one that the node had before release 0.3.0.
	Later bool
}

// DamageBits is the part of a Disk's ID that tells its states apart.
const DamageBits = 1<<16 - 1

// firstDisk stands for the disk of a node from release 0.2.0, which listed none.
const firstDisk = 1

func (d Disk) isExactly(name uint64) bool { return name == d.ID || name == firstDisk && !d.Later }

func (d Disk) is(name uint64) bool { return d.isExactly(name) || name^d.ID <= DamageBits }

// MayLack reports whether the disk may be without some answers that those in a list of a Custody had.
func (d Disk) MayLack(names []uint64) bool {
	return slices.ContainsFunc(names, func(name uint64) bool { return !d.isExactly(name) })
}

// IsAmong reports whether such a list has the disk, in whatever state.
func (d Disk) IsAmong(names []uint64) bool { return slices.ContainsFunc(names, d.is) }

// Others returns the rest of such a list.
func (d Disk) Others(names []uint64) (others []uint64) {
	for _, name := range names {
		if !d.is(name) {
			others = append(others, name)
		}
	}
	return others
}

// Custody is what the catalog knows of one node's answers.
type Custody struct {
	// Disks names the disk that the node had when the cluster last settled, and those listed since.
	// A node takes answers on no other, so none can leave unnoticed.
	Disks []uint64
	// Accounted is true if the node is out of service, and the others have all that it had.
	Accounted bool
	// FewZones is true if the node has served since then in a cluster whose writes need only one zone.
	// Only then can one of its answers have all of its copies in the node's zone.
	FewZones bool
	// Awaited names earlier disks of the node, until enough are back, if so many went at once that
	// they may have the only copies of some answers. They may only be mounted late.
	Awaited []uint64
}

// CustodyOf returns the zero Custody for a node that the View does not list.
func (v *View) CustodyOf(id transport.NodeID) Custody {
	if id == 0 || int(id) > len(v.custody) {
		return Custody{}
	}
	return v.custody[id-1]
}

// Awaiting lists the nodes that have Awaited disks.
func (v *View) Awaiting() []transport.NodeID { return awaiting(v.custody) }

func awaiting(custody []Custody) (nodes []transport.NodeID) {
	for i, c := range custody {
		if c.Awaited != nil {
			nodes = append(nodes, transport.NodeID(i+1))
		}
	}
	return nodes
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
func (v *View) followArrangement(change *catalogpb.Arrange, release Release) {
	var added Custody
	if release == Release020 {
		added.Disks = []uint64{firstDisk}
	}
	v.custody = slices.Concat(v.custody, slices.Repeat([]Custody{added}, len(v.Nodes)-len(v.custody)))
	for _, node := range change.Nodes {
		if NodeState(node.State) == Removed && !change.LosesAnswers {
			v.custody[node.Id-1].Accounted = true
		}
	}
	if change.LosesAnswers {
		v.askForRefill()
		v.LostAnswersAcknowledged = time.Time{}
	}
	fewZones := !v.SpreadsOverZones()
	for _, node := range v.NodesIn(Active) {
		c := &v.custody[node.ID-1]
		c.Accounted, c.FewZones = false, c.FewZones || fewZones
	}
}

// forgetFirstDisks is for a catalog that no earlier release has changed since its founding, so that none stored an answer.
func (v *View) forgetFirstDisks() {
	v.custody = slices.Clone(v.custody)
	for i := range v.custody {
		v.custody[i].Disks = nil
	}
}

// settled returns the custody after the cluster has settled, and the nodes that have left a disk or forgotten answers since it last did.
func (v *View) settled(change *catalogpb.Settle) (custody []Custody, replaced []transport.NodeID) {
	custody, fewZones := make([]Custody, len(v.Nodes)), !v.SpreadsOverZones()
	var returned bool
	for i, node := range v.Nodes {
		was, disk := v.CustodyOf(node.ID), diskIn(change, node.ID)
		custody[i] = Custody{Accounted: true, Awaited: was.Awaited}
		if node.State != Active {
			continue
		}
		custody[i] = Custody{Disks: []uint64{disk.ID}, FewZones: fewZones, Awaited: disk.Others(was.Awaited)}
		returned = returned || disk.IsAmong(was.Awaited)
		if disk.MayLack(was.Disks) {
			replaced = append(replaced, node.ID)
		}
	}
	if v.CouldHoldEveryCopy(replaced) {
		for _, id := range replaced {
			custody[id-1].Awaited = append(custody[id-1].Awaited, diskIn(change, id).Others(v.CustodyOf(id).Disks)...)
		}
	} else if returned && len(awaiting(custody)) < v.FewestCopies() {
		for i := range custody {
			custody[i].Awaited = nil
		}
	}
	return custody, replaced
}

func newSettle(view *View, disks map[transport.NodeID]Disk) *catalogpb.Settle {
	change := &catalogpb.Settle{BaseVersion: view.Arranged, Disks: map[uint32]uint64{}}
	for id, disk := range disks {
		change.Disks[uint32(id)] = disk.ID
		if disk.Later {
			change.OnLaterDisks = append(change.OnLaterDisks, uint32(id))
		}
	}
	return change
}

func diskIn(change *catalogpb.Settle, id transport.NodeID) Disk {
	return Disk{change.Disks[uint32(id)], slices.Contains(change.OnLaterDisks, uint32(id))}
}

// Settle records, unless it is no news, that under a view's nodes every answer is on all
// of its keepers. disks has the disk of each active node.
func (c *Catalog) Settle(ctx context.Context, view *View, disks map[transport.NodeID]Disk) error {
	change := newSettle(view, disks)
	if settled, _ := view.settled(change); reflect.DeepEqual(view.custody, settled) {
		return nil
	}
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: change}})
	return err
}

// ListDisk adds a disk to those of this node's Custody.
func (c *Catalog) ListDisk(ctx context.Context, disk Disk) error {
	change := newSettle(c.View(), map[transport.NodeID]Disk{c.config.Self: disk})
	change.OnlyListing = true
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: change}})
	return err
}

func (v *View) settle(change *catalogpb.Settle) error {
	if change.BaseVersion != v.Arranged {
		return errNodesChanged
	}
	if change.OnlyListing {
		v.custody = slices.Clone(v.custody)
		for i := range v.custody {
			if disk := diskIn(change, transport.NodeID(i+1)); disk.ID != 0 {
				v.custody[i].Disks = append(slices.DeleteFunc(slices.Clone(v.custody[i].Disks), disk.isExactly), disk.ID)
			}
		}
		return nil
	}
	custody, replaced := v.settled(change)
	if v.CouldHoldEveryCopy(replaced) {
		v.askForRefill()
	}
	if v.custody = custody; len(replaced) > 0 {
		v.LostAnswersAcknowledged = time.Time{} // more may have gone with those disks
	}
	return nil
}
