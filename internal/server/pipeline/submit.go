package pipeline

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/timeline"
)

// recordBytes is about what the ledger stores for a job, beside its ID, request and noise.
const recordBytes = 300

// claimBytes is about what each other shard stores for it, beside its ID.
const claimBytes = 40

// leastPatienceForData is the time in which a job that fits is promised to run. One with less patience
// is not queued for its data, since a short outage would end it for good, where a retry lets it run.
const leastPatienceForData = 5 * time.Minute

var errNoData = apitypes.Errorf(http.StatusServiceUnavailable, "data_unavailable",
	"No copy of some of the job's days can be reached from this node, or an upgrade has yet to convert them. Retry with the same ID.")

// ErrClosed is for a database connection that has closed, or cancelled its query, before that was sent to its home.
var ErrClosed = apitypes.Errorf(http.StatusConflict, "cancelled", "the query was cancelled before it became a job, and paid nothing")

// job is a job as its home has committed it.
type job struct {
	*client.Job
	// computation is set if this request has started to compute the answer.
	computation *client.Computation
}

func found(stored *client.Job, err error) (job, error) { return job{Job: stored}, err }

// Submit runs a job or retries it, and waits up to wait for a final state.
func (s *Service) Submit(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, wait time.Duration) (Outcome, error) {
	start := time.Now()
	stored, err := s.submitCaughtUp(ctx, user, func(apitypes.JobRequest) string { return id }, request, wait)
	if err == nil && !stored.Created {
		err = s.checkReadable(ctx, user, stored.Job)
	} else if err != nil {
		stored, err = found(s.retryOfOtherMeaning(ctx, user, id, request, err))
	}
	if err != nil {
		return Outcome{}, known(err)
	}
	return s.outcomeBy(ctx, user, stored, start.Add(wait))
}

// A naming returns the ID of a request that has its whole range.
type naming func(asked apitypes.JobRequest) string

// submitCaughtUp is submit, with further tries as a folder's tables arrive within wait, and one more if this node's catalog proves to be behind.
func (s *Service) submitCaughtUp(ctx context.Context, user *catalog.User, id naming, request apitypes.JobRequest, wait time.Duration) (job, error) {
	start, version := time.Now(), s.Catalog.View().Version
	stored, err := s.submit(ctx, user, id, request)
	for apitypes.HasCode(err, codeAmidFolder) && s.awaitFolder(ctx, request, version, start.Add(min(wait, longestWaitForFolder))) {
		version = s.Catalog.View().Version
		stored, err = s.submit(ctx, user, id, request)
	}
	if errors.Is(err, client.ErrBehind) {
		s.Catalog.Refresh(ctx)
		stored, err = s.submit(ctx, user, id, request)
	}
	s.metrics.submitted(stored, err, start)
	return stored, err
}

// submit returns the job's first durable state, or on a retry its present one. Nothing is
// planned before the job has a place in the window, so a refusal costs next to nothing.
func (s *Service) submit(ctx context.Context, user *catalog.User, id naming, request apitypes.JobRequest) (started job, err error) {
	arrived := time.Now()
	slot, err := s.Admission.Window(ctx, admission.Short, len(request.SQL))
	if err != nil {
		return job{}, err
	}
	t, admitted := &turn{slot: slot, ctx: ctx}, time.Now()
	defer func() {
		if started.computation == nil {
			t.end()
		}
	}()
	defer bug.Catch(&err)
	p, err := s.prepareInTurn(ctx, user, request, t)
	if err == nil && request.MaxCost > 0 && p.Cost > request.MaxCost {
		err = apitypes.Errorf(http.StatusConflict, "price_changed", "the job now costs rho %s, and not %s: look at its price again", p.Cost, request.MaxCost)
	}
	if err != nil {
		t.end()
		return found(s.retryOfRefused(ctx, user, id(p.asked), request, p.asked, err))
	}
	// From here the job keeps its turn though its caller leaves, or leaving would be a way round the window.
	t.ctx, t.leave = s.Admission.Outlive(ctx, s.ctx)
	planned := p.request(user, id(p.asked))
	planned.Mark, planned.Sent = request.Mark, p.asSent(request)
	if err := s.weigh(ctx, p, planned, t); err != nil {
		return job{}, err
	}
	deciding, cancel := context.WithTimeoutCause(t.ctx, admission.WorkTimeout, admission.ErrDeadline)
	defer cancel()
	if err := s.ruleOutEarlierHomes(deciding, user, request, p, planned); err != nil {
		return found(s.Ledger.Earlier(deciding, user, planned, err))
	}
	question := p.sharedQuestion(user, request)
	free, err := s.shared.derive(deciding, p, question)
	if err != nil {
		return job{}, err
	}
	planned.AwaitsFree = free == nil && s.shared.mayMissPurchases(p, question)
	if free == nil {
		if err := s.awaitRoom(ctx, deciding, user, p, planned, t); err != nil {
			return found(s.Ledger.Earlier(deciding, user, planned, err))
		}
	}
	if client.HasClosed(ctx) {
		return job{}, ErrClosed
	}
	sent := timeline.Log("plan", admitted, timeline.Job(planned.ID), slog.Int64("queued_us", admitted.Sub(arrived).Microseconds()))
	takeBack := s.Admission.Loans.Lend(t.slot)
	stored, err := s.decideOrExcerpt(deciding, user, p, planned, free)
	takeBack()
	timeline.Log("ledger", sent, timeline.Job(planned.ID))
	if err != nil || !paysFor(stored, planned) {
		return found(stored, err)
	}
	return job{Job: stored, computation: s.executor.computeCharged(stored, p.Plan, t)}, nil
}

// paysFor reports whether this node is to finish a job whose charge is for exactly what it has planned.
func paysFor(stored *client.Job, planned *client.Request) bool {
	return stored.State == client.Charged && stored.Draw.Seed != nil &&
		stored.Sampler == planned.Sampler && bytes.Equal(stored.Plan, planned.Plan) && bytes.Equal(stored.Noise, planned.Noise)
}

// decide has the home decide a job, unless it could not be stored, or could neither be finished nor wait.
// In those cases the home may still have it from an earlier try. The free answer may be nil.
func (s *Service) decide(ctx context.Context, user *catalog.User, p prepared, request *client.Request, free *freeAnswer) (*client.Job, error) {
	if err := s.Admission.MayStore(ctx); err != nil {
		return s.Ledger.Earlier(ctx, user, request, err)
	}
	if free.isLarge() { // so that a retry stores nothing
		if earlier, err := s.Ledger.Earlier(ctx, user, request, nil); err != nil || earlier != nil && earlier.State != client.Waiting {
			return earlier, err
		}
	}
	if err := free.addTo(ctx, request, &s.Config); err != nil {
		return s.Ledger.Earlier(ctx, user, request, err)
	}
	submit := s.Ledger.Submit
	if !request.ReuseOnly && request.Derived == nil && !s.Rows.Reachable(p.dataset, p.Days) {
		if request.Patience < leastPatienceForData {
			return s.Ledger.Earlier(ctx, user, request, errNoData)
		}
		submit = s.Ledger.SubmitDataless
	}
	stored, err := submit(ctx, user, request)
	if err == nil && stored.Created { // the home keeps the request whatever it decides
		size := recordBytes + len(request.ID) + len(request.Text) + len(request.Noise) + (s.Ledger.Shards()-1)*(claimBytes+len(request.ID))
		size += len(request.Derived.GetAnswer()) + len(request.Derived.GetPurchases())
		if stored.State == client.Waiting {
			size += int(p.Work.AnswerBytes) // nothing asks again before it is charged
		}
		s.Admission.Stored(ctx, size)
	}
	return stored, err
}
