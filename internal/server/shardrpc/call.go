package shardrpc

import (
	"context"
	"net/http"
	"time"

	"ration/internal/apitypes"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc/shardcore"
)

// Patience says when a call gives up.
type Patience = shardcore.Patience

// The kinds of patience, which shardcore describes.
var (
	Required  = shardcore.Required
	Optional  = shardcore.Optional
	Preferred = shardcore.Preferred
	Watching  = shardcore.Watching
)

// stallAfter is how long a shard must be silent to count as stalled.
const stallAfter = 150 * time.Millisecond

var errStopping = apitypes.Errorf(http.StatusServiceUnavailable, "node_stopping",
	"This node is stopping. Retry with the same ID through another node.")

// Call is a request under way.
type Call struct {
	client *Client
	shard  int
	number uint64
	result result
}

// result is a shardcore.Caller.
type result struct {
	done  chan struct{} // closed once the fields below are set
	reply *pb.Reply
	err   error
}

func (r *result) End(reply *pb.Reply, err error) {
	r.reply, r.err = reply, err
	close(r.done)
}

// Begin sends a request. A call that nobody waits for ends with its patience.
func (c *Client) Begin(shard int, patience Patience, request *pb.Request) *Call {
	call := &Call{client: c, shard: shard, result: result{done: make(chan struct{})}}
	call.number = c.core.Begin(shard, patience, request, &call.result)
	return call
}

// Call asks a shard's leader and waits for the reply.
func (c *Client) Call(ctx context.Context, shard int, patience Patience, request *pb.Request) (*pb.Reply, error) {
	return c.Begin(shard, patience, request).Wait(ctx)
}

// CallEach asks several shards at once. Replies are in the order of shards,
// with nil for one that failed, and the error is the first failure.
func (c *Client) CallEach(
	ctx context.Context, shards []int, patience Patience, request *pb.Request,
) (replies []*pb.Reply, err error) {
	calls := make([]*Call, len(shards))
	for i, shard := range shards {
		calls[i] = c.Begin(shard, patience, request)
	}
	for _, call := range calls {
		reply, failure := call.Wait(ctx)
		replies = append(replies, reply)
		if err == nil {
			err = failure
		}
	}
	return replies, err
}

// Wait returns the reply.
func (c *Call) Wait(ctx context.Context) (*pb.Reply, error) {
	select {
	case <-c.result.done:
		return c.result.reply, c.result.err
	case <-c.client.host.closed:
		return nil, errStopping
	case <-ctx.Done():
		c.client.core.Abandon(c.number)
		return nil, ctx.Err()
	}
}

// WaitOrStall is Wait, but calls stalled if the shard says nothing to this node
// for stallAfter. A shard that is only busy keeps replying to others.
func (c *Call) WaitOrStall(ctx context.Context, stalled func()) (*pb.Reply, error) {
	timer := time.NewTimer(stallAfter)
	defer timer.Stop()
	for {
		before := c.client.core.Replies(c.shard)
		select {
		case <-c.result.done:
			return c.result.reply, c.result.err
		case <-timer.C:
		}
		if c.client.core.Replies(c.shard) == before || ctx.Err() != nil {
			stalled()
			return c.Wait(ctx)
		}
		timer.Reset(stallAfter)
	}
}
