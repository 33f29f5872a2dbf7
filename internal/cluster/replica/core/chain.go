package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A leader of five serves two followers at once. When its bytes matter more than a hop, it
// sends both their appends to one of them, the head, and only once if they are alike. The
// head passes the tail's on as they arrive, before it reads them.

// chainBytes of entries in a tick are 1 MB/s, a second copy of which takes a thirtieth of a
// small machine. A chain lasts down to half of that, since each end of one may reorder appends.
const chainBytes = 50 << 10

// barTicks pass without a chain after its tail has fallen behind, since the link between the
// two may be broken. Each new try then makes the commits of two ticks late.
const barTicks = 40

// chain is a leader's part, for one term. Without a chain, head and tail are 0.
type chain struct {
	head, tail       uint64
	forHead, forTail []*pb.Message // of one Ready
	bytes, ticks     int           // of the proposals since the chain was last chosen
	barredTicks      int           // for which none is made
}

// setChain is given the followers that are now served at once.
func (c *chain) setChain(served []uint64) {
	least := chainBytes * c.ticks
	if c.tail != 0 {
		least /= 2
	}
	isIntact := slices.Contains(served, c.head) && slices.Contains(served, c.tail)
	if slices.Contains(served, c.head) && !isIntact {
		c.barredTicks = barTicks
	}
	switch {
	case len(served) < 2 || c.bytes < least || c.barredTicks > 0:
		c.head, c.tail = 0, 0
	case !isIntact:
		c.head, c.tail = served[0], served[1]
	}
	c.bytes, c.ticks = 0, 0
}

// joinChain reports whether sendChained is to send a message.
func (r *replica) joinChain(m *pb.Message) bool {
	if r.leadership == nil || m.GetType() != pb.MsgApp {
		return false
	}
	switch c := &r.leadership.chain; m.GetTo() {
	case c.head:
		c.forHead = append(c.forHead, m)
	case c.tail:
		c.forTail = append(c.forTail, m)
	default:
		return false
	}
	return true
}

// sendChained sends all of the tail's appends by way of the head, which keeps them in order.
func (r *replica) sendChained() {
	if r.leadership == nil {
		return
	}
	c := &r.leadership.chain
	own := c.forHead
	for _, m := range c.forTail {
		isShared := len(own) > 0 && own[0].GetIndex() == m.GetIndex() && len(own[0].Entries) == len(m.Entries)
		if isShared {
			m, own = own[0], own[1:]
		}
		body, _ := proto.Marshal(m) // a Raft message has no field that can be invalid
		r.node.send(nodeOf(c.head), message{verb: verbPassOn, flag: isShared, group: r.group.id, replica: c.tail, body: body})
	}
	for _, m := range own {
		r.sendRaft(m, unfit)
	}
	c.forHead, c.forTail = nil, nil
}

// passOn plays the head's part. It returns what is left for this node's own replica, if anything.
func (n *Node) passOn(m message) (own message, isShared bool) {
	n.send(nodeOf(m.replica), message{verb: verbRaft, group: m.group, replica: m.replica, body: m.body})
	return message{verb: verbRaft, group: m.group, mark: m.mark, body: m.body}, m.flag
}
