package client

import "ration/internal/ledger/internal/pb"

// Replanner is what a Worker also does if it can plan queries. See leader.Replanner.
type Replanner interface {
	IsOutdated(sampler uint32) bool
	SamplerFor(job Request) (uint32, bool)
}

func (e *environment) IsOutdated(sampler uint32) bool {
	replanner, plans := e.client.worker().(Replanner)
	return plans && replanner.IsOutdated(sampler)
}

// SamplerFor leaves a job as it is while the node has no Worker. Pin then lets no job be charged.
func (e *environment) SamplerFor(job *pb.Job) (uint32, bool) {
	if replanner, plans := e.client.worker().(Replanner); plans {
		return replanner.SamplerFor(requestOf(job))
	}
	return job.Sampler, true
}
