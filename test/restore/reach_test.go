package restore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/shipping"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
	"ration/internal/vault/vaulttest"
)

func TestANodeThatAloneLosesTheVaultHandsItsGroupsOver(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Shards: 3, Vault: "file://" + t.TempDir(), Allowance: "none"})
	cutOff := cluster.AwaitHealthy().Catalog.Leader
	must(t, node.UpdateVaultConfig(cluster.ConfigDir(int(cutOff)), vault.Config{URL: "file://" + t.TempDir()}))
	awaitProblem(t, cluster.Admin, "have not reached the vault")
	await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		if slices.ContainsFunc(append(status.Shards, status.Catalog), func(group client.GroupStatus) bool {
			return group.Leader == 0 || group.Leader == cutOff
		}) {
			return fmt.Errorf("some group has no leader that reaches the vault (%v)", err)
		}
		return nil
	})
	w.mustAnswer(cluster, loaded, smallCost)
	cluster.Run("user", "add", "newcomer", "--role", "analyst")
}

func TestANodeThatCannotWriteToTheVaultHandsItsGroupsOver(t *testing.T) {
	t.Parallel()
	// Permissions do not bind root. So the read-only folder links to the vault's files, and has no folder for drafts.
	readOnly := t.TempDir()
	url := "file://" + filepath.Join(readOnly, "vault")
	cluster, w := start(t, clustertest.Options{Shards: 3, Vault: url, Allowance: "none"})
	for _, name := range []string{"label", "groups", "segments", "answers"} {
		must(t, os.Symlink(filepath.Join("vault", name), filepath.Join(readOnly, name)))
	}
	must(t, os.WriteFile(filepath.Join(readOnly, ".drafts"), nil, 0o600))
	config := cluster.ConfigDir(int(cluster.AwaitHealthy().Catalog.Leader))
	must(t, node.UpdateVaultConfig(config, vault.Config{URL: "file://" + readOnly}))
	await(t, func() error {
		cluster.Run("user", "add", fmt.Sprint("user", rand.Uint64()), "--role", "analyst", "--retry-for", clustertest.Patience.String())
		if status, err := cluster.Admin.Status(t.Context()); err != nil || len(status.Vault.OutOfReach) == 0 {
			return fmt.Errorf("no node says that it cannot write (%v)", err)
		}
		return nil
	})
	await(t, func() error {
		if !w.try(cluster, loaded, smallCost) {
			return errors.New("jobs wait for the vault")
		}
		return nil
	})
	must(t, node.UpdateVaultConfig(config, vault.Config{URL: url}))
	cluster.AwaitHealthy()
}

func TestARestoreEndsOverAVaultSoSlowThatEachWriteIsAnOutage(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster, w := start(t, clustertest.Options{Nodes: 1, Vault: vaulttest.URL(proxy.Address, "")})
	w.mustAnswer(cluster, loaded, smallCost)
	loseDisks(t, cluster, 1)
	proxy.Set(vaulttest.Conditions{WriteDelay: shipping.SilentAfter + shipping.OutageAfter/2})
	cluster.Run("restore", "--config", cluster.ConfigDir(1), "--all", "--yes", "--wait", clustertest.Patience.String())
	w.checkOldIDs(cluster.Admin)
}

func TestALoadsCommitOutlastsASlowWriteOfTheCatalog(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster, _ := start(t, clustertest.Options{Nodes: 1, Vault: vaulttest.URL(proxy.Address, "")})
	setUp := len(cluster.Log(1))
	proxy.Set(vaulttest.Conditions{WriteDelay: shipping.SilentAfter + shipping.OutageAfter, DelayedName: "groups/0/record"})
	defer time.AfterFunc(shipping.SilentAfter+shipping.OutageAfter, func() { proxy.Set(vaulttest.Conditions{}) }).Stop()
	cluster.LoadMore("visits", visitsOn(late))
	if log := cluster.Log(1)[setUp:]; strings.Contains(log, `/commit","status":503`) {
		t.Errorf("a commit was turned away:\n%s", log)
	}
}

func TestSlicedJobsThatFitRunThroughAnOutage(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "vault")
	cluster, _ := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + folder, Allowance: "unlocked"})
	cluster.AwaitHealthy()
	must(t, os.Rename(folder, folder+".away"))
	awaitProblem(t, cluster.Admin, "have not reached the vault")
	for age := range 8 { // at their whole cost these are 2.4 caps
		request := client.JobRequest{SQL: fmt.Sprint("SELECT COUNT(*) FROM visits WHERE age = ", 30+age), From: early.First, To: early.Last, Rho: "0.3"}
		if reply, err := cluster.Admin.SubmitRaw(t.Context(), client.NewID(), request, time.Minute); reply.Status != http.StatusOK {
			t.Fatalf("job %d got %s, %v", age, reply.Body, err)
		}
	}
	if countOutages(cluster) == 0 {
		t.Error("the log tells of no outage")
	}
}

// runUp returns once "ration up" has written its manifest. Stopping it returns its standard error.
func runUp(t *testing.T, cluster *clustertest.Cluster, flags ...string) (stop func() string) {
	manifest := filepath.Join(cluster.Dir, deploy.ManifestFile)
	must(t, os.RemoveAll(manifest))
	var said strings.Builder
	command := cluster.Command(append([]string{"up", "--dir", cluster.Dir}, flags...)...)
	command.Stderr, command.Cancel = &said, func() error { return command.Process.Signal(os.Interrupt) }
	must(t, command.Start())
	await(t, func() error {
		_, err := os.Stat(manifest)
		return err
	})
	return func() string {
		must(t, errors.Join(command.Cancel(), command.Wait()))
		return said.String()
	}
}

func TestUpFillsANewVaultAndRestoresAFolderFromBeforeIt(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 1})
	w.mustAnswer(cluster, loaded, smallCost)
	cluster.Kill(1)
	url := "file://" + t.TempDir()
	stop := runUp(t, cluster, "--vault", url)
	if status, err := cluster.Admin.Status(t.Context()); err != nil || status.Vault.Backfilling {
		t.Errorf("the vault is %+v, %v", status.Vault, err)
	}
	w.mustAnswer(cluster, loaded, largeCost)
	stop()

	must(t, errors.Join(os.RemoveAll(cluster.Node(1).Dir), os.Remove(filepath.Join(cluster.ConfigDir(1), node.VaultFile))))
	defer runUp(t, cluster, "--vault", url, "--restore")()
	w.checkOldIDs(cluster.Admin)
}

func TestUpOnABackupSaysThatItNeedsARestore(t *testing.T) {
	t.Parallel()
	// A node whose machine remembers a later log sets its replicas aside. Otherwise the vault fences them.
	for _, backup := range []struct{ beforeVault, withMemory bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", backup), func(t *testing.T) {
			t.Parallel()
			cluster, w := start(t, clustertest.Options{})
			each(nodes, cluster.Kill)
			url := "file://" + t.TempDir()
			if !backup.beforeVault {
				runUp(t, cluster, "--vault", url)()
			}
			putBack := []func(){backUp(t, filepath.Join(cluster.Dir, "data")), backUp(t, filepath.Join(cluster.Dir, "config"))}
			if backup.withMemory {
				each(nodes, func(id int) { putBack = append(putBack, clustertest.CopyMemory(t, cluster.ConfigDir(id))) })
			}
			stop := runUp(t, cluster, "--vault", url)
			w.mustAnswer(cluster, loaded, largeCost)
			if said := stop(); strings.Contains(said, "--restore") {
				t.Errorf("on sound disks, up said %q", said)
			}
			for _, step := range putBack {
				step()
			}
			stop = runUp(t, cluster, "--vault", url)
			awaitProblem(t, cluster.Admin, `see "ration restore"`)
			if backup.withMemory && !backup.beforeVault {
				w.checkRetriesNeedARestore(cluster)
			}
			if said := stop(); !strings.Contains(said, deploy.ErrNeedsRestore.Error()) {
				t.Errorf("on a backup, up said %q", said)
			}
		})
	}
}

func (w *witness) checkRetriesNeedARestore(cluster *clustertest.Cluster) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, node := range nodes {
		impatient, err := client.New(client.Config{URLs: []string{cluster.Node(node).URL}, Token: cluster.AdminToken, RetryFor: -1})
		must(w.t, err)
		for id, old := range w.answers {
			asking.Go(func() {
				if reply, err := impatient.SubmitRaw(w.t.Context(), id, old.request, 0); !strings.Contains(string(reply.Body), "needs_restore") {
					w.t.Errorf("node %d says of a fenced shard's job: %s, %v", node, reply.Body, err)
				}
			})
		}
	}
}

func TestAJobAcrossShardsRunsOverAVaultWhoseWritesTakeTwelveSeconds(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster, w := start(t, clustertest.Options{Nodes: 1, Shards: 2, Vault: vaulttest.URL(proxy.Address, "")})
	proxy.Set(vaulttest.Conditions{WriteDelay: 12 * time.Second})
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: loaded.First, To: loaded.Last, Rho: smallCost}
	id := client.NewID()
	for deadline := time.Now().Add(5 * time.Minute); ; {
		reply, err := cluster.Admin.SubmitRaw(t.Context(), id, request, 30*time.Second)
		if reply.Status == http.StatusOK {
			w.answers[id] = answer{request: request, body: reply.Body}
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the job got %d %s, %v", reply.Status, reply.Body, err)
		}
	}
	proxy.Set(vaulttest.Conditions{})
	cluster.AwaitHealthy()
	w.checkAudit(cluster)
}
