package httpapi

import (
	"net/http"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/server/door"
	"ration/internal/server/pipeline"
)

var seenByViews = parameter{
	"seen", "For a change of views: the version from GET /v1/catalog. It gets 409 concurrent_change if one of its views has changed since.", 0,
}

// define runs a request whose statements are CREATE VIEW and DROP VIEW.
func (h *jobRoutes) define(c *call, id string, request apitypes.JobRequest) (pipeline.Outcome, error) {
	t := door.Transaction{ID: id, IsWanted: func() bool { return c.request.Context().Err() == nil }}
	if query := c.request.URL.Query(); query.Has("seen") {
		seen, err := strconv.ParseUint(query.Get("seen"), 10, 64)
		if err != nil {
			return pipeline.Outcome{}, badRequest("bad_change", "seen must be the version from GET /v1/catalog")
		}
		t.Seen = &seen
	}
	if !apitypes.IsBound(id) { // such an ID is no other text's
		if err := h.checkNoJob(c, id); err != nil {
			return pipeline.Outcome{}, err
		}
	}
	for _, sql := range append([]string{request.SQL}, request.Then...) {
		t.Statements = append(t.Statements, door.Statement{SQL: sql, Project: request.Project})
	}
	return c.server.checks().Define(c.context(), t)
}

// checkNoJob refuses an ID that the ledger is known to have. As for a job, a shard that is out of reach can't object.
func (h *jobRoutes) checkNoJob(c *call, id string) error {
	_, err := h.jobs.Get(c.context(), c.user, id, 0)
	if err != nil {
		switch failure := door.Explain(err, c.server.Logger, "submitJob"); {
		case failure.Code == apitypes.CodeFinishing || failure.Code == "answer_unavailable":
		case failure.Code == "unknown_job" || failure.Status == http.StatusServiceUnavailable:
			return nil
		case failure.Retryable() || failure.Status == http.StatusUnauthorized:
			return err
		}
	}
	return apitypes.Errorf(http.StatusConflict, apitypes.CodeIDReused, "This ID is that of a job. No view was changed: use a new ID.")
}
