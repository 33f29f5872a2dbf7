package pipeline

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/admission"
	"ration/internal/server/shardrpc"
)

// recordBytes is about what the ledger stores for a job, beside its ID, request and noise.
const recordBytes = 300

var (
	errConflict = apitypes.Errorf(http.StatusConflict, "id_reused",
		"This job ID already names a different request. Send the same request to get its answer, or use a new ID.")
	errQueueFull = apitypes.Errorf(http.StatusTooManyRequests, "too_many_waiting",
		"You have %d jobs or %d MiB of requests waiting for budget, which is the limit. Cancel some, or retry later.",
		ledger.MaxWaitingJobs, ledger.MaxWaitingBytes>>20)
	errBehind = apitypes.Errorf(http.StatusServiceUnavailable, "data_changed",
		"Data was loaded that this node has not caught up with. Retry with the same ID.")
	errNoData = apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
		"No copy of some of the job's days can be reached from this node. Retry with the same ID.")
)

// Submit runs a job or retries it, and waits up to wait for a final state.
func (s *Service) Submit(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, wait time.Duration) (Outcome, error) {
	start := time.Now()
	stored, err := s.submit(ctx, user, id, request)
	if errors.Is(err, errBehind) {
		s.Catalog.Refresh(ctx)
		stored, err = s.submit(ctx, user, id, request)
	}
	s.metrics.submitted(stored, err, start)
	if err != nil {
		return Outcome{}, known(err)
	}
	return s.outcomeBy(ctx, user, stored, start.Add(wait))
}

// submit returns the job's first durable state, or on a retry its present one.
func (s *Service) submit(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest) (*storedJob, error) {
	p, err := s.prepare(ctx, request)
	if missing, ok := errors.AsType[notInCatalog](err); ok {
		return s.retryOfUnknown(ctx, user, id, request, missing)
	}
	if isOverLimit(err) {
		return s.retryOfLarge(ctx, user, id, request, err)
	}
	if err != nil {
		return nil, err
	}
	job := p.job(user, id, request)
	turn, err := s.Admission.AdmitJob(ctx, s.sizeOf(p.Plan, job))
	if err != nil {
		return nil, err
	}
	obstacle := s.Admission.MayStore(ctx)
	if !s.Blocks.Reachable(p.dataset, p.Days) {
		obstacle = errNoData
	}
	stored, err := s.decide(ctx, user, job, obstacle, turn)
	if err == nil && !bytes.Equal(stored.Job.Digest, job.Digest) {
		stored, err = nil, errConflict
	}
	if err == nil && stored.Job == job {
		stored.computation = s.computeCharged(ctx, stored.Record, p.Plan, turn) // this very request was charged
	} else {
		turn.End()
	}
	return stored, err
}

// sizeOf returns what admission is to set aside for a job.
func (s *Service) sizeOf(plan *query.Plan, job *pb.Job) admission.Size {
	return admission.Size{
		Days: plan.Days.Len(), ScanTime: plan.Work.ScanTime, RequestBytes: len(job.Request),
		AnswerBytes: plan.Work.AnswerBytes, MemoryBytes: s.Blocks.ScanBytes(plan.Work.Scan) + plan.Work.ReleaseBytes,
	}
}

// decide has the home decide a job, unless its ID names another request or there
// is an obstacle. In those cases the home may still have it from an earlier try.
func (s *Service) decide(ctx context.Context, user *catalog.User, job *pb.Job, obstacle error, turn *admission.Job) (*storedJob, error) {
	// The job keeps its turn while the ledger is busy, which is how that load reaches
	// admission, but not while a shard is between leaders, which would hold up the others.
	call := func(shard int, patience shardrpc.Patience, request *pb.Request) (*pb.Reply, error) {
		request.Bearer = shardrpc.BearerOf(user)
		return s.Shards.Begin(shard, patience, request).WaitOrStall(ctx, func() { turn.Stall(ctx) })
	}
	home := s.homeOf(job)
	earlierOr := func(refusal error) (*storedJob, error) {
		stored, err := storedIn(call(home, shardrpc.Required, lookupRequest(user, job.Id, false)))
		if stored == nil && err == nil {
			err = refusal
		}
		return stored, err
	}
	if obstacle != nil {
		return earlierOr(obstacle)
	}
	// The home keeps the request whatever it decides.
	s.Admission.Stored(ctx, recordBytes+len(job.Id)+len(job.Request)+len(job.Noise))

	if index := ledger.IndexShard(user.ID, s.Shards.Count()); index == home {
		job.Indexing = pb.Indexing_INDEXING_HERE
	} else {
		listing := ledger.ListingOf(job, s.Shards.Count())
		claimed, err := call(index, shardrpc.Preferred, &pb.Request{Kind: &pb.Request_List{List: listing}})
		switch {
		case ctx.Err() != nil || errors.Is(err, catalog.ErrRevokedToken):
			return nil, errors.Join(err, ctx.Err())
		case err != nil:
			job.Indexing = pb.Indexing_INDEXING_LATER
			s.metrics.unindexed.Inc()
		case len(claimed.Listings) > 0 && !bytes.Equal(claimed.Listings[0].Digest, job.Digest):
			return earlierOr(errConflict)
		}
	}

	reply, err := call(home, shardrpc.Required, &pb.Request{Kind: &pb.Request_Submit{Submit: job}})
	switch reply.GetStatus() {
	case pb.Status_STATUS_CONFLICT:
		return nil, errConflict
	case pb.Status_STATUS_QUEUE_FULL:
		return nil, errQueueFull
	}
	stored, err := storedIn(reply, err)
	if err == nil && stored.Job == nil {
		stored.Job = job
	}
	return stored, err
}

// isOverLimit reports whether a query was refused for the work that it would take.
func isOverLimit(err error) bool {
	failure, ok := errors.AsType[*apitypes.Error](err)
	return ok && slices.Contains([]string{syntax.TooLarge, syntax.TooSlow, syntax.TooComplex}, failure.Code)
}

// retryOfLarge refuses a request that is over a limit, unless it was stored under
// an earlier release's limits.
func (s *Service) retryOfLarge(
	ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, refusal error,
) (*storedJob, error) {
	stored, err := s.locate(ctx, user, id)
	if errors.Is(err, errUnknownJob) || err == nil && !bytes.Equal(stored.Job.Digest, digestOf(identityOf(request))) {
		return nil, refusal
	}
	return stored, err
}

// retryOfUnknown refuses a request for data that this node does not know of, but
// only once every shard that could be its home has no such job, and no newer catalog.
func (s *Service) retryOfUnknown(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, missing notInCatalog) (*storedJob, error) {
	end, err := s.Admission.Lookup(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	homes := s.Shards.All()
	if missing.plan != nil {
		homes = []int{ledger.Home(missing.plan.Days, s.Shards.Count())}
	}
	replies, err := s.Shards.CallEach(ctx, homes, shardrpc.Required, lookupRequest(user, id, false))
	for _, reply := range replies {
		if reply.GetRecord() != nil {
			if stored, err := storedIn(reply, nil); err != nil || bytes.Equal(stored.Job.Digest, digestOf(identityOf(request))) {
				return stored, err
			}
		}
		if reply.GetCatalogVersion() > missing.version {
			err = errBehind
		}
	}
	if err != nil {
		return nil, err
	}
	return nil, missing.refusal
}
