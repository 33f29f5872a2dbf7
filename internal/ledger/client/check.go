package client

import (
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/leader"
)

// A Question is what a home asks its node about a waiting job. See leader.Question.
type Question struct {
	// Job is given its new plan, or its excerpt as Derived.
	Job *Request
	// Withdrawal, unless it is 0, asks whether the job's analyst may still send it at this version of the catalog.
	// Standing is the one under which that was last checked.
	Withdrawal, Standing uint64
	// Replan asks for the sampler, the fingerprint and the searches that are right for the job at DataVersion.
	Replan      bool
	DataVersion uint64
	// Whole, unless it is nil, asks for the job's excerpt of this answer, if it has one.
	Whole *Draw
	// SharedTables asks the node to submit the job's answer from those, if they have it.
	SharedTables bool
}

func (e *environment) Staleness(job *pb.Job, dataVersion uint64) ledger.Staleness {
	worker := e.client.Finisher.worker()
	if worker == nil {
		return ledger.Staleness{} // without one, Pin lets no waiting job be charged
	}
	return worker.Staleness(job.Sampler, job.Claim.Dataset, job.Claim.Days(), pb.RevisionIn(job.Plan), job.DataVersion, dataVersion)
}

func (e *environment) Check(asked *leader.Question) ledger.Finding {
	worker, job := e.client.Finisher.worker(), asked.Job
	if worker == nil {
		return ledger.Unknown
	}
	request := requestOf(job)
	request.Fingerprint = job.Fingerprint
	q := Question{
		Job: &request, Withdrawal: asked.Withdrawal, Standing: job.RevokedAt,
		Replan: asked.Replan, DataVersion: asked.DataVersion, SharedTables: asked.SharedTables,
	}
	if asked.Whole != nil {
		q.Whole = drawOf(asked.Whole)
	}
	finding := worker.Check(q)
	if finding != ledger.Stands {
		return finding
	}
	if job.Derived = request.Derived; asked.Replan {
		job.Sampler, job.Fingerprint, job.Searches, job.Cells = request.Sampler, request.Fingerprint, request.searchMessages(), uint32(request.Cells)
		if wholes := request.Wholes.message(); wholes != nil {
			job.Wholes = wholes
		}
	}
	return finding
}
