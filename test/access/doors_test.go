package access

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

// A verdict has the status of a request for what is secret, from an analyst who lacks parts of the dataset, and from one who lacks all of it.
type verdict struct{ lacksParts, lacksAll int }

var refused, filtered, served = verdict{403, 403}, verdict{200, 403}, verdict{200, 200}

// verdicts has every route that an analyst may call.
var verdicts = map[string]verdict{
	"PUT /v1/jobs/{id}":    refused,
	"GET /v1/jobs/{id}":    refused,
	"DELETE /v1/jobs/{id}": refused,
	"GET /v1/prices/{id}":  refused,
	"POST /v1/quote":       refused,
	"POST /v1/dry-run":     refused,

	"GET /v1/datasets/{name}":               filtered,
	"GET /v1/datasets/{name}/budget":        filtered,
	"GET /v1/datasets/{name}/sources":       filtered,
	"GET /v1/datasets/{name}/shared-tables": filtered,

	"GET /v1/projects/{name}": {404, 404}, // they are in none
	"GET /v1/views/{name}":    {404, 404}, // they have none: test/jobs has views of what is hidden
	// The dataset has none of OMOP's tables.
	"POST /v1/datasets/{name}/atlas": {400, 403},

	"GET /v1/datasets":     served,
	"GET /v1/jobs":         served,
	"GET /v1/projects":     served,
	"GET /v1/views":        served,
	"GET /v1/me":           served,
	"GET /v1/catalog":      served,
	"GET /v1/node-urls":    served,
	"GET /v1/openapi.json": served,
}

const denied, noColumn, noTable = "42501", "42703", "42P01"

// statements have the SQLSTATE of each kind of statement that reads a dataset, for the same two analysts.
var statements = map[string][2]string{
	openQuery:                {"", denied},
	secretQuery:              {denied, denied},
	secretQuery + " LIMIT 0": {denied, denied},
	"SELECT COUNT(*) FROM labs_secret WHERE day_secret = '2024-01-01'": {denied, denied},
	"SELECT COUNT(*) FROM visits JOIN codes_secret ON sex = code":      {denied, denied},
	"SELECT COUNT(*) FROM (SELECT * FROM visits) AS v" + onToday:       {"", denied},
	"SELECT COUNT(misspelt) FROM visits":                               {noColumn, denied},
	"SELECT COUNT(misspelt) FROM (SELECT * FROM visits) AS v":          {noColumn, denied},
	"SELECT COUNT(*) FROM visits, misspelt":                            {noTable, denied},
	"SELECT * FROM visits WHERE 0 = 1":                                 {"", denied},
	"SELECT * FROM labs_secret WHERE 0 = 1":                            {denied, denied},
	"SELECT * FROM codes_secret WHERE 0 = 1":                           {denied, denied},
	"SELECT * FROM codes_secret":                                       {denied, denied},

	"select tablename from pg_tables where schemaname !='information_schema' and schemaname !='pg_catalog'": {"", ""},
}

var wildcard = regexp.MustCompile(`\{\w+\}`)

// send makes a request such as "GET /v1/me" of node 1. A PUT or a POST gets the body.
func (c *clinic) send(token, route string, body any) (status int, shown string) {
	return untilAvailable(c.t, http.StatusServiceUnavailable, func() (int, string) { return c.sendOnce(token, route, body) })
}

func (c *clinic) sendOnce(token, route string, body any) (status int, shown string) {
	method, path, _ := strings.Cut(route, " ")
	var sent bytes.Buffer
	if body != nil && strings.HasPrefix(method, "P") {
		must(c.t, json.NewEncoder(&sent).Encode(body))
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.Node(1).URL+path, &sent)
	must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := http.DefaultClient.Do(request)
	must(c.t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	must(c.t, err)
	return reply.StatusCode, string(text)
}

// routes returns each route of the OpenAPI document that needs a token, with the words that name its roles.
func (c *clinic) routes() map[string][]string {
	var document struct {
		Paths map[string]map[string]struct{ Description string }
	}
	_, text := c.send(c.AdminToken, "GET /v1/openapi.json", nil)
	must(c.t, json.Unmarshal([]byte(text), &document))
	routes := map[string][]string{}
	for path, methods := range document.Paths {
		for method, operation := range methods {
			if strings.Contains(operation.Description, "Roles:") {
				routes[strings.ToUpper(method)+" "+path] = regexp.MustCompile(`\w+`).FindAllString(operation.Description, -1)
			}
		}
	}
	return routes
}

func TestEveryDoorWithEveryRoleAndWithUsersWhoAreDenied(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	routes := c.routes()
	for _, role := range []string{"analyst", "steward", "auditor", "operator", "monitor", "source"} {
		token := c.addUser(role, role)
		for route, roles := range routes {
			// The names are of nothing, so an admitted caller changes nothing.
			if _, shown := c.send(token, wildcard.ReplaceAllString(route, "0"), nil); strings.Contains(shown, `"reason":{"code":"wrong_role"`) == slices.Contains(roles, role) {
				t.Errorf("%s gives the %s %.200s", route, role, shown)
			}
		}
		if state, shown := c.psql(role, token, secretQuery); role == "analyst" && state != "" || role != "analyst" && state != "28000" {
			t.Errorf("PostgreSQL's protocol gives the %s %s %s", role, state, shown)
		}
	}

	// Before the rules, both analysts have the secret answer, and could have it again by reuse or from a shared table.
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by diagnosis_secret, sex", "--rho", "1")
	c.Run("source", "expect", "clinic", "north", "--table", "labs_secret", "--from", "2024-02-01")
	names, tokens := []string{"parts", "all"}, []string{c.addUser("parts", "analyst"), c.addUser("all", "analyst")}
	for _, token := range tokens {
		clustertest.Await(t, func() error {
			if _, shown := c.send(token, "POST /v1/quote", job(secretQuery)); !strings.Contains(shown, `"from_shared_tables":true`) {
				return fmt.Errorf("the quote is %s", shown)
			}
			return nil
		})
		if status, shown := c.send(token, "PUT /v1/jobs/earlier?wait=60", job(secretQuery)); !strings.Contains(shown, "secret1") {
			t.Fatalf("got %d %s", status, shown)
		}
	}
	c.Run("dataset", "access", "clinic", "--user", "parts,analyst")
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--user", "analyst")
	c.Run("dataset", "access", "clinic", "--table", "labs_secret", "--group", "lab")
	c.Run("dataset", "access", "clinic", "--table", "codes_secret", "--nobody")

	tried := 0
	for route, roles := range routes {
		if !slices.Contains(roles, "analyst") {
			continue
		}
		want, decided := verdicts[route]
		if tried++; !decided {
			t.Errorf("%s has no verdict for analysts who are denied", route)
		}
		for i, want := range []int{want.lacksParts, want.lacksAll} {
			var body any = job(secretQuery)
			if strings.HasSuffix(route, "/atlas") {
				body = map[string]string{"definition": "{}"}
			}
			status, shown := c.send(tokens[i], strings.NewReplacer("{id}", "earlier", "views/{name}", "views/none", "projects/{name}", "projects/none", "{name}", "clinic").Replace(route), body)
			if want == http.StatusForbidden || route == "GET /v1/jobs" { // these repeat the analyst's own words
				shown = strings.ReplaceAll(shown, "diagnosis_secret", "")
			}
			if status != want || route != "GET /v1/openapi.json" && (strings.Contains(shown, "secret") || i == 1 && strings.Contains(shown, "clinic")) {
				t.Errorf("%s gives the analyst who lacks %s %d %.500s", route, names[i], status, shown)
			}
		}
	}
	if tried != len(verdicts) {
		t.Errorf("analysts have %d routes, and there are %d verdicts", tried, len(verdicts))
	}
	for sql, states := range statements {
		for i, want := range states {
			state, shown := c.psql(names[i], tokens[i], sql)
			_, overHTTP := c.send(tokens[i], "POST /v1/quote", job(sql))
			isNews := func(word string) bool { return !strings.Contains(sql, word) }
			if state != want || slices.ContainsFunc(regexp.MustCompile(`\w*secret\w*`).FindAllString(shown+overHTTP, -1), isNews) {
				t.Errorf("%s gives the analyst who lacks %s %q %s, and over HTTP %s", sql, names[i], state, shown, overHTTP)
			}
		}
	}
}
