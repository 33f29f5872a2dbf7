package client

import "ration/internal/ledger/internal/pb"

// Rechecker is what a Worker also does if it can check access. See leader.Rechecker.
type Rechecker interface {
	// IsAllowed is given the standing under which the job was last checked.
	IsAllowed(job *Request, standing, version uint64) (bool, error)
}

// CanRecheck keeps jobs waiting while the node has no Worker.
func (e *environment) CanRecheck() bool {
	worker := e.client.worker()
	_, checks := worker.(Rechecker)
	return checks || worker == nil
}

func (e *environment) IsAllowed(job *pb.Job, version uint64) (bool, error) {
	rechecker, checks := e.client.worker().(Rechecker)
	if !checks {
		return false, ErrBehind
	}
	request := requestOf(job)
	return rechecker.IsAllowed(&request, job.RevokedAt, version)
}
