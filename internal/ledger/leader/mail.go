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
	// takesInvitations is true of every watcher but those of release 0.5.0.
	takesInvitations bool
	// creating says that the reply is to the submission that logged its job.
	creating bool
}

// mail gathers what a leader sends, into one message a turn for each receiver,
// and tracks its calls to other shards.
type mail struct {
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

func (l *leader) reachable(shard int) bool {
	_, reachable := l.env.Route(shard)
	return reachable || shard == l.index
}

// tell sends a request that needs no reply. Unless it is urgent it waits a
// little for a message to travel with.
func (l *leader) tell(shard int, request *pb.Request, urgent bool) {
	box := &l.toShards[shard]
	box.requests, box.urgent = append(box.requests, request), box.urgent || urgent
}

// noteGap forgets what the other shards have told, if they may have taken this leader for gone since its last turn.
func (l *leader) noteGap(now time.Time) {
	if now.Sub(l.now) > outage/2 {
		for shard := range l.links {
			l.links[shard].told = false
		}
	}
}

// isDown reports whether a shard has been unreachable for longer than an election takes.
func (l *leader) isDown(shard int) bool {
	since := l.links[shard].downSince
	return !since.IsZero() && !l.recently(since, outage)
}

// call asks a shard's leader, and later calls done once: with the reply, or
// with nil if the shard is down, silent or stays behind the catalog.
func (l *leader) call(shard int, request *pb.Request, done func(*pb.Reply)) {
	l.await(shard, request, done)
	l.tell(shard, request, true)
}

// callNode asks a node once. done is given nil if it is down, or does not reply within longestCall.
func (l *leader) callNode(node uint32, request *pb.Request, done func(*pb.Reply)) {
	l.await(toNode, request, done).node = node
	l.tellNode(node, &pb.Message{Requests: []*pb.Request{request}})
}

func (l *leader) await(shard int, request *pb.Request, done func(*pb.Reply)) *call {
	request.Call = l.firstCall + uint64(len(l.calls))
	c := &call{shard: shard, request: request, madeAt: l.now, sentAt: l.now, resendAfter: firstResend, limit: longestCall, done: done}
	if shard != toNode {
		c.epoch, _ = l.env.Route(shard)
	}
	l.calls = append(l.calls, c)
	return c
}

// callEach calls every one of shards, and then calls done once all have ended.
func (l *leader) callEach(shards []int, request func(shard int) *pb.Request, each func(shard int, reply *pb.Reply), done func()) {
	finishOne := countdown(len(shards), done)
	for _, shard := range shards {
		l.call(shard, request(shard), func(reply *pb.Reply) {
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

func (l *leader) finishCall(number uint64, reply *pb.Reply) {
	at := number - l.firstCall
	if at >= uint64(len(l.calls)) || l.calls[at] == nil {
		return
	}
	c := l.calls[at]
	if reply.GetStatus() == pb.Status_STATUS_BEHIND {
		c.behind, c.sentAt = true, time.Time{}
		return
	}
	l.calls[at] = nil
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
func (l *leader) reply(to caller, reply *pb.Reply) {
	if l.Attached() {
		l.atGate(func(bool) { l.post(to, reply) })
	} else {
		l.post(to, reply) // the same, without the closure's garbage
	}
}

// post sends a reply that has passed the gate. It shows nothing to a caller whose token was revoked while it waited.
func (l *leader) post(to caller, reply *pb.Reply) {
	if refusal := l.RefusalOf(to.user, to.revokedAt); refusal != nil {
		reply = refusal
	}
	reply.Call = to.call
	if to.shard != nil {
		box := &l.toShards[*to.shard]
		box.replies, box.urgent = append(box.replies, reply), true
		return
	}
	letter := l.letterTo(to.node)
	letter.message = pb.AppendReply(letter.message, reply)
}

func (l *leader) tellNode(node uint32, message *pb.Message) {
	letter := l.letterTo(node)
	letter.message = append(letter.message, pb.Encode(message)...)
}

func (l *leader) letterTo(node uint32) *letter {
	at, begun := l.letterOf[node]
	if !begun {
		at = len(l.toNodes)
		l.letterOf[node], l.toNodes = at, append(l.toNodes, letter{node: node})
	}
	return &l.toNodes[at]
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
