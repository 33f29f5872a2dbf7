package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

const prometheusConfig = `
global: {scrape_interval: 1s, evaluation_interval: 250ms}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ration
    scheme: %s
    tls_config: {ca_file: %q}
    authorization: {credentials: %q}
    static_configs: [{targets: [%s]}]
`

// prometheus is a real one, with the rules of deploy/alerts.yml.
type prometheus struct {
	t     *testing.T
	url   string
	nodes int
}

func needPrometheus(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip(err)
	}
}

// startPrometheus shortens the rules' durations, and changes nothing else in them.
func startPrometheus(t *testing.T, cluster *clustertest.Cluster, nodes int) *prometheus {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	rules = regexp.MustCompile(`for: \w+`).ReplaceAll(rules, []byte("for: 1s"))
	rules = regexp.MustCompile(`\[\d+m\]`).ReplaceAll(rules, []byte("[10s]"))
	rules = bytes.Replace(rules, []byte("[28h]"), []byte("[2s]"), 1)
	rules = bytes.Replace(rules, []byte("5 * 60"), []byte("10"), 1)

	var scheme, address string
	var targets []string
	for id := 1; id <= nodes; id++ {
		scheme, address, _ = strings.Cut(cluster.Node(id).URL, "://")
		targets = append(targets, fmt.Sprintf("%q", address))
	}
	dir := t.TempDir()
	config := fmt.Appendf(nil, prometheusConfig, scheme, cluster.Authority, cluster.AdminToken,
		strings.Join(targets, ","))
	must(t, os.WriteFile(filepath.Join(dir, "alerts.yml"), rules, 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), config, 0o600))
	address = fmt.Sprint("127.0.0.1:", clustertest.FreePort(t, 1))
	command := exec.CommandContext(t.Context(), "prometheus", "--web.listen-address", address, "--log.level", "warn")
	command.Dir, command.Stderr = dir, t.Output()
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return &prometheus{t, "http://" + address, nodes}
}

// series returns the labels of each series that a metric's name or an expression gives.
func (p *prometheus) series(query string) (labels []map[string]string, err error) {
	response, err := http.PostForm(p.url+"/api/v1/query", map[string][]string{"query": {query}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var reply struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return nil, err
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	for _, result := range reply.Data.Result {
		labels = append(labels, result.Metric)
	}
	return labels, nil
}

// firing names the alerts that fire, without "Ration", and with their shards after a colon.
func (p *prometheus) firing() (names []string, err error) {
	alerts, err := p.series(`ALERTS{alertstate="firing"}`)
	for _, labels := range alerts {
		name := strings.TrimPrefix(labels["alertname"], "Ration") + ":" + labels["shard"]
		names = append(names, strings.TrimSuffix(name, ":"))
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// awaitExactly waits until these alerts fire, and no others.
func (p *prometheus) awaitExactly(want ...string) {
	p.t.Helper()
	slices.Sort(want)
	clustertest.Await(p.t, func() error {
		names, err := p.firing()
		if err == nil && !slices.Equal(names, want) {
			err = fmt.Errorf("%q fire, want %q", names, want)
		}
		return err
	})
}

// awaitAmong waits until an alert fires.
func (p *prometheus) awaitAmong(want string) {
	p.t.Helper()
	clustertest.Await(p.t, func() error {
		names, err := p.firing()
		if err == nil && !slices.Contains(names, want) {
			err = fmt.Errorf("%q fire, want %s too", names, want)
		}
		return err
	})
}

// awaitQuiet waits until every node has been scraped for longer than any alert needs, and
// none fires or is about to.
func (p *prometheus) awaitQuiet() {
	p.t.Helper()
	clustertest.Await(p.t, func() error {
		scraped, err := p.series("sum_over_time(up[1m]) >= 3 unless on () ALERTS")
		if err == nil && len(scraped) != p.nodes {
			names, _ := p.firing()
			err = fmt.Errorf("%d nodes are scraped and quiet, and %q fire", len(scraped), names)
		}
		return err
	})
}

// onDisksOfTheirOwn keeps the machine's own disk, which may be nearly full, out of the alerts.
func onDisksOfTheirOwn(t *testing.T) func(*node.Config) {
	return func(config *node.Config) {
		disk := smallDisk(t)
		config.DataDir, config.MarkFile = filepath.Join(disk, "data"), filepath.Join(disk, "mark")
	}
}

func TestEachFaultFiresItsAlert(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	place := onDisksOfTheirOwn(t)
	cluster := clustertest.Start(t, clustertest.Options{TLS: true, Configure: func(config *node.Config) {
		place(config)
		config.CatalogStaleAfter = 10 * time.Second
	}})
	spendOnce(t, cluster)
	cluster.Run("source", "expect", "visits", "north")
	cluster.AwaitHealthy()
	p := startPrometheus(t, cluster, 3)
	p.awaitQuiet()

	rules, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	for _, name := range regexp.MustCompile(`ration_\w+`).FindAllString(string(rules), -1) {
		if series, err := p.series(name); err != nil || len(series) == 0 {
			t.Errorf("an alert uses %s, which no node exports: %v", name, err)
		}
	}

	installCertificate(t, cluster, 1, time.Now().AddDate(-1, 0, 0), time.Now().AddDate(0, 0, 20))
	p.awaitExactly("CertificateEnding")
	cluster.Run("cluster", "renew", "--dir", operatorsCopy(t, cluster))
	free := fillDiskBut(t, filepath.Dir(cluster.Node(2).Dir), 5<<20)
	p.awaitExactly("DiskLow")
	free()

	// Node 1 soon refuses every token, and Prometheus must still hear from it.
	cluster.Kill(2)
	cluster.Kill(3)
	leaderless := []string{"NodeDown", "ShardWithoutLeader:0", "CatalogWithoutLeader"}
	p.awaitAmong("ShardWithoutLeader:0")
	p.awaitExactly(append(leaderless, "CatalogStale", "ClusterDown")...)

	cluster.Kill(1)
	p.awaitExactly("ClusterDown", "NodeDown")
	for id := 1; id <= 3; id++ {
		cluster.Restart(id)
	}
	p.awaitQuiet()
}

// fillDiskBut leaves some room on a file system, and returns what frees the rest.
func fillDiskBut(t *testing.T, dir string, roomBytes int) (free func()) {
	var disk unix.Statfs_t
	must(t, unix.Statfs(dir, &disk))
	path := filepath.Join(dir, "ballast")
	must(t, os.WriteFile(path, make([]byte, int(disk.Bavail)*int(disk.Bsize)-roomBytes), 0o600))
	return func() { must(t, os.Remove(path)) }
}

// The catalog is on nodes 1 to 3, and the shard on 4 to 6.
func TestAShardThatLosesAllItsMachinesFiresAlerts(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 6, Replicas: 3, Configure: onDisksOfTheirOwn(t)})
	spendOnce(t, cluster)
	p := startPrometheus(t, cluster, 6)
	p.awaitQuiet()
	for id := 4; id <= 6; id++ {
		cluster.Kill(id)
	}
	p.awaitExactly("NodeDown", "ShardWithoutLeader:0")
	for id := 4; id <= 6; id++ {
		must(t, os.RemoveAll(cluster.Node(id).Dir))
		cluster.Restart(id)
	}
	p.awaitAmong("ShardFrozen:0")
}

func TestAProvenRollbackFiresAnAlert(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	p := startPrometheus(t, cluster, 3)
	days := loadVisits(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	_, err := count(t.Context(), cluster.Admin, days)
	must(t, err)
	cluster.Kill(2)
	cluster.Stop(1)
	restore()
	cluster.Restart(3)
	_, err = count(t.Context(), cluster.Admin, days)
	must(t, err)
	cluster.Restart(1)
	p.awaitAmong("Rollback:0")
}

func TestAnswersThatCannotBeStoredFireAlerts(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	disk := smallDisk(t)
	cluster := clustertest.Start(t, clustertest.Options{Configure: func(config *node.Config) {
		if strings.HasSuffix(config.DataDir, "1") {
			return
		}
		answers := filepath.Join(disk, filepath.Base(config.DataDir))
		config.DataDir = t.TempDir()
		must(t, errors.Join(os.Mkdir(answers, 0o700), os.Symlink(answers, filepath.Join(config.DataDir, "answers"))))
	}})
	p := startPrometheus(t, cluster, 3)
	days := loadVisits(t, cluster)
	cluster.AwaitHealthy()
	fillDisk(t, disk)
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1"}
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	ended := make(chan error, 1)
	go func() {
		_, err := cluster.Admin.Query(ctx, request)
		ended <- err
	}()
	p.awaitAmong("AnswersUnfinished")
	p.awaitAmong("AnswerStoreFailing")
	if leave(); <-ended == nil {
		t.Error("an answer was released that is not stored")
	}
}

func TestANightlyLoadThatStopsFiresAnAlert(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	p := startPrometheus(t, cluster, 1)
	newest := loadVisits(t, cluster).Last
	for night := range 4 {
		if night > 0 {
			newest = cluster.LoadMore("visits", synth.Spec{From: newest + 1, Days: 1, Rows: 10, Seed: 1}).Last
		}
		clustertest.Await(t, func() error {
			seen, err := p.series(fmt.Sprint("ration_newest_day_timestamp_seconds == ", newest.Time().Unix()))
			if err == nil && len(seen) == 0 {
				err = fmt.Errorf("%s has not been scraped", newest)
			}
			return err
		})
	}
	p.awaitAmong("LoadMissed")
	lastWeek := client.Expectation{From: new(day.Of(time.Now()) - 7)}
	_, err := cluster.Admin.ExpectSources(t.Context(), "visits", client.ExpectedSources{Names: []string{"north"}, Expectation: lastWeek})
	must(t, err)
	p.awaitAmong("SourceLate")

	cluster.Run("source", "declare", "visits", "north", "--ids", "shared")
	feed, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "feed", Roles: []string{"source"}, Dataset: "visits", Source: "north"})
	must(t, err)
	for _, rows := range []string{"9", "1"} { // the second file lacks the first one's rows
		file, on := filepath.Join(t.TempDir(), "visits.csv"), (newest + 1).String()
		cluster.Run("synth", "--from", on, "--days", "1", "--rows", rows, "--out", file)
		command := cluster.Command("load", "visits", file, "--from", on, "--to", on)
		command.Env = append(command.Env, "RATION_TOKEN="+feed.Token)
		must(t, command.Run())
	}
	p.awaitAmong("LoadHeld")
}
