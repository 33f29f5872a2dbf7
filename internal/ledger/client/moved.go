package client

import (
	"context"

	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
)

// RuleOut asks some shards whether they have a request's ID from when it meant something else. It returns
// ErrConflict if one has. Otherwise it lists those that may have it or may yet take it: the
// silent ones, and those that would not turn away a job with an earlier meaning.
func (c *Client) RuleOut(ctx context.Context, user *catalog.User, request *Request, shards []int) (unsure []int, err error) {
	return c.ruleOut(ctx, user, request, shards, preferred)
}

// MustRuleOut is RuleOut with more patience. It returns nil only if no shard is unsure.
func (c *Client) MustRuleOut(ctx context.Context, user *catalog.User, request *Request, shards []int) error {
	if _, err := c.caller.askEach(ctx, shards, required, readRequest(&pb.Read{CatalogVersion: request.Meanings})); err != nil {
		return err
	}
	unsure, err := c.ruleOut(ctx, user, request, shards, required)
	if err == nil && len(unsure) > 0 {
		return ErrBehind
	}
	return err
}

func (c *Client) ruleOut(ctx context.Context, user *catalog.User, request *Request, shards []int, patience patience) (unsure []int, err error) {
	replies, _ := c.caller.askEach(ctx, shards, patience, lookupRequest(user, request.ID, false)) // a shard with an error has no reply
	for i, reply := range replies {
		if job := jobIn(reply, nil); job != nil && !job.Unsent {
			return nil, ErrConflict
		}
		if reply == nil || reply.CatalogVersion < request.Meanings {
			unsure = append(unsure, shards[i])
		}
	}
	return unsure, nil
}
