package leader

import (
	"bytes"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// A job can wait through an upgrade that mends its query. So before the home charges a waiting job of an older sampler,
// or gives it a stored answer, it has the job planned again. The job then gets an answer that is right, or is cancelled.
// The same goes for a job whose days have since been loaded with values that its schema lacks, or that only a large node can answer.

// Replanner is what an Env also does if its node can plan queries.
type Replanner interface {
	// IsOutdated reports, without blocking, whether the node has a later sampler than this.
	IsOutdated(sampler uint32) bool
	// PredatesValues reports, without blocking, whether a version of a job's data may have values that its schema lacks.
	PredatesValues(job *pb.Job, dataVersion uint64) bool
	// Replan gives a waiting job the sampler, the fingerprint and the searches that are right for it on a version of its data, or
	// reports that none are. It leaves the job without a fingerprint if it cannot tell yet. It may block.
	Replan(job *pb.Job, dataVersion uint64) bool
}

// maxReplanBatches is how many batches a Replanner has at once. The field busy keeps it so.
const maxReplanBatches = 1

// replanning has the attempts that wait for a Replanner.
type replanning struct {
	unplanned []*attempt
	busy      bool
}

// renamedSearches are those that a waiting job got when it was last replanned. An update that adds a value gives answers other names.
type renamedSearches struct {
	plannedAt time.Time
	searches  []*pb.Search
	wholes    *pb.Search
}

// searchesLife bounds how late a review learns of an update's names.
const searchesLife = 30 * time.Second

// recallSearches gives a waiting job its renamedSearches, if it needs any. It returns false if the job must first be replanned.
func (l *leader) recallSearches(job *pb.Job) bool {
	replanner, plans := l.env.(Replanner)
	if !plans || !job.Reuse || !replanner.PredatesValues(job, l.DataVersion(job.Claim)) {
		return true
	}
	renamed := l.noteOn(job.Key()).renamed
	job.Searches, job.Wholes = renamed.searches, renamed.wholes
	return l.recently(renamed.plannedAt, searchesLife)
}

// startWaiting is start for a job that has waited.
func (l *leader) startWaiting(a *attempt, job *pb.Job) {
	replanner, plans := l.env.(Replanner)
	a.checkedVersion = l.DataVersion(job.Claim)
	if l.isPast(job.UntilMillis) || !plans || job.Cells == 0 && !replanner.IsOutdated(job.Sampler) && !replanner.PredatesValues(job, a.checkedVersion) {
		l.startOrExcerpt(a, job)
		return
	}
	a.key, a.claim, a.startedAt = job.Key(), job.Claim, l.now
	l.attempts[a.key], l.replanning.unplanned = a, append(l.replanning.unplanned, a)
	l.replanBatch(replanner)
}

// isUnchecked reports whether a load has come during a waiting job's attempt, for which it must be replanned.
func (l *leader) isUnchecked(a *attempt, dataVersion uint64) bool {
	replanner, plans := l.env.(Replanner)
	return plans && a.submitter == nil && dataVersion != a.checkedVersion && replanner.PredatesValues(pb.Decode[pb.Job](a.encoded), dataVersion)
}

func (l *leader) replanBatch(replanner Replanner) {
	batch, env, finished := l.replanning.unplanned, l.env, l.finished
	if l.replanning.busy || batch == nil {
		return
	}
	l.replanning = replanning{busy: true}
	env.Go(func() {
		jobs, right := make([]*pb.Job, len(batch)), make([]bool, len(batch))
		for i, a := range batch {
			jobs[i] = pb.Decode[pb.Job](a.encoded)
			right[i] = replanner.Replan(jobs[i], a.checkedVersion)
		}
		finished <- func() {
			for i, a := range batch {
				l.resume(a, jobs[i], right[i])
			}
			l.replanning.busy = false
			l.replanBatch(replanner)
		}
		env.Wake(0)
	})
}

// resume starts an attempt on the replanned job, which the log then puts in the stored one's place. If no sampler is right, it cancels the job.
func (l *leader) resume(a *attempt, job *pb.Job, right bool) {
	end := func() {
		a.block()
		l.endAttempt(a, state.Result{})
	}
	if l.Waiter(a.key) != nil && job.Fingerprint != nil {
		l.noteOn(a.key).renamed = renamedSearches{a.startedAt, job.Searches, job.Wholes}
	}
	stored, upgraded := pb.Decode[pb.Job](a.encoded), l.WriteFormat() >= state.FormatV4
	switch {
	case !upgraded && right && job.Sampler == stored.Sampler && bytes.Equal(job.Fingerprint, stored.Fingerprint):
		l.startOrExcerpt(a, stored)
	case !upgraded || right && job.Fingerprint == nil:
		end() // it waits until the shard has heard that every node is upgraded, and this node can plan it
	case !right:
		l.noteOn(a.key).obstacle = &pb.Obstacle{Outdated: true}
		l.proposeEnd(a.key, pb.State_STATE_CANCELLED, end)
	default:
		a.encoded = pb.Encode(job)
		l.startOrExcerpt(a, job)
	}
}
