package core

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/cluster/replica/raftlog"
)

// The mark file cannot expose a machine that was rolled back as a whole. Its
// peers can: every message carries the sender's mark, and they remember the
// highest. They ignore a node that has restarted until it has vouched for that
// mark, and the node does nothing until those that it can reach have asked.

const (
	witnessWaitTicks = 10 // for a peer that is neither down nor answering
	helloTicks       = 10 // between marks to fellow followers, who get no other message
)

type witnesses struct {
	pending atomic.Bool // the replicas must wait

	mutex   sync.Mutex
	unheard []NodeID
	ticks   int
	shown   raftlog.Mark // in the last hello
	failed  bool
}

// admit handles the messages about marks, and reports whether m is another one,
// from a disk that may be trusted.
func (n *Node) admit(from NodeID, m message) bool {
	var subject raftlog.Mark
	if m.verb != verbRaft && len(m.body) == raftlog.MarkBytes {
		subject = raftlog.DecodeMark(m.body)
	}
	switch m.verb {
	case verbChallenge:
		n.answerChallenge(from, subject)
		return false
	case verbVouch:
		n.Log.Remember(m.mark, subject)
		return false
	}
	trusted := n.Log.Remember(m.mark, raftlog.Mark{})
	if !trusted || m.verb == verbHello {
		n.send(from, message{verb: verbChallenge, body: n.Log.PeerMark(m.mark.Disk).Append(nil)})
		return false
	}
	return true
}

func (n *Node) answerChallenge(from NodeID, remembered raftlog.Mark) {
	own := n.Log.Mark()
	if remembered.Disk != own.Disk {
		return // it was meant for this node's previous disk
	}
	if !n.Log.Covers(remembered) {
		n.witnesses.mutex.Lock()
		n.witnesses.failed = true
		n.witnesses.pending.Store(true)
		n.witnesses.mutex.Unlock()
		n.Runner.Fail(fmt.Errorf("%w: node %d has seen writes that the log lacks", raftlog.ErrUntrusted, from))
		return
	}
	if remembered.Boot != own.Boot {
		n.send(from, message{verb: verbVouch, body: remembered.Append(nil)})
	}
	n.excuse(from)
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
		for _, g := range n.all() {
			n.Runner.Wake(g.id)
		}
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
		n.send(node, message{verb: verbHello})
	}
	if due {
		n.Log.SavePeers()
	}
	n.excuse(0)
}

// neighbours lists the other nodes with which this one shares a group.
func (n *Node) neighbours() []NodeID {
	var nodes []NodeID
	for _, status := range n.Status() {
		for _, member := range status.Members {
			if member.Node != n.Self {
				nodes = append(nodes, member.Node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
