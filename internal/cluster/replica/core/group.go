package core

import (
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/raftlog"
)

const (
	maxQueuedMessages = 1 << 14
	maxRequestBytes   = 64 << 20
)

// A group is a node's place in one Raft group: a mailbox, and a replica if the
// node has one.
type group struct {
	node        *Node
	id          GroupID
	log         *raftlog.Group
	ticked      atomic.Bool
	status      atomic.Pointer[Status] // nil without a replica
	missedTicks int                    // in a row; only watchGroups uses it

	mutex        sync.Mutex
	events       []event
	requests     []request
	requestBytes int

	// Only run uses the rest.
	now         time.Time
	replica     *replica
	recreating  bool // a write that creates or removes the replica is not done
	spareEvents []event
}

// An event is an action, which is never dropped, or a message from another node.
type event struct {
	action  func()
	from    NodeID
	message message
}

type request struct {
	from    NodeID
	payload []byte
}

func (g *group) post(e event) {
	g.mutex.Lock()
	if e.action != nil || len(g.events) < maxQueuedMessages {
		g.events = append(g.events, e)
	}
	g.mutex.Unlock()
	g.node.Runner.Wake(g.id)
}

func (g *group) request(from NodeID, payload []byte) {
	g.mutex.Lock()
	if g.requestBytes < maxRequestBytes {
		g.requests = append(g.requests, request{from, payload})
		g.requestBytes += len(payload)
	}
	g.mutex.Unlock()
	g.node.Runner.Wake(g.id)
}

func (g *group) takeRequests() []request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	requests := g.requests
	g.requests, g.requestBytes = nil, 0
	return requests
}

// run takes the messages before the tick, so that a leader's heartbeat that has
// waited in the mailbox still counts.
func (g *group) run(now time.Time) {
	g.now = now
	g.foundIfDue()
	isKept := g.deleteIfSucceeded()
	g.mutex.Lock()
	events := g.events
	g.events = g.spareEvents[:0]
	g.mutex.Unlock()
	for _, e := range events {
		if e.action != nil {
			e.action()
		} else if !isKept {
			g.receive(e.from, e.message)
		}
	}
	clear(events)
	g.spareEvents = events

	ticked := g.ticked.Swap(false)
	if g.replica != nil {
		g.replica.advance(now, ticked && !isKept)
	}
	if g.replica == nil || g.replica.leadership == nil {
		g.takeRequests() // one can arrive just after a term, and would be carried out in the next, however late
	}
}

func (g *group) receive(from NodeID, m message) {
	switch r := g.replica; {
	case m.verb == verbRaft:
		if body := g.addressed(m); body != nil && body.GetType() != pb.MsgSnap && g.trustsAuthor(from, body) {
			r.receive(body, fitness(m.number))
		}
	case m.verb == verbInvite:
		g.answerInvitation(from)
	case m.verb == verbAskPosition:
		g.tellPosition(from, m)
	case r == nil:
	case m.verb == verbPosition:
		r.confirmation.hear(from, m, g.node.Log.Mark().Boot)
	case m.verb == verbCopy:
		r.sendCopy(m.body)
	case m.verb == verbRemoved:
		r.receiveRemoval(from, m)
	case m.verb == verbAskMember:
		r.dismiss(from, m)
	case r.serving:
		r.receiveAsLeader(from, m)
	}
}

// trustsAuthor keeps a copy from carrying the word of a leader whose disk this node would not trust.
func (g *group) trustsAuthor(from NodeID, m *pb.Message) bool {
	author := nodeOf(m.GetFrom())
	return author == from || g.node.testimony.trusts(author)
}

// addressed returns the Raft message in m if it is for this node's replica.
func (g *group) addressed(m message) *pb.Message {
	body := new(pb.Message)
	if proto.Unmarshal(m.body, body) != nil || g.recreating {
		return nil
	}
	if m.replica != 0 {
		body.To = new(m.replica)
	}
	if g.replica == nil || g.replica.id != body.GetTo() {
		g.node.send(nodeOf(body.GetFrom()), message{verb: verbGone, group: g.id, replica: body.GetTo()})
		return nil
	}
	return body
}

func (g *group) receiveSnapshot(m message, store uint64) {
	if body := g.addressed(m); body == nil || !g.replica.receiveSnapshot(body, store) {
		g.node.Stores.Drop(store)
	}
}

// load starts the replica that the log describes, if any.
func (g *group) load() {
	if origin := g.log.Origin(); origin.Replica != 0 {
		g.replica = newReplica(g, origin)
		g.replica.publish()
	}
}

// recreate replaces the replica, and calls then once the new one is durable. A
// nil state is that of a replica which has seen nothing after its origin.
func (g *group) recreate(origin *raftlog.Origin, state *pb.HardState, then func()) {
	if state == nil {
		state = &pb.HardState{Term: new(origin.Term), Commit: new(origin.Index)}
	}
	if g.replica != nil {
		g.replica.stop(false)
	}
	g.replica, g.recreating = nil, true
	g.status.Store(nil)
	g.node.Log.Append(raftlog.Write{
		Group:     g.log,
		Origin:    origin,
		HardState: state,
		Done: func() {
			g.post(event{action: func() {
				g.recreating = false
				g.load()
				then()
			}})
		},
	})
}
