package pipeline

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc"
)

var errUnknownJob = apitypes.Errorf(http.StatusNotFound, "unknown_job", "You have no job with this ID.")

// Get reads a job, and waits up to wait for a final state.
func (s *Service) Get(ctx context.Context, user *catalog.User, id string, wait time.Duration) (Outcome, error) {
	until := time.Now().Add(wait)
	stored, err := s.locate(ctx, user, id)
	if err != nil {
		return Outcome{}, known(err)
	}
	return s.outcomeBy(ctx, user, stored, until)
}

// Cancel ends a waiting job. A job that has ended already is reported as it is.
func (s *Service) Cancel(ctx context.Context, user *catalog.User, id string) (Outcome, error) {
	stored, err := s.locate(ctx, user, id)
	if err == nil && stored.State == pb.State_STATE_WAITING {
		stored, err = s.cancel(ctx, user, stored.Job)
	}
	if err != nil {
		return Outcome{}, known(err)
	}
	return s.outcomeBy(ctx, user, stored, time.Now())
}

func (s *Service) cancel(ctx context.Context, user *catalog.User, job *pb.Job) (*storedJob, error) {
	end, err := s.Admission.Lookup(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	cancel := &pb.Request{Bearer: shardrpc.BearerOf(user), Kind: &pb.Request_Cancel{Cancel: keyOf(job)}}
	stored, err := storedIn(s.Shards.Call(ctx, s.homeOf(job), shardrpc.Required, cancel))
	if stored == nil && err == nil {
		return nil, errUnknownJob // only a rollback can have lost it since it was found
	}
	return stored, err
}

const (
	// jobsPerStep keeps a long page from holding up a shard's leader.
	jobsPerStep = 25
	// pageBytes ends a page of long queries early.
	pageBytes = 2 << 20
)

// List returns a page of the user's jobs, newest first.
func (s *Service) List(ctx context.Context, user *catalog.User, before string, limit int) (apitypes.JobList, error) {
	list := apitypes.JobList{Next: before}
	for bytes := 0; limit > 0 && bytes < pageBytes; limit -= jobsPerStep {
		step, err := s.listStep(ctx, user, list.Next, min(limit, jobsPerStep))
		if err != nil {
			return apitypes.JobList{}, err
		}
		for _, job := range step.Jobs {
			bytes += len(job.SQL)
		}
		list.Jobs, list.Next = append(list.Jobs, step.Jobs...), step.Next
		if list.Next == "" {
			break
		}
	}
	return list, nil
}

func (s *Service) listStep(ctx context.Context, user *catalog.User, before string, limit int) (list apitypes.JobList, err error) {
	page := &pb.Page{Analyst: user.ID, Limit: uint32(limit)}
	if before != "" {
		if page.Before, err = strconv.ParseUint(before, 10, 64); err != nil {
			return list, apitypes.Errorf(http.StatusBadRequest, "bad_cursor", "before must be the next of an earlier page")
		}
	}
	request := &pb.Request{Bearer: shardrpc.BearerOf(user), Kind: &pb.Request_Page{Page: page}}
	index, err := s.Shards.Call(ctx, ledger.IndexShard(user.ID, s.Shards.Count()), shardrpc.Required, request)
	if err != nil {
		return list, err
	}
	if index.Next != 0 {
		list.Next = strconv.FormatUint(index.Next, 10)
	}
	var calls []*shardrpc.Call
	for _, listing := range index.Listings {
		calls = append(calls, s.Shards.Begin(int(listing.Home), shardrpc.Required, lookupRequest(user, listing.Id, true)))
	}
	for i, pending := range calls {
		stored, err := storedIn(pending.Wait(ctx))
		if failure, ok := errors.AsType[*apitypes.Error](err); ok {
			list.Jobs = append(list.Jobs, apitypes.JobSummary{ID: index.Listings[i].Id, State: apitypes.Unavailable, Reason: new(failure.Failure().Reason)})
		} else if err != nil {
			return list, known(err)
		} else if stored != nil { // an ID may be claimed for a job that never reached its home
			list.Jobs = append(list.Jobs, s.summary(stored.Record))
		}
	}
	return list, nil
}

func lookupRequest(user *catalog.User, id string, brief bool) *pb.Request {
	return &pb.Request{Bearer: shardrpc.BearerOf(user), Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: user.ID, Id: id, Brief: brief}}}
}

// locate finds a job from its ID alone. The index may be down or behind, so
// errUnknownJob means that every shard has said that it has no such job.
func (s *Service) locate(ctx context.Context, user *catalog.User, id string) (*storedJob, error) {
	end, err := s.Admission.Lookup(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	if shards := s.Shards.Count(); shards > 1 {
		find := &pb.Request{Kind: &pb.Request_Find{Find: &pb.JobKey{Analyst: user.ID, Id: id}}}
		index, _ := s.Shards.Call(ctx, ledger.IndexShard(user.ID, shards), shardrpc.Preferred, find)
		for _, listing := range index.GetListings() {
			stored, err := storedIn(s.Shards.Call(ctx, int(listing.Home), shardrpc.Required, lookupRequest(user, id, false)))
			if stored != nil || err != nil {
				return stored, err
			}
		}
	}
	return s.search(ctx, user, id)
}

// search asks every shard for a job. One that went ahead without its index may
// share its ID with another. Then the one that claimed the ID stands for it, or
// else the earlier, so that reads do not switch between the two.
func (s *Service) search(ctx context.Context, user *catalog.User, id string) (*storedJob, error) {
	type finding struct {
		stored *storedJob
		err    error
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	findings := make(chan finding, s.Shards.Count())
	for shard := range s.Shards.Count() {
		go func() {
			stored, err := storedIn(s.Shards.Call(ctx, shard, shardrpc.Required, lookupRequest(user, id, false)))
			findings <- finding{stored, err}
		}()
	}
	best := finding{err: errUnknownJob}
	for range s.Shards.Count() {
		switch next := <-findings; {
		case next.err != nil && best.stored == nil:
			best = next
		case next.stored == nil:
		case next.stored.Job.Indexing != pb.Indexing_INDEXING_LATER:
			return next.stored, nil
		case best.stored == nil || next.stored.SubmittedMillis < best.stored.SubmittedMillis:
			best = next
		}
	}
	return best.stored, best.err
}

// await returns a job's final record if it comes in time. Otherwise it returns
// the waiting one, which was true during this request.
func (s *Service) await(ctx context.Context, user *catalog.User, stored *storedJob, until time.Time) (*storedJob, error) {
	if stored.State != pb.State_STATE_WAITING || !time.Now().Before(until) {
		return stored, nil
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	watch := &pb.Request{Bearer: shardrpc.BearerOf(user), Kind: &pb.Request_Watch{Watch: keyOf(stored.Job)}}
	final, err := storedIn(s.Shards.Call(ctx, s.homeOf(stored.Job), shardrpc.Watching, watch))
	if err == nil || errors.Is(err, catalog.ErrRevokedToken) {
		return final, err
	}
	return stored, nil
}
