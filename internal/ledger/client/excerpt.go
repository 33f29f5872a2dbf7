package client

import "ration/internal/ledger/internal/pb"

// Excerpter is what a Worker also does if it can read answers. See leader.Excerpter.
type Excerpter interface {
	ExcerptWaiting(job *Request, whole *Draw) (*Derived, error)
}

func (e *environment) Excerpt(job *pb.Job, whole *pb.Record) (*pb.Derived, error) {
	excerpter, reads := e.client.worker().(Excerpter)
	if !reads {
		return nil, nil
	}
	request := requestOf(job)
	request.Fingerprint = job.Fingerprint
	return excerpter.ExcerptWaiting(&request, drawOf(whole))
}
