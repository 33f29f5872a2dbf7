package ledger

import (
	"time"

	pb "ration/internal/ledger/ledgerpb"
)

const (
	// callTimeout bounds every wait on another shard.
	callTimeout = 3 * time.Second
	// resendInterval covers lost messages. A change of leader resends at once.
	resendInterval = 500 * time.Millisecond
	// A home with busyAttempts reservations under way writes to each other shard
	// at most once in busyGap, so that its messages grow with the number of
	// shards and not with the number of wide jobs.
	busyAttempts = 8
	busyGap      = 6 * time.Millisecond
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
}

func callerOf(received envelope, request *pb.Request) caller {
	return caller{received.from, received.message.Shard, request.Call, request.Bearer.GetUser(), request.Bearer.GetRevokedAt()}
}

// mail gathers what a leader sends, into one message a turn for each receiver,
// and tracks its calls to other shards.
type mail struct {
	toShards []outbox
	toNodes  map[uint32]*pb.Message
	nodes    []uint32 // the keys of toNodes, in the order first written to

	// calls[i] is call number firstCall+i, or nil once it has ended. Numbers
	// follow from the term, so a reply to an earlier leader matches nothing.
	calls     []*call
	firstCall uint64
}

type outbox struct {
	requests []*pb.Request
	replies  []*pb.Reply
	urgent   bool // someone waits for what it holds
	sentAt   time.Time
}

type call struct {
	shard              int
	request            *pb.Request
	epoch              uint64
	resendAt, deadline time.Time
	done               func(*pb.Reply)
}

func newMail(term uint64, shards int) mail {
	return mail{toShards: make([]outbox, shards), toNodes: map[uint32]*pb.Message{}, firstCall: term*callSpread + 1}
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

// call asks a shard's leader, and later calls done once: with the reply, or
// with nil if the shard is unreachable, slow or behind the catalog.
func (l *leader) call(shard int, request *pb.Request, done func(*pb.Reply)) {
	request.Call = l.firstCall + uint64(len(l.calls))
	epoch, _ := l.env.Route(shard)
	l.calls = append(l.calls, &call{shard, request, epoch, l.now.Add(resendInterval), l.now.Add(callTimeout), done})
	l.tell(shard, request, true)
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
		c.resendAt = l.now
		return
	}
	l.calls[at] = nil
	c.done(reply)
}

func (l *leader) tickCalls() {
	for len(l.calls) > 0 && l.calls[0] == nil {
		l.calls, l.firstCall = l.calls[1:], l.firstCall+1
	}
	for at := range len(l.calls) {
		c := l.calls[at]
		if c == nil {
			continue
		}
		if !l.reachable(c.shard) || !l.pending(c.deadline, callTimeout) {
			l.finishCall(c.request.Call, nil)
		} else if epoch, _ := l.env.Route(c.shard); epoch != c.epoch || !l.pending(c.resendAt, resendInterval) {
			c.epoch, c.resendAt = epoch, l.now.Add(resendInterval)
			l.tell(c.shard, c.request, true)
		}
	}
}

// reply shows nothing to a caller whose token was revoked while it waited.
func (l *leader) reply(to caller, reply *pb.Reply) {
	if l.isRevoked(to.user, to.revokedAt) {
		reply = &pb.Reply{Status: pb.Status_STATUS_REVOKED}
	}
	reply.Call = to.call
	if to.shard != nil {
		box := &l.toShards[*to.shard]
		box.replies, box.urgent = append(box.replies, reply), true
		return
	}
	message := l.messageTo(to.node)
	message.Replies = append(message.Replies, reply)
}

func (l *leader) messageTo(node uint32) *pb.Message {
	message := l.toNodes[node]
	if message == nil {
		message = &pb.Message{}
		l.toNodes[node], l.nodes = message, append(l.nodes, node)
	}
	return message
}

func (l *leader) flushMail() {
	for _, node := range l.nodes {
		l.env.SendNode(node, Encode(l.toNodes[node]))
	}
	clear(l.toNodes)
	l.nodes = l.nodes[:0]

	self, lingering := uint32(l.index), false
	for shard := range l.toShards {
		box := &l.toShards[shard]
		if len(box.requests)+len(box.replies) == 0 {
			continue
		}
		if !box.urgent && l.pending(box.sentAt.Add(lazyDelay), lazyDelay) {
			continue
		}
		if len(box.replies) == 0 && len(l.undecided) >= busyAttempts && l.pending(box.sentAt.Add(busyGap), busyGap) {
			lingering = true
			continue
		}
		l.env.SendShard(shard, Encode(&pb.Message{Shard: &self, Requests: box.requests, Replies: box.replies}))
		*box = outbox{sentAt: l.now}
	}
	if lingering {
		l.env.Wake(busyGap / 2)
	}
}
