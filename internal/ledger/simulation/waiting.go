package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

// This file stands in for a node's side of the check of a waiting job, and for database connections.

// RunWithChecks plays a seed in which waiting jobs must be planned again, outlast withdrawals or get excerpts, and many come from connections that may close without a word.
func RunWithChecks(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.checksWaiting = true
		w.withoutVault()
	})
}

// hazards are what can happen to a job while it waits. They are all zero unless the run checksWaiting.
type hazards struct {
	isStale    bool // it must be planned again
	isOutdated bool // which ends it
	isPart     bool // its answer is an excerpt of any other on its days that is as accurate, and hasExcerpts
	isDenied   bool // it reads whatever its analyst loses
	// connection is nil unless it came from one.
	connection *connection

	// The model's knowledge.
	hasWaited, wasReplanned, wasAccepted, wasDenied bool
}

type connection struct{ isClosed bool }

func (w *world) drawHazards(j *job) {
	if !w.checksWaiting {
		return
	}
	j.isStale, j.isPart = w.chance(0.3), w.chance(0.4)
	j.reuse = j.reuse || j.isPart
	j.isOutdated = j.isStale && w.chance(0.2)
	if j.isDenied = w.chance(0.2); w.chance(0.1) {
		w.after(w.between(0, 5*time.Second), w.withdraw)
	}
	if w.chance(0.4) {
		j.connection = &connection{}
		w.after(0, func() { w.holdConnection(j) })
		if w.chance(0.5) {
			w.after(w.between(0, 10*time.Second), func() { j.connection.isClosed = true })
		}
	}
}

// withdraw takes the dataset from every analyst, and gives it back.
func (c *catalogLog) withdraw() {
	if c.twins > 0 || c.cluster.model.fork != nil {
		return // the versions of the catalog are no longer one line
	}
	c.count("check: access withdrawn")
	for _, rule := range []*catalogpb.SetAccess{{Dataset: datasetName}, {Dataset: datasetName, Everyone: true}} {
		c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_SetAccess{SetAccess: rule}})
	}
}

// holdConnection waits for a job through one node after another, until it has ended or its connection has closed. It never cancels.
func (w *world) holdConnection(j *job) {
	const step = 5 * time.Second
	if j.final != nil || j.connection.isClosed {
		return
	}
	w.after(step, func() { w.holdConnection(j) })
	if p := pick(w.random, w.nodes...).process; p != nil && j.logged != nil {
		tokens := j.id.analyst.tokens
		p.spawn(func(t *task) {
			_ = t.serve(tokens[len(tokens)-1], j.id, step, func(r *request) (*client.Job, error) { // the next step tries again
				return r.checked(func(ctx context.Context) (*client.Job, error) { return r.client.FindOn(ctx, r.user, j.id.text, j.home) })
			})
		})
	}
}

// submitWithHazards is Submit. It leaves every excerpt to the job's home, as a node does that cannot read the whole answer.
func (r *request) submitWithHazards(ctx context.Context, j *job, planned *client.Request) (*client.Job, error) {
	if r.checksWaiting {
		whole := client.Search{Fingerprints: [][]byte{fmt.Append(nil, "whole", planned.Fingerprint)}, Limits: privacy.Scales{Gaussian: []float64{planned.NoiseSize}}}
		if planned.Fingerprint = j.fingerprint(); j.isPart {
			planned.Wholes = whole
		} else {
			planned.Whole = whole
		}
	}
	if j.connection != nil {
		planned.Mark = ledger.ConnectionMark
	}
	stored, err := r.client.Submit(ctx, r.user, planned)
	if _, planned.AwaitsFree = errors.AsType[client.HasWhole](err); planned.AwaitsFree {
		return r.client.Submit(ctx, r.user, planned)
	}
	return stored, err
}

func (j *job) fingerprint() []byte {
	if j.isPart {
		return j.text
	}
	return fmt.Append(nil, j.claim.First, j.claim.Last)
}

// hasExcerpts is false of every third job.
func (j *job) hasExcerpts() bool { return !j.isPart && numberIn(j.text)%3 != 0 }

func (j *job) hasClosed() bool { return j.connection != nil && j.connection.isClosed }

// asConnection returns the context in which anybody waits for a job.
func (j *job) asConnection() context.Context {
	return client.WithConnection(context.Background(), func() bool {
		j.wasAccepted = j.wasAccepted || !j.hasClosed()
		return !j.hasClosed()
	})
}

// Staleness finds the job by its sampler, which is the number of its submission.
func (w worker) Staleness(sampler, _ uint32, _ day.Range, _, _, _ uint64) ledger.Staleness {
	return ledger.Staleness{FewerValues: w.submissions[sampler].job.isStale}
}

// Check takes its time, and often cannot tell.
func (w worker) Check(q client.Question) ledger.Finding {
	j := w.jobOf(q.Job.Text)
	w.running.sleep(w.between(0, pick(w.random, time.Millisecond, 100*time.Millisecond)))
	switch {
	case w.chance(0.2) || w.view.DatasetByID(datasetID) == nil:
		return ledger.Unknown
	case q.Withdrawal != 0 && j.isDenied:
		w.count("check: job denied")
		j.wasDenied = true
		return ledger.Denied
	case q.Replan && j.isOutdated:
		w.count("check: job outdated")
		return ledger.Outdated
	case q.Replan:
		w.count("check: job planned again")
		j.wasReplanned, q.Job.Fingerprint = true, j.fingerprint()
	case q.Whole != nil && isUnreadable(q.Whole.Stored.SHA256[:]):
		return ledger.Unknown
	case q.Whole != nil && w.jobOf(q.Whole.Request.Text).hasExcerpts():
		w.count("check: excerpt worked out")
		q.Job.Derived = &client.Derived{Answer: j.text, SettingsVersion: w.view.DatasetByID(datasetID).SettingsVersion}
		q.Whole.NameAsOriginal(q.Job.Derived)
	case q.Withdrawal != 0:
		w.count("check: job still allowed")
	}
	return ledger.Stands
}

// checkWaited demands that a job which has waited pays only after its check, and after an invitation that its connection has accepted.
func (m *model) checkWaited(j *job, draw *pb.Draw) {
	if m.checksWaiting && m.twins == 0 { // a job that was planned on a lost load reuses nothing
		m.checkPaysForNoFreeAnswer(j, draw)
	}
	switch {
	case !j.hasWaited:
	case j.isStale && !j.wasReplanned:
		failf("%v pays without being planned again", j)
	case j.connection != nil && !j.wasAccepted:
		failf("%v pays though its connection has accepted no invitation", j)
	case j.connection != nil:
		m.count("job: charged by invitation")
	}
}

// failsCheck reports whether a job's check is a reason to cancel it. So is a withdrawal that is still unchecked when its patience ends.
func (m *model) failsCheck(j *job) bool {
	return j.isOutdated || j.wasDenied || m.checksWaiting && m.now-m.submissionOf(j.logged).at+time.Second >= j.patience
}

// lacksFreeAnswer reports whether a job is refused for want of an earlier answer, and some job has paid for one.
func (m *model) lacksFreeAnswer(j *job, record *pb.Record) bool {
	for _, paid := range m.jobs {
		if paid.final.GetDraw() != nil && paid.claim.First == j.claim.First && paid.claim.Last == j.claim.Last && paid.claim.Cost >= j.claim.Cost {
			return j.reuse && record.Obstacle.GetUnchecked()
		}
	}
	return false
}

// checkPaysForNoFreeAnswer demands that a job which may reuse pays only if no earlier charge, at the same version of the data, would do.
func (m *model) checkPaysForNoFreeAnswer(j *job, draw *pb.Draw) {
	for _, paid := range m.jobs {
		if first := paid.final.GetDraw(); j.reuse && !j.isPart && !paid.isPart && first != nil && !paid.abandoned && paid.claim.Cost >= j.claim.Cost &&
			paid.claim.First == j.claim.First && paid.claim.Last == j.claim.Last && first.DataVersion == draw.DataVersion && first.DataHistory == draw.DataHistory {
			failf("%v pays, though %v would answer it", j, paid)
		}
	}
}
