package client

import (
	"context"

	"ration/internal/ledger/internal/pb"
)

// NumberComputation returns a number that no other computation of a charge's answer gets: see privacy.RepeatJitter.
// The submission that Created a charge has number 0, and does not ask.
func (c *Client) NumberComputation(ctx context.Context, draw *Draw) (uint64, error) {
	request := &pb.Request{Kind: &pb.Request_NumberComputation{NumberComputation: draw.Request.key()}}
	reply, err := c.caller.ask(ctx, c.Home(draw.Request.Claim.Days), required, request)
	return reply.GetNext(), err
}
