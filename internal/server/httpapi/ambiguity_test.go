package httpapi

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/schema"
)

func TestARepeatedNameIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, again := range []string{`"rho": 900`, `"RHO": 900`, `"\u0072ho": 900`, `"ſql": "SELECT 2"`, `"reuse": true, "rho" : 2`, `"sql": "\":\\"`} {
		f.refuse("analyst", "PUT /v1/jobs/a", `{"sql": "SELECT 1", "rho": 1, `+again+`}`, http.StatusBadRequest, "repeated_field")
	}
	f.refuse("steward", "PATCH "+visitsPolicy, `{"limits": {"analyst": 0, "analyst": 5}}`, http.StatusBadRequest, "repeated_field")
	const sound = `{"name": "name", "columns": [{"name": "a", "map": {"m": "M", "M": "M"}}, {"name": "b", "values": ["b", "b"]}]}`
	if err := checkNames([]byte(sound), new(schema.Packed)); err != nil {
		t.Errorf("values, names of different objects, and a map's keys in two cases: %v", err)
	}
}

func TestAGarbledQueryStringIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, query := range []string{"change=a;seen=1", "change=%zz&seen=%", "Change=a&Seen=1", "change=a&seen=9&seen=1", "change%3Da%26seen%3D1"} {
		f.refuse("steward", "PATCH "+visitsPolicy+"?"+query, `{"reuse": "off"}`, http.StatusBadRequest, "bad_parameter")
	}
	f.refuse("analyst", "GET /v1/jobs/a?wait=1&wait=2", "", http.StatusBadRequest, "bad_parameter")
	f.refuse("steward", "GET /v1/datasets/visits/audit?partial=1", "", http.StatusBadRequest, "bad_parameter")
}

func TestABoundIDIsRefusedForAnotherRequest(t *testing.T) {
	f := newFixture(t)
	hash := sha256.Sum256([]byte("\n\nSELECT 1"))
	id := fmt.Sprintf("report-binds-%x", hash[:8])
	if err := apitypes.CheckBinding(id, apitypes.JobRequest{SQL: "SELECT 1", From: apitypes.FromWhere, To: apitypes.FromWhere}); err != nil {
		t.Errorf("the ID's own request: %v", err)
	}
	for _, other := range []string{`"sql": "SELECT 2"`, `"sql": "SELECT 1", "from": "2026-12-01"`, `"sql": "SELECT 1", "to": "2026-12-01"`} {
		f.refuse("analyst", "PUT /v1/jobs/"+id, "{"+other+"}", http.StatusConflict, apitypes.CodeIDReused)
	}
}

func TestLongHeadersAreRefusedInJSON(t *testing.T) {
	newFixture(t).refuse("analyst", "GET /v1/me?a="+strings.Repeat("a", maxHeaderBytes), "", http.StatusRequestHeaderFieldsTooLarge, "headers_too_large")
}
