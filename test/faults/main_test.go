package faults

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
	"ration/test/faults/check"
	"ration/test/faults/inject"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// scene is a cluster with one dataset. All that a test sends is recorded, and
// must pass the checker and the audit when the test ends.
type scene struct {
	*inject.Cluster
	*traffic.Session
	t       *testing.T
	now     func() time.Duration // on the record's clock
	note    func(record.Event)
	dataset *traffic.Dataset
	days    client.Range
	status  client.Status // from before any fault
	// finish waits for the cluster to heal, resolves every job and checks the record.
	finish func()
	// hasLostCharges says that the last audit must report some.
	hasLostCharges bool
}

// newScene loads a run of days for each shard, and three days of the next run.
func newScene(t *testing.T, nodes, shards, replicas int) *scene {
	return newSceneWithSpares(t, nodes, shards, replicas, 0)
}

func newSceneWithSpares(t *testing.T, nodes, shards, replicas, spares int) *scene {
	dir := t.TempDir()
	log, err := record.Create(dir)
	clustertest.Must(t, err)
	options := inject.Options{Binary: clustertest.Binary(t), Dir: filepath.Join(dir, "cluster"), Nodes: nodes, Shards: shards, Replicas: replicas}
	options.Spares, options.Port = spares, clustertest.FreePort(t, nodes+spares)
	s := &scene{t: t, now: log.Now, note: log.Add, days: client.Range{First: 700 * record.RunDays, Last: client.Day(700+shards)*record.RunDays + 2}}
	s.Cluster, err = inject.Start(options, log)
	clustertest.Must(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			if err := s.MendAndAudit(s.hasLostCharges); err != nil {
				t.Error(err)
			}
		}
		s.Cluster.Close()
		showLogs(t, options.Dir)
	})
	s.Session, err = traffic.Open(t.Context(), traffic.Target{URLs: s.URLs, Spares: spares, Token: s.Token}, dir, log)
	clustertest.Must(t, err)
	t.Cleanup(s.Session.Close)
	s.dataset, err = s.NewDataset(t.Context(), traffic.LargestCap, "immediate", s.days)
	clustertest.Must(t, err)
	s.status = s.awaitHealthy()
	s.finish = func() {
		clustertest.Must(t, s.Settle(t.Context()))
		clustertest.Must(t, log.Close())
		requireKept(t, dir)
	}
	return s
}

func showLogs(t *testing.T, cluster string) {
	paths, _ := filepath.Glob(filepath.Join(cluster, "logs", "*"))
	for _, path := range paths {
		if log, _ := os.ReadFile(path); t.Failed() {
			t.Logf("end of %s:\n%s", path, log[max(0, len(log)-3000):])
		}
	}
}

// requireKept requires a record to have answers in it, and no violation.
func requireKept(t *testing.T, dir string) check.Report {
	t.Helper()
	report, err := check.Folder(dir, clustertest.Binary(t))
	clustertest.Must(t, err)
	if t.Log(report); len(report.Violations) > 0 || report.Counts["charges audited"] == 0 {
		t.Fatal("the promises were not shown to hold")
	}
	return report
}

func (s *scene) awaitHealthy() client.Status {
	s.t.Helper()
	status, err := s.AwaitHealthy(s.t.Context())
	clustertest.Must(s.t, err)
	return status
}

func (s *scene) job(analyst int, days client.Range) *traffic.Job {
	return s.NewJob(analyst, record.Request{Dataset: s.dataset.Name, Days: days, Cost: record.LeastCost, PatienceSeconds: 3600})
}

// answer retries a job through one node until it is answered.
func (s *scene) answer(job *traffic.Job, node int) (reply record.Event) {
	s.t.Helper()
	clustertest.Await(s.t, func() error {
		if reply = job.Put(node, time.Second); reply.Status != http.StatusOK {
			return fmt.Errorf("node %d replied %d: %s%s", node, reply.Status, reply.Body, reply.Error)
		}
		return nil
	})
	return reply
}

// withhold requires a node to leave a new job unanswered, and to say that it lacks a majority.
func (s *scene) withhold(job *traffic.Job, node int) {
	s.t.Helper()
	clustertest.Await(s.t, func() error {
		reply := job.Put(node, 0)
		if reply.Status == http.StatusOK {
			s.t.Fatalf("node %d answered without a majority: %s", node, reply.Body)
		}
		if !bytes.Contains(reply.Body, []byte(`"code":"no_majority"`)) {
			return fmt.Errorf("node %d replied %d: %s%s", node, reply.Status, reply.Body, reply.Error)
		}
		return nil
	})
}

func (s *scene) newestShard() client.GroupStatus {
	return s.status.Shards[record.Shard(s.days.Last, s.Shards)]
}

// hasMajority reports whether some nodes include most of a group.
func hasMajority(nodes []int, group client.GroupStatus) bool {
	among := slices.DeleteFunc(traffic.Members(group), func(member int) bool { return !slices.Contains(nodes, member) })
	return 2*len(among) > len(group.Wanted)
}
