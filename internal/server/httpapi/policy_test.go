package httpapi

import (
	"net/http"
	"reflect"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/privacy"
)

const changePolicy = "PATCH /v1/datasets/visits/policy"

func TestAChangeAltersOnlyWhatItNames(t *testing.T) {
	f := newFixture(t)
	want := succeed[apitypes.Policy](f, "auditor", "GET /v1/datasets/visits/policy", "")
	check := func(change string) {
		t.Helper()
		if got := succeed[apitypes.Policy](f, "steward", f.ordered(changePolicy, "next"), change); !reflect.DeepEqual(got, want) {
			t.Errorf("after %s: got %+v, want %+v", change, got, want)
		}
	}
	want.Weights["analyst"], want.Limits["admin"], want.Reuse = 2.5, privacy.One/10, "own"
	check(`{"weights": {"analyst": 2.5}, "limits": {"admin": 0.1}, "reuse": "own"}`)
	want.Policy, want.Parameter = "dpf-n", 50
	check(`{"policy": "dpf-n", "parameter": 50}`)
	want.Policy, want.Parameter = "dpf-t", 0
	delete(want.Weights, "analyst")
	check(`{"policy": "dpf-t", "weights": {"analyst": null}}`)
}

func TestBadPolicyChanges(t *testing.T) {
	f := newFixture(t)
	before := f.Catalog.View().Version
	for body, code := range map[string]string{
		`{"cap": 100}`:                          "unknown_field",
		`{"policy": "lottery"}`:                 "bad_policy",
		`{"reuse": "sometimes"}`:                "bad_policy",
		`{"unlock": "never"}`:                   "bad_policy",
		`{"weights": {"analyst": -1}}`:          "bad_policy",
		`{"weights": {"analyst": 42949673.96}}`: "bad_policy",
		`{"limits": {"analyst": -1}}`:           "bad_field",
		`{"weights": {"auditor": 2}}`:           "unknown_analyst",
	} {
		f.refuse("steward", changePolicy, body, http.StatusBadRequest, code)
	}
	if f.Catalog.View().Version != before {
		t.Error("a refused change was committed")
	}
}

func TestUnlockEarly(t *testing.T) {
	f := newFixture(t)
	const unlock = "POST /v1/datasets/visits/unlock"
	for body, code := range map[string]string{
		`{"fraction": 0.5}`:                                           "no_range",
		`{"from": "2026-12-01", "to": "2026-12-31"}`:                  "bad_fraction",
		`{"from": "2026-12-01", "to": "2026-12-31", "fraction": 1.1}`: "bad_fraction",
		`{"from": "2026-12-01", "to": "2027-01-01", "fraction": 1}`:   "day_not_loaded",
	} {
		f.refuse("steward", unlock, body, http.StatusBadRequest, code)
	}
	succeed[apitypes.EarlyUnlock](f, "steward", unlock, `{"from": "2026-12-01", "to": "2026-12-31", "fraction": 0.25}`)
	if got := f.Catalog.View().Dataset("visits").EarlyUnlocks; len(got) != 1 || got[0].Days != december || got[0].PartsPerMillion != 250_000 {
		t.Errorf("got %+v", got)
	}
}

func TestAFormerAnalystsWeightAndLimitCanBeRemoved(t *testing.T) {
	f := newFixture(t)
	former := f.Catalog.View().UserNamed("auditor").ID
	if _, err := f.Catalog.Configure(t.Context(), "admin", "visits", func(settings *budget.Settings) error {
		settings.Weights, settings.Limits = map[uint32]uint32{former: 2 * budget.OrdinaryWeight}, map[uint32]int64{former: 1}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	got := succeed[apitypes.Policy](f, "steward", f.ordered(changePolicy, "next"), `{"weights": {"auditor": null}, "limits": {"auditor": null}}`)
	if len(got.Weights)+len(got.Limits) > 0 {
		t.Errorf("got %+v", got)
	}
}
