package operations

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// smallNode is one node with little memory and disk to share, and the visits.
type smallNode struct {
	*clustertest.Cluster
	t        *testing.T
	days     day.Range
	operator string // a token
}

func startSmallNode(t *testing.T) *smallNode {
	n := &smallNode{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t}
	n.days = loadVisits(t, n.Cluster)
	command := n.Node(1).Command
	path := filepath.Join(command[slices.Index(command, "--config")+1], "node.yaml")
	config, err := os.ReadFile(path)
	must(t, err)
	config = regexp.MustCompile(`(?m)^memory_mib: 0`).ReplaceAll(config, []byte("memory_mib: 256"))
	config = regexp.MustCompile(`(?m)^user_storage_mib_per_day: 0`).ReplaceAll(config, []byte("user_storage_mib_per_day: 1"))
	must(t, os.WriteFile(path, config, 0o600))
	n.Stop(1)
	n.Restart(1)
	n.AwaitServing(1)
	n.operator = n.addUser("watcher", "operator")
	return n
}

func (n *smallNode) addUser(name string, roles ...string) string {
	user, err := n.Admin.AddUser(n.t.Context(), client.NewUser{Name: name, Roles: roles})
	must(n.t, err)
	return user.Token
}

func (n *smallNode) job(sql string) string {
	body, err := json.Marshal(client.JobRequest{SQL: sql, From: n.days.First, To: n.days.Last, Rho: "0.0001", Reuse: new(false)})
	must(n.t, err)
	return string(body)
}

// open sends a request with as much of its body as is given, and reads nothing.
func (n *smallNode) open(token, line string, announced int, body string) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(n.Node(1).URL, "http://"))
	must(n.t, err)
	n.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		line, token, announced, body)
	must(n.t, err)
	return connection
}

func (n *smallNode) reply(connection net.Conn) (status int, text string) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	must(n.t, err)
	body, err := io.ReadAll(response.Body)
	must(n.t, err)
	must(n.t, response.Body.Close())
	return response.StatusCode, string(body)
}

func (n *smallNode) expect(connection net.Conn, status int, code string) string {
	n.t.Helper()
	got, body := n.reply(connection)
	if got != status || !strings.Contains(body, code) {
		n.t.Fatalf("got %d %.300s, want %d %s", got, body, status, code)
	}
	return body
}

func (n *smallNode) ask(token, line, body string, status int, code string) string {
	n.t.Helper()
	connection := n.open(token, line, len(body), body)
	defer connection.Close()
	return n.expect(connection, status, code)
}

func (n *smallNode) gauge(name, resource string) float64 {
	metrics := n.ask(n.operator, "GET /metrics", "", http.StatusOK, "")
	_, rest, _ := strings.Cut(metrics, fmt.Sprintf("ration_admission_%s{resource=%q} ", name, resource))
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	must(n.t, err)
	return value
}

func (n *smallNode) awaitQueue(resource string, queued bool) {
	clustertest.Await(n.t, func() error {
		if waiting := n.gauge("waiting", resource); waiting > 0 != queued {
			return fmt.Errorf("%v wait for %s", waiting, resource)
		}
		return nil
	})
}

// largeSQL has an answer of 4 MB.
const largeSQL = "SELECT diagnosis, facility, COUNT(*) FROM visits GROUP BY 1, 2"

func TestUnreadAnswersHoldUpOnlyTheirUserUntilRevoked(t *testing.T) {
	n := startSmallNode(t)
	hoarder, other := n.addUser("hoarder", "analyst"), n.addUser("other", "analyst")
	n.ask(hoarder, "PUT /v1/jobs/large?wait=60", n.job(largeSQL), http.StatusOK, "answered")
	for range 40 {
		n.open(hoarder, "GET /v1/jobs/large?wait=600", 0, "")
	}
	n.awaitQueue("result_bytes", true)
	last := n.open(hoarder, "GET /v1/jobs/large?wait=600", 0, "")
	n.ask(other, "PUT /v1/jobs/small", n.job(countSQL), http.StatusOK, "answered")
	if used, capacity := n.gauge("used", "result_bytes"), n.gauge("capacity", "result_bytes"); used > 0.6*capacity {
		t.Errorf("%v of %v bytes are held", used, capacity)
	}
	_, err := n.Admin.RevokeTokens(t.Context(), "hoarder")
	must(t, err)
	n.expect(last, http.StatusUnauthorized, "token_revoked")
	n.awaitQueue("result_bytes", false)
}

func TestAUserWhoHasStoredTooMuchCanStillReadAndRetry(t *testing.T) {
	n := startSmallNode(t)
	hoarder, other := n.addUser("hoarder", "analyst"), n.addUser("other", "analyst")
	first := n.ask(hoarder, "PUT /v1/jobs/large?wait=60", n.job(largeSQL), http.StatusOK, "answered")
	padded := n.job(countSQL + " -- " + strings.Repeat("x", 60_000))
	for i := range 20 { // these alone pass the allowance
		n.reply(n.open(hoarder, fmt.Sprint("PUT /v1/jobs/padded", i), len(padded), padded))
	}
	n.ask(hoarder, "PUT /v1/jobs/new", n.job(countSQL), http.StatusTooManyRequests, "storage_allowance_spent")
	if n.ask(hoarder, "PUT /v1/jobs/large", n.job(largeSQL), http.StatusOK, "") != first ||
		n.ask(hoarder, "GET /v1/jobs/large", "", http.StatusOK, "") != first {
		t.Error("the stored answer has changed")
	}
	if !json.Valid([]byte(first)) {
		t.Error("a long answer is not JSON")
	}
	n.ask(other, "PUT /v1/jobs/new", n.job(countSQL), http.StatusOK, "answered")
}

func TestSilentConnectionsMakeWayAndAreClosed(t *testing.T) {
	n := startSmallNode(t)
	analyst, steward := n.addUser("analyst", "analyst"), n.addUser("steward", "steward")
	limit := n.gauge("capacity", "connections")
	var stranger net.Conn
	for range int(1.5 * limit) {
		stranger = n.open("", "PUT /v1/jobs/a", 1000, "")
	}
	n.expect(stranger, http.StatusUnauthorized, "no_token")

	var ticket apitypes.LoadTicket
	days := fmt.Sprintf(`{"from": "%s", "to": "%[1]s", "sends_all_rows": true, "id_rules": %d}`, n.days.Last, schema.OneFormIDRules)
	must(t, json.Unmarshal([]byte(n.ask(steward, "POST /v1/datasets/visits/loads", days, http.StatusOK, "")), &ticket))
	path := fmt.Sprintf("PUT /v1/datasets/visits/loads/%s/days/%s", ticket.ID, n.days.Last)
	const mostBytes = 17 << 20 // in whole MiB, that this node takes
	n.expect(n.open(steward, path, mostBytes+1<<20, ""), http.StatusRequestEntityTooLarge, "bad_upload_size")
	upload := n.open(steward, path, mostBytes, "")
	slow := n.open(analyst, "PUT /v1/jobs/slow", 1000, "{")

	n.ask(analyst, "PUT /v1/jobs/a", n.job(countSQL), http.StatusOK, "answered")
	n.ask(n.addUser("second", "steward"), path, "junk", http.StatusBadRequest, "bad_rows") // so it had its turn
	if open := n.gauge("used", "connections"); open > limit {
		t.Errorf("%v connections are open, and the limit is %v", open, limit)
	}
	n.expect(slow, http.StatusRequestTimeout, "body_too_slow")
	n.expect(upload, http.StatusServiceUnavailable, "upload_cut_short")
	if _, err := io.ReadAll(stranger); err != nil {
		t.Errorf("the stranger's connection ended with %v", err)
	}
}

func TestANodeRefusesSchemasBeyondTheirShareOfItsMemory(t *testing.T) {
	n := startSmallNode(t)
	withCodes := func(name string, count int) string {
		codes := make([]string, count)
		for i := range codes {
			codes[i] = `"` + rand.Text() + rand.Text() + rand.Text() + `"`
		}
		return `{"name": "` + name + `", "cap": {"rho": 1}, "unlock": "immediate", "unit": {"column": "p", "rows_per_day": 1, "protect": "day"},
			"day": {"column": "d", "zone": "UTC"}, "columns": [{"name": "c", "type": "category", "values": [` + strings.Join(codes, ",") + `]}]}`
	}
	for _, body := range []string{withCodes("small", 1), withCodes("large", 80_000)} {
		clustertest.Await(t, func() error { // a conflict means that an earlier try took effect
			if status, text := n.reply(n.open(n.AdminToken, "POST /v1/datasets", len(body), body)); status != http.StatusOK && status != http.StatusConflict {
				return fmt.Errorf("got %d %.300s", status, text)
			}
			return nil
		})
	}
	n.ask(n.AdminToken, "POST /v1/datasets", withCodes("third", 80_000), http.StatusBadRequest, "nodes with more memory")
	n.ask(n.AdminToken, "PUT /v1/datasets/small/schema", withCodes("small", 80_000), http.StatusBadRequest, "nodes with more memory")
}

func TestAPageOfLongQueriesEndsEarlyAndLosesNone(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	days := loadVisits(t, cluster)
	const jobs = 60
	for range jobs {
		sql := countSQL + " -- " + strings.Repeat("x", 60_000)
		_, err := cluster.Admin.Query(t.Context(), client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: "1"})
		must(t, err)
	}
	first, err := cluster.Admin.Jobs(t.Context(), "", 1000)
	must(t, err)
	rest, err := cluster.Admin.Jobs(t.Context(), first.Next, 1000)
	must(t, err)
	if len(first.Jobs) == jobs || len(first.Jobs)+len(rest.Jobs) != jobs || rest.Next != "" {
		t.Errorf("got pages of %d and %d", len(first.Jobs), len(rest.Jobs))
	}
}
