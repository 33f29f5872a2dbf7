package client

import "ration/internal/ledger/internal/pb"

// Replanner is what a Worker also does if it can plan queries. See leader.Replanner.
type Replanner interface {
	IsOutdated(sampler uint32) bool
	PredatesValues(dataset uint32, revision, dataVersion uint64) bool
	Replan(job *Request, dataVersion uint64) bool
}

func (e *environment) IsOutdated(sampler uint32) bool {
	replanner, plans := e.client.worker().(Replanner)
	return plans && replanner.IsOutdated(sampler)
}

func (e *environment) PredatesValues(job *pb.Job, dataVersion uint64) bool {
	replanner, plans := e.client.worker().(Replanner)
	return plans && replanner.PredatesValues(job.Claim.Dataset, pb.RevisionIn(job.Plan), dataVersion)
}

// Replan keeps a job waiting while the node has no Worker.
func (e *environment) Replan(job *pb.Job, dataVersion uint64) bool {
	request := requestOf(job)
	replanner, plans := e.client.worker().(Replanner)
	right := !plans || replanner.Replan(&request, dataVersion)
	job.Sampler, job.Fingerprint, job.Searches = request.Sampler, request.Fingerprint, request.searchMessages()
	job.Cells = uint32(request.Cells)
	if wholes := request.Wholes.message(); wholes != nil {
		job.Wholes = wholes
	}
	return right
}
