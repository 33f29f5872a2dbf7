package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/pipeline"
)

// outlivedJobs answers a job after something has happened, unless that fails.
type outlivedJobs struct {
	Jobs
	meanwhile func() error
}

func (j outlivedJobs) Submit(context.Context, *catalog.User, string, apitypes.JobRequest, time.Duration) (pipeline.Outcome, error) {
	return cannedOutcome, j.meanwhile()
}

func TestAJobThatMayBeChargedIsNotCalledRefused(t *testing.T) {
	expectDoubt := func(reply apitypes.Reply, status int) {
		t.Helper()
		if failure, ok := errors.AsType[*apitypes.Error](reply.Err()); !ok || failure.Status != status || failure.State != apitypes.Unavailable {
			t.Errorf("got %d %s", reply.Status, reply.Body)
		}
	}
	f := newFixture(t)
	f.Jobs = outlivedJobs{meanwhile: func() error { return f.ask("operator", "DELETE /v1/users/analyst/tokens", "").Err() }}
	f.rebuild()
	expectDoubt(f.ask("analyst", "PUT /v1/jobs/a", countJob), http.StatusUnauthorized)
	f.refuse("analyst", "PUT /v1/jobs/b", countJob, http.StatusUnauthorized, "token_revoked")

	// A proxy may have sent it to another node first, while the token was good.
	for _, header := range []string{"X-Forwarded-For", "Forwarded", "Via"} {
		r, w := httptest.NewRequest(http.MethodPut, "/v1/jobs/c", strings.NewReader(countJob)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+f.tokens["analyst"])
		r.Header.Set(header, "192.0.2.1")
		f.ServeHTTP(w, r)
		expectDoubt(apitypes.Reply{Status: w.Code, Body: w.Body.Bytes()}, http.StatusUnauthorized)
	}

	// The node that it was passed to may have a later catalog, and may yet run it.
	f = newFixture(t)
	f.Forwarder = busyNode(func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
	f.Jobs = outlivedJobs{meanwhile: func() error { return apitypes.Errorf(http.StatusUnprocessableEntity, "day_not_loaded", "not yet") }}
	f.rebuild()
	expectDoubt(f.ask("analyst", "PUT /v1/jobs/a", countJob), http.StatusUnprocessableEntity)
}
