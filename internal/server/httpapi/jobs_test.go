package httpapi

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/server/door"
)

const countJob = `{"sql": "SELECT COUNT(*) FROM visits", "from": "2026-12-01", "to": "2026-12-07", "rho": 0.0001}`

func TestAJobPassesThroughUnchanged(t *testing.T) {
	f := newFixture(t)
	reply := f.ask("analyst", "PUT /v1/jobs/study:1?wait=1.5",
		`{"sql": "SELECT 1", "from": "1969-12-31", "to": "1970-01-01", "rho": 123456.000000000001, "patience": 0, "reuse": false}`)
	if !bytes.Equal(reply.Body, cannedAnswer.Body) {
		t.Fatalf("got %s", reply.Body)
	}
	got := f.jobs
	if got.user.Name != "analyst" || got.id != "study:1" || got.wait != 1500*time.Millisecond {
		t.Errorf("got user %s, ID %s, wait %s", got.user.Name, got.id, got.wait)
	}
	if r := got.request; r.Rho != "123456.000000000001" || r.Days() != (day.Range{First: -1, Last: 0}) || r.PatienceOrDefault() != 0 || r.MayReuse() {
		t.Errorf("got %+v", r)
	}

	f.ask("admin", "PUT /v1/jobs/a?wait=1e99", countJob)
	if got.user.Name != "admin" || got.wait != apitypes.MaxWait || got.request.PatienceOrDefault() != 24*time.Hour || !got.request.MayReuse() {
		t.Errorf("got user %s, wait %s and %+v", got.user.Name, got.wait, got.request)
	}
}

func TestAMissingEndOfTheRangeIsLeftToTheQuery(t *testing.T) {
	f := newFixture(t)
	succeed[apitypes.Job](f, "analyst", "PUT /v1/jobs/a", `{"rho": 1, "sql": "SELECT COUNT(*) FROM visits WHERE visit_date > '2026-12-03'", "to": "2026-12-31"}`)
	if got := f.jobs.request; got.From != apitypes.FromWhere || got.To != december.Last {
		t.Errorf("got %+v", got)
	}
}

func TestBadJobsNeverReachTheService(t *testing.T) {
	f := newFixture(t)
	with := func(old, new string) string { return strings.Replace(countJob, old, new, 1) }
	for _, test := range []struct{ body, code string }{
		{"", "bad_json"},
		{"[]", "bad_json"},
		{countJob[:30], "bad_json"},
		{countJob + countJob, "bad_json"},
		{with("0.0001", "NaN"), "bad_json"},
		{with("0.0001", "-Infinity"), "bad_json"},
		{with("0.0001", `"NaN"`), "bad_field"},
		{with("0.0001", "true"), "bad_field"},
		{with("2026-12-01", "2026-02-30"), "bad_field"},
		{with(`"2026-12-01"`, "20261201"), "bad_field"},
		{with(`"rho"`, `"roh"`), "unknown_field"},
		{with("2026-12-01", "2026-12-08"), "bad_range"},
		{with("}", `, "patience": -1}`), "bad_patience"},
		{with("}", `, "patience": 1e300}`), "bad_patience"},
		{"{}", "no_sql"},
		{"null", "no_sql"},
	} {
		for _, request := range []string{"PUT /v1/jobs/a", "POST /v1/quote", "POST /v1/dry-run"} {
			f.refuse("analyst", request, test.body, http.StatusBadRequest, test.code)
		}
	}
	f.refuse("analyst", "PUT /v1/jobs/a", with("SELECT", strings.Repeat(" ", door.MaxRequestBytes)), http.StatusRequestEntityTooLarge, "body_too_large")
	for _, id := range []string{"a%20b", "a%2Fb", "%00", "%C3%A9", "%2E%2E", strings.Repeat("a", apitypes.MaxIDBytes+1)} {
		f.refuse("analyst", "PUT /v1/jobs/"+id, countJob, http.StatusBadRequest, "bad_id")
	}
	for _, wait := range []string{"-1", "NaN", "soon"} {
		f.refuse("analyst", "GET /v1/jobs/a?wait="+wait, "", http.StatusBadRequest, "bad_wait")
	}
	for _, limit := range []string{"0", "1001", "all"} {
		f.refuse("analyst", "GET /v1/jobs?limit="+limit, "", http.StatusBadRequest, "bad_limit")
	}
	if f.jobs.user != nil {
		t.Errorf("the service was called with %+v", f.jobs.request)
	}
}
