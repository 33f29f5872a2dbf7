package leader

import (
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/shipping"
)

const (
	// outage is how long a shard must seem to have no leader before its calls fail. It
	// outlasts an election, so that a lost leader makes no job wait for a pass.
	outage = 2 * time.Second
	// A call also fails once it and its shard have both been silent for silence, and in any
	// case after longestCall, which keeps holds within their promised 30 seconds. Slowness
	// alone is no lost majority.
	silence, longestCall = 3 * time.Second, 15 * time.Second
	// A change of leader resends a call at once. Otherwise a resend covers only a lost message: after
	// firstResend, and ever later, if the shard is silent, and after lateResend if it is not.
	firstResend, lateResend = 500 * time.Millisecond, 2 * time.Second
	// outcomeDelay spaces the messages to a shard that have only commits to tell. Held budget is
	// as good as spent, so nothing waits for those. It is well within overdueAfter.
	outcomeDelay = 400 * time.Millisecond
	// A home with busyAttempts jobs under way writes to each other shard
	// at most once in busyGap, so that its messages grow with the number of
	// shards and not with the number of wide jobs.
	busyAttempts = 8
	busyGap      = 12 * time.Millisecond
	// callSpread is 2^64 over the golden ratio. Multiplying by it spreads terms as
	// far apart among the call numbers as they can be.
	callSpread = 0x9e3779b97f4a7c15
)

// caller is where a reply goes: to a shard's leader, or else to a node.
type caller struct {
	node  uint32
	shard *uint32
	call  uint64
	// The request's Bearer, if it has one.
	user      uint32
	revokedAt uint64
	// watching callers want no reply until they can have the job's end, with its answer.
	watching bool
	// creating says that the reply is to the submission that logged its job.
	creating bool
}

// mail gathers what a leader sends, into one message a turn for each receiver,
// and tracks its calls to other shards.
type mail struct {
	*termState

	self     *uint32 // the shard, as its messages name it
	toShards []outbox
	links    []link         // by shard
	toNodes  []letter       // in the order first written to
	letterOf map[uint32]int // by node, its place in toNodes

	// calls[i] is call number firstCall+i, or nil once it has ended. Numbers
	// follow from the term, so a reply to an earlier leader matches nothing.
	calls     []*call
	firstCall uint64
}

// letter is an encoded Message to a node. Messages join by concatenation.
type letter struct {
	node    uint32
	message []byte
}

type outbox struct {
	requests []*pb.Request
	replies  []*pb.Reply
	urgent   bool // someone waits for what it holds
	sentAt   time.Time
}

// link is what a leader has seen of another shard.
type link struct {
	epoch     uint64
	heardAt   time.Time
	downSince time.Time // zero while it is reachable
	// lacking has the indexes that may have missed some of its jobs, if it has told of them since the
	// two were last apart. While they are in touch, it claims the ID of any further such job here.
	lacking []uint32
	told    bool
}

type call struct {
	shard   int // or toNode
	node    uint32
	request *pb.Request
	epoch   uint64
	// behind says that the shard has replied, and lacks a version of the catalog.
	behind             bool
	madeAt, sentAt     time.Time
	resendAfter, limit time.Duration
	done               func(*pb.Reply)
}

const toNode = -1

func newMail(s *state.Shard, term uint64) mail {
	return mail{
		self: new(uint32(s.Index())), toShards: make([]outbox, s.Shards()), links: make([]link, s.Shards()), letterOf: map[uint32]int{},
		firstCall: term*callSpread + ledger.NumbersAfter(s.Restores()) + 1,
	}
}

func (m *mail) reachable(shard int) bool {
	_, reachable := m.env.Route(shard)
	return reachable || shard == m.index
}

// tell sends a request that needs no reply. Unless it is urgent it waits a
// little for a message to travel with.
func (m *mail) tell(shard int, request *pb.Request, urgent bool) {
	box := &m.toShards[shard]
	box.requests, box.urgent = append(box.requests, request), box.urgent || urgent
}

// noteGap forgets what the other shards have told, if they may have taken this leader for gone since its last turn.
func (m *mail) noteGap(now time.Time) {
	if now.Sub(m.now) > outage/2 {
		for shard := range m.links {
			m.links[shard].told = false
		}
	}
}

// isDown reports whether a shard has been unreachable for longer than an election takes.
func (m *mail) isDown(shard int) bool {
	since := m.links[shard].downSince
	return !since.IsZero() && !m.recently(since, outage)
}

// call asks a shard's leader, and later calls done once: with the reply, or
// with nil if the shard is down, silent or stays behind the catalog.
func (m *mail) call(shard int, request *pb.Request, done func(*pb.Reply)) {
	m.await(shard, request, done)
	m.tell(shard, request, true)
}

// callNode asks a node once. done is given nil if it is down, or does not reply within longestCall.
func (m *mail) callNode(node uint32, request *pb.Request, done func(*pb.Reply)) {
	m.await(toNode, request, done).node = node
	m.tellNode(node, &pb.Message{Requests: []*pb.Request{request}})
}

func (m *mail) await(shard int, request *pb.Request, done func(*pb.Reply)) *call {
	request.Call = m.firstCall + uint64(len(m.calls))
	c := &call{shard: shard, request: request, madeAt: m.now, sentAt: m.now, resendAfter: firstResend, limit: longestCall, done: done}
	if shard != toNode {
		c.epoch, _ = m.env.Route(shard)
	}
	m.calls = append(m.calls, c)
	return c
}

// callEach calls every one of shards, and then calls done once all have ended.
func (m *mail) callEach(shards []int, request func(shard int) *pb.Request, each func(shard int, reply *pb.Reply), done func()) {
	finishOne := countdown(len(shards), done)
	for _, shard := range shards {
		m.call(shard, request(shard), func(reply *pb.Reply) {
			each(shard, reply)
			finishOne()
		})
	}
}

// countdown returns a function whose n-th call calls done. For zero, it calls
// done at once.
func countdown(n int, done func()) func() {
	if n == 0 {
		done()
	}
	return func() {
		if n--; n == 0 {
			done()
		}
	}
}

func (m *mail) finishCall(number uint64, reply *pb.Reply) {
	at := number - m.firstCall
	if at >= uint64(len(m.calls)) || m.calls[at] == nil {
		return
	}
	c := m.calls[at]
	if reply.GetStatus() == pb.Status_STATUS_BEHIND {
		c.behind, c.sentAt = true, time.Time{}
		return
	}
	m.calls[at] = nil
	c.done(reply)
}

func (l *leader) tickCalls() {
	l.releaseSlowAttempts()
	for shard := range l.links {
		link := &l.links[shard]
		link.epoch, _ = l.env.Route(shard)
		if l.reachable(shard) {
			link.downSince = time.Time{}
		} else if link.downSince.IsZero() {
			link.downSince, link.told = l.now, false
		}
	}
	for len(l.calls) > 0 && l.calls[0] == nil {
		l.calls, l.firstCall = l.calls[1:], l.firstCall+1
	}
	for at := range len(l.calls) {
		switch c := l.calls[at]; {
		case c == nil:
		case l.hasFailed(c):
			l.finishCall(c.request.Call, nil)
		case c.shard == toNode:
		case c.epoch != l.links[c.shard].epoch:
			c.epoch, c.sentAt = l.links[c.shard].epoch, l.now
			l.tell(c.shard, c.request, true)
		case !l.recently(c.sentAt, c.resendAfter) && (!l.recently(l.links[c.shard].heardAt, firstResend) || !l.recently(c.sentAt, lateResend)):
			c.sentAt, c.resendAfter = l.now, min(2*c.resendAfter, silence)
			l.tell(c.shard, c.request, true)
		}
	}
}

func (l *leader) hasFailed(c *call) bool {
	if c.shard == toNode {
		return !l.env.Up(c.node) || !l.recently(c.madeAt, c.limit)
	}
	// A shard says nothing while its replies wait for a slow vault.
	stuck := c.behind || !l.recently(l.links[c.shard].heardAt, silence+min(l.vaultCall, shipping.SilentAfter))
	return l.isDown(c.shard) || stuck && !l.recently(c.madeAt, silence) || !l.recently(c.madeAt, c.limit)
}

// reply sends a reply through the gate. It must have no seed, vote or outcome, since it leaves in any outage.
func (g *gate) reply(to caller, reply *pb.Reply) {
	if g.Attached() {
		g.atGate(func(bool) { g.mail.post(to, reply) })
	} else {
		g.mail.post(to, reply) // the same, without the closure's garbage
	}
}

// post sends a reply that has passed the gate. It shows nothing to a caller whose token was revoked while it waited.
func (m *mail) post(to caller, reply *pb.Reply) {
	if refusal := m.RefusalOf(to.user, to.revokedAt); refusal != nil {
		reply = refusal
	}
	reply.Call = to.call
	if to.shard != nil {
		box := &m.toShards[*to.shard]
		box.replies, box.urgent = append(box.replies, reply), true
		return
	}
	letter := m.letterTo(to.node)
	letter.message = pb.AppendReply(letter.message, reply)
}

func (m *mail) tellNode(node uint32, message *pb.Message) {
	letter := m.letterTo(node)
	letter.message = append(letter.message, pb.Encode(message)...)
}

func (m *mail) letterTo(node uint32) *letter {
	at, begun := m.letterOf[node]
	if !begun {
		at = len(m.toNodes)
		m.letterOf[node], m.toNodes = at, append(m.toNodes, letter{node: node})
	}
	return &m.toNodes[at]
}

func (l *leader) flushMail() {
	if len(l.toNodes) > 0 {
		closing := pb.Encode(&pb.Message{Shard: l.self})
		for _, letter := range l.toNodes {
			l.env.SendNode(letter.node, append(letter.message, closing...))
		}
		clear(l.letterOf)
		clear(l.toNodes)
		l.toNodes = l.toNodes[:0]
	}

	lingering := false
	for shard := range l.toShards {
		box := &l.toShards[shard]
		if len(box.requests)+len(box.replies) == 0 && l.open[shard] == nil {
			continue
		}
		if !box.urgent && l.pending(box.sentAt.Add(outcomeDelay), outcomeDelay) {
			continue
		}
		if len(box.replies) == 0 && len(l.attempts) >= busyAttempts && l.pending(box.sentAt.Add(busyGap), busyGap) {
			lingering = true
			continue
		}
		l.closeRound(shard)
		l.env.SendShard(shard, pb.Encode(&pb.Message{Shard: l.self, Requests: box.requests, Replies: box.replies}))
		*box = outbox{sentAt: l.now}
	}
	if lingering {
		l.env.Wake(busyGap / 2)
	}
}
