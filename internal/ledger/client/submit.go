package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
)

// Submit has a job's home decide it. It returns the job's first durable state or, on a
// retry, its present one.
func (c *Client) Submit(ctx context.Context, user *catalog.User, request *Request) (*Job, error) {
	return c.submit(ctx, user, request, false)
}

// SubmitDataless is Submit for a job with a day of which this node can reach no copy. A new one is queued, and not charged.
func (c *Client) SubmitDataless(ctx context.Context, user *catalog.User, request *Request) (*Job, error) {
	return c.submit(ctx, user, request, true)
}

func (c *Client) submit(ctx context.Context, user *catalog.User, request *Request, dataless bool) (*Job, error) {
	job, home := request.message(user), c.Home(request.Claim.Days)
	job.Indexing = job.IndexingAt(home, c.Shards())
	submission := &pb.Request{Bearer: bearerOf(user), AwaitsFree: request.AwaitsFree}
	if untried := request.UntriedWholes; untried != nil && request.Derived == nil {
		submission.Wholes = cmp.Or(untried.message(), &pb.Search{})
	} else if untried != nil { // the shard takes an excerpt only of the answer that its job's search finds
		job.Wholes = untried.message()
	}
	switch {
	case request.ReuseOnly && request.Derived == nil:
		submission.Kind = &pb.Request_SubmitReuseOnly{SubmitReuseOnly: pb.Encode(job)}
	case dataless:
		submission.Kind = &pb.Request_SubmitDataless{SubmitDataless: pb.Encode(job)}
	default:
		submission.Kind = &pb.Request_Submit{Submit: pb.Encode(job)}
	}
	reply, err := c.Intents.submit(ctx, home, job, submission)
	switch {
	case err != nil:
		return nil, err
	case reply.Status == pb.Status_STATUS_CONFLICT && request.Sent != nil: // a try before the upgrade claimed the ID for Text
		resolved := *request
		resolved.Sent = nil
		return c.submit(ctx, user, &resolved, dataless)
	case reply.Status == pb.Status_STATUS_CONFLICT:
		return nil, ErrConflict
	case reply.Status == pb.Status_STATUS_QUEUE_FULL:
		return nil, errQueueFull
	case reply.Status == pb.Status_STATUS_NO_ROOM:
		return nil, ErrNoRoom
	case reply.Status == pb.Status_STATUS_STALE:
		return nil, ErrBehind
	case reply.Status == pb.Status_STATUS_HAS_WHOLE:
		return nil, HasWhole{wholeIn(reply)}
	}
	return c.own(ctx, user, request, jobIn(reply, job))
}

// own returns what a request's home has under its ID, unless the ID names another request.
func (c *Client) own(ctx context.Context, user *catalog.User, request *Request, job *Job) (*Job, error) {
	if job.Unsent && c.Shards() > 1 {
		// A cancellation that came too late for the ID's job has still reached every other shard.
		claims, mine := c.claimsOf(ctx, user, request.ID), request.message(user).Listing(c.Shards())
		if named, err := c.findAmong(ctx, user, request.ID, claims); err == nil {
			job = named
		} else if slices.ContainsFunc(claims, func(claim *pb.Listing) bool { return !claim.SameRequest(mine) }) {
			return nil, ErrConflict
		}
	}
	if !job.Unsent && !bytes.Equal(job.Text, request.Text) || job.isAnothers(user, c.host.View()) {
		return nil, ErrConflict
	}
	return job, nil
}

// Earlier is for a request that cannot be submitted now. It returns the job if its
// home has it from an earlier try, and otherwise refusal.
func (c *Client) Earlier(ctx context.Context, user *catalog.User, request *Request, refusal error) (*Job, error) {
	job, err := c.lookUp(ctx, user, c.Home(request.Claim.Days), request.ID)
	if job == nil {
		return nil, cmp.Or(err, refusal)
	}
	return c.own(ctx, user, request, job)
}

// Unplanned is Earlier for a request that cannot be planned under a version of the catalog. It
// returns refusal only once every shard that could be the job's home has no such job, and
// no newer catalog. homes is nil if any could be.
func (c *Client) Unplanned(
	ctx context.Context, user *catalog.User, request *Request, homes []int, catalogVersion uint64, refusal error,
) (*Job, error) {
	if homes == nil {
		homes = c.everyShard()
	}
	replies, err := c.caller.askEach(ctx, homes, required, lookupRequest(user, request.ID, false))
	barred := 0 // a cancellation that overtook the job binds only if every possible home has it
	for _, reply := range replies {
		job := jobIn(reply, nil)
		if job != nil && job.Unsent {
			barred++
		}
		if job != nil && (bytes.Equal(job.Text, request.Text) || barred == len(homes)) {
			return c.own(ctx, user, request, job)
		}
		if reply.GetCatalogVersion() > catalogVersion {
			err = ErrBehind
		}
	}
	return nil, cmp.Or(err, refusal)
}

// Await waits for a job to end, and for an answer that another node is computing to be stored.
// If limit passes first it returns the job that it was given, which was true during this request.
// It accepts the invitations of a connection's job only in the context of an open connection, so reading a job never makes it pay.
func (c *Client) Await(ctx context.Context, user *catalog.User, job *Job, limit time.Duration) (*Job, error) {
	if job.State != Waiting && !job.Draw.Elsewhere() || limit <= 0 {
		return job, nil
	}
	deadline := c.host.Elapsed() + limit
	for accepts := uint64(0); ; {
		watch := &pb.Request{Bearer: bearerOf(user), Kind: &pb.Request_Watch{Watch: job.key()}, Accepts: new(accepts)}
		reply, err := c.caller.wait(ctx, c.caller.begin(c.Home(job.Claim.Days), watching, watch), max(1, deadline-c.host.Elapsed()))
		if catalog.IsOutOfStanding(err) {
			return nil, err
		}
		if accepts = reply.GetInvitation(); accepts == 0 || ctx.Err() != nil || !HasConnection(ctx) || HasClosed(ctx) {
			return cmp.Or(jobIn(reply, nil), job), nil
		}
	}
}
