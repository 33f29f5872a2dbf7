package httpapi

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

const everyone = "analyst steward auditor operator"

// access says who may call each endpoint. It is written apart from the routes,
// so that a new endpoint, or a wider one, needs a second decision here.
var access = map[string]string{
	"PUT /v1/jobs/{id}":    "analyst",
	"GET /v1/jobs/{id}":    "analyst",
	"DELETE /v1/jobs/{id}": "analyst",
	"GET /v1/jobs":         "analyst",
	"GET /v1/prices/{id}":  "analyst",
	"GET /v1/views":        "analyst",
	"GET /v1/views/{name}": "analyst",
	"POST /v1/quote":       "analyst",
	"POST /v1/dry-run":     "analyst",

	"POST /v1/projects":                 "steward",
	"GET /v1/projects":                  "analyst steward auditor",
	"GET /v1/projects/{name}":           "analyst steward auditor",
	"PATCH /v1/projects/{name}/members": "steward",
	"POST /v1/projects/{name}/end":      "steward",

	"GET /v1/stranded-jobs":    "steward",
	"DELETE /v1/stranded-jobs": "steward",

	"POST /v1/datasets/{name}/atlas":   "analyst",
	"POST /v1/datasets":                "steward",
	"GET /v1/datasets":                 everyone,
	"GET /v1/datasets/{name}":          everyone,
	"GET /v1/datasets/{name}/budget":   everyone,
	"GET /v1/datasets/{name}/slices":   "steward auditor",
	"GET /v1/datasets/{name}/usage":    "steward auditor",
	"GET /v1/datasets/{name}/forecast": "steward auditor",
	"GET /v1/datasets/{name}/policy":   "steward auditor",
	"GET /v1/datasets/{name}/audit":    "steward auditor",
	"PATCH /v1/datasets/{name}/policy": "steward",
	"POST /v1/datasets/{name}/unlock":  "steward",

	"GET /v1/catalog":                       everyone,
	"GET /v1/me":                            everyone,
	"GET /v1/node-urls":                     everyone,
	"GET /v1/users/{user}/receipts/{id}":    "auditor",
	"GET /v1/datasets/{name}/answered-jobs": "auditor",
	"GET /v1/users":                         "steward auditor operator",
	"POST /v1/users":                        "operator",
	"POST /v1/users/{user}/tokens":          "operator",
	"DELETE /v1/users/{user}/tokens":        "operator",

	"PATCH /v1/users/{user}":           "operator",
	"GET /v1/datasets/{name}/access":   "steward auditor",
	"PATCH /v1/datasets/{name}/access": "steward",
	"GET /v1/sign-on":                  "steward auditor operator",
	"PUT /v1/sign-on":                  "operator",
	"GET /v1/sign-on/start":            anyone,
	"POST /v1/sign-on/finish":          anyone,

	"GET /healthz":               anyone,
	"GET /readyz":                anyone,
	"GET /v1/status":             "operator",
	"POST /v1/nodes":             "operator",
	"GET /v1/security-log":       "auditor",
	"PUT /v1/replicas":           "operator",
	"PATCH /v1/nodes/{id}":       "operator",
	"DELETE /v1/rollbacks":       "steward",
	"GET /metrics":               "operator",
	"GET /debug/pprof/{profile}": "operator",

	"POST /v1/receipt-keys":          "operator",
	"PUT /v1/nodes/{id}/certificate": "operator",

	"PUT /v1/vault/stores":    "operator",
	"PUT /v1/vault":           "operator",
	"POST /v1/vault/rebuilds": "operator",
	"POST /v1/vault/decline":  "operator",
	"PATCH /v1/vault":         "steward",

	"POST /v1/shards/{shard}/restart": "operator",

	"GET /v1/holds":        "steward auditor operator",
	"GET /v1/openapi.json": everyone,

	"PUT /v1/vocabularies/pieces/{sha256}":            "steward",
	"POST /v1/vocabularies":                           "steward",
	"GET /v1/datasets/{name}/vocabularies/{hash}/ids": "steward",

	"GET /v1/datasets/{name}/loads":                   "steward",
	"POST /v1/datasets/{name}/loads":                  "steward",
	"PUT /v1/datasets/{name}/loads/{id}/days/{first}": "steward",
	"POST /v1/datasets/{name}/loads/{id}/commit":      "steward",
	"GET /v1/datasets/{name}/loads/{id}":              "steward",

	"POST /v1/datasets/{name}/loads/{id}/trial":      "steward",
	"DELETE /v1/datasets/{name}/loads/{id}":          "steward",
	"POST /v1/datasets/{name}/retirement":            "steward",
	"POST /v1/datasets/{name}/lanes":                 "steward",
	"POST /v1/datasets/{name}/reclaim":               "steward",
	"DELETE /v1/datasets/{name}":                     "steward",
	"GET /v1/datasets/{name}/erasure":                "steward",
	"POST /v1/datasets/{name}/erasure/trial":         "steward",
	"POST /v1/datasets/{name}/erasure":               "steward",
	"GET /v1/datasets/{name}/sources":                everyone,
	"POST /v1/datasets/{name}/sources":               "steward",
	"GET /v1/datasets/{name}/held-loads":             "steward",
	"POST /v1/datasets/{name}/held-loads/{number}":   "steward",
	"DELETE /v1/datasets/{name}/held-loads/{number}": "steward",
	"POST /v1/datasets/{name}/sources/ids":           "steward",
	"PUT /v1/datasets/{name}/schema":                 "steward",
	"GET /v1/datasets/{name}/shared-tables":          "analyst steward auditor",
	"PATCH /v1/datasets/{name}/shared-tables":        "steward",
}

// anyone, in access, marks an endpoint that needs no token.
const anyone = "anyone"

func TestEveryEndpointWithEveryRoleAndWithNone(t *testing.T) {
	f := newFixture(t)
	addUser := func(name string, expires time.Time) {
		token := apitypes.NewTokenText()
		err := f.Catalog.AddUser(t.Context(), "admin", name, catalog.AllRoles, token, expires)
		if err != nil {
			t.Fatal(err)
		}
		f.tokens[name] = token
	}
	addUser("expired", time.Now().Add(-time.Hour))
	addUser("revoked", time.Time{})
	if err := f.Catalog.RevokeTokens(t.Context(), "admin", "revoked"); err != nil {
		t.Fatal(err)
	}
	f.tokens["forged"] = f.tokens["admin"] + "x"
	f.tokens["blank"] = ""
	strangers := map[string]string{
		"": "no_token", "blank": "no_token", "forged": "unknown_token", "expired": "token_expired", "revoked": "token_revoked",
	}

	unserved := maps.Clone(access)
	for _, r := range f.routes {
		endpoint := r.method + " " + r.path
		allowed, listed := access[endpoint]
		if !listed {
			t.Errorf("%s is not in the access table", endpoint)
			continue
		}
		delete(unserved, endpoint)
		// The names are of nothing, so an admitted caller changes nothing.
		request := wildcard.ReplaceAllString(endpoint, "0")
		admit := func(user string) {
			if reply := f.ask(user, request, ""); reply.Status == http.StatusUnauthorized || reply.Status == http.StatusForbidden {
				t.Errorf("%s refuses %q: %s", endpoint, user, reply.Body)
			}
		}
		for user, code := range strangers {
			if allowed == anyone {
				admit(user)
			} else {
				f.refuse(user, request, "", http.StatusUnauthorized, code)
			}
		}
		for role := range strings.FieldsSeq(everyone) {
			if allowed == anyone || slices.Contains(strings.Fields(allowed), role) {
				admit(role)
			} else {
				f.refuse(role, request, "", http.StatusForbidden, "wrong_role")
			}
		}
	}
	for endpoint := range unserved {
		t.Errorf("%s is in the access table but is not served", endpoint)
	}
}
