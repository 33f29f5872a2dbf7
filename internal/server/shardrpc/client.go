// Package shardrpc connects a node to the ledger: it calls the shards' leaders,
// and gives the node's own replicas their network and their view of the catalog.
package shardrpc

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc/relay"
)

const (
	sweepInterval = 10 * time.Millisecond
	// Resends cover lost messages, and are slow so as not to feed an overload. A
	// change of leader resends at once. Every fourth goes round the relays.
	resendInterval = time.Second
	directEvery    = 4
	// noticeDelay is how long a notice looks for a request to travel with.
	noticeDelay = 30 * time.Millisecond
	stallAfter  = 150 * time.Millisecond
)

// Patience says when a call gives up: once its shard has seemed to have no
// majority for Outage, or after Total in any case. Until then it is resent.
type Patience struct{ Outage, Total, Resend time.Duration }

var (
	// Required outlasts an election, so that a lost leader fails no job.
	Required = Patience{Outage: 3 * time.Second, Total: 10 * time.Second, Resend: resendInterval}
	// Optional is for shards that a job must not depend on.
	Optional = Patience{Total: 3 * time.Second, Resend: resendInterval}
	// Preferred is for a shard that a job must not depend on, but is worth an election's wait.
	Preferred = Patience{Outage: 2 * time.Second, Total: 3 * time.Second, Resend: resendInterval}
	// Watching is for a reply that comes only when a waiting job ends.
	Watching = Patience{Outage: apitypes.MaxWait, Total: apitypes.MaxWait, Resend: ledger.WatchLife / 3}
)

// Client calls the leaders of the ledger's shards. Every request is safe
// to repeat, so it resends until there is a reply.
type Client struct {
	*transport.Transport
	catalog *catalog.Catalog
	finish  atomic.Pointer[func(record []byte)] // see OnUnfinished
	host    *replica.Host
	post    *relay.Post
	shards  []shardCalls
	number  atomic.Uint64
	// changed wakes the sweeper when there are calls again.
	changed chan struct{}
	closed  chan struct{}
}

type shardCalls struct {
	epoch   atomic.Uint64
	replies atomic.Uint64
	mutex   sync.Mutex
	calls   map[uint64]*Call
	// downSince is when a sweep first found the shard unreachable, or zero.
	downSince time.Time
	// notices are encoded requests that need no reply, and leave by noticesDue.
	notices    []byte
	noticesDue time.Time
}

// Call is a request under way. Exactly one value arrives on done.
type Call struct {
	client   *Client
	shard    int
	number   uint64
	message  []byte
	patience Patience
	// onReply, if set, sees the reply first, on the network's goroutine.
	onReply func(*pb.Reply)
	done    chan callResult

	// Guarded by the shard's mutex.
	epoch              uint64
	resendAt, deadline time.Time
	resends            int
}

type callResult struct {
	reply *pb.Reply
	err   error
}

// New returns a client for a host that has not started yet, since it builds its machines.
func New(network *transport.Transport, cat *catalog.Catalog, host *replica.Host) *Client {
	shards := cat.View().Shards
	c := &Client{
		Transport: network, catalog: cat, host: host,
		shards: make([]shardCalls, shards), changed: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	for i := range c.shards {
		c.shards[i].calls = map[uint64]*Call{}
	}
	// A reply to this node's previous run must not match a call of this one.
	c.number.Store(rand.Uint64() >> 2 / uint64(shards))
	c.post = relay.NewPost(network.Self(), shards, c, c)
	cat.Watch(c.arrangeRelays)
	c.start()
	return c
}

func (c *Client) arrangeRelays(view *catalog.View) {
	var nodes []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active) {
		nodes = append(nodes, node.ID)
	}
	c.post.Arrange(nodes, func(shard int) []transport.NodeID { return view.Placement[GroupOf(shard)] })
}

// Count returns the number of shards.
func (c *Client) Count() int { return len(c.shards) }

// All lists every shard.
func (c *Client) All() []int {
	shards := make([]int, len(c.shards))
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// BearerOf names a user, as their token was accepted, in a request made for them.
// A shard that knows of a later revocation fails the call with catalog.ErrRevokedToken.
func BearerOf(user *catalog.User) *pb.Bearer {
	return &pb.Bearer{User: user.ID, RevokedAt: user.RevokedAt}
}

// SendShard and SendNode make the client a relay.Network.
func (c *Client) SendShard(shard int, bundle []byte) { c.host.Send(GroupOf(shard), bundle) }

func (c *Client) SendNode(node transport.NodeID, bundle []byte) {
	c.Send(node, transport.JobReply, bundle)
}

// OnUnfinished names the function that is given the encoded record of each job
// that a home wants this node to finish. It must not block.
func (c *Client) OnUnfinished(finish func(record []byte)) { c.finish.Store(&finish) }

func (c *Client) start() {
	c.Handle(transport.JobReply, func(_ transport.NodeID, bundle []byte) { c.post.Receive(bundle) })
	c.host.OnLeader(func(group replica.GroupID) {
		if group > 0 {
			c.Resend(int(group) - 1)
		}
	})
	go c.sweepUntilClosed()
}

// Close fails the calls that are under way.
func (c *Client) Close() { close(c.closed) }

func (c *Client) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *Client) route(shard int) (epoch uint64, reachable bool) {
	return c.shards[shard].epoch.Load(), c.host.Reachable(GroupOf(shard))
}

// ErrNoMajority is how a call fails whose shard does not answer.
func ErrNoMajority(shard int) error {
	return apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
		"This node cannot reach a majority of the replicas of ledger shard %d. Retry with the same ID, through another node if you can.", shard)
}

var errStopping = apitypes.Errorf(http.StatusServiceUnavailable, "node_stopping", "This node is stopping. Retry with the same ID through another node.")

// Call asks a shard's leader and waits for the reply.
func (c *Client) Call(ctx context.Context, shard int, patience Patience, request *pb.Request) (*pb.Reply, error) {
	return c.Begin(shard, patience, request, nil).Wait(ctx)
}

// CallEach asks several shards at once. Replies are in the order of shards,
// with nil for one that failed, and the error is the first failure.
func (c *Client) CallEach(ctx context.Context, shards []int, patience Patience, request *pb.Request) (replies []*pb.Reply, err error) {
	calls := make([]*Call, len(shards))
	for i, shard := range shards {
		calls[i] = c.Begin(shard, patience, request, nil)
	}
	return WaitAll(ctx, calls)
}

// WaitAll waits for calls as CallEach does.
func WaitAll(ctx context.Context, calls []*Call) (replies []*pb.Reply, err error) {
	for _, pending := range calls {
		reply, failure := pending.Wait(ctx)
		if replies = append(replies, reply); err == nil {
			err = failure
		}
	}
	return replies, err
}

// Begin sends a request. A call that nobody waits for ends with its patience.
func (c *Client) Begin(shard int, patience Patience, request *pb.Request, onReply func(*pb.Reply)) *Call {
	now, state := time.Now(), &c.shards[shard]
	number := c.number.Add(1)*uint64(len(c.shards)) + uint64(shard)
	pending := &Call{
		client: c, shard: shard, number: number, patience: patience, onReply: onReply, done: make(chan callResult, 1),
		message: ledger.Encode(&pb.Message{Requests: []*pb.Request{{Call: number, Bearer: request.Bearer, Kind: request.Kind}}}),
		epoch:   state.epoch.Load(), resendAt: now.Add(patience.Resend), deadline: now.Add(patience.Total),
	}
	state.mutex.Lock()
	others := len(state.calls)
	state.calls[number] = pending
	first := pending.message
	if state.notices != nil {
		first, state.notices = append(state.notices, first...), nil // messages join by concatenation
	}
	state.mutex.Unlock()
	if others == 0 {
		c.wake()
	}
	c.post.Send(shard, first)
	return pending
}

// Notify sends a request that needs no reply, soon and once. It may be lost.
func (c *Client) Notify(shard int, request *pb.Request) {
	message, state := ledger.Encode(&pb.Message{Requests: []*pb.Request{request}}), &c.shards[shard]
	state.mutex.Lock()
	alone := state.notices == nil
	if alone {
		state.noticesDue = time.Now().Add(noticeDelay)
	}
	state.notices = append(state.notices, message...)
	state.mutex.Unlock()
	if alone {
		c.wake()
	}
}

// Wait returns the reply.
func (p *Call) Wait(ctx context.Context) (*pb.Reply, error) {
	select {
	case result := <-p.done:
		return result.reply, result.err
	case <-p.client.closed:
		return nil, errStopping
	case <-ctx.Done():
		state := &p.client.shards[p.shard]
		state.mutex.Lock()
		delete(state.calls, p.number)
		state.mutex.Unlock()
		return nil, ctx.Err()
	}
}

// WaitOrStall is Wait, but calls stalled if the shard says nothing to this node
// for stallAfter. A shard that is only busy keeps replying to others.
func (p *Call) WaitOrStall(ctx context.Context, stalled func()) (*pb.Reply, error) {
	replies := &p.client.shards[p.shard].replies
	timer := time.NewTimer(stallAfter)
	defer timer.Stop()
	for seen := replies.Load(); ; timer.Reset(stallAfter) {
		select {
		case result := <-p.done:
			return result.reply, result.err
		case <-timer.C:
		}
		before := seen
		if seen = replies.Load(); seen == before || ctx.Err() != nil {
			stalled()
			return p.Wait(ctx)
		}
	}
}

// Resend makes the next sweep resend a shard's calls, and its leaders' too.
func (c *Client) Resend(shard int) { c.shards[shard].epoch.Add(1) }

// Deliver ends the calls that a message replies to.
func (c *Client) Deliver(payload []byte) {
	var message pb.Message
	if proto.Unmarshal(payload, &message) != nil {
		return
	}
	if finish := c.finish.Load(); finish != nil {
		for _, record := range message.Unfinished {
			(*finish)(record)
		}
	}
	for _, reply := range message.Replies {
		state := &c.shards[reply.Call%uint64(len(c.shards))]
		state.replies.Add(1)
		state.mutex.Lock()
		pending := state.calls[reply.Call]
		if pending != nil && reply.Status == pb.Status_STATUS_BEHIND {
			pending.resendAt, pending = time.Time{}, nil
		} else {
			delete(state.calls, reply.Call)
		}
		state.mutex.Unlock()
		if pending != nil {
			pending.end(reply)
		}
	}
}

func (p *Call) end(reply *pb.Reply) {
	if reply.Status == pb.Status_STATUS_REVOKED {
		p.done <- callResult{err: catalog.ErrRevokedToken}
		return
	}
	if p.onReply != nil {
		p.onReply(reply)
	}
	p.done <- callResult{reply: reply}
}
