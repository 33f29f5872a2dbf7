package upgrade

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

var release = flag.String("release", "", "keep the archives that the TestWrite tests make in testdata, as this `version`'s")

const nodes = 3

// TestWrite opens what today's code writes, so that the writer stays in working order.
func TestWrite(t *testing.T) {
	checkArchive(t, writeArchive(t, writeCluster(t), visitsArchives))
}

type writer struct {
	record
	t       *testing.T
	analyst *client.Client
	answers []byte
}

// writeCluster returns the folder of a cluster whose nodes are dead.
func writeCluster(t *testing.T) string {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: nodes, Shards: 2})
	visits, scarce := synth.Schema(), synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: privacy.MaxRho}, schema.Immediate
	scarce.Name = "scarce"
	cluster.LoadVisits(visits, synth.Spec{From: days.First, Days: days.Len(), Rows: 2400, Seed: 1})
	cluster.LoadVisits(scarce, synth.Spec{From: days.First, Days: days.Len(), Rows: 8, Seed: 2})
	replaced := *visits
	replaced.Name = "replaced"
	cluster.LoadVisits(&replaced, synth.Spec{From: days.First, Days: days.Len(), Rows: 400, Seed: 3})
	addAnalyst := func(name string) string {
		credential, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		clustertest.Must(t, err)
		return credential.Token
	}
	w := &writer{t: t, record: record{AnalystToken: addAnalyst("test-analyst"), RevokedToken: addAnalyst("test-revoked"), HasStrayGroups: true}}
	w.analyst = cluster.Admin.WithToken(w.AnalystToken)
	cluster.Run("user", "revoke", "test-revoked")
	cluster.Run("dataset", "policy", "scarce", "--weight", "test-analyst=2", "--limit", "admin=0.5", "--reuse", "own")
	clustertest.Must(t, cluster.Admin.UnlockEarly(t.Context(), "scarce", days, 0.1))

	// A graceful stop makes a savepoint. What follows it is in the Raft log alone.
	w.submitJobs("checkpointed", 18, apitypes.MaxPatience)
	cluster.AwaitHealthy()
	for id := 1; id <= nodes; id++ {
		cluster.Stop(id)
	}
	for id := 1; id <= nodes; id++ {
		cluster.Restart(id)
	}
	cluster.AwaitHealthy()
	w.submitJobs("logged", 65, time.Hour)

	w.ExactRows = w.end("exact", exactQuery, http.StatusOK).Rows
	mendDisks := failAnswerWrites(t, cluster)
	w.submitUnfinished(cluster)
	cluster.LoadMore(replaced.Name, synth.Spec{From: days.First, Days: days.Len(), Rows: 800, Seed: 4})
	var err error
	w.Policy, err = cluster.Admin.Policy(t.Context(), "scarce")
	clustertest.Must(t, err)
	clustertest.Await(t, func() error {
		w.Blocks = map[string][]client.Block{"visits": blocksOf(t, w.analyst, "visits"), "scarce": blocksOf(t, w.analyst, "scarce")}
		if slices.ContainsFunc(slices.Concat(w.Blocks["visits"], w.Blocks["scarce"]), func(b client.Block) bool { return b.Held != 0 }) {
			return errors.New("budget is still held")
		}
		return nil
	})
	w.finish(cluster, "visits")
	mendDisks()
	return cluster.Dir
}

// finish kills the nodes, and leaves the record, the answers and a dataset's export in the cluster's folder.
func (w *writer) finish(cluster *clustertest.Cluster, dataset string) {
	cluster.Run("audit", "export", dataset, "--out", filepath.Join(cluster.Dir, exportFile))
	for id := 1; id <= nodes; id++ {
		cluster.Kill(id)
	}
	clustertest.Must(w.t, errors.Join(
		os.RemoveAll(filepath.Join(cluster.Dir, "logs")),
		os.WriteFile(filepath.Join(cluster.Dir, recordFile), encode(w.t, w.record), 0o600),
		os.WriteFile(filepath.Join(cluster.Dir, answersFile), w.answers, 0o600)))
}

// failAnswerWrites makes every later job stay unfinished. A node that starts begins a
// new file of answers at its first write, and a folder of that name is in the way.
func failAnswerWrites(t *testing.T, cluster *clustertest.Cluster) (mend func()) {
	cluster.AwaitHealthy()
	var obstacles []string
	for len(obstacles) < nodes {
		id := 1 + len(obstacles)
		dir := filepath.Join(cluster.Node(id).Dir, "answers")
		cluster.Kill(id)
		files, _ := filepath.Glob(filepath.Join(dir, "*.answers"))
		obstacle := filepath.Join(dir, fmt.Sprintf("%010d.answers", len(files)+1))
		cluster.Restart(id)
		cluster.AwaitServing(id)
		// The node may have had an answer left to store, and so have begun the file. Then it starts again.
		if os.Mkdir(obstacle, 0o700) == nil {
			obstacles = append(obstacles, obstacle)
		}
	}
	return func() {
		for _, obstacle := range obstacles {
			clustertest.Must(t, os.Remove(obstacle))
		}
	}
}

// submitUnfinished pays for answers that the next release must compute. With no vault, none is released before it is stored.
func (w *writer) submitUnfinished(cluster *clustertest.Cluster) {
	hasty, err := client.New(client.Config{URLs: []string{cluster.Node(1).URL}, Token: w.AnalystToken, RetryFor: time.Nanosecond})
	clustertest.Must(w.t, err)
	defer hasty.Close()
	for id, request := range map[string]client.JobRequest{
		"gaussian": {SQL: "SELECT region, COUNT(*), AVG(cost), COUNT(DISTINCT patient_id) FROM visits GROUP BY 1", Rho: "0.01"},
		"median":   {SQL: "SELECT sex, MEDIAN(wait_minutes) FROM visits GROUP BY 1", Rho: "0.01"},
		"laplace":  {SQL: "SELECT COUNT(*) FROM scarce", Epsilon: "0.02"},
		"accuracy": {SQL: "SELECT visit_type, COUNT(*) FROM visits GROUP BY 1", Error: "30"},
		"replaced": {SQL: "SELECT visit_date, COUNT(*) FROM replaced GROUP BY 1", Rho: "1"},
	} {
		request.From, request.To = days.First, days.Last
		clustertest.Await(w.t, func() error {
			reply, err := hasty.SubmitRaw(w.t.Context(), "unfinished-"+id, request, 0)
			if err == nil && !apitypes.HasCode(reply.Err(), "finishing") {
				err = fmt.Errorf("job %s got %s", id, reply.Body)
			}
			return err
		})
		w.Unfinished = append(w.Unfinished, waitingJob{ID: "unfinished-" + id, Request: request})
	}
}

// submitJobs leaves a job of each kind. The age makes their questions new.
func (w *writer) submitJobs(prefix string, age int, patience time.Duration) {
	count := func(dataset, key string, rho json.Number) client.JobRequest {
		sql := fmt.Sprintf("SELECT %s, COUNT(*) FROM %s WHERE age >= %d GROUP BY 1", key, dataset, age)
		return client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: rho}
	}
	w.end(prefix+"-answered", count("visits", "sex", "0.002"), http.StatusOK)
	if !w.end(prefix+"-reused", count("visits", "sex", "0.001"), http.StatusOK).Reused {
		w.t.Fatal("the answer was not reused")
	}
	w.end(prefix+"-compressed", count("visits", "diagnosis", "0.01"), http.StatusOK)
	laplace := count("scarce", "payer", "")
	laplace.Epsilon = "0.05"
	w.end(prefix+"-laplace", laplace, http.StatusOK)

	large := count("scarce", "region", "1.2")
	large.Patience = new(patience.Seconds())
	w.submit(prefix+"-cancelled", large, http.StatusAccepted)
	_, err := w.analyst.Cancel(w.t.Context(), prefix+"-cancelled")
	clustertest.Must(w.t, err)
	w.end(prefix+"-cancelled", large, http.StatusGone)
	w.submit(prefix+"-waiting", large, http.StatusAccepted)
	w.Waiting = append(w.Waiting, waitingJob{ID: prefix + "-waiting", Request: large})
}

func (w *writer) submit(id string, request client.JobRequest, status int) client.Reply {
	w.t.Helper()
	reply, err := w.analyst.SubmitRaw(w.t.Context(), id, request, 0)
	if clustertest.Must(w.t, err); reply.Status != status {
		w.t.Fatalf("job %s got %d, not %d: %s", id, reply.Status, status, reply.Body)
	}
	return reply
}

// end records a job's final reply.
func (w *writer) end(id string, request client.JobRequest, status int) (job client.Job) {
	w.t.Helper()
	reply := w.submit(id, request, status)
	w.Ended = append(w.Ended, endedJob{id, request, status, string(reply.Body)})
	w.answers = append(append(w.answers, reply.Body...), '\n')
	clustertest.Must(w.t, json.Unmarshal(reply.Body, &job))
	return job
}

// writeArchive packs dir, and returns the archive's path. That is in folder only if -release is given.
func writeArchive(t *testing.T, dir, folder string) string {
	if *release == "" {
		folder = t.TempDir()
	}
	path := archiveOf(folder, *release)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	clustertest.Must(t, err)
	archive := zip.NewWriter(file)
	clustertest.Must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
	return path
}
