package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"regexp"

	"ration/internal/apitypes"
)

// A job may be sent many times, and a copy that got no reply may still be on its way. A node
// that refuses one request, say for an expired token, knows nothing of the others. So a refusal
// is the job's outcome only if the ledger has logged it under the ID, or every copy has had one.

// isDefinite reports whether a reply ends the retries. To a job, a gateway's own reply never does.
func (r request) isDefinite(reply Reply) bool {
	return !apitypes.Retryable(reply.Status) && (r.delivery == nil || isFromNode(reply))
}

var jobState = regexp.MustCompile(`"state":\s*"(?:answered|waiting|cancelled|expired|abandoned)"`)

// isFromNode reports whether a reply to a job is a node's. It doesn't decode an answer, which may be large.
func isFromNode(reply Reply) bool {
	if err := reply.Err(); err != nil {
		return !apitypes.HasCode(err, apitypes.CodeNotRation)
	}
	return bytes.HasPrefix(reply.Body, []byte("{")) && bytes.Contains(reply.Body, []byte(`"id":`)) && jobState.Match(reply.Body)
}

var firstID = regexp.MustCompile(`"id":\s*"([^"\\]*)"`)

// namesAnother reports whether a body is about another job, as when a cache mixes up its replies.
func namesAnother(body []byte, id string) bool {
	named := firstID.FindSubmatch(body)
	return named != nil && string(named[1]) != id
}

// unloggedRefusal returns the error of a node's reply that refuses one request for a job, or nil for any other reply.
func unloggedRefusal(reply Reply) *Error {
	refusal, ok := errors.AsType[*Error](reply.Err())
	if !ok || refusal.Retryable() || refusal.Code == apitypes.CodeNotRation || refusal.Code == apitypes.CodeIDReused {
		return nil
	}
	var logged struct{ ID string }
	if json.Unmarshal(reply.Body, &logged) == nil && logged.ID != "" {
		return nil
	}
	return refusal
}

// ForNewIDs returns a client for job IDs that no earlier call can have sent. Its Run and Submit believe a refusal at once.
func (c *Client) ForNewIDs() *Client {
	trusting := *c
	trusting.idsAreNew = true
	return &trusting
}

// confirmed checks the reply to a job that an earlier call may have sent. A node can refuse a request without looking
// for its job. So a refusal stands only if the ledger has no job with the ID that has paid or may yet pay.
func (s *submitter) confirmed(ctx context.Context, id string, reply Reply) Reply {
	refusal := unloggedRefusal(reply)
	if refusal == nil || s.idsAreNew {
		return reply
	}
	job, err := s.Job(ctx, id, 0)
	if failure, ok := errors.AsType[*Error](err); ok && (failure.Code == "unknown_job" || failure.Status == http.StatusUnprocessableEntity) {
		return reply
	}
	if err == nil && (job.State == Cancelled || job.State == Expired) {
		return reply
	}
	return apitypes.NoVerdict(refusal).Reply()
}

// heard notes the reply to one copy.
func (d *delivery) heard(reply Reply) {
	if d == nil {
		return
	}
	if refusal := unloggedRefusal(reply); refusal != nil && refusal.State == apitypes.Refused {
		d.open.Add(-1)
	}
}

// leavesOpen reports whether a reply is a refusal that some copy of the job may yet belie.
func (d *delivery) leavesOpen(reply Reply) bool {
	return d != nil && d.open.Load() > 0 && unloggedRefusal(reply) != nil
}

// outcome returns the last reply to a job, or in its place a 503 if it would falsely pass for final.
func (d *delivery) outcome(reply Reply) Reply {
	if isFromNode(reply) && !d.leavesOpen(reply) {
		return reply
	}
	unknown, ok := errors.AsType[*Error](reply.Err())
	if !ok {
		unknown = apitypes.NotRation(reply.Status)
	}
	return apitypes.NoVerdict(unknown).Reply()
}
