package clients

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// A program asks one query, and keeps retrying for RETRY_SECONDS.
type program func(t *testing.T) []string

const countSQL = "SELECT COUNT(*) AS answered FROM visits WHERE visit_date = '2026-12-01'"

var programs = map[string]program{
	"command": func(t *testing.T) []string {
		script := `exec "$0" query "$@" --rho 0.0001 --retry-for "${RETRY_SECONDS}s"`
		return []string{"sh", "-c", script, clustertest.Binary(t), countSQL}
	},
	"Python": func(t *testing.T) []string {
		skipWithout(t, "python3", "-c", "import pandas")
		return []string{"env", "PYTHONPATH=../../python/src", "python3", "-c", pythonQuery}
	},
	"R": func(t *testing.T) []string {
		skipWithout(t, "Rscript", "-e", "library(httr2); library(jsonlite)")
		return []string{"Rscript", "-e", `source("../../examples/r/ration.R"); ration_query("` + countSQL + `", ` +
			`rho = 0.0001, retry_seconds = as.numeric(Sys.getenv("RETRY_SECONDS")))`}
	},
}

const pythonQuery = `import os, ration
print(ration.Client(retry_seconds=float(os.environ["RETRY_SECONDS"])).query("` + countSQL + `", rho=0.0001))`

// forever is longer than ask waits, so a client that ends under it has not run out of time.
const forever = "RETRY_SECONDS=3600"

// ask runs a program with further variables, and returns what it printed.
func ask(t *testing.T, arguments []string, variables ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = slices.Concat(os.Environ(), []string{"RATION_CA="}, variables)
	output, err := command.CombinedOutput()
	return string(output), err
}

func expectAnswer(t *testing.T, arguments []string, variables ...string) {
	t.Helper()
	if output, err := ask(t, arguments, variables...); err != nil || !strings.Contains(output, "answered") {
		t.Errorf("got %v\n%s", err, output)
	}
}

// A site is what "ration init" wrote for a cluster of one node on this machine.
type site struct {
	AdminToken string `json:"admin_token"`
	CA         string
	Nodes      []struct{ URL, Config string }
}

func initSite(t *testing.T) site {
	address := "127.0.0.1:" + strconv.Itoa(clustertest.FreePort(t, 1))
	dir := filepath.Join(t.TempDir(), "cluster")
	output, err := exec.Command(clustertest.Binary(t), "init", "--no-vault", "--dir", dir, "--json", address).Output()
	clustertest.Must(t, err)
	return parse[site](t, string(output))
}

// serveTLS restarts a node with the certificate from a folder that "ration init" wrote.
func serveTLS(t *testing.T, cluster *clustertest.Cluster, id int, from string) {
	command := cluster.Node(id).Command
	dir := command[slices.Index(command, "--config")+1]
	config, err := node.ReadConfig(dir)
	clustertest.Must(t, err)
	config.TLSCertificate, config.TLSKey = filepath.Join(from, "tls.pem"), filepath.Join(from, "tls-key.pem")
	cluster.Kill(id)
	clustertest.Must(t, deploy.WriteConfig(dir, config))
	cluster.Restart(id)
	clustertest.Await(t, func() error {
		connection, err := net.Dial("tcp", config.Listen)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

func TestClientsOverTLS(t *testing.T) {
	ours, other := initSite(t), initSite(t)
	cluster := startCluster(t)
	serveTLS(t, cluster, 1, ours.Nodes[0].Config)
	node := "RATION_URL=" + strings.Replace(cluster.Node(1).URL, "http:", "https:", 1)
	token := "RATION_TOKEN=" + cluster.AdminToken
	for name, program := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectAnswer(t, program(t), node, token, forever, "RATION_CA="+ours.CA)
			for _, variables := range [][]string{
				{node}, {node, "RATION_CA=" + other.CA},
				{strings.Replace(node, "127.0.0.1", "localhost", 1), "RATION_CA=" + ours.CA},
			} {
				output, err := ask(t, program(t), append(variables, token, forever)...)
				if err == nil || !strings.Contains(output, "to the authority that signed") ||
					!strings.Contains(output, "was never sent") || strings.Contains(output, "may have been") {
					t.Errorf("with %s: got %v\n%s", variables, err, output)
				}
			}
		})
	}
}

// A gateway stands before a node, and gives its own replies to the first jobs.
type gateway struct {
	*httptest.Server
	mutex sync.Mutex
	paths []string
}

func newGateway(t *testing.T, node string, replies, status int, body string) *gateway {
	target, err := url.Parse(node)
	clustertest.Must(t, err)
	g := &gateway{}
	g.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.mutex.Lock()
		g.paths = append(g.paths, r.URL.Path)
		own := len(g.paths) <= replies
		g.mutex.Unlock()
		if !own {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}))
	t.Cleanup(g.Close)
	return g
}

func (g *gateway) asked() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.paths)
}

func TestClientsBehindGatewaysAndProxies(t *testing.T) {
	cluster := startCluster(t)
	node, token := cluster.Node(1).URL, "RATION_TOKEN="+cluster.AdminToken
	const (
		once      = "RETRY_SECONDS=0"
		finishing = `{"state":"unavailable","reason":{"code":"finishing","message":"charged"}}`
		badReply  = `{"message":"no upstream","reason":"reset"}`
	)
	for name, program := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arguments := program(t)
			for retries, g := range map[string]*gateway{
				forever: newGateway(t, node, 2, http.StatusBadGateway, badReply),
				once:    newGateway(t, node, 2, http.StatusServiceUnavailable, finishing),
			} {
				expectAnswer(t, arguments, "RATION_URL="+g.URL, token, retries)
				// The command also reads what its answer cost.
				asked := slices.DeleteFunc(g.asked(), func(path string) bool { return strings.HasPrefix(path, "/v1/prices/") })
				if len(asked) < 3 || len(slices.Compact(asked)) != 1 {
					t.Errorf("with %s, asked for %q", retries, g.asked())
				}
			}

			proxy := newGateway(t, node, 0, 0, "")
			expectAnswer(t, arguments, "RATION_URL="+node, token+"\r\n", forever,
				"http_proxy="+proxy.URL, "HTTP_PROXY="+proxy.URL, "all_proxy="+proxy.URL, "no_proxy=", "NO_PROXY=")
			if asked := proxy.asked(); len(asked) > 0 {
				t.Errorf("the proxy was asked for %q", asked)
			}

			failing := newGateway(t, node, 1, http.StatusBadGateway, badReply)
			output, _ := ask(t, arguments, "RATION_URL="+failing.URL, token, once)
			if !strings.Contains(output, "may have been") || strings.Contains(output, "never sent") {
				t.Errorf("after a gateway's error: %s", output)
			}
			output, _ = ask(t, arguments, fmt.Sprint("RATION_URL=http://127.0.0.1:", clustertest.FreePort(t, 1)), token, once)
			if strings.Contains(output, "may have been") || !strings.Contains(output, "never sent") {
				t.Errorf("with nobody listening: %s", output)
			}
		})
	}
}
