package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

const visitsPolicy = "/v1/datasets/visits/policy"

// ordered adds to a request an ID and the present version.
func (f *fixture) ordered(request, id string) string {
	return fmt.Sprintf("%s?change=%s&seen=%d", request, id, succeed[apitypes.Catalog](f, "admin", "GET /v1/catalog", "").Version)
}

func (f *fixture) wantLimit(want string) {
	f.t.Helper()
	if limit := succeed[apitypes.Policy](f, "steward", "GET "+visitsPolicy, "").DefaultLimit; limit == nil || limit.String() != want {
		f.t.Errorf("the limit is %v, want %s", limit, want)
	}
}

func TestALateChangeOfPolicyUndoesNothing(t *testing.T) {
	f := newFixture(t)
	repeated, overtaken := f.ordered("PATCH "+visitsPolicy, "a"), f.ordered("PATCH "+visitsPolicy, "b")
	succeed[apitypes.Policy](f, "steward", repeated, `{"default_limit": 5}`)
	succeed[apitypes.Policy](f, "steward", f.ordered("PATCH "+visitsPolicy, "newer"), `{"default_limit": 0}`)

	succeed[apitypes.Policy](f, "steward", repeated, `{"default_limit": 5}`)
	f.refuse("steward", repeated, `{"default_limit": 6}`, http.StatusConflict, "concurrent_change")
	f.refuse("steward", overtaken, `{"default_limit": 7}`, http.StatusConflict, "concurrent_change")
	f.refuse("steward", "PATCH "+visitsPolicy+"?change=c&seen=1000", `{"default_limit": 8}`, http.StatusConflict, "concurrent_change")
	f.refuse("steward", "PATCH "+visitsPolicy+"?change=c", `{"default_limit": 9}`, http.StatusBadRequest, "bad_change")
	f.wantLimit("0")
}

func TestALateChangeOfSharedTablesUndoesNothing(t *testing.T) {
	f := newFixture(t)
	const change = "PATCH /v1/datasets/visits/shared-tables"
	late := f.ordered(change, "late")
	succeed[apitypes.Policy](f, "steward", f.ordered("PATCH "+visitsPolicy, "newer"), `{"default_limit": 0}`)
	f.refuse("steward", late, `{"forbid": ["age"]}`, http.StatusConflict, "concurrent_change")
}

func (j *recordingJobs) SharedTablesFor(context.Context, *catalog.User, *catalog.Dataset, schema.Hidden) (apitypes.SharedTables, error) {
	return apitypes.SharedTables{}, j.err
}

func TestARetryIsNotRefusedForWhatItsFirstCopyDid(t *testing.T) {
	f := newFixture(t)
	const change, swap = "PATCH /v1/datasets/visits/shared-tables", `{"drop": ["count by sex"], "declare": [{"name": "count by region", "rho": 0.001}]}`
	succeed[apitypes.SharedTables](f, "steward", f.ordered(change, "first"), `{"percent": 50, "declare": [{"name": "count by sex", "rho": 0.001}]}`)
	request := f.ordered(change, "swap")
	for range 2 {
		succeed[apitypes.SharedTables](f, "steward", request, swap)
	}
	f.refuse("steward", f.ordered(change, "another"), swap, http.StatusBadRequest, "bad_shared_table")

	trial := *synth.Schema()
	trial.Name = "trial"
	if _, err := f.Catalog.CreateDataset(t.Context(), "admin", schema.Of(&trial), budget.DefaultSettings()); err != nil {
		t.Fatal(err)
	}
	deletion := func() string {
		return fmt.Sprint("DELETE /v1/datasets/trial?existed_at=", succeed[apitypes.Catalog](f, "admin", "GET /v1/catalog", "").Version)
	}
	request = deletion()
	for range 2 {
		succeed[struct{}](f, "steward", request, "")
	}
	f.refuse("steward", deletion(), "", http.StatusNotFound, "unknown_dataset")
}

func TestALateRevocationOrTokenUndoesNothing(t *testing.T) {
	f := newFixture(t)
	const tokens = "/v1/users/analyst/tokens"
	repeated, overtaken := f.ordered("DELETE "+tokens, "a"), f.ordered("DELETE "+tokens, "b")
	succeed[apitypes.User](f, "operator", repeated, "")
	f.tokens["newer"] = succeed[apitypes.Credential](f, "operator", f.ordered("POST "+tokens, "newer"), "{}").Token
	succeed[apitypes.User](f, "operator", repeated, "")
	f.refuse("operator", overtaken, "", http.StatusConflict, "concurrent_change")
	succeed[apitypes.User](f, "newer", "GET /v1/me", "")

	issue := f.ordered("POST "+tokens, "c")
	succeed[apitypes.User](f, "operator", "DELETE "+tokens, "")
	f.refuse("operator", issue, "{}", http.StatusConflict, "concurrent_change")
}

func TestARepeatedTokenSucceedsOnlyWhileItsRequestHolds(t *testing.T) {
	f := newFixture(t)
	const issue = "POST /v1/users/ada/tokens"
	add := fmt.Sprintf(`{"name": "ada", "roles": ["analyst"], "token": %q}`, apitypes.NewTokenText())
	replace := fmt.Sprintf(`{"replace": true, "token": %q}`, apitypes.NewTokenText())
	f.refuse("operator", issue, replace, http.StatusNotFound, "unknown_user")
	for _, step := range [][2]string{{"POST /v1/users", add}, {"POST /v1/users", add}, {issue, replace}, {issue, replace}} {
		succeed[apitypes.Credential](f, "operator", step[0], step[1])
	}
	succeed[apitypes.Credential](f, "operator", f.ordered(issue, "more"), "{}")
	f.refuse("operator", f.ordered(issue, "again"), replace, http.StatusBadRequest, "invalid_change")
	f.refuse("operator", "POST /v1/users", add, http.StatusConflict, "user_exists")
}

func TestAPlainChangeIsDroppedIfItsCallerHasGoneOrMayMeanTheOpposite(t *testing.T) {
	f := newFixture(t)
	succeed[apitypes.Policy](f, "steward", "PATCH "+visitsPolicy, `{"default_limit": 5}`)
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	for agent, ctx := range map[string]context.Context{"curl/8": gone, "Go-http-client/1.1": t.Context()} {
		request := httptest.NewRequestWithContext(ctx, http.MethodPatch, visitsPolicy, strings.NewReader(`{"default_limit": 0}`))
		request.Header = http.Header{"Authorization": {"Bearer " + f.tokens["steward"]}, "User-Agent": {agent}}
		f.ServeHTTP(httptest.NewRecorder(), request)
		f.wantLimit("5")
	}
}

func TestAPlainChangeNeverOverwritesAGuardedOne(t *testing.T) {
	f := newFixture(t)
	const plain, tokens = "PATCH " + visitsPolicy, "/v1/users/analyst/tokens"
	succeed[apitypes.Policy](f, "steward", plain, `{"default_limit": 0}`)
	succeed[apitypes.Policy](f, "steward", f.ordered(plain, "a"), `{"default_limit": 0, "limits": {"analyst": 0}}`)
	for _, late := range []string{`{"default_limit": 5}`, `{"remove_default_limit": true}`, `{"reuse": "own", "limits": {"analyst": null}}`} {
		f.refuse("steward", plain, late, http.StatusConflict, "guard_needed")
	}
	succeed[apitypes.Policy](f, "steward", plain, `{"reuse": "own", "weights": {"analyst": 2}}`)
	f.wantLimit("0")

	succeed[apitypes.User](f, "operator", f.ordered("DELETE "+tokens, "b"), "")
	f.refuse("operator", "POST "+tokens, "{}", http.StatusConflict, "guard_needed")
	succeed[apitypes.User](f, "operator", "DELETE "+tokens, "")
}

func TestAPlainChangeOverwritesNothing(t *testing.T) {
	f := newFixture(t)
	const plain, tokens = "PATCH " + visitsPolicy, "/v1/users/analyst/tokens"
	succeed[apitypes.Policy](f, "steward", plain, `{"default_limit": 0}`)
	f.refuse("steward", plain, `{"default_limit": 5}`, http.StatusConflict, "guard_needed")
	f.wantLimit("0")

	for range 2 {
		succeed[apitypes.Credential](f, "operator", "POST "+tokens, "{}")
	}
	f.refuse("operator", "POST "+tokens, `{"replace": true}`, http.StatusConflict, "guard_needed")
	succeed[apitypes.User](f, "operator", "DELETE "+tokens, "")
	f.refuse("operator", "POST "+tokens, "{}", http.StatusConflict, "guard_needed")
}

// losing is a cluster that has always just lost something, and counts how often it gives that up.
type losing struct {
	idleCluster
	Jobs
	catalog *catalog.Catalog
	givenUp int
}

func (l *losing) RestartShard(ctx context.Context, actor string, shard int, dryRun bool) (apitypes.Restart, error) {
	if dryRun {
		return apitypes.Restart{}, apitypes.Errorf(http.StatusConflict, "shard_not_frozen", "it runs")
	}
	l.givenUp++
	epoch, err := l.catalog.View().Epoch(shard).Next(1)
	if err == nil {
		_, err = l.catalog.RecordRestore(ctx, actor, shard, epoch, true)
	}
	return apitypes.Restart{}, err
}

func (l *losing) RebuildVault(ctx context.Context, actor string, _ apitypes.Rebuild) error {
	l.givenUp++
	return l.catalog.StartBackfill(ctx, actor)
}

func (l *losing) Stranded(context.Context) (apitypes.StrandedJobs, error) {
	return apitypes.StrandedJobs{Jobs: []apitypes.StrandedJob{{ID: fmt.Sprint(l.givenUp)}}}, nil
}

func (l *losing) Abandon(context.Context, *catalog.User) (apitypes.StrandedJobs, error) {
	l.givenUp++
	return apitypes.StrandedJobs{}, nil
}

func TestALateRequestGivesUpNoSecondLoss(t *testing.T) {
	for route, plainRefusal := range map[string]string{
		"POST /v1/shards/0/restart": "guard_needed", "POST /v1/vault/rebuilds": "guard_needed", "DELETE /v1/stranded-jobs": "concurrent_change",
	} {
		f := newFixture(t)
		cluster := &losing{catalog: f.Catalog}
		f.Cluster, f.Jobs = cluster, cluster
		f.rebuild()
		if err := f.Catalog.AttachVault(t.Context(), "admin", catalog.Attachment("file:///vault", "id", catalog.Allowance{})); err != nil {
			t.Fatal(err)
		}
		guarded := func() string {
			if strings.HasPrefix(route, "DELETE") {
				return route + "?digest=" + succeed[apitypes.StrandedJobs](f, "admin", "GET /v1/stranded-jobs", "").Digest
			}
			return f.ordered(route, "a")
		}
		late := guarded()
		succeed[struct{}](f, "admin", late, "{}")
		if strings.HasPrefix(route, "POST") {
			succeed[struct{}](f, "admin", late, "{}") // its own retry
			late = strings.Replace(late, "change=a", "change=b", 1)
		}
		f.refuse("admin", late, "{}", http.StatusConflict, "concurrent_change")
		f.refuse("admin", route, "{}", http.StatusConflict, plainRefusal)
		if succeed[struct{}](f, "admin", guarded(), "{}"); cluster.givenUp != 2 {
			t.Errorf("%s was meant twice, and gave up %d losses", route, cluster.givenUp)
		}
	}
}

func TestALateAcknowledgementHidesNoSecondLoss(t *testing.T) {
	f := newFixture(t)
	report := func(loss string) {
		if err := f.Catalog.ReportLoss(t.Context(), loss); err != nil {
			t.Fatal(err)
		}
	}
	const plain = "DELETE /v1/rollbacks"
	report("first")
	repeated, overtaken := f.ordered(plain, "a"), f.ordered(plain, "b")
	f.Cluster = &losing{catalog: f.Catalog}
	f.rebuild()
	succeed[struct{}](f, "steward", repeated, "")
	report("second")
	for _, late := range []string{repeated, overtaken, plain} {
		if f.ask("steward", late, ""); !slices.Equal(f.Catalog.View().Losses, []string{"second"}) {
			t.Fatalf("%s has acknowledged a later loss", late)
		}
	}
}

func (l *losing) AcknowledgeRollbacks(ctx context.Context, actor string) (apitypes.Acknowledged, error) {
	_, err := l.catalog.AcknowledgeLosses(ctx, actor)
	return apitypes.Acknowledged{}, err
}
