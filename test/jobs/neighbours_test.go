package jobs

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

// Patient 7 is at every limit: of rows on a day, of days, and of spans.
var seventhPatient = map[string]string{
	"patients":  "7,F\n",
	"visits":    "7,2026-03-01,t\n7,2026-03-01,f\n7,2026-03-02,t\n",
	"enrolment": "7,2026-01-01,\n7,2026-01-02,\n7,2026-01-03,2026-02-01\n",
}

func TestNothingThatIsFreeShowsAPatient(t *testing.T) {
	t.Parallel()
	with, without := unpaidReplies(t, seventhPatient), unpaidReplies(t, nil)
	for _, request := range slices.Sorted(maps.Keys(with)) {
		if with[request] != without[request] {
			t.Errorf("%s shows the patient:\n%s\n%s", request, with[request], without[request])
		}
	}
	for _, request := range []string{"analyst: /v1/datasets/plan/budget", "auditor: /v1/datasets/plan/audit", "analyst: /v1/quote " + visitsBySex} {
		if !strings.HasPrefix(with[request], "200") {
			t.Errorf("%s was not served: %s", request, with[request])
		}
	}
}

// unpaidReplies loads a new cluster, with some further rows, and returns all that each role but the steward then gets for free.
func unpaidReplies(t *testing.T, further map[string]string) map[string]string {
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(membersSchema))
	p.Run("source", "declare", "plan", "north", "south", "--ids", "shared")
	tokens, replies := map[string]string{}, map[string]string{}
	for _, role := range []string{"analyst", "auditor", "operator", "source"} {
		user := client.NewUser{Name: "the-" + role, Roles: []string{role}}
		if role == "source" {
			user.Dataset, user.Source = "plan", "north"
		}
		added, err := p.Admin.AddUser(t.Context(), user)
		clustertest.Must(t, err)
		tokens[role] = added.Token
	}
	for _, table := range []struct {
		name, rows, probe string
		days              []string
	}{
		{"patients", members, "7,M\n", nil},
		{"visits", membersVisits, "7,2026-03-01,t\n", []string{"--from", "2026-03-01", "--to", "2026-03-02"}},
		{"enrolment", spans, "7,2026-01-01,\n", []string{"--from", "2026-01-01", "--to", "2026-03-02"}},
	} {
		p.load(table.name, table.rows+further[table.name], append(table.days, "--source", "south")...)
		header, _, _ := strings.Cut(table.rows, "\n")
		send := func(what, rows string, flags ...string) {
			command := p.Command(slices.Concat([]string{"load", "plan", p.file(header + "\n" + rows), "--json", "--table", table.name}, table.days, flags)...)
			command.Env = append(command.Env, "RATION_TOKEN="+tokens["source"])
			output, err := command.CombinedOutput()
			replies["source: load "+table.name+" "+what] = fmt.Sprint(err, string(output))
		}
		send("as a dry run", table.probe, "--dry-run")
		send("with the patient", table.probe)
		send("again", table.probe, "--append")
		defer func() { // last, since auditors see whether a load was held
			send("without the patient", "")
			send("with the patient once more", table.probe)
		}()
	}
	p.AwaitHealthy()

	var document struct{ Paths map[string]map[string]any }
	_, text := p.request(p.AdminToken, http.MethodGet, "/v1/openapi.json", "")
	clustertest.Must(t, json.Unmarshal([]byte(text), &document))
	for _, role := range slices.Sorted(maps.Keys(tokens)) { // the security log has the requests in order
		token := tokens[role]
		note := func(name, method, path, body string) {
			status, text := p.request(token, method, path, body)
			replies[role+": "+name] = withoutChance(fmt.Sprint(status, text))
		}
		for _, path := range slices.Sorted(maps.Keys(document.Paths)) {
			methods := document.Paths[path]
			if path = strings.ReplaceAll(path, "{name}", "plan"); methods["get"] != nil && !aboutMachines.MatchString(path) {
				note(path, http.MethodGet, path, "")
			}
		}
		for _, path := range []string{"/v1/quote", "/v1/dry-run"} { // at a cost that leaves no noise
			for _, sql := range []string{visitsBySex, membersBySex, "SELECT COUNT(*) FROM visits WHERE urgent"} {
				note(path+" "+sql, http.MethodPost, path, fmt.Sprintf(`{"sql": %q, "from": "2026-03-01", "to": "2026-03-02", "rho": 100000}`, sql))
			}
		}
	}
	return replies
}

// aboutMachines matches the paths that need a job or a user, and those whose replies differ between any two clusters.
var aboutMachines = regexp.MustCompile(`\{|/metrics|/status|/node-urls`)

// byChance matches times, bookmarks, ports, keys, hashes and loads' IDs, the records of merges, whose number follows their timing, and the versions that count those.
// So does the number of times that the test has asked whether the cluster is healthy, which the security log lists and counts.
var byChance = regexp.MustCompile(`.*"actor":"\(cluster\)".*\n|.*"user":"admin".*"GET /v1/status".*\n|"events":\d+|T\d\d:[\d:.]+|"[\w+/=-]{32,}"|/loads/[\w-]{32,}|"\w*version": *\d+|"(next|address|peer_address)":"[^"]*"`)

func withoutChance(text string) string { return byChance.ReplaceAllString(text, "") }

func (p *memberPlan) request(token, method, path, body string) (status int, text string) {
	request, err := http.NewRequestWithContext(p.t.Context(), method, p.Node(1).URL+path, strings.NewReader(body))
	clustertest.Must(p.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := http.DefaultClient.Do(request)
	clustertest.Must(p.t, err)
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	clustertest.Must(p.t, err)
	return reply.StatusCode, string(data)
}
