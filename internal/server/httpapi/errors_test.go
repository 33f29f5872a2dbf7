package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"ration/internal/apitypes"
)

func TestServiceErrors(t *testing.T) {
	f := newFixture(t)
	f.jobs.err = fmt.Errorf("listing: %w", apitypes.Errorf(http.StatusTooManyRequests, "overloaded", "slow down"))
	f.refuse("analyst", "GET /v1/jobs", "", http.StatusTooManyRequests, "overloaded")
	f.jobs.err = context.DeadlineExceeded
	f.refuse("analyst", "GET /v1/jobs", "", http.StatusServiceUnavailable, "timed_out")
}

func TestAnUnexpectedErrorKeepsItsTextFromTheCaller(t *testing.T) {
	f := newFixture(t)
	f.jobs.err = errors.New("block of 1234 rows is damaged")
	f.refuse("analyst", "POST /v1/quote", countJob, http.StatusServiceUnavailable, "node_failure")
	if reply := f.ask("analyst", "POST /v1/quote", countJob); bytes.Contains(reply.Body, []byte("1234")) {
		t.Errorf("got %s", reply.Body)
	}
}
