package client

import "ration/internal/ledger/internal/pb"

// Replanner is what a Worker also does if it can plan queries. See leader.Replanner.
type Replanner interface {
	IsOutdated(sampler uint32) bool
	Replan(job *Request) bool
}

func (e *environment) IsOutdated(sampler uint32) bool {
	replanner, plans := e.client.worker().(Replanner)
	return plans && replanner.IsOutdated(sampler)
}

// Replan keeps a job waiting while the node has no Worker.
func (e *environment) Replan(job *pb.Job) bool {
	request := requestOf(job)
	replanner, plans := e.client.worker().(Replanner)
	right := !plans || replanner.Replan(&request)
	job.Sampler, job.Fingerprint, job.Searches = request.Sampler, request.Fingerprint, request.searchMessages()
	return right
}
