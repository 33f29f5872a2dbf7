package pipeline

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
)

var errUnknownJob = apitypes.Errorf(http.StatusNotFound, "unknown_job", "You have no job with this ID.")

// Get reads a job, and waits up to wait for a final state.
func (s *Service) Get(ctx context.Context, user *catalog.User, id string, wait time.Duration) apitypes.Reply {
	until := time.Now().Add(wait)
	record, err := s.locate(ctx, user.ID, id)
	if err == nil && record == nil {
		err = errUnknownJob
	}
	if err != nil {
		return failure(err)
	}
	return s.render(ctx, user, s.await(ctx, record, until))
}

// Cancel ends a waiting job. A job that has ended already is reported as it is.
func (s *Service) Cancel(ctx context.Context, user *catalog.User, id string) apitypes.Reply {
	record, err := s.locate(ctx, user.ID, id)
	if record != nil && record.State == pb.State_STATE_WAITING {
		record, err = recordIn(s.ledger.call(ctx, s.homeOf(record), required, &pb.Request{Kind: &pb.Request_Cancel{Cancel: &pb.JobKey{Analyst: user.ID, Id: id}}}))
	}
	if err == nil && record == nil {
		err = errUnknownJob
	}
	if err != nil {
		return failure(err)
	}
	reply := s.render(ctx, user, record)
	if record.State == pb.State_STATE_CANCELLED && reply.Status == http.StatusGone {
		reply.Status = http.StatusOK
	}
	return reply
}

// List returns a page of the user's jobs, newest first.
func (s *Service) List(ctx context.Context, user *catalog.User, before string, limit int) (list apitypes.JobList, err error) {
	page := &pb.Page{Analyst: user.ID, Limit: uint32(limit)}
	if before != "" {
		if page.Before, err = strconv.ParseUint(before, 10, 64); err != nil {
			return list, apitypes.Errorf(http.StatusBadRequest, "bad_cursor", "before must be the next of an earlier page")
		}
	}
	index, err := s.ledger.call(ctx, ledger.IndexShard(user.ID, s.shards), required, &pb.Request{Kind: &pb.Request_Page{Page: page}})
	if err != nil {
		return list, err
	}
	if index.Next != 0 {
		list.Next = strconv.FormatUint(index.Next, 10)
	}
	var calls []*call
	for _, listing := range index.Listings {
		calls = append(calls, s.ledger.begin(int(listing.Home), required, lookupRequest(user.ID, listing.Id, true), nil))
	}
	for i, pending := range calls {
		record, err := recordIn(pending.wait(ctx))
		switch {
		case err != nil:
			list.Jobs = append(list.Jobs, apitypes.JobSummary{ID: index.Listings[i].Id, State: apitypes.Unavailable, Reason: new(asError(err).Failure().Reason)})
		case record != nil: // an ID may be claimed for a job that never reached its home
			list.Jobs = append(list.Jobs, s.summary(record))
		}
	}
	return list, nil
}

func (s *Service) homeOf(record *pb.Record) int {
	return ledger.Home(ledger.ClaimOf(record.Job.Claim).Days, s.shards)
}

func lookupRequest(analyst uint32, id string, brief bool) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: analyst, Id: id, Brief: brief}}}
}

func (s *Service) lookup(ctx context.Context, home int, analyst uint32, id string) (*pb.Record, error) {
	return recordIn(s.ledger.call(ctx, home, required, lookupRequest(analyst, id, false)))
}

// locate finds a job from its ID alone. The index may be down or behind, so nil
// means that every shard has said that it has no such job.
func (s *Service) locate(ctx context.Context, analyst uint32, id string) (*pb.Record, error) {
	if s.shards > 1 {
		index, _ := s.ledger.call(ctx, ledger.IndexShard(analyst, s.shards), optional, &pb.Request{Kind: &pb.Request_Find{Find: &pb.JobKey{Analyst: analyst, Id: id}}})
		for _, listing := range index.GetListings() {
			if record, err := s.lookup(ctx, int(listing.Home), analyst, id); record != nil || err != nil {
				return record, err
			}
		}
	}
	// Once the job is found, a shard that is down is not waited for.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var found atomic.Pointer[pb.Reply]
	calls := make([]*call, s.shards)
	for shard := range calls {
		calls[shard] = s.ledger.begin(shard, required, lookupRequest(analyst, id, false), func(reply *pb.Reply) {
			if reply.Record != nil && found.CompareAndSwap(nil, reply) {
				stop()
			}
		})
	}
	if _, err := waitAll(ctx, calls); found.Load() == nil {
		return nil, err
	}
	return recordIn(found.Load(), nil)
}

func (s *Service) allShards() []int {
	shards := make([]int, s.shards)
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// await returns a job's final record if it comes in time. Otherwise it returns
// the waiting one, which was true during this request.
func (s *Service) await(ctx context.Context, record *pb.Record, until time.Time) *pb.Record {
	if record.State != pb.State_STATE_WAITING || !time.Now().Before(until) {
		return record
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	watch := &pb.Request{Kind: &pb.Request_Watch{Watch: &pb.JobKey{Analyst: record.Job.Claim.Analyst, Id: record.Job.Id}}}
	if final, err := recordIn(s.ledger.call(ctx, s.homeOf(record), watching, watch)); err == nil {
		return final
	}
	return record
}

// recordIn returns the record in a home's reply, or nil if it has none.
func recordIn(reply *pb.Reply, err error) (*pb.Record, error) {
	if err != nil || reply.Record == nil {
		return nil, err
	}
	record := &pb.Record{}
	if err := proto.Unmarshal(reply.Record, record); err != nil {
		return nil, err
	}
	if reply.Obstacle != nil && record.State == pb.State_STATE_WAITING {
		record.Obstacle = reply.Obstacle
	}
	if err := unpack(record.Release); err != nil {
		return nil, err
	}
	return record, nil
}
