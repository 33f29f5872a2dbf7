package operations

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

// answered remembers jobs, to see that they keep their answers.
type answered struct {
	t    *testing.T
	days day.Range
	jobs map[string]*client.Job
}

func (a answered) ask(through *client.Client, id string) *client.Job {
	a.t.Helper()
	request := client.JobRequest{SQL: countSQL, From: a.days.First, To: a.days.Last, Rho: "0.001", Reuse: new(strings.HasPrefix(id, "reuse"))}
	job, err := through.Run(a.t.Context(), id, request, nil)
	must(a.t, err)
	if first, asked := a.jobs[id]; asked && !reflect.DeepEqual(first, job) {
		a.t.Fatalf("job %s was %+v, and is now %+v", id, first, job)
	}
	a.jobs[id] = job
	return job
}

func (a answered) askAllAgain(through *client.Client) {
	for id := range a.jobs {
		a.ask(through, id)
	}
}

func attachThrough(t *testing.T, cluster *clustertest.Cluster, proxy *vaulttest.Proxy) {
	attach := cluster.Command("vault", "attach", "--allowance", "unlocked", "--dir", cluster.Dir, vaulttest.URL(proxy.Address, "prefix"))
	attach.Env = append(attach.Env, vaulttest.Environment...)
	if output, err := attach.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("allowance")) {
		t.Fatalf("attaching: %v\n%s", err, output)
	}
}

func TestRowsAndAnswersReachTheVaultThroughAnOutageAndComeBack(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster := clustertest.Start(t, clustertest.Options{Shards: 2})
	jobs := answered{t, loadVisits(t, cluster), map[string]*client.Job{}}
	jobs.ask(cluster.Admin, "before")
	if cluster.AwaitHealthy(); !strings.Contains(cluster.Run("status"), "no vault") {
		t.Error("the status does not say that there is no vault")
	}
	attachThrough(t, cluster, proxy)
	jobs.ask(cluster.Admin, "after")
	cluster.AwaitHealthy()

	proxy.Set(vaulttest.Conditions{LoseEvery: 40})
	cluster.LoadMore("visits", synth.Spec{From: jobs.days.First, Days: 5, Rows: 500, Seed: 2})
	proxy.Set(vaulttest.Conditions{Silent: true})
	jobs.ask(cluster.Through(1), "during")
	jobs.askAllAgain(cluster.Through(2))
	if !jobs.ask(cluster.Through(3), "reuse").Reused {
		t.Error("an answer is not reused during an outage")
	}
	clustertest.Await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		if err == nil && (status.Healthy || len(status.Vault.OutOfReach) != 3 || status.Vault.AnswersBehind != 1) {
			err = fmt.Errorf("during an outage the status has %+v", status.Vault)
		}
		return err
	})
	if shown := cluster.Run("status") + cluster.Log(1); strings.Contains(shown, vaulttest.SecretAccessKey) {
		t.Errorf("a key is shown:\n%s", shown)
	}
	proxy.Set(vaulttest.Conditions{})
	cluster.AwaitHealthy()

	store, err := node.OpenVault(cluster.ConfigDir(1))
	must(t, err)
	clustertest.Await(t, func() error {
		files, kept := 0, len(cluster.AwaitMerged(1))+len(cluster.RowFiles(1, "*.segment"))
		for _, err := range store.List(t.Context(), "segments/") {
			must(t, err)
			files++
		}
		if files != kept {
			return fmt.Errorf("the vault has %d files of rows, and a node %d", files, kept)
		}
		return nil
	})

	loseRowsAndAnswers(t, cluster)
	jobs.askAllAgain(cluster.Admin)
	cluster.AwaitHealthy()
	proxy.Set(vaulttest.Conditions{Cut: true}) // health means that the nodes have everything again
	jobs.askAllAgain(cluster.Admin)

	// This answer never reaches the vault, and must be computed again from its seed.
	jobs.ask(cluster.Through(1), "last")
	jobs.ask(cluster.Through(2), "last")
	loseRowsAndAnswers(t, cluster)
	proxy.Set(vaulttest.Conditions{})
	cluster.AwaitHealthy()
	jobs.askAllAgain(cluster.Admin)
}

func loseRowsAndAnswers(t *testing.T, cluster *clustertest.Cluster) {
	for id := 1; id <= 3; id++ {
		cluster.Stop(id)
	}
	for id := 1; id <= 3; id++ {
		must(t, os.RemoveAll(filepath.Join(cluster.Node(id).Dir, "blocks")))
		must(t, os.RemoveAll(filepath.Join(cluster.Node(id).Dir, "answers")))
		cluster.Restart(id)
	}
}

func TestAttachingRefusesAStoreThatIsNoVault(t *testing.T) {
	t.Parallel()
	taken := "file://" + t.TempDir()
	clustertest.Start(t, clustertest.Options{Nodes: 1, Vault: taken})
	cluster := clustertest.Start(t, clustertest.Options{})
	link := filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(cluster.Node(1).Dir, link))
	for url, want := range map[string]string{
		"file://" + link + "/new/vault": "other storage",
		taken:                           "another cluster", "file://" + cluster.Node(2).Dir + "/vault": "other storage", "/mnt/vault": "three slashes",
	} {
		if _, err := cluster.Through(1).AttachVault(t.Context(), url, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("attaching %s gave %v", url, err)
		}
	}

	// This is how a node finds itself after a backup from before the vault has been put back.
	days := loadVisits(t, cluster)
	must(t, os.WriteFile(filepath.Join(cluster.ConfigDir(1), node.VaultFile), []byte("url: file://"+t.TempDir()), 0o600))
	clustertest.Await(t, func() error {
		output, err := cluster.Command("query", countSQL, "--from", days.First.String(), "--to", days.Last.String(), "--rho", "1",
			"--url", cluster.Node(1).URL, "--retry-for", "0").CombinedOutput()
		if err == nil || !bytes.Contains(output, []byte("before its cluster had a vault")) {
			return fmt.Errorf("a job gave %s", output)
		}
		return nil
	})
}

// The two probes then take longer than a client waits for other requests.
func TestAVaultIsAttachedWhileEachWriteTakesASecond(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	proxy.Set(vaulttest.Conditions{WriteDelay: time.Second})
	attachThrough(t, cluster, proxy)
	proxy.Set(vaulttest.Conditions{})
	cluster.AwaitHealthy()
}

func TestAnUnmountedVaultFiresItsAlerts(t *testing.T) {
	needPrometheus(t)
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "vault")
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1, Vault: "file://" + folder, Allowance: "unlocked", Configure: onDisksOfTheirOwn(t)})
	days := loadVisits(t, cluster)
	p := startPrometheus(t, cluster, 1)
	p.awaitQuiet()
	must(t, os.Rename(folder, folder+".away"))
	_, err := count(t.Context(), cluster.Admin, days)
	must(t, err)
	p.awaitExactly("VaultOutage", "VaultBehind")
	must(t, os.Rename(folder+".away", folder))
	p.awaitQuiet()
}

func TestAVaultThatWasLostIsRebuiltOnlyOnAnOrder(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "vault")
	cluster := clustertest.Start(t, clustertest.Options{Vault: "file://" + folder, Allowance: "unlocked"})
	jobs := answered{t, loadVisits(t, cluster), map[string]*client.Job{}}
	jobs.ask(cluster.Through(1), "before")
	jobs.ask(cluster.Through(2), "before")
	must(t, os.Rename(folder, folder+".lost"))
	jobs.ask(cluster.Admin, "during")
	cluster.Run("vault", "attach", "file://"+folder)
	if _, err := os.Stat(folder); err == nil {
		t.Fatal("a second vault was made without an order")
	}
	cluster.Run("vault", "rebuild", "--lost", "--on-own-disk", "--retry-for", clustertest.Patience.String())
	cluster.AwaitHealthy()
	loseRowsAndAnswers(t, cluster)
	jobs.askAllAgain(cluster.Admin)
	jobs.ask(cluster.Admin, "after")
}
