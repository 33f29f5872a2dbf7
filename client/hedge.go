package client

import (
	"context"
	"time"

	"ration/internal/apitypes"
)

const (
	// hedgeAfter is how long past its wait a job or a read may go unanswered
	// before it is also sent to a second node.
	hedgeAfter = 700 * time.Millisecond
	// silentAfter is how long a node must have served nobody for that.
	silentAfter = 500 * time.Millisecond
)

// hedgedAttempt is attempt, helped by a second node if the first has fallen
// silent, as a paused or cut-off one does. An overloaded node still replies to
// some requests, so hedging adds nothing to an overload.
func (c *Client) hedgedAttempt(ctx context.Context, first *node, r request) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan Reply, 1)
	timer := time.AfterFunc(r.hedgeAfter, func() {
		for first.silentFor() < silentAfter {
			if sleep(ctx, silentAfter/2) != nil {
				return
			}
		}
		if reply, err := c.attempt(ctx, c.nodes.pickOther(first), r); err == nil && !apitypes.Retryable(reply.Status) {
			won <- reply
			cancel()
		}
	})
	defer timer.Stop()

	reply, err := c.attempt(ctx, first, r)
	if err != nil && len(won) > 0 {
		first.failed()
		return <-won, nil
	}
	return reply, err
}
