package node

import (
	"errors"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/format"
)

// The exit statuses of a node that has failed. Go's runtime uses 2 for a crash.
const (
	// ExitFailed is for a fault that may pass, so the node should be started again.
	ExitFailed = 1
	// ExitRemoved is for a node that has left the cluster for good.
	ExitRemoved = 3
	// ExitOutdated is for a program that is older than its data or its cluster.
	ExitOutdated = 4
)

// ExitStatus returns the status with which a process should end after an error from Run.
func ExitStatus(err error) int {
	_, clusterIsNewer := errors.AsType[catalog.OutdatedError](err)
	switch {
	case errors.Is(err, ErrRemoved) || errors.Is(err, errTwin) || errors.Is(err, replica.ErrReplaced):
		return ExitRemoved
	case clusterIsNewer || errors.Is(err, format.ErrNewer):
		return ExitOutdated
	}
	return ExitFailed
}
