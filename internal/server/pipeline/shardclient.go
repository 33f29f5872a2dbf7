package pipeline

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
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
	stallAfter     = 150 * time.Millisecond
	// A node has its share of maxSubmits under way to one shard. That covers an
	// election, and bounds what then meets the new leader.
	maxSubmits, leastSubmits = 12_000, 50
)

// patience says when a call gives up: once its shard has seemed to have no
// majority for outage, or after total in any case. Until then it is resent.
type patience struct{ outage, total, resend time.Duration }

var (
	// required outlasts an election, so that a lost leader fails no job.
	required = patience{outage: 3 * time.Second, total: 10 * time.Second, resend: resendInterval}
	// optional is for shards that a job must not depend on.
	optional = patience{total: 3 * time.Second, resend: resendInterval}
	// watching is for a reply that comes only when a waiting job ends.
	watching = patience{outage: apitypes.MaxWait, total: apitypes.MaxWait, resend: ledger.WatchLife / 3}
)

// shardClient calls the leaders of the ledger's shards. Every request is safe
// to repeat, so it resends until there is a reply.
type shardClient struct {
	*transport.Transport
	host        *replica.Host
	post        *relay.Post
	shards      []shardCalls
	number      atomic.Uint64
	submitLimit int
	// changed wakes the sweeper when there are calls again.
	changed chan struct{}
	closed  chan struct{}
}

type shardCalls struct {
	epoch   atomic.Uint64
	replies atomic.Uint64
	mutex   sync.Mutex
	calls   map[uint64]*call
	submits int // among calls
	// downSince is when a sweep first found the shard unreachable, or zero.
	downSince time.Time
}

func (s *shardCalls) add(c *call) {
	if s.calls[c.number] = c; c.submits {
		s.submits++
	}
}

func (s *shardCalls) remove(number uint64) {
	if c := s.calls[number]; c != nil && c.submits {
		s.submits--
	}
	delete(s.calls, number)
}

// call is a request under way. Exactly one value arrives on done.
type call struct {
	client   *shardClient
	shard    int
	number   uint64
	message  []byte
	patience patience
	submits  bool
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

func newShardClient(network *transport.Transport, shards, nodes int) *shardClient {
	c := &shardClient{
		Transport: network, submitLimit: max(maxSubmits/max(nodes, 1), leastSubmits),
		shards: make([]shardCalls, shards), changed: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	for i := range c.shards {
		c.shards[i].calls = map[uint64]*call{}
	}
	// A reply to this node's previous run must not match a call of this one.
	c.number.Store(rand.Uint64() >> 2 / uint64(shards))
	c.post = relay.NewPost(network.Self(), shards, c, c)
	return c
}

// SendShard and SendNode make the client a relay.Network.
func (c *shardClient) SendShard(shard int, bundle []byte) { c.host.Send(groupOf(shard), bundle) }

func (c *shardClient) SendNode(node transport.NodeID, bundle []byte) {
	c.Send(node, transport.JobReply, bundle)
}

func (c *shardClient) start(host *replica.Host) {
	c.host = host
	c.Handle(transport.JobReply, func(_ transport.NodeID, bundle []byte) { c.post.Receive(bundle) })
	host.OnLeader(func(group replica.GroupID) {
		if group > 0 {
			c.Resend(int(group) - 1)
		}
	})
	go c.sweepUntilClosed()
}

func (c *shardClient) close() { close(c.closed) }

func (c *shardClient) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *shardClient) route(shard int) (epoch uint64, reachable bool) {
	return c.shards[shard].epoch.Load(), c.host.Reachable(groupOf(shard))
}

func errNoMajority(shard int) error {
	return apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
		"This node cannot reach a majority of the replicas of ledger shard %d. Retry with the same ID, through another node if you can.", shard)
}

var errStopping = apitypes.Errorf(http.StatusServiceUnavailable, "node_stopping", "This node is stopping. Retry with the same ID through another node.")

// call asks a shard's leader and waits for the reply.
func (c *shardClient) call(ctx context.Context, shard int, patience patience, request *pb.Request) (*pb.Reply, error) {
	return c.begin(shard, patience, request, nil).wait(ctx)
}

// callEach asks several shards at once. Replies are in the order of shards,
// with nil for one that failed, and the error is the first failure.
func (c *shardClient) callEach(ctx context.Context, shards []int, patience patience, request *pb.Request) (replies []*pb.Reply, err error) {
	calls := make([]*call, len(shards))
	for i, shard := range shards {
		calls[i] = c.begin(shard, patience, request, nil)
	}
	return waitAll(ctx, calls)
}

func waitAll(ctx context.Context, calls []*call) (replies []*pb.Reply, err error) {
	for _, pending := range calls {
		reply, failure := pending.wait(ctx)
		if replies = append(replies, reply); err == nil {
			err = failure
		}
	}
	return replies, err
}

// begin sends a request. A call that nobody waits for ends with its patience.
func (c *shardClient) begin(shard int, patience patience, request *pb.Request, onReply func(*pb.Reply)) *call {
	now, state := time.Now(), &c.shards[shard]
	number := c.number.Add(1)*uint64(len(c.shards)) + uint64(shard)
	pending := &call{
		client: c, shard: shard, number: number, patience: patience, submits: request.GetSubmit() != nil, onReply: onReply, done: make(chan callResult, 1),
		message: ledger.Encode(&pb.Message{Requests: []*pb.Request{{Call: number, Kind: request.Kind}}}),
		epoch:   state.epoch.Load(), resendAt: now.Add(patience.resend), deadline: now.Add(patience.total),
	}
	state.mutex.Lock()
	others := len(state.calls)
	full := pending.submits && state.submits >= c.submitLimit
	if !full {
		state.add(pending)
	}
	state.mutex.Unlock()
	if full {
		pending.done <- callResult{err: errOverloaded}
		return pending
	}
	if others == 0 {
		c.wake()
	}
	c.post.Send(shard, pending.message)
	return pending
}

func (p *call) wait(ctx context.Context) (*pb.Reply, error) {
	select {
	case result := <-p.done:
		return result.reply, result.err
	case <-p.client.closed:
		return nil, errStopping
	case <-ctx.Done():
		state := &p.client.shards[p.shard]
		state.mutex.Lock()
		state.remove(p.number)
		state.mutex.Unlock()
		return nil, ctx.Err()
	}
}

// waitOrStall is wait, but calls stalled if the shard says nothing to this node
// for stallAfter. A shard that is only busy keeps replying to others.
func (p *call) waitOrStall(ctx context.Context, stalled func()) (*pb.Reply, error) {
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
			return p.wait(ctx)
		}
	}
}

// Resend makes the next sweep resend a shard's calls, and its leaders' too.
func (c *shardClient) Resend(shard int) { c.shards[shard].epoch.Add(1) }

// Deliver ends the calls that a message replies to.
func (c *shardClient) Deliver(payload []byte) {
	var message pb.Message
	if proto.Unmarshal(payload, &message) != nil {
		return
	}
	for _, reply := range message.Replies {
		state := &c.shards[reply.Call%uint64(len(c.shards))]
		state.replies.Add(1)
		state.mutex.Lock()
		pending := state.calls[reply.Call]
		if pending != nil && reply.Status == pb.Status_STATUS_BEHIND {
			pending.resendAt, pending = time.Time{}, nil
		} else {
			state.remove(reply.Call)
		}
		state.mutex.Unlock()
		if pending != nil {
			if pending.onReply != nil {
				pending.onReply(reply)
			}
			pending.done <- callResult{reply: reply}
		}
	}
}
