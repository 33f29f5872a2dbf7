package restore

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/audittest"
	"ration/internal/testing/clustertest"
)

func TestARestoreWithNoFlagsWritesOffNothing(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
	w.mustAnswer(cluster, loaded, largeCost)
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all")
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.99)
}

func TestABackupThatStartsWithoutItsVaultSpendsNothingUnderAnyAllowance(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "vault")
	cluster, w := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + folder, Allowance: "unlocked"})
	cluster.Kill(1)
	putBack := []func(){backUp(t, cluster.Node(1).Dir), backUp(t, cluster.ConfigDir(1)), clustertest.CopyMemory(t, cluster.ConfigDir(1))}
	cluster.Restart(1)
	w.spendAll(cluster)
	awaitShipped(t, cluster)
	cluster.Kill(1)
	for _, step := range putBack {
		step()
	}
	must(t, os.Rename(folder, folder+".away"))
	cluster.Restart(1)
	awaitProblem(t, cluster.Admin, "have not reached the vault")
	for range 2 {
		if w.try(cluster, loaded, largeCost) {
			t.Fatal("the cap was spent again")
		}
	}
}

func TestARestoreWithNoAllowanceKeepsEachSlicesBudget(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: "file://" + t.TempDir()})
	ask := func(age, want int) {
		t.Helper()
		request := client.JobRequest{SQL: fmt.Sprint("SELECT COUNT(*) FROM visits WHERE age = ", age), From: early.First, To: early.Last, Rho: "0.6", Reuse: new(false)}
		id := client.NewID()
		reply, err := cluster.Admin.SubmitRaw(t.Context(), id, request, clustertest.Patience)
		if reply.Status != want {
			t.Fatalf("a job on the age %d got %d %s, %v", age, reply.Status, reply.Body, err)
		}
		if want == http.StatusOK {
			w.answers[id] = answer{request: request, body: reply.Body}
		}
	}
	for age := 30; age < 32; age++ {
		ask(age, http.StatusOK)
		loseDisks(t, cluster, nodes...)
		restore(cluster, "--all")
		cluster.AwaitHealthy()
		ask(age, http.StatusUnprocessableEntity)
	}
	ask(32, http.StatusOK)
	w.checkAudit(cluster)
	export := filepath.Join(t.TempDir(), "export")
	cluster.Run("audit", "export", "visits", "--out", export)
	must(t, audittest.Verify(clustertest.Binary(t), export, "--earlier", export))
}

func TestAPlanSaysWhetherItFoldsSlices(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + t.TempDir()})
	cluster.Run("query", "SELECT COUNT(*) FROM visits WHERE age = 30", "--from", early.First.String(), "--to", early.Last.String(), "--rho", "0.3")
	for _, allowance := range []string{"none", "0.05"} {
		cluster.Run("vault", "allowance", allowance)
		await(t, func() error {
			plan := refused(t, cluster, "--yes", "restore", "--config", cluster.ConfigDir(1), "--all")
			if strings.Contains(plan, "folds the slices of visits") == (allowance == "none") {
				return fmt.Errorf("with the allowance %s, the plan is:\n%s", allowance, plan)
			}
			return nil
		})
	}
}
