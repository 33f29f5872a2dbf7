package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/server/door/signon"
	"ration/internal/server/pipeline"
)

// recordingJobs stands in for the job service, and keeps the last call's arguments.
type recordingJobs struct {
	Jobs    // for the methods that no test here calls
	user    *catalog.User
	id      string
	request apitypes.JobRequest
	wait    time.Duration
	days    day.Range
	export  string // what Export writes before it returns err
	err     error  // returned by the methods that return one
}

var (
	cannedOutcome = pipeline.Outcome{
		Job:    apitypes.Job{ID: "a", State: apitypes.Answered, From: &december.First, To: &december.Last, Charged: privacy.One / 10, Receipt: []byte(`{}`)},
		Answer: []byte(`{"rows": [[1.50]]}`),
	}
	cannedAnswer = apitypes.Reply{Status: http.StatusOK, Body: []byte(
		`{"id":"a","state":"answered","from":"2026-12-01","to":"2026-12-31","rows": [[1.50]],"charged":0.1,"receipt":{}}`)}
)

func (j *recordingJobs) Submit(_ context.Context, user *catalog.User, id string, request apitypes.JobRequest, wait time.Duration) (pipeline.Outcome, error) {
	j.user, j.id, j.request, j.wait = user, id, request, wait
	return cannedOutcome, nil
}

func (j *recordingJobs) AnsweredJobPage(context.Context, *catalog.Dataset, int, string) (apitypes.AnsweredJobs, error) {
	return apitypes.AnsweredJobs{}, j.err
}

func (j *recordingJobs) Get(ctx context.Context, user *catalog.User, id string, wait time.Duration) (pipeline.Outcome, error) {
	return j.Submit(ctx, user, id, apitypes.JobRequest{}, wait)
}

func (j *recordingJobs) CancelMarked(ctx context.Context, user *catalog.User, id string, _ uint32) (pipeline.Outcome, error) {
	return j.Get(ctx, user, id, 0)
}

func (j *recordingJobs) DryRun(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (pipeline.Outcome, error) {
	return j.Submit(ctx, user, "", request, 0)
}

func (j *recordingJobs) List(_ context.Context, user *catalog.User, _ *day.Range, _ string, _ int) (apitypes.JobList, error) {
	j.user = user
	return apitypes.JobList{}, j.err
}

func (j *recordingJobs) Quote(context.Context, *catalog.User, apitypes.JobRequest) (apitypes.Quote, error) {
	return apitypes.Quote{}, j.err
}

func (j *recordingJobs) Budget(_ context.Context, user *catalog.User, _ *catalog.Dataset, days day.Range) (apitypes.Budget, error) {
	j.user, j.days = user, days
	return apitypes.Budget{}, j.err
}

func (j *recordingJobs) FirstRead(context.Context, *catalog.User, *catalog.Dataset, day.Range) (*day.Day, error) {
	return nil, j.err
}

func (j *recordingJobs) Usage(context.Context, *catalog.Dataset, day.Range) (apitypes.Usage, error) {
	return apitypes.Usage{}, j.err
}

func (j *recordingJobs) Price(context.Context, *catalog.User, string) (apitypes.Price, error) {
	return apitypes.Price{}, j.err
}

func (j *recordingJobs) Slices(context.Context, *catalog.Dataset, day.Range) (apitypes.SliceBudget, error) {
	return apitypes.SliceBudget{Columns: []apitypes.ColumnBudget{}}, j.err
}

func (j *recordingJobs) Stranded(context.Context) (list apitypes.StrandedJobs, _ error) {
	return list, nil
}

func (j *recordingJobs) Abandon(context.Context, *catalog.User) (list apitypes.StrandedJobs, _ error) {
	return list, j.err
}

func (j *recordingJobs) Holds(context.Context) (apitypes.Holds, error) {
	return apitypes.Holds{}, j.err
}

func (j *recordingJobs) Export(_ context.Context, _ *catalog.Dataset, _ bool, w io.Writer) error {
	if j.export != "" {
		fmt.Fprint(w, j.export)
	}
	return j.err
}

func (j *recordingJobs) ConfirmDays(context.Context, *catalog.User, day.Range) error { return nil }
func (j *recordingJobs) ConfirmToken(context.Context, *catalog.User) error           { return nil }

func (*recordingJobs) PriceOfLanes(context.Context, *catalog.User, *catalog.View, *catalog.Dataset) (apitypes.LanesPrice, error) {
	return apitypes.LanesPrice{}, nil
}

func (*recordingJobs) ShippedPin(context.Context, *catalog.Dataset, day.Range) (uint64, error) {
	return 0, nil
}

func (j *recordingJobs) AwaitLoad(context.Context, *catalog.Dataset, day.Range, uint64) error {
	return j.err
}

func (j *recordingJobs) AwaitRevocation(context.Context, *catalog.User) error  { return j.err }
func (j *recordingJobs) AwaitAccess(context.Context, uint64) error             { return j.err }
func (j *recordingJobs) AwaitViews(context.Context, uint64) error              { return j.err }
func (j *recordingJobs) AwaitMeanings(context.Context, uint64) error           { return j.err }
func (j *recordingJobs) AwaitRotation(context.Context, uint64) error           { return j.err }
func (j *recordingJobs) AwaitSettings(context.Context, *catalog.Dataset) error { return j.err }
func (j *recordingJobs) AwaitUnlock(context.Context, day.Range, uint64) error  { return j.err }

var december = day.Range{First: day.Date(2026, 12, 1), Last: day.Date(2026, 12, 31)}

// fixture is a server on a real catalog, with one user for each role, named
// after it, and the dataset visits, loaded for December.
type fixture struct {
	*Server
	t        testing.TB
	catalogs *catalogtest.Cluster
	jobs     *recordingJobs
	tokens   map[string]string
}

func newFixture(t testing.TB) *fixture {
	cluster := catalogtest.New(t, 1, 1, 1)
	f := &fixture{t: t, catalogs: cluster, jobs: &recordingJobs{}, tokens: map[string]string{"admin": cluster.AdminToken}}
	f.Server = New(Config{
		Admission: admissiontest.New(4), Catalog: cluster.Catalog(1), Jobs: f.jobs, Accounts: f.jobs, Cluster: idleCluster{}, Nodes: cluster.Transport(1),
		SignOn: &signon.Service{Catalog: cluster.Catalog(1)}, Closings: &catalog.Closings{Catalog: cluster.Catalog(1)}, Logger: slog.New(slog.DiscardHandler),
	})
	f.Catalog.Watch(f.Admission.Follow)
	for _, name := range catalog.AllRoles.Names() {
		role, _ := catalog.ParseRoles(name)
		token := apitypes.NewTokenText()
		err := f.Catalog.AddUser(t.Context(), "admin", name, role, token, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		f.tokens[name] = token
	}
	if _, err := f.Catalog.CreateOnBlocks(t.Context(), "admin", schema.Of(synth.Schema()), budget.DefaultSettings()); err != nil {
		t.Fatal(err)
	}
	f.markLoaded(december)
	return f
}

// rebuild follows a change of the Config, whose parts the routes have copied.
func (f *fixture) rebuild() { f.Server = New(f.Config) }

func (f *fixture) markLoaded(days day.Range) {
	if _, err := f.Catalog.CommitLoad(f.t.Context(), "admin", "visits", catalog.Load{ID: uint64(days.First), Days: days}, catalog.LoadBase{}); err != nil {
		f.t.Fatal(err)
	}
}

// ask sends a request such as "GET /v1/me" as a user of the fixture.
func (f *fixture) ask(user, request, body string) apitypes.Reply {
	method, target, _ := strings.Cut(request, " ")
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	if token, known := f.tokens[user]; known {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	w := httptest.NewRecorder()
	f.ServeHTTP(w, r)
	return apitypes.Reply{Status: w.Code, Body: w.Body.Bytes()}
}

// succeed is ask for a request that must succeed.
func succeed[Out any](f *fixture, user, request, body string) (out Out) {
	f.t.Helper()
	reply := f.ask(user, request, body)
	if err := json.Unmarshal(reply.Body, &out); err != nil || reply.Status != http.StatusOK {
		f.t.Fatalf("%s: got %d %s (%v)", request, reply.Status, reply.Body, err)
	}
	return out
}

// refuse is ask for a request that must fail, in the shape that all failures have.
func (f *fixture) refuse(user, request, body string, status int, code string) {
	f.t.Helper()
	reply := f.ask(user, request, body)
	state := apitypes.Refused
	if apitypes.Retryable(status) {
		state = apitypes.Unavailable
	}
	var failure apitypes.Failure
	err := json.Unmarshal(reply.Body, &failure)
	if err != nil || reply.Status != status || failure.State != state || failure.Reason.Code != code || failure.Reason.Message == "" {
		f.t.Errorf("%s as %q with %.80s: got %d %s, want %d %s", request, user, body, reply.Status, reply.Body, status, code)
	}
}

func TestUnknownPathsAndMethods(t *testing.T) {
	f := newFixture(t)
	f.refuse("", "GET /v1/nothing", "", http.StatusUnauthorized, "no_token")
	f.refuse("analyst", "GET /v1/nothing", "", http.StatusNotFound, "unknown_path")
	f.refuse("analyst", "PUT /v1/jobs/a/b", "{}", http.StatusNotFound, "unknown_path")
	f.refuse("analyst", "POST /v1/jobs/a", "{}", http.StatusMethodNotAllowed, "wrong_method")
}
