package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/query/syntax"
)

const (
	// pollWait is how long one request waits on the server for a queued job.
	pollWait = 10 * time.Second
	// queueWait is how long a job that was refused for overload then offers to queue.
	queueWait = 3 * time.Second
	// jobTimeout allows for the widest scan on a busy cluster. Hedging, not
	// this, is what gets past a node that hangs.
	jobTimeout = time.Minute
)

var never = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// Job is a job that is answered, waiting, cancelled or expired. Numbers in
// Rows are json.Number, so no digit is lost.
type Job struct {
	apitypes.Job
	// Raw is the reply as the node sent it. Keep it for `ration audit verify --answers`.
	Raw json.RawMessage `json:"-"`
}

// NewIDFor returns a job ID that no other job has, and that the cluster accepts for one request only, even during a partition.
func NewIDFor(job JobRequest) string {
	job.SQL = string([]rune(job.SQL)) // as a node will read it: JSON replaces each byte that is not UTF-8
	return apitypes.BindID(NewID(), job)
}

// NewID returns a job ID that no other job has. Prefer NewIDFor if the request is known.
func NewID() string {
	return time.Now().UTC().Format("20060102-") + strings.ToLower(rand.Text()[:16])
}

// Query runs a job under a new ID. See Run.
func (c *Client) Query(ctx context.Context, job JobRequest) (*Job, error) {
	return c.ForNewIDs().Run(ctx, NewIDFor(job), job, nil)
}

// A JobError is a failure of Run or Query. Unless it wraps ErrNotSent or an *Error
// that is not Retryable, the job may have been charged: run it again with this ID to get
// its answer for free. ErrNotSent tells nothing of an earlier call with the ID.
type JobError struct {
	ID  string
	Err error
}

func (e *JobError) Error() string { return "job " + e.ID + ": " + e.Err.Error() }
func (e *JobError) Unwrap() error { return e.Err }

// A submitter is the part of a Client that sends jobs. It reports a refusal as final only if no copy of the job can be charged.
type submitter struct {
	sender    sender
	idsAreNew bool // see ForNewIDs
}

// Run submits a job and waits for its answer, for as long as the job's patience
// and ctx allow. If onWait is not nil it is told why the job waits, now and
// then. Anything but an answer is a *JobError, which wraps an *Error if the job
// was refused, cancelled or expired.
func (s *submitter) Run(ctx context.Context, id string, job JobRequest, onWait func(*Job)) (*Job, error) {
	// Later rounds submit again, rather than read, because the request names
	// the job's home shard and so needs no other.
	submit := submission(job, new(delivery))
	submit.finishBy = never
	for wait := time.Duration(0); ; wait = pollWait {
		reply, err := s.sendJob(ctx, id, submit, wait)
		if err == nil {
			err = s.confirmed(ctx, id, submit.delivery.outcome(reply)).Err()
		}
		result, err := decodeJob(reply, err)
		if err != nil {
			return nil, &JobError{ID: id, Err: err}
		}
		if result.State != Waiting {
			return result, nil
		}
		if onWait != nil {
			onWait(result)
		}
	}
}

// Submit submits or retries a job, and waits at most wait for it to end. A
// refusal is an *Error. One that is Retryable leaves the outcome unknown.
func (s *submitter) Submit(ctx context.Context, id string, job JobRequest, wait time.Duration) (*Job, error) {
	sent := new(delivery)
	reply, err := s.submit(ctx, id, job, wait, sent)
	if err != nil {
		return nil, err
	}
	return decodeJob(s.confirmed(ctx, id, sent.outcome(reply)), nil)
}

// SubmitRaw is Submit without decoding: any reply from a node is returned as it is.
func (s *submitter) SubmitRaw(ctx context.Context, id string, job JobRequest, wait time.Duration) (Reply, error) {
	return s.submit(ctx, id, job, wait, new(delivery))
}

func (s *submitter) submit(ctx context.Context, id string, job JobRequest, wait time.Duration, sent *delivery) (Reply, error) {
	return s.awaitJob(ctx, id, submission(job, sent), wait)
}

func submission(job JobRequest, sent *delivery) request {
	r := request{method: http.MethodPut, body: jobBody(job), delivery: sent, changesViews: syntax.IsDefinition(job.SQL)}
	if job.MaxCost > 0 {
		r.query = url.Values{"max_cost": {job.MaxCost.String()}}
	}
	return r
}

func (s *submitter) awaitJob(ctx context.Context, id string, r request, wait time.Duration) (Reply, error) {
	// Without a wait a node replies as soon as the job is answered or queued, so
	// its silence can be told from a wait for budget.
	r.finishBy = time.Now().Add(wait)
	reply, err := s.sendJob(ctx, id, r, 0)
	if err != nil || reply.Status != http.StatusAccepted || wait <= 0 {
		return reply, err
	}
	return s.sendJob(ctx, id, r, wait)
}

// SubmitQueueing is SubmitRaw with the wait offered from the start, so that a busy node queues the job
// for that long and needs no retry. The price is that a node which hangs is noticed only after the wait.
func (s *submitter) SubmitQueueing(ctx context.Context, id string, job JobRequest, wait time.Duration) (Reply, error) {
	submit := submission(job, new(delivery))
	submit.finishBy = time.Now().Add(wait)
	return s.sendJob(ctx, id, submit, wait)
}

// Job reads one of the caller's jobs, and waits at most wait for it to end.
func (s *submitter) Job(ctx context.Context, id string, wait time.Duration) (*Job, error) {
	return decodeJob(s.awaitJob(ctx, id, request{method: http.MethodGet}, wait))
}

// Cancel cancels a waiting job. If it comes too late it returns the answer.
func (s *submitter) Cancel(ctx context.Context, id string) (*Job, error) {
	return decodeJob(s.sendJob(ctx, id, request{method: http.MethodDelete}, 0))
}

func (s *submitter) sendJob(ctx context.Context, id string, r request, wait time.Duration) (Reply, error) {
	if err := apitypes.CheckID(id); err != nil {
		return Reply{}, err
	}
	if r.changesViews { // so that a copy which arrives late undoes no later change
		seen, err := s.catalogVersion(ctx)
		if err != nil {
			return Reply{}, r.delivery.explain(err)
		}
		r.query = url.Values{"seen": {strconv.FormatUint(seen, 10)}}
	}
	r.path, r.isJob = "/v1/jobs/"+id, true
	reply, err := s.sender.send(ctx, r.offering(wait))
	return reply, r.delivery.explain(err)
}

// offering returns a request for a job with this wait.
func (r request) offering(wait time.Duration) request {
	r.timeout, r.hedgeAfter = wait+jobTimeout, wait+hedgeAfter
	if wait > 0 {
		query := url.Values{} // copies of the request share the old one
		maps.Copy(query, r.query)
		query.Set("wait", strconv.FormatFloat(wait.Seconds(), 'f', -1, 64))
		r.query = query
	}
	return r
}

// offeringToQueue gives a request that has no wait a short one, if its caller has
// the time. A busy node refuses those without one first.
func (r request) offeringToQueue() request {
	if r.query.Has("wait") || time.Until(r.finishBy) < queueWait {
		return r
	}
	return r.offering(queueWait)
}

// jobBody leaves out the ends of the range that are FromWhere.
func jobBody(job JobRequest) any {
	given := func(end Day) *Day {
		if end == FromWhere {
			return nil
		}
		return &end
	}
	return struct {
		JobRequest
		From *Day `json:"from,omitempty"`
		To   *Day `json:"to,omitempty"`
	}{job, given(job.From), given(job.To)}
}

func decodeJob(reply Reply, err error) (*Job, error) {
	if err == nil && (reply.Status != http.StatusGone || !isFromNode(reply)) {
		err = reply.Err()
	}
	if err == nil && !isFromNode(reply) {
		err = apitypes.NotRation(reply.Status)
	}
	if err != nil {
		return nil, err
	}
	job := &Job{Raw: reply.Body}
	if err := decode(reply.Body, &job.Job); err != nil {
		return nil, err
	}
	return job, nil
}

// Jobs lists at most limit of the caller's jobs, newest first. For the first
// page before is empty; for a later one it is the last page's Next.
func (c *Client) Jobs(ctx context.Context, before string, limit int) (JobList, error) {
	query := url.Values{"before": {before}, "limit": {strconv.Itoa(limit)}}
	return call[JobList](ctx, c, request{method: http.MethodGet, path: "/v1/jobs", query: query})
}

// Quote tells what a job would cost and when it would run. It is free.
func (c *Client) Quote(ctx context.Context, job JobRequest) (Quote, error) {
	return call[Quote](ctx, c, request{method: http.MethodPost, path: "/v1/quote", body: jobBody(job), hedgeAfter: hedgeAfter})
}

// DryRun runs a job on dummy data, to show the shape of its answer. It is free.
func (c *Client) DryRun(ctx context.Context, job JobRequest) (*Job, error) {
	return decodeJob(c.sender.send(ctx, request{method: http.MethodPost, path: "/v1/dry-run", body: jobBody(job), hedgeAfter: hedgeAfter}))
}
