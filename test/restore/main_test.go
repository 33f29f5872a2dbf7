// Package restore tests, on clusters of real processes, that no restore or rollback gives budget back.
package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/audittest"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var (
	must  = clustertest.Must
	await = clustertest.Await
	nodes = []int{1, 2, 3}
)

// With two shards, the early days are shard 0's and the late ones shard 1's.
var (
	early  = day.Range{First: 705*28 - 2, Last: 705*28 - 1}
	late   = day.Range{First: 705 * 28, Last: 705*28 + 1}
	loaded = day.Range{First: early.First, Last: late.Last}
)

const (
	smallCost json.Number = "0.0001"
	largeCost json.Number = "0.04"
)

func visitsOn(days day.Range) synth.Spec {
	return synth.Spec{From: days.First, Days: days.Len(), Rows: 50 * days.Len(), Seed: uint64(days.First)}
}

// start returns a cluster whose loaded days each have a cap of 1, all unlocked.
func start(t *testing.T, options clustertest.Options) (*clustertest.Cluster, *witness) {
	cluster := clustertest.Start(t, options)
	cluster.AuditAtEnd()
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: privacy.One}, schema.Immediate
	cluster.LoadVisits(visits, visitsOn(loaded))
	if options.Vault != "" {
		cluster.AwaitHealthy() // a slow vault counts as an outage
	}
	return cluster, &witness{t: t, answers: map[string]answer{}}
}

// A witness sends jobs, and keeps every answer that any cluster releases.
type witness struct {
	t       *testing.T
	mutex   sync.Mutex
	answers map[string]answer // by ID
}

type answer struct {
	request client.JobRequest
	body    []byte
	Charged privacy.Rho
}

// ask sends a new job, and returns the reply's status, or 0 if none came.
func (w *witness) ask(ctx context.Context, through *client.Client, days day.Range, rho json.Number) int {
	return w.submit(ctx, through, days, rho, 0).Status
}

func (w *witness) submit(ctx context.Context, through *client.Client, days day.Range, rho json.Number, wait time.Duration) client.Reply {
	id := client.NewID()
	request := client.JobRequest{SQL: "SELECT sex, COUNT(*) FROM visits GROUP BY sex", From: days.First, To: days.Last, Rho: rho, Reuse: new(false), Patience: new(0.0)}
	reply, _ := through.SubmitRaw(ctx, id, request, wait)
	if reply.Status == http.StatusOK {
		released := answer{request: request, body: reply.Body}
		if err := json.Unmarshal(reply.Body, &released); err != nil || released.Charged == 0 {
			w.t.Errorf("an answer shows no charge: %s", reply.Body)
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.answers[id] = released
	}
	if reply.Status == http.StatusAccepted {
		w.t.Logf("a job waits: %s", reply.Body)
	}
	return reply
}

// insist sends new jobs until one is not turned away for an outage of the vault, which a second's stall of the machine is.
func (w *witness) insist(cluster *clustertest.Cluster, days day.Range, rho json.Number) (reply client.Reply) {
	w.t.Helper()
	await(w.t, func() error {
		reply = w.submit(w.t.Context(), cluster.Admin, days, rho, clustertest.Patience)
		if bytes.Contains(reply.Body, []byte("vault is out of reach")) {
			return fmt.Errorf("a job on %s got %s", days, reply.Body)
		}
		return nil
	})
	return reply
}

func (w *witness) mustAnswer(cluster *clustertest.Cluster, days day.Range, rho json.Number) {
	w.t.Helper()
	if reply := w.insist(cluster, days, rho); reply.Status != http.StatusOK {
		w.t.Fatalf("a job on %s got %d %s", days, reply.Status, reply.Body)
	}
}

// try is ask for a cluster that may rightly never reply.
func (w *witness) try(cluster *clustertest.Cluster, days day.Range, rho json.Number) (answered bool) {
	ctx, cancel := context.WithTimeout(w.t.Context(), 4*time.Second)
	defer cancel()
	return w.ask(ctx, cluster.Admin, days, rho) == http.StatusOK
}

func (w *witness) count() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.answers)
}

func (w *witness) awaitMore(answers int) {
	w.t.Helper()
	wanted := w.count() + answers
	await(w.t, func() error {
		if w.count() < wanted {
			return fmt.Errorf("%d of %d answers", w.count(), wanted)
		}
		return nil
	})
}

// load sends small jobs, on each shard and across them, until stop is called.
func (w *witness) load(cluster *clustertest.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var senders sync.WaitGroup
	for _, days := range []day.Range{early, late, loaded, loaded} {
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				w.ask(ctx, cluster.Admin, days, "0.000001")
			}
		})
	}
	stop = func() {
		cancel()
		senders.Wait()
	}
	w.t.Cleanup(stop)
	w.awaitMore(40)
	return stop
}

// spendAll sends large jobs until the cluster refuses them.
func (w *witness) spendAll(cluster *clustertest.Cluster) {
	for _, days := range []day.Range{loaded, early, late} {
		for w.insist(cluster, days, largeCost).Status == http.StatusOK {
		}
	}
}

// checkCaps requires the released answers to come to at least a fraction of each day's cap, and no more than all of it.
func (w *witness) checkCaps(cluster *clustertest.Cluster, atLeast float64) {
	w.t.Helper()
	budget, err := cluster.Admin.Budget(w.t.Context(), "visits", loaded)
	must(w.t, err)
	for i := range loaded.Len() {
		block, released := budget.Blocks[i], privacy.Rho(0)
		for _, each := range w.answers {
			if each.request.From <= block.Day && block.Day <= each.request.To {
				released += each.Charged
			}
		}
		if released > block.Spent || block.Spent > block.Cap || released.Float64() < atLeast*block.Cap.Float64() {
			w.t.Errorf("answers for %s were released on %+v", released, block)
		}
	}
}

// checkOldIDs requires every ID to give the bytes that it gave before.
func (w *witness) checkOldIDs(through *client.Client) {
	w.t.Helper()
	for id, old := range w.answers {
		reply, err := through.SubmitRaw(w.t.Context(), id, old.request, time.Minute)
		if err != nil || !bytes.Equal(reply.Body, old.body) {
			w.t.Fatalf("job %s gave\n%s\nand now gives %v\n%s", id, old.body, err, reply.Body)
		}
	}
}

func (w *witness) checkAudit(cluster *clustertest.Cluster) {
	w.t.Helper()
	var lines []byte
	for _, each := range w.answers {
		lines = append(append(lines, bytes.TrimSpace(each.body)...), '\n')
	}
	answers, export := filepath.Join(w.t.TempDir(), "answers"), filepath.Join(w.t.TempDir(), "export")
	must(w.t, os.WriteFile(answers, lines, 0o600))
	cluster.Run("audit", "export", "visits", "--out", export)
	must(w.t, audittest.Verify(clustertest.Binary(w.t), export, "--answers", answers))
}

// awaitShipped waits until the vault has every charge of the only shard.
// With an allowance, calls that time out on a busy machine let answers leave before that.
func awaitShipped(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	if countOutages(cluster) == 0 {
		return // so it must have them already
	}
	await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		if err == nil && (status.Shards[0].Leader == 0 || status.Vault.LagEntries > 0 || len(status.Vault.OutOfReach) > 0) {
			err = fmt.Errorf("the vault is %+v, and the problems are %q", status.Vault, status.Problems)
		}
		return err
	})
}

// countOutages returns how many outages of the vault the nodes have logged.
func countOutages(cluster *clustertest.Cluster) (count int) {
	paths, _ := filepath.Glob(filepath.Join(cluster.Dir, "logs", "*")) // the pattern is well formed
	for _, path := range paths {
		log, _ := os.ReadFile(path) // which then excuses nothing
		count += bytes.Count(log, []byte("so an outage begins"))
	}
	return count
}

func each(ids []int, action func(id int)) {
	for _, id := range ids {
		action(id)
	}
}

// loseDisks kills nodes together, and starts them again with empty disks.
func loseDisks(t *testing.T, cluster *clustertest.Cluster, ids ...int) {
	each(ids, cluster.Kill)
	each(ids, func(id int) { must(t, os.RemoveAll(cluster.Node(id).Dir)) })
	each(ids, cluster.Restart)
}

// backUp copies a folder, and returns what puts the copy in its place.
func backUp(t *testing.T, folder string) (putBack func()) {
	backup := t.TempDir()
	must(t, os.CopyFS(backup, os.DirFS(folder)))
	return func() {
		must(t, os.RemoveAll(folder))
		must(t, os.CopyFS(folder, os.DirFS(backup)))
	}
}

func restore(cluster *clustertest.Cluster, flags ...string) {
	cluster.Run(append([]string{"restore", "--config", cluster.ConfigDir(2), "--yes", "--wait", clustertest.Patience.String()}, flags...)...)
}

// refused runs a command that must fail with some words, and returns all that it printed.
func refused(t *testing.T, cluster *clustertest.Cluster, words string, args ...string) string {
	t.Helper()
	output, err := cluster.Command(args...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), words) {
		t.Fatalf("ration %v: want a failure with %q, got %v\n%s", args, words, err, output)
	}
	return string(output)
}

func awaitProblem(t *testing.T, through *client.Client, words string) {
	t.Helper()
	await(t, func() error {
		status, err := through.Status(t.Context())
		if !strings.Contains(strings.Join(status.Problems, "\n"), words) {
			return fmt.Errorf("want %q in %q, %v", words, status.Problems, err)
		}
		return nil
	})
}

// logged fails until some node has logged the words.
func logged(cluster *clustertest.Cluster, words string) error {
	for _, id := range nodes {
		if strings.Contains(cluster.Log(id), words) {
			return nil
		}
	}
	return fmt.Errorf("no node has logged %q", words)
}
