package client

import (
	"errors"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// The refusals that callers tell apart.
var (
	ErrConflict = apitypes.Errorf(http.StatusConflict, "id_reused",
		"This job ID already names a different request, so use a new ID for this one. If the other request became a job, sending it again gets its answer.")
	ErrUnknownJob = apitypes.Errorf(http.StatusNotFound, "unknown_job", "You have no job with this ID.")
	ErrFinishing  = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeFinishing,
		"The job is paid for, and its answer is not ready yet. Retry with the same ID, which costs nothing more.")
	ErrBehind = apitypes.Errorf(http.StatusServiceUnavailable, "data_changed",
		"The data or a schema has changed, and this node has not caught up with that. Retry with the same ID.")
)

var (
	errQueueFull = apitypes.Errorf(http.StatusTooManyRequests, "too_many_waiting",
		"You have as many jobs, or bytes of requests, waiting for budget at this job's shard as its node has memory for. Cancel some, or retry later.")
	errStopping = apitypes.Errorf(http.StatusServiceUnavailable, "node_stopping",
		"This node is stopping. Retry with the same ID through another node.")
	errTimeUp = errors.New("no reply came in time")
)

// errSilent is how a call fails whose shard does not answer.
func (c *Client) errSilent(shard int) error {
	if c.Fenced != nil && c.Fenced(shard) {
		return apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeNeedsRestore,
			"Ledger shard %d decides nothing, because its disks are older than the vault. An operator must restore it. "+
				"Retry with the same ID after that, or through the restored cluster if there is one already.", shard)
	}
	if c.IsLed != nil && c.IsLed(shard) { // clients treat both alike, so the code is the same
		return apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
			"Ledger shard %d has a leader, which did not answer in time: it may be overloaded, or be waiting for a slow vault. "+
				"Retry with the same ID. If this lasts, tell an operator.", shard)
	}
	return apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
		"This node cannot reach a majority of the replicas of ledger shard %d. "+
			"Retry with the same ID, through another node if you can. If this lasts, tell an operator: the shard may need repair.", shard)
}
