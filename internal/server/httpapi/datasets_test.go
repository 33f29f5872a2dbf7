package httpapi

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

func TestCreateDataset(t *testing.T) {
	f := newFixture(t)
	declared := *synth.Schema()
	body := func() string { return string(apitypes.NewReply(0, declared).Body) }
	f.refuse("steward", "POST /v1/datasets", body(), http.StatusConflict, "dataset_exists")

	declared.Name, declared.Unlock = "claims", schema.Immediate
	succeed[apitypes.Dataset](f, "steward", "POST /v1/datasets", body())
	if !f.Catalog.View().Dataset("claims").Settings.Immediate {
		t.Error("the schema's unlock was not applied")
	}

	declared.Name, declared.Unit.Protect = "undecided", ""
	f.refuse("steward", "POST /v1/datasets", body(), http.StatusBadRequest, "bad_schema")

	declared.Unit.Protect = schema.ProtectDay
	declared.Name, declared.Cap.Rho = "inflated", 2*declared.Cap.Rho
	f.refuse("steward", "POST /v1/datasets", body(), http.StatusBadRequest, "bad_schema")
}

func TestADatasetShowsItsDaysAndNoSecret(t *testing.T) {
	f := newFixture(t)
	f.markLoaded(day.Range{First: december.Last + 1, Last: december.Last + 1})
	f.markLoaded(day.Range{First: december.Last + 3, Last: december.Last + 4})
	dataset := succeed[apitypes.Dataset](f, "analyst", "GET /v1/datasets/visits", "")
	if got := fmt.Sprint(dataset.Loaded); got != "[{2026-12-01 2027-01-01} {2027-01-03 2027-01-04}]" {
		t.Errorf("got %s", got)
	}
	key := base64.StdEncoding.EncodeToString(f.Catalog.View().Dataset("visits").HashKey)
	if strings.Contains(string(f.ask("analyst", "GET /v1/datasets", "").Body), key) {
		t.Error("the list shows the key of the patient hashes")
	}
}

// Days that are not loaded can have wide charges, so only the accounts can cut the range.
func TestABudgetIsReadForTheDaysAskedFor(t *testing.T) {
	f := newFixture(t)
	for parameters, want := range map[string]string{
		"":                              "0000-01-01 to 9999-12-31",
		"from=&to=":                     "0000-01-01 to 9999-12-31",
		"from=0001-01-01&to=2026-12-02": "0001-01-01 to 2026-12-02",
		"from=2026-12-30":               "2026-12-30 to 9999-12-31",
	} {
		succeed[apitypes.Budget](f, "analyst", "GET /v1/datasets/visits/budget?"+parameters, "")
		if got := f.jobs.days.String(); got != want {
			t.Errorf("%s: got %s, want %s", parameters, got, want)
		}
	}
	if got := succeed[apitypes.Budget](f, "analyst", "GET /v1/datasets/visits/budget?from=2030-01-01", ""); got.Blocks == nil {
		t.Error("blocks is null, want an empty list")
	}
	f.refuse("analyst", "GET /v1/datasets/visits/budget?from=today", "", http.StatusBadRequest, "bad_date")
	f.refuse("analyst", "GET /v1/datasets/visits/budget?from=2026-12-02&to=2026-12-01", "", http.StatusBadRequest, "bad_range")
	f.refuse("analyst", "GET /v1/datasets/nothing/budget", "", http.StatusNotFound, "unknown_dataset")
}
