package core

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/cluster/replica/raftlog"
)

// The mark file cannot expose a machine that was rolled back as a whole. Its peers
// can, by a challenge, which has two kinds of evidence:
//
//   - Every message carries the sender's mark, and peers remember the highest. They
//     ignore a node that has restarted until it has vouched for that mark. They also
//     remember the boots that led to it, which a hello or a vouch lists.
//   - A peer's groups may have a voter on the node that is newer than the node's own
//     replica. Then the node has had another disk since this one.
//
// A node that starts does nothing until the peers that it can reach have challenged it.

const (
	witnessWaitTicks = 10 // for a peer that is neither down nor answering
	helloTicks       = 10 // between marks to fellow followers, who get no other message
)

type witnesses struct {
	pending atomic.Bool // the replicas must wait
	ran     atomic.Bool // they have been let run since the node started

	mutex   sync.Mutex
	unheard []NodeID
	ticks   int
	shown   raftlog.Mark // in the last hello
	failed  bool
}

// A sighting says that a replica was a voter of its group as of an applied entry.
type sighting struct {
	Group            GroupID
	Replica, Applied uint64
}

// admit handles the messages between nodes, and reports whether m is for a group,
// and from a disk that may be trusted.
func (n *Node) admit(from NodeID, m message) bool {
	if !n.sameLineage(from, m) {
		return false
	}
	switch {
	case m.verb == verbChallenge && len(m.body) >= raftlog.MarkBytes:
		ancestry, sightings := decodeIDs(m.body[raftlog.MarkBytes:])
		n.answerChallenge(from, raftlog.DecodeMark(m.body), ancestry, sightings)
		return false
	case m.verb == verbVouch && len(m.body) >= raftlog.MarkBytes:
		n.testimony.hear(from, n.Log.Remember(m.mark, raftlog.DecodeMark(m.body)))
		ancestry, _ := decodeIDs(m.body[raftlog.MarkBytes:])
		n.Log.RememberAncestry(m.mark.Disk, ancestry)
		return false
	case m.verb == verbConfess:
		n.testimony.hearConfessions(m.body)
		if m.flag {
			n.noteExposure(from, m.mark.Disk)
		}
		return false
	}
	trusted := n.Log.Remember(m.mark, raftlog.Mark{})
	n.testimony.hear(from, trusted)
	if m.verb == verbHello {
		ancestry, _ := decodeIDs(m.body)
		n.Log.RememberAncestry(m.mark.Disk, ancestry)
	}
	if !trusted || m.verb == verbHello {
		n.challenge(from, m.mark.Disk)
		return false
	}
	if n.Log.PeerAncestry(m.mark) == nil {
		n.challenge(from, m.mark.Disk) // the vouch will bring it
	}
	return n.receiveFounding(from, m)
}

// appendIDs writes a byte with their number, and then the IDs.
func appendIDs(body []byte, ids []uint64) []byte {
	body = append(body, byte(len(ids)))
	for _, id := range ids {
		body = binary.LittleEndian.AppendUint64(body, id)
	}
	return body
}

// decodeIDs returns nothing from a body that is cut short.
func decodeIDs(body []byte) (ids []uint64, rest []byte) {
	if len(body) == 0 {
		return nil, nil
	}
	ids = make([]uint64, body[0])
	size, err := binary.Decode(body[1:], binary.LittleEndian, ids)
	if err != nil {
		return nil, nil
	}
	return ids, body[1+size:]
}

func (n *Node) hello(peer NodeID) {
	n.send(peer, message{verb: verbHello, body: appendIDs(nil, n.Log.Ancestry())})
}

func (n *Node) challenge(peer NodeID, disk uint64) {
	remembered := n.Log.PeerMark(disk)
	remembered.Disk = disk
	body := appendIDs(remembered.Append(nil), n.Log.PeerAncestry(remembered))
	for _, status := range n.Status() {
		for _, member := range status.Members {
			if member.Node == peer && !member.Learner {
				seen := sighting{status.Group, member.Replica, status.Applied}
				body, _ = binary.Append(body, binary.LittleEndian, seen) // its size is fixed
			}
		}
	}
	n.send(peer, message{verb: verbChallenge, body: body})
}

func (n *Node) answerChallenge(from NodeID, remembered raftlog.Mark, ancestry []uint64, sightings []byte) {
	own := n.Log.Mark()
	known := remembered.Boot != 0
	switch {
	case remembered.Disk != own.Disk:
		return // it was meant for this node's previous disk
	case known && n.Log.MayHaveForgotten(remembered, ancestry):
		if n.witnesses.ran.Load() || !n.Log.ForkedAtThisBoot(remembered, ancestry) {
			n.confess(from, n.Log.ActedUnchecked(remembered, ancestry))
		}
		n.halt(fmt.Errorf("%w: node %d has seen writes that the log lacks", raftlog.ErrUntrusted, from))
		return
	case n.superseded(sightings):
		n.halt(fmt.Errorf("%w: node %d has seen a later disk of this node", raftlog.ErrUntrusted, from))
		return
	case known && (remembered.Boot != own.Boot || len(ancestry) == 0):
		n.send(from, message{verb: verbVouch, body: appendIDs(remembered.Append(nil), n.Log.Ancestry())})
	}
	n.excuse(from)
}

// superseded reports whether a voter on this node joined a group after all that this
// disk's replica has applied. A node creates a replica only when it has none, so that
// voter was on a later disk. A stale peer can only show voters from earlier entries.
// A later disk that the mark file knows is no sign that the machine was rolled back.
func (n *Node) superseded(sightings []byte) bool {
	for {
		var seen sighting
		size, err := binary.Decode(sightings, binary.LittleEndian, &seen)
		if err != nil {
			return false
		}
		sightings = sightings[size:]
		if slices.ContainsFunc(n.Log.OtherDisks(), func(other raftlog.Mark) bool { return isOnDisk(seen.Replica, other.Disk) }) {
			continue
		}
		own := n.group(seen.Group).status.Load()
		if own != nil && len(own.Members) > 0 && own.Applied < seen.Applied &&
			!slices.ContainsFunc(own.Members, func(m Member) bool { return m.Replica == seen.Replica }) {
			return true
		}
	}
}

// halt stops the replicas at once, and for the rest of this Node's life.
func (n *Node) halt(cause error) {
	n.witnesses.mutex.Lock()
	n.witnesses.failed = true
	n.witnesses.pending.Store(true)
	n.witnesses.mutex.Unlock()
	n.Runner.Fail(cause)
}

// excuse stops waiting for the peers that have asked or are down.
func (n *Node) excuse(peer NodeID) {
	w := &n.witnesses
	if !w.pending.Load() {
		return
	}
	w.mutex.Lock()
	w.unheard = slices.DeleteFunc(w.unheard, func(node NodeID) bool {
		return node == peer || w.ticks > witnessWaitTicks || w.ticks > 1 && !n.Network.Up(node)
	})
	released := len(w.unheard) == 0 && !w.failed && w.pending.Swap(false)
	w.mutex.Unlock()
	if released {
		w.ran.Store(true)
		n.wakeAll()
	}
}

func (n *Node) tickWitnesses() {
	w := &n.witnesses
	w.mutex.Lock()
	w.ticks++
	greet := slices.Clone(w.unheard)
	due := w.ticks%helloTicks == 0
	if mark := n.Log.Mark(); due && mark != w.shown {
		w.shown, greet = mark, n.neighbours()
	}
	w.mutex.Unlock()
	for _, node := range greet {
		n.hello(node)
	}
	if due {
		n.Log.SavePeers()
	}
	n.excuse(0)
}

// neighbours lists the other nodes with which this one shares a group, or should.
func (n *Node) neighbours() []NodeID {
	var nodes []NodeID
	for _, g := range n.all() {
		status, wanted := g.status.Load(), n.wanted(g.id)
		if status != nil {
			for _, member := range status.Members {
				nodes = append(nodes, member.Node)
			}
		}
		if status != nil || g.log.Origin() == nil {
			nodes = append(nodes, wanted...)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node NodeID) bool { return node == n.Self })
}
