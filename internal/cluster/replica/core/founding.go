package core

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/raftlog"
)

// A cluster is founded once, all groups together. Node 1 asks every first node
// whether it is blank. If all are, it stores a charter, which has a new lineage and
// names the disks that answered. Any node that has the charter gives it to any that
// lacks it, so a crash at any point only delays the founding.
//
// A group's first replicas follow from the charter alone, and only the disks that it
// names may create them. Every other replica is invited by a leader. So a new disk
// never starts a group, whatever has become of that group's other disks.
//
// Every message carries its sender's lineage. Two lineages can arise only if no first
// node remembers the older. Their nodes ignore each other, and the younger ones stop.

const (
	founder NodeID = 1
	// foundingIndex is the entry that a group's empty state stands for.
	// Being compacted from the start, it makes every later replica begin with a
	// snapshot, which tells it the members.
	foundingIndex = 1
	// canvassTicks is the life of a node's word that it is blank.
	canvassTicks = 40
	// A lineage is the second of its founding, above this many random bits.
	lineageRandomBits = 30
)

// ErrSecondFounding stops the replicas for good: they may hold a second ledger.
var ErrSecondFounding = errors.New("this node's data is from a second founding of the cluster, " +
	"and a peer has the first: stop the node, move its data_dir aside and keep it, and start it again")

type founding struct {
	mutex    sync.Mutex
	ticks    int
	heard    bool // of a cluster that is founded already
	adopting bool // a charter is being written

	// Only on the founder:
	round uint64            // names the present canvass
	disks map[NodeID]uint64 // that are blank, by their answers in this round
}

// blank reports whether this node knows of no founding, and cannot have forgotten
// one unless the whole machine is new. It needs the mutex.
func (n *Node) blank() bool {
	return n.Log.Original() && n.Log.Lineage() == 0 && !n.founding.heard && !n.founding.adopting && n.MayFound()
}

func (n *Node) tickFounding(now time.Time) {
	if n.Log.Lineage() != 0 {
		return
	}
	f := &n.founding
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ticks%helloTicks == 0 {
		n.askForCharter()
	}
	if f.ticks%canvassTicks == 0 {
		f.round, f.disks = n.Random(), map[NodeID]uint64{n.Self: n.Log.Mark().Disk}
	}
	f.ticks++
	if n.Self != founder || !n.blank() {
		return
	}
	charter := &raftlog.Charter{Lineage: uint64(now.Unix())<<lineageRandomBits | n.Random()>>(64-lineageRandomBits)}
	for node := founder; int(node) <= n.FirstNodes; node++ {
		if disk := f.disks[node]; disk != 0 {
			charter.Disks = append(charter.Disks, disk)
		} else {
			n.send(node, message{verb: verbCanvass, number: f.round})
		}
	}
	if len(charter.Disks) == n.FirstNodes {
		n.Logger.Info("founding the cluster", "lineage", charter.Lineage)
		n.adopt(charter)
	}
}

// askForCharter tries the founder, and by chance another first node and any present one, since the first ones may all be gone.
func (n *Node) askForCharter() {
	n.AskForCharter(founder)
	n.AskForCharter(founder + NodeID(n.Random()%uint64(n.FirstNodes)))
	if n.Nodes == nil {
		return
	}
	if up := slices.DeleteFunc(n.Nodes(), func(id NodeID) bool { return id == n.Self || !n.Network.Up(id) }); len(up) > 0 {
		n.AskForCharter(up[n.Random()%uint64(len(up))])
	}
}

// AskForCharter has a peer send its charter, if it has one.
func (n *Node) AskForCharter(peer NodeID) {
	if peer != n.Self {
		n.send(peer, message{verb: verbAskCharter})
	}
}

// sameLineage reports whether a message may be read. A node that has no lineage yet
// learns from it that there is one.
func (n *Node) sameLineage(from NodeID, m message) bool {
	switch own := n.Log.Lineage(); {
	case m.lineage == own || m.lineage == 0:
	case own == 0:
		n.founding.mutex.Lock()
		defer n.founding.mutex.Unlock()
		n.founding.heard = true
		if !n.founding.adopting && m.verb != verbCharter {
			n.send(from, message{verb: verbAskCharter})
		}
	case rankOf(m.lineage) < rankOf(own):
		n.halt(fmt.Errorf("%w (node %d)", reasonToYield(m.lineage), from))
		return false
	default:
		n.hello(from)
		return false
	}
	return true
}

// receiveFounding handles the messages about founding, and reports whether m is
// another one, between two nodes that have the charter.
func (n *Node) receiveFounding(from NodeID, m message) bool {
	if n.Log.Lineage() != 0 {
		if m.verb == verbCanvass || m.verb == verbAskCharter {
			n.sendCharter(from)
		}
		return m.lineage == n.Log.Lineage() && m.verb != verbCharter
	}
	f := &n.founding
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch m.verb {
	case verbCanvass:
		if n.blank() {
			n.send(from, message{verb: verbBlank, number: m.number})
		}
	case verbBlank:
		if f.disks != nil && m.number == f.round {
			f.disks[from] = m.mark.Disk
		}
	case verbCharter:
		charter := new(raftlog.Charter)
		if proto.Unmarshal(m.body, charter) == nil {
			n.adopt(charter)
		}
	default:
	}
	return false
}

func (n *Node) sendCharter(to NodeID) {
	body, _ := proto.Marshal(n.Log.Standing().Charter) // it has no field that can be invalid
	n.send(to, message{verb: verbCharter, body: body})
}

// adopt stores the first charter that it is given. It needs the mutex.
func (n *Node) adopt(charter *raftlog.Charter) {
	if n.founding.adopting {
		return
	}
	n.founding.adopting = true
	drawnHere := !n.founding.heard
	n.Log.Append(raftlog.Write{
		Amend: func(standing *raftlog.Standing) { standing.Charter = charter },
		Done: func() {
			n.Router.setLineage(charter.Lineage)
			for node := founder + 1; drawnHere && int(node) <= n.FirstNodes; node++ {
				n.sendCharter(node)
			}
			n.wakeAll()
		},
	})
}

// foundIfDue creates the group's first replica on this node, if the charter or a Restart names
// this disk and the disk has never had one.
func (g *group) foundIfDue() {
	if g.replica != nil || g.recreating || g.log.Origin() != nil {
		return
	}
	n := g.node
	disks, members := n.Log.Standing().GetCharter().GetDisks(), n.Founding[g.id]
	if n.Log.Lineage() == 0 || len(disks) == 0 || !slices.Contains(members, n.Self) || disks[n.Self-1] != n.Log.Mark().Disk {
		return
	}
	origin := &raftlog.Origin{
		Replica: newReplicaID(n.Self, disks[n.Self-1]), Store: n.Random(), Index: foundingIndex, Term: 1,
	}
	for _, node := range slices.Sorted(slices.Values(members)) {
		origin.Founders = append(origin.Founders, newReplicaID(node, disks[node-1]))
	}
	g.recreate(origin, nil, func() {})
}
