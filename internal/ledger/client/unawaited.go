package client

import "ration/internal/ledger/internal/pb"

// Awaiter is what a Worker also does if its cluster has database connections. See leader.Awaiter.
type Awaiter interface {
	IsAwaited(analyst uint32, id string) bool
}

func (e *environment) IsAwaited(job pb.Key) bool {
	awaiter, asks := e.client.worker().(Awaiter)
	return !asks || awaiter.IsAwaited(job.Analyst, job.ID)
}
