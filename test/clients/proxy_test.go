package clients

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
)

// nginxMain is what a system's nginx.conf has around the manual's part, with every file in one folder.
const nginxMain = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	%s
}`

// startProxy runs a proxy with the manual's configuration, and returns its URL.
func startProxy(t *testing.T, cluster *clustertest.Cluster, program string) string {
	host := func(id int) string { return strings.TrimPrefix(cluster.Node(id).URL, "https://") }
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", clustertest.FreePort(t, 1))
	config := strings.NewReplacer(
		"a.example.org:7400", host(1), "b.example.org:7400", host(2), "c.example.org:7400", host(3),
		"/etc/ration/client-ca.pem", cluster.Authority,
		"# Your listen and ssl_certificate lines go here.", "listen "+address+";", "# Your bind line goes here.", "bind "+address,
	).Replace(codeIn(t, "docs/sizing.md", program))
	arguments := []string{"-db", "-f", "proxy.conf"}
	if program == "nginx" {
		config, arguments = fmt.Sprintf(nginxMain, config), []string{"-p", dir, "-e", "stderr", "-c", "proxy.conf"}
	}
	clustertest.Must(t, os.WriteFile(filepath.Join(dir, "proxy.conf"), []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stderr = dir, t.Output()
	clustertest.Must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return "http://" + address
}

const throughProxy = `
ration synth --out visits.csv --schema visits.yaml --from 2026-12-01 --days 7 --rows 200000
ration dataset create visits.yaml
ration load visits visits.csv --from 2026-12-01 --to 2026-12-07
ration query "SELECT visit_type, COUNT(*), AVG(wait_minutes) FROM visits GROUP BY visit_type" \
	--from 2026-12-01 --to 2026-12-07 --rho 0.003 --json > answers.jsonl
ration audit export visits --out export.jsonl
ration audit verify export.jsonl --answers answers.jsonl
`

func TestTheManualsProxiesPassLoadsJobsAndExportsAndSkipAPausedNode(t *testing.T) {
	for _, program := range []string{"nginx", "haproxy"} {
		t.Run(program, func(t *testing.T) {
			skipWithout(t, program, "-v")
			t.Parallel()
			cluster := clustertest.Start(t, clustertest.Options{TLS: true})
			url := startProxy(t, cluster, program)
			// ask has no time limit of its own, so it hangs if the proxy waits for a paused node.
			ask := func(method, path, body string) {
				clustertest.Await(t, func() error {
					request, err := http.NewRequestWithContext(t.Context(), method, url+path, strings.NewReader(body))
					clustertest.Must(t, err)
					request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
					response, err := http.DefaultClient.Do(request)
					if err != nil {
						return err
					}
					defer response.Body.Close()
					if response.StatusCode != http.StatusOK {
						return fmt.Errorf("%s: %s", path, response.Status)
					}
					return nil
				})
			}
			ask(http.MethodGet, "/readyz", "")
			runExample(t, cluster, t.TempDir(), "env", "RATION_URL="+url, "bash", "-euxc", throughProxy)

			// A node hangs up on a body that comes without a token, which must not count as its failure.
			for range 3 {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url+"/v1/jobs/large", strings.NewReader(strings.Repeat(" ", 20<<20)))
				clustertest.Must(t, err)
				if response, err := http.DefaultClient.Do(request); err == nil {
					_ = response.Body.Close()
				}
			}
			response, err := http.Get(url + "/healthz")
			clustertest.Must(t, err)
			if _ = response.Body.Close(); response.StatusCode == http.StatusBadGateway {
				t.Error("one caller has made the proxy give up on every node")
			}

			cluster.Signal(int(cluster.AwaitHealthy().Shards[0].Leader), syscall.SIGSTOP)
			for i := range 4 { // the proxies take the nodes in turn
				began := time.Now()
				ask(http.MethodPut, fmt.Sprint("/v1/jobs/paused", i, "?wait=30"), `{"sql": "`+countSQL+`", "rho": 0.0001, "reuse": false}`)
				t.Log("with the leader paused, a job took", time.Since(began))
			}
		})
	}
}
