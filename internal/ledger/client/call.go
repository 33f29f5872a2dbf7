package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
)

// A notice waits noticeDelay for a request to travel with, or busyNoticeDelay if its shard is busy.
const noticeDelay, busyNoticeDelay = 30 * time.Millisecond, 150 * time.Millisecond

// A caller gets requests to the shards' leaders. It resends each until its reply comes or its patience
// runs out, and ends it once. It knows nothing of what a request asks.
type caller struct {
	host           Host
	relays         *relay.Node
	explainSilence func(shard int) error

	shards []shardCalls
	// lastNumber counts on from a random number, so that a reply to this node's previous
	// run matches no call of this one.
	lastNumber atomic.Uint64
	// sweepDue is set while a sweep is scheduled. One is while any shard has a call or a notice.
	sweepDue atomic.Bool
}

// newCaller returns one that still needs its relays.
func newCaller(host Host, explainSilence func(shard int) error) *caller {
	c := &caller{host: host, explainSilence: explainSilence, shards: make([]shardCalls, host.View().Shards)}
	for i := range c.shards {
		c.shards[i].calls = map[uint64]*call{}
	}
	c.lastNumber.Store(c.firstCall())
	return c
}

func (c *caller) home(days day.Range) int { return ledger.Home(days, len(c.shards)) }

// shardCalls is what a node has under way with one shard. Times are by Host.Elapsed.
type shardCalls struct {
	// epoch changes when what was sent before may have been lost.
	epoch   atomic.Uint64
	heardAt atomic.Int64
	// backlog is that of this node's replica, while it leads.
	backlog atomic.Pointer[ledger.Backlog]
	// savedAhead is the number up to which unvaulted jobs have been saved behind one that could not be.
	savedAhead atomic.Uint64

	mutex sync.Mutex
	calls map[uint64]*call
	// lastCall is the newest that should be answered at once.
	lastCall uint64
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
	patience patience
	isRead   bool

	// The reply or the error is set before ended is raised.
	ended Signal
	reply *pb.Reply
	err   error

	// Guarded by the shard's mutex.
	epoch                      uint64
	sentAt, resendAt, deadline time.Duration
	resends                    int
	behind                     bool // its shard has replied that it lacks a version of the catalog
}

// firstCall is short, since every call carries its number there and back. It is still
// out of reach of the few replies that may be on their way to this node's previous run.
func (c *caller) firstCall() uint64 {
	var random [8]byte
	c.host.Random(random[:5])
	return binary.LittleEndian.Uint64(random[:])
}

func (c *caller) shardOfCall(number uint64) *shardCalls {
	return &c.shards[number%uint64(len(c.shards))]
}

// begin sends a request to a shard's leader. A call that nobody waits for ends with its patience.
func (c *caller) begin(shard int, patience patience, request *pb.Request) *call {
	now, state := c.host.Elapsed(), &c.shards[shard]
	number := c.lastNumber.Add(1)*uint64(len(c.shards)) + uint64(shard)
	numbered := &pb.Request{
		Call: number, Bearer: request.Bearer, Kind: request.Kind,
		AwaitsFree: request.AwaitsFree, Wholes: request.Wholes, Accepts: request.Accepts, Deserted: request.Deserted, Mark: request.Mark, Intent: request.Intent,
	}
	message := pb.Encode(&pb.Message{Requests: []*pb.Request{numbered}})
	pending := &call{
		number: number, message: message, patience: patience, isRead: request.GetRead() != nil, ended: c.host.NewSignal(),
		epoch: state.epoch.Load(), sentAt: now, resendAt: now + firstResend, deadline: now + patience.total,
	}
	state.mutex.Lock()
	unanswered := state.calls[state.lastCall] != nil
	state.calls[number] = pending
	if patience != watching {
		state.lastCall = number
	}
	if state.notices != nil {
		message, state.notices = append(state.notices, message...), nil // messages join by concatenation
	}
	state.mutex.Unlock()
	c.sweepSoon()
	c.relays.Send(shard, message, unanswered)
	return pending
}

// abandon stops resending a call. Its request may still be carried out.
func (c *caller) abandon(number uint64) {
	state := c.shardOfCall(number)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	delete(state.calls, number)
}

// notify sends a request that needs no reply, soon and once. It may be lost.
func (c *caller) notify(shard int, request *pb.Request) {
	message, state := pb.Encode(&pb.Message{Requests: []*pb.Request{request}}), &c.shards[shard]
	state.mutex.Lock()
	if state.notices == nil {
		state.noticesDue = c.host.Elapsed() + noticeDelay
		if c.relays.Busy(shard) {
			state.noticesDue += busyNoticeDelay - noticeDelay
		}
	}
	state.notices = append(state.notices, message...)
	state.mutex.Unlock()
	c.sweepSoon()
}

var errEndUnconfirmed = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable,
	"this job has ended (it was answered for free, refused, cancelled or abandoned, or has expired), but the vault is out of reach, and a restore could forget that: ask again once the vault is back")

var errSpendUnconfirmed = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable,
	"the vault is out of reach and may lack the latest charges, so a restore could lower this spend: ask again once the vault is back")

func (c *caller) endCalls(replies []*pb.Reply) {
	for _, reply := range replies {
		switch answered := c.takeCall(reply); {
		case answered == nil:
		case reply.Status == pb.Status_STATUS_REVOKED:
			answered.end(nil, catalog.ErrRevokedToken)
		case reply.Status == pb.Status_STATUS_ACCESS_CHANGED:
			answered.end(nil, catalog.ErrAccessChanged)
		case reply.Status == pb.Status_STATUS_BEHIND && answered.isRead:
			answered.end(nil, errSpendUnconfirmed)
		case reply.Status == pb.Status_STATUS_BEHIND:
			answered.end(nil, errEndUnconfirmed)
		default:
			answered.end(reply, nil)
		}
	}
}

// takeCall returns the call that a reply ends, or nil. A shard that is behind the
// catalog is asked again at the next sweep.
func (c *caller) takeCall(reply *pb.Reply) *call {
	state := c.shardOfCall(reply.Call)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	pending := state.calls[reply.Call]
	if pending != nil && reply.Status == pb.Status_STATUS_BEHIND && !reply.Obstacle.GetVerdict().GetAwaitsVault() {
		pending.resendAt, pending.behind = 0, true
		return nil
	}
	delete(state.calls, reply.Call)
	return pending
}

func (c *call) end(reply *pb.Reply, err error) {
	c.reply, c.err = reply, err
	c.ended.Raise()
}

// wait returns a call's reply. It fails with errTimeUp if a limit other than zero passes first.
func (c *caller) wait(ctx context.Context, pending *call, limit time.Duration) (*pb.Reply, error) {
	if pending.ended.Wait(ctx, limit) {
		return pending.reply, pending.err
	}
	c.abandon(pending.number)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case limit > 0:
		return nil, errTimeUp
	}
	return nil, errStopping
}

// ask calls a shard's leader and waits for the reply.
func (c *caller) ask(ctx context.Context, shard int, patience patience, request *pb.Request) (*pb.Reply, error) {
	return c.wait(ctx, c.begin(shard, patience, request), 0)
}

// askEach asks several shards at once. Replies are in the order of shards,
// with nil for one that failed, and the error is the first failure.
func (c *caller) askEach(ctx context.Context, shards []int, patience patience, request *pb.Request) (replies []*pb.Reply, err error) {
	calls := make([]*call, len(shards))
	for i, shard := range shards {
		calls[i] = c.begin(shard, patience, request)
	}
	for _, pending := range calls {
		reply, failure := c.wait(ctx, pending, 0)
		replies, err = append(replies, reply), cmp.Or(err, failure)
	}
	return replies, err
}

// bearerOf names a user, as their token was accepted, in a request made for them.
// A shard that knows of a later standing fails the call: see catalog.IsOutOfStanding.
func bearerOf(user *catalog.User) *pb.Bearer {
	return &pb.Bearer{User: user.ID, RevokedAt: user.Standing()}
}
