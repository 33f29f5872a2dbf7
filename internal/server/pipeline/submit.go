package pipeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
)

const (
	// A job of at most cheapScanDays is scanned without first asking whether it
	// is a retry, when asking would cost a log entry of its own.
	cheapScanDays = 100
	maxRescans    = 3
)

var (
	errConflict = apitypes.Errorf(http.StatusConflict, "id_reused",
		"This job ID already names a different request. Send the same request to get its answer, or use a new ID.")
	errQueueFull = apitypes.Errorf(http.StatusTooManyRequests, "too_many_waiting",
		"You have %d jobs waiting for budget, which is the limit. Cancel some, or retry later.", ledger.MaxWaitingJobs)
	errStale = apitypes.Errorf(http.StatusServiceUnavailable, "data_changed",
		"Data was loaded that this node has not caught up with. Retry with the same ID.")
)

// Submit runs a job or retries it, and waits up to wait for a final state.
func (s *Service) Submit(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, wait time.Duration) apitypes.Reply {
	start := time.Now()
	record, err := s.submit(ctx, user, id, request)
	for rescans := 0; err == errStale && rescans < maxRescans; rescans++ {
		s.Catalog.Refresh(ctx)
		record, err = s.submit(ctx, user, id, request)
	}
	s.metrics.submitted(statusOf(record, err), start)
	if err != nil {
		return failure(err)
	}
	return s.render(ctx, user, s.await(ctx, record, start.Add(wait)))
}

// submit returns the job's first durable state, or on a retry its present one.
func (s *Service) submit(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest) (*pb.Record, error) {
	p, err := s.prepare(ctx, request)
	if missing, ok := errors.AsType[notInCatalog](err); ok {
		return s.retryOfUnknown(ctx, user, id, request, missing)
	}
	if err != nil {
		return nil, err
	}
	turn, err := s.admission.admit(ctx, user.ID, p.Plan)
	if err != nil {
		return nil, err
	}
	defer turn.end()

	run := &run{Service: s, prepared: p, job: p.job(user, id, request), home: ledger.Home(p.Days, s.shards), turn: turn}
	record, err := run.submit(ctx)
	if err == nil && !bytes.Equal(record.Job.Digest, run.job.Digest) {
		return nil, errConflict
	}
	return record, err
}

// retryOfUnknown refuses a request for data that this node does not know of, but
// only once every shard that could be its home has no such job, and no newer catalog.
func (s *Service) retryOfUnknown(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, missing notInCatalog) (*pb.Record, error) {
	homes := s.allShards()
	if missing.plan != nil {
		homes = []int{ledger.Home(missing.plan.Days, s.shards)}
	}
	replies, err := s.ledger.callEach(ctx, homes, required, lookupRequest(user.ID, id, false))
	for _, reply := range replies {
		if reply.GetRecord() != nil {
			if record, err := recordIn(reply, nil); err != nil || bytes.Equal(record.Job.Digest, digestOf(identityOf(request))) {
				return record, err
			}
		}
		if reply.GetCatalogVersion() > missing.version {
			err = errStale
		}
	}
	if err != nil {
		return nil, err
	}
	return nil, missing.refusal
}

// run is one pass of a job through this node.
type run struct {
	*Service
	prepared
	job  *pb.Job
	home int
	turn *turn
}

// submit claims the job's ID while it scans, and then offers the candidate to
// the home. If the ID turns out to be known, the scan is dropped and the home
// is asked first, so a retry needs neither the data nor any budget.
func (r *run) submit(ctx context.Context) (*pb.Record, error) {
	index := ledger.IndexShard(r.job.Claim.Analyst, r.shards)
	if index == r.home && r.Days.Len() <= cheapScanDays {
		r.job.Indexing = pb.Indexing_INDEXING_HERE
		candidate, err := r.candidate(ctx)
		return r.offer(ctx, candidate, err)
	}

	scanning, stopScan := context.WithCancel(ctx)
	defer stopScan()
	claim := r.ledger.begin(index, optional, &pb.Request{Kind: &pb.Request_List{List: ledger.ListingOf(r.job, r.shards)}}, func(reply *pb.Reply) {
		if len(reply.Listings) > 0 {
			stopScan()
		}
	})
	// While retries are common, a scan is too likely to be wasted to start early.
	var candidate *pb.Release
	var scanErr error
	if r.Days.Len() <= cheapScanDays || !r.retries.common() {
		candidate, scanErr = r.candidate(scanning)
	}
	claimed, err := r.wait(ctx, claim)
	r.retries.observe(len(claimed.GetListings()) > 0)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		r.job.Indexing = pb.Indexing_INDEXING_LATER
		r.metrics.unindexed.Inc()
	case len(claimed.Listings) > 0:
		if record, err := r.earlier(ctx); record != nil || err != nil {
			return record, err
		}
		if !bytes.Equal(claimed.Listings[0].Digest, r.job.Digest) {
			return nil, errConflict
		}
		scanErr = nil // it may only have been dropped
	}
	if candidate == nil && scanErr == nil {
		candidate, scanErr = r.candidate(ctx)
	}
	return r.offer(ctx, candidate, scanErr)
}

// candidate computes an answer that nobody outside may see unless it is paid for.
func (r *run) candidate(ctx context.Context) (*pb.Release, error) {
	exact, err := r.Store.Scan(ctx, r.dataset, r.Scan)
	r.turn.scanned()
	if err != nil {
		return nil, apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
			"No copy of some of the job's days can be reached from this node. Retry with the same ID.")
	}
	candidate := &pb.Release{Answer: r.Release(exact, privacy.NewSeed()), Noise: receipt.AppendNoise(nil, r.Noises), Cost: int64(r.Cost)}
	candidate.Seal = describe(r.dataset, r.job, candidate).Seal()
	return candidate, nil
}

func describe(dataset *catalog.Dataset, job *pb.Job, release *pb.Release) receipt.Release {
	return receipt.Release{
		AnswerSHA256: sha256.Sum256(release.Answer), Cost: privacy.Rho(release.Cost), DataVersion: job.DataVersion,
		Dataset: dataset.Schema.Name, Days: ledger.Days(job.Claim.First, job.Claim.Last), Noise: release.Noise,
	}
}

// offer gives the home the candidate. If the scan failed, the home may still
// have the answer from an earlier try.
func (r *run) offer(ctx context.Context, candidate *pb.Release, scanErr error) (*pb.Record, error) {
	if scanErr != nil {
		if record, err := r.earlier(ctx); record != nil || err != nil {
			return record, err
		}
		return nil, scanErr
	}
	reply, err := r.wait(ctx, r.ledger.begin(r.home, required, &pb.Request{Kind: &pb.Request_Submit{Submit: &pb.Submit{Job: r.job, Candidate: packed(candidate), Brief: true}}}, nil))
	switch reply.GetStatus() {
	case pb.Status_STATUS_STALE:
		return nil, errStale
	case pb.Status_STATUS_CONFLICT:
		return nil, errConflict
	case pb.Status_STATUS_QUEUE_FULL:
		return nil, errQueueFull
	}
	record, err := recordIn(reply, err)
	if err == nil && record.Job == nil {
		if !bytes.Equal(record.Release.Seal, candidate.Seal) {
			return nil, errors.New("the home committed another answer")
		}
		record.Job, record.Release = r.job, candidate
	}
	return record, err
}

// earlier returns what the home has under the job's ID, or nil.
func (r *run) earlier(ctx context.Context) (*pb.Record, error) {
	return recordIn(r.wait(ctx, r.ledger.begin(r.home, required, lookupRequest(r.job.Claim.Analyst, r.job.Id, false), nil)))
}

// wait keeps the job's turn while the ledger is busy, which is how its load
// reaches admission, but not while a shard is between leaders, which would hold
// up jobs on the others.
func (r *run) wait(ctx context.Context, pending *call) (*pb.Reply, error) {
	return pending.waitOrStall(ctx, r.turn.end)
}
