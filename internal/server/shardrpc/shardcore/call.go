package shardcore

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
)

// noticeDelay is how long a notice looks for a request to travel with.
const noticeDelay = 30 * time.Millisecond

// A Caller is told how its call ended, once, unless it has abandoned the call.
type Caller interface {
	// End must not block.
	End(reply *pb.Reply, err error)
}

// shardCalls is what a node has under way with one shard. Times are by Host.Elapsed.
type shardCalls struct {
	// epoch changes when what was sent before may have been lost.
	epoch   atomic.Uint64
	replies atomic.Uint64

	mutex sync.Mutex
	calls map[uint64]*call
	// downSince is when a sweep first found the shard unreachable, or zero.
	downSince time.Duration
	// notices are encoded requests that need no reply, and leave by noticesDue.
	notices    []byte
	noticesDue time.Duration
}

// call is a request under way. Every request is safe to repeat, so it is resent
// until there is a reply.
type call struct {
	number   uint64 // its remainder by the number of shards is its shard
	message  []byte
	patience Patience
	caller   Caller

	// Guarded by the shard's mutex.
	epoch              uint64
	resendAt, deadline time.Duration
	resends            int
}

// firstCall leaves room for all the numbers that Begin will make from it.
func (n *Node) firstCall() uint64 {
	const spareBits = 2
	var random [8]byte
	n.host.Random(random[:])
	return binary.LittleEndian.Uint64(random[:]) >> spareBits / uint64(len(n.shards))
}

func (n *Node) shardOfCall(number uint64) *shardCalls {
	return &n.shards[number%uint64(len(n.shards))]
}

// Begin sends a request to a shard's leader, and returns the call's number.
func (n *Node) Begin(shard int, patience Patience, request *pb.Request, caller Caller) (number uint64) {
	now, state := n.host.Elapsed(), &n.shards[shard]
	number = n.calls.Add(1)*uint64(len(n.shards)) + uint64(shard)
	numbered := &pb.Request{Call: number, Bearer: request.Bearer, Kind: request.Kind}
	message := ledger.Encode(&pb.Message{Requests: []*pb.Request{numbered}})
	pending := &call{
		number: number, message: message, patience: patience, caller: caller,
		epoch: state.epoch.Load(), resendAt: now + patience.Resend, deadline: now + patience.Total,
	}
	state.mutex.Lock()
	state.calls[number] = pending
	if state.notices != nil {
		message, state.notices = append(state.notices, message...), nil // messages join by concatenation
	}
	state.mutex.Unlock()
	n.sweepSoon()
	n.relays.Send(shard, message)
	return number
}

// Abandon stops resending a call. Its request may still be carried out.
func (n *Node) Abandon(number uint64) {
	state := n.shardOfCall(number)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	delete(state.calls, number)
}

// Notify sends a request that needs no reply, soon and once. It may be lost.
func (n *Node) Notify(shard int, request *pb.Request) {
	message, state := ledger.Encode(&pb.Message{Requests: []*pb.Request{request}}), &n.shards[shard]
	state.mutex.Lock()
	if state.notices == nil {
		state.noticesDue = n.host.Elapsed() + noticeDelay
	}
	state.notices = append(state.notices, message...)
	state.mutex.Unlock()
	n.sweepSoon()
}

// Resend makes the next sweep resend a shard's calls, and this node's leaders' too.
func (n *Node) Resend(shard int) { n.shards[shard].epoch.Add(1) }

// Replies counts the replies that a shard has sent to this node.
func (n *Node) Replies(shard int) uint64 { return n.shards[shard].replies.Load() }

// Deliver ends the calls that a leader's message replies to.
func (n *Node) Deliver(payload []byte) {
	var message pb.Message
	if proto.Unmarshal(payload, &message) != nil {
		return
	}
	for _, record := range message.Unfinished {
		n.host.Finish(record)
	}
	for _, reply := range message.Replies {
		switch answered := n.takeCall(reply); {
		case answered == nil:
		case reply.Status == pb.Status_STATUS_REVOKED:
			answered.caller.End(nil, catalog.ErrRevokedToken)
		default:
			answered.caller.End(reply, nil)
		}
	}
}

// takeCall returns the call that a reply ends, or nil. A shard that is behind the
// catalog is asked again at the next sweep.
func (n *Node) takeCall(reply *pb.Reply) *call {
	state := n.shardOfCall(reply.Call)
	state.replies.Add(1)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	pending := state.calls[reply.Call]
	if pending != nil && reply.Status == pb.Status_STATUS_BEHIND {
		pending.resendAt = 0
		return nil
	}
	delete(state.calls, reply.Call)
	return pending
}
