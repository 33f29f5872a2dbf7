package restore

import (
	"os"
	"path/filepath"
	"testing"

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
