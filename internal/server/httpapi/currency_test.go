package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/server/pipeline"
)

// servedAlone is written apart from the routes, so that a new endpoint needs a second decision
// to go without a witness. The shards check the token of a job, and the catalog that of a change.
var servedAlone = []string{
	"submitJob", "getJob", "getPrice", "cancelJob", "listJobs", "quoteJob", "dryRunJob", "addUser", "startSignOn", "finishSignOn",
	"getMe", "getLoadActivity", "listNodeURLs", "getOpenAPI", "getHealth", "getReadiness", "getStatus", "getMetrics",
}

type silentShards struct{ Accounts }

var errSilent = apitypes.Errorf(http.StatusServiceUnavailable, "no_majority", "no shard answers")

func (silentShards) ConfirmDays(context.Context, *catalog.User, day.Range) error { return errSilent }
func (silentShards) ConfirmToken(context.Context, *catalog.User) error           { return errSilent }

func (silentShards) Holds(context.Context) (apitypes.Holds, error) {
	return apitypes.Holds{Holds: make([]apitypes.Hold, 1)}, nil
}

func TestANodeWithNoWitnessTellsNothingFromItsCopy(t *testing.T) {
	f := newFixture(t)
	f.catalogs.LoseMajority()
	f.Accounts = silentShards{}
	f.rebuild()
	for _, r := range f.routes {
		if slices.Contains(servedAlone, r.name) {
			continue
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		request := httptest.NewRequestWithContext(ctx, r.method, wildcard.ReplaceAllString(r.path, "visits"), strings.NewReader("{}"))
		request.Header.Set("Authorization", "Bearer "+f.tokens["admin"])
		reply := httptest.NewRecorder()
		f.ServeHTTP(reply, request)
		cancel()
		if reply.Code != http.StatusServiceUnavailable {
			t.Errorf("%s got %d %s", r.name, reply.Code, reply.Body)
		}
	}
	f.refuse("analyst", "GET /v1/me", "", http.StatusServiceUnavailable, "no_majority")
	succeed[apitypes.JobList](f, "analyst", "GET /v1/jobs", "")
}

func TestTheShardsVouchOnlyForDatasetsWithDays(t *testing.T) {
	f := newFixture(t)
	labs := synth.Schema()
	labs.Name = "labs"
	if _, err := f.Catalog.CreateDataset(t.Context(), "admin", schema.Of(labs), budget.DefaultSettings()); err != nil {
		t.Fatal(err)
	}
	f.catalogs.LoseMajority()
	f.refuse("analyst", "GET /v1/datasets", "", http.StatusServiceUnavailable, catalog.CodeUnavailable)
	if list := succeed[apitypes.DatasetList](f, "analyst", "GET /v1/datasets?loaded=true", ""); len(list.Datasets) != 1 {
		t.Errorf("got %+v", list)
	}
}

type lookupJobs struct{ Jobs }

func (lookupJobs) Submit(context.Context, *catalog.User, string, apitypes.JobRequest, time.Duration) (pipeline.Outcome, error) {
	return pipeline.Outcome{}, apitypes.Errorf(http.StatusBadRequest, syntax.OnlyPublic, "it reads only lookups")
}

func TestAQueryOfLookupsNeedsAWitness(t *testing.T) {
	f := newFixture(t)
	f.Jobs, f.Accounts = lookupJobs{}, silentShards{}
	f.rebuild()
	f.refuse("analyst", "PUT /v1/jobs/prices", `{"sql": "SELECT * FROM prices"}`, http.StatusServiceUnavailable, "no_majority")
}
