package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

func lookupRequest(user *catalog.User, id string, brief bool) *pb.Request {
	return &pb.Request{Bearer: bearerOf(user), Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: user.ID, Id: id, Brief: brief}}}
}

func cancelRequest(user *catalog.User, id string) *pb.Request {
	return &pb.Request{Bearer: bearerOf(user), Kind: &pb.Request_Cancel{Cancel: &pb.JobKey{Analyst: user.ID, Id: id}}}
}

// errPartlyCancelled says that no shard has a job under an ID, and only some have its cancellation.
var errPartlyCancelled = errors.New("the cancellation has not reached every shard")

// lookUp returns the job that one shard has under an ID, or nil.
func (c *Client) lookUp(ctx context.Context, user *catalog.User, shard int, id string) (*Job, error) {
	reply, err := c.caller.ask(ctx, shard, required, lookupRequest(user, id, false))
	return jobIn(reply, nil), err
}

// Find returns a job from its ID alone. The index may be down or behind, so
// ErrUnknownJob means that every shard has said that it has no such job.
func (c *Client) Find(ctx context.Context, user *catalog.User, id string) (*Job, error) {
	job, err := c.findAmong(ctx, user, id, c.claimsOf(ctx, user, id))
	if job.isAnothers(user, c.host.View()) {
		return nil, ErrUnknownJob
	}
	return job, err
}

// FindAtHome is Find for an ID that no request of other days can have. It needs only the home of those days.
func (c *Client) FindAtHome(ctx context.Context, user *catalog.User, id string, days day.Range) (*Job, error) {
	return c.FindOn(ctx, user, id, c.Home(days))
}

// FindOn is Find on one shard.
func (c *Client) FindOn(ctx context.Context, user *catalog.User, id string, shard int) (*Job, error) {
	job, err := c.lookUp(ctx, user, shard, id)
	if err == nil && (job == nil || job.isAnothers(user, c.host.View())) {
		return nil, ErrUnknownJob
	}
	return job, err
}

// claimsOf returns the requests that a user's index has under an ID, or none if it does not answer.
func (c *Client) claimsOf(ctx context.Context, user *catalog.User, id string) []*pb.Listing {
	if c.Shards() == 1 {
		return nil
	}
	find := &pb.Request{Kind: &pb.Request_Find{Find: &pb.JobKey{Analyst: user.ID, Id: id}}}
	index, _ := c.caller.ask(ctx, ledger.IndexShard(user.ID, c.Shards()), preferred, find)
	return index.GetListings()
}

func (c *Client) findAmong(ctx context.Context, user *catalog.User, id string, claims []*pb.Listing) (*Job, error) {
	job, err := standingAmong(claims, func(home int) (*Job, error) { return c.lookUp(ctx, user, home, id) })
	if job != nil || err != nil {
		return job, err
	}
	job, err = c.askEveryHome(ctx, lookupRequest(user, id, false))
	if errors.Is(err, errPartlyCancelled) {
		// A fault cut it short. Its job may have been told that it is cancelled, and that must stay true.
		return c.askEveryHome(ctx, cancelRequest(user, id))
	}
	return job, err
}

// standingAmong returns the job that stands for an ID, if any of its claims has one.
// The claims' order is only that in which the index has heard of them.
func standingAmong(claims []*pb.Listing, lookUp func(home int) (*Job, error)) (best *Job, _ error) {
	for _, claim := range claims {
		switch job, err := lookUp(int(claim.Home)); {
		case err != nil && (best == nil || best.Unlisted):
			return nil, err
		case job != nil && !job.Unsent && (best == nil || job.standsBefore(best)):
			best = job
		}
	}
	return best, nil
}

// askEveryHome sends every shard a request about one ID.
//
// A job that went ahead without its index may share its ID with another. Then the one that
// claimed the ID stands for it, or else the earlier, so that reads do not switch between the
// two. A cancellation with no job counts only once every shard has it.
func (c *Client) askEveryHome(ctx context.Context, request *pb.Request) (*Job, error) {
	replies, err := c.caller.askEach(ctx, c.everyShard(), required, request)
	var best *Job
	var unsent []*Job
	for _, reply := range replies {
		switch job := jobIn(reply, nil); {
		case job == nil:
		case job.Unsent:
			unsent = append(unsent, job)
		case best == nil || job.standsBefore(best):
			best = job
		}
	}
	switch {
	case best != nil:
		return best, nil
	case len(unsent) == len(replies):
		return unsent[0], nil
	case len(unsent) > 0:
		return nil, cmp.Or(err, errPartlyCancelled)
	}
	return nil, cmp.Or(err, error(ErrUnknownJob))
}

// standsBefore orders two jobs with one ID. Both can have claimed it under release 0.4.0.
func (j *Job) standsBefore(other *Job) bool {
	if j.Unlisted != other.Unlisted {
		return other.Unlisted
	}
	return j.SubmittedMillis < other.SubmittedMillis
}

// Cancel ends a waiting job. A job that has ended already is returned as it is. If there
// is no job, one may be on its way to any shard, so all of them bind the ID.
func (c *Client) Cancel(ctx context.Context, user *catalog.User, id string) (*Job, error) {
	return c.CancelMarked(ctx, user, id, 0)
}

// CancelMarked is Cancel, but leaves alone a job that was sent with another mark.
func (c *Client) CancelMarked(ctx context.Context, user *catalog.User, id string, mark uint32) (*Job, error) {
	request := cancelRequest(user, id)
	request.Mark = mark
	return c.cancel(ctx, user, id, request)
}

func (c *Client) cancel(ctx context.Context, user *catalog.User, id string, cancel *pb.Request) (*Job, error) {
	job, err := c.findAmong(ctx, user, id, c.claimsOf(ctx, user, id))
	switch {
	case job.isAnothers(user, c.host.View()):
		return nil, ErrUnknownJob
	case errors.Is(err, ErrUnknownJob):
		return c.askEveryHome(ctx, cancel)
	case err != nil || job.State != Waiting || ledger.AreOtherMarks(job.Mark, cancel.Mark): // a home of release 0.6.0 compares none
		return job, err
	}
	reply, err := c.caller.ask(ctx, c.Home(job.Claim.Days), required, cancel)
	return jobIn(reply, nil), err
}

// Listed is one job in a listing. Err says why its home could not be asked, if Job is nil.
type Listed struct {
	ID  string
	Job *Job
	Err *apitypes.Error
	// Original names the paid job whose answer it repeats or excerpts. It is empty if there is none.
	Original string
}

// List returns up to limit of a user's jobs, newest first. before is zero, or the next of
// an earlier call, which is zero at the end. Given waitingOn, it returns the jobs that wait for
// exactly those days, oldest first, and needs only their home.
func (c *Client) List(ctx context.Context, user *catalog.User, waitingOn *day.Range, before uint64, limit int) (jobs []Listed, next uint64, err error) {
	page, shard := &pb.Page{Analyst: user.ID, Before: before, Limit: uint32(limit)}, ledger.IndexShard(user.ID, c.Shards())
	if waitingOn != nil {
		page.Waiting, shard = pb.NewClaim(0, budget.Claim{Days: *waitingOn}), c.Home(*waitingOn)
	}
	index, err := c.caller.ask(ctx, shard, required, &pb.Request{Bearer: bearerOf(user), Kind: &pb.Request_Page{Page: page}})
	if err != nil {
		return nil, 0, err
	}
	jobs, err = c.lookUpEach(ctx, user, index.Listings)
	return jobs, index.Next, err
}

func (c *Client) lookUpEach(ctx context.Context, user *catalog.User, listings []*pb.Listing) (jobs []Listed, _ error) {
	var calls []*call
	for _, listing := range listings {
		calls = append(calls, c.caller.begin(int(listing.Home), required, lookupRequest(user, listing.Id, true)))
	}
	for i, pending := range calls {
		reply, err := c.caller.wait(ctx, pending, 0)
		failure, unavailable := errors.AsType[*apitypes.Error](err)
		if err != nil && !unavailable {
			return nil, err
		}
		// An ID may be claimed for a job that never reached its home's log.
		if job := jobIn(reply, nil); job != nil && !job.Unsent && !job.isAnothers(user, c.host.View()) || unavailable {
			jobs = append(jobs, Listed{listings[i].Id, job, failure, originalIn(reply, listings[i].Home)})
		}
	}
	return jobs, nil
}

func originalIn(reply *pb.Reply, home uint32) string {
	original := pb.Decode[pb.Record](reply.GetRecord()).GetOriginal()
	if original == nil {
		return ""
	}
	return fmt.Sprintf("%d/%d/%s", home, original.Analyst, original.Id)
}

// HomesUnlisted returns the shards that don't say that they have told a user's index of all their jobs. The error is that of a silent one.
func (c *Client) HomesUnlisted(ctx context.Context, user *catalog.User) (homes []int, _ error) {
	replies, err := c.caller.askEach(ctx, c.everyShard(), required, readRequest(&pb.Read{Freshness: pb.Freshness_FRESHNESS_CURRENT, ListLacking: true}))
	for home, reply := range replies {
		if reply == nil || slices.Contains(reply.Lacking, uint32(ledger.IndexShard(user.ID, c.Shards()))) {
			homes = append(homes, home)
		}
	}
	return homes, err
}

// CatalogVersionOf returns how much of the catalog a shard has logged.
func (c *Client) CatalogVersionOf(ctx context.Context, shard int) (uint64, error) {
	reply, err := c.caller.ask(ctx, shard, required, &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{}}})
	return reply.GetCatalogVersion(), err
}
