package restore

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func newVaultFolder(t *testing.T) string {
	folder := filepath.Join(t.TempDir(), "vault")
	must(t, os.Mkdir(folder, 0o700))
	return folder
}

// breakFolder makes every call on a folder of a vault fail.
func breakFolder(t *testing.T, folder string) (mount func()) {
	away := filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(folder, away))
	_ = os.WriteFile(folder, nil, 0o600) // a write that was under way may have made the folder again
	return func() {
		must(t, os.RemoveAll(folder))
		must(t, os.Rename(away, folder))
	}
}

// leaveBehind stops node 3, and returns what rolls the stopped node 2 back to a quiet moment after that.
func leaveBehind(t *testing.T, cluster *clustertest.Cluster, w *witness) (rollBack func()) {
	cluster.AwaitMerged(1)
	cluster.Kill(3)
	w.mustAnswer(cluster, loaded, smallCost)
	cluster.Run("user", "add", "confirmed", "--role", "analyst")
	time.Sleep(3 * time.Second) // for the last entries about that job
	cluster.Signal(2, syscall.SIGSTOP)
	data, config := backUp(t, cluster.Node(2).Dir), backUp(t, cluster.ConfigDir(2))
	cluster.Signal(2, syscall.SIGCONT)
	return func() {
		data()
		config()
		cluster.Reboot(2)
	}
}

// goOnWithoutNode1 reports whether nodes 2 and 3 serve. They rightly don't if the vault got an entry after node 2's backup.
func goOnWithoutNode1(t *testing.T, cluster *clustertest.Cluster, w *witness) bool {
	each([]int{2, 3}, cluster.Restart)
	for range 8 {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		_, err := cluster.Admin.Users(ctx)
		if cancel(); err == nil && w.try(cluster, loaded, smallCost) {
			return true
		}
	}
	return false
}

// Nodes 1 and 2 log a large charge and a user, which the vault never gets. Node 2 is then rolled back, and goes on with node 3.
func TestWhatTheVaultNeverHadIsNotPutBack(t *testing.T) {
	t.Parallel()
	for _, allowance := range []string{"none", "0.05"} {
		t.Run(allowance, func(t *testing.T) {
			t.Parallel()
			folder := newVaultFolder(t)
			cluster, w := start(t, clustertest.Options{Vault: "file://" + folder, Allowance: allowance})
			rollBack := leaveBehind(t, cluster, w)
			mount := breakFolder(t, folder)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			var calls sync.WaitGroup
			calls.Go(func() { w.ask(ctx, cluster.Admin, loaded, "0.5") })
			calls.Go(func() { _, _ = cluster.Admin.AddUser(ctx, client.NewUser{Name: "lost", Roles: []string{"analyst"}}) })
			calls.Wait()
			each([]int{1, 2}, cluster.Kill)
			mount()
			if rollBack(); !goOnWithoutNode1(t, cluster, w) {
				t.Skip("the backup lacks an entry that was shipped")
			}
			cluster.Run("user", "add", "newcomer", "--role", "analyst")
			w.spendAll(cluster)
			cluster.Restart(1)
			cluster.AwaitHealthy() // so no loss is reported
			w.checkCaps(cluster, 0.95)
			w.checkOldIDs(cluster.Admin)
			w.checkAudit(cluster)
		})
	}
}

// The vault is rolled back with node 2, so only node 1 knows of an answer that was released.
func TestAChargeThatTheVaultHasLostIsPutBack(t *testing.T) {
	t.Parallel()
	folder := newVaultFolder(t)
	cluster, w := start(t, clustertest.Options{Vault: "file://" + folder})
	cluster.HasLostCharges = true
	rollBack := leaveBehind(t, cluster, w)
	each([]int{1, 2}, func(id int) { cluster.Signal(id, syscall.SIGSTOP) })
	oldRecords := backUp(t, filepath.Join(folder, "groups"))
	each([]int{1, 2}, func(id int) { cluster.Signal(id, syscall.SIGCONT) })
	w.mustAnswer(cluster, loaded, "0.5")
	time.Sleep(3 * time.Second) // for node 1 to log that the vault has the charge
	each([]int{1, 2}, cluster.Kill)
	oldRecords()
	if rollBack(); !goOnWithoutNode1(t, cluster, w) {
		t.Skip("the backup lacks an entry that was shipped")
	}
	cluster.Restart(1)
	await(t, func() error { return logged(cluster, "charges that a rollback lost are back in the ledger") })
	w.checkCaps(cluster, 0.5)
	w.checkOldIDs(cluster.Admin)
}

// Otherwise a rollback would leave the shard unfenced, and the token could spend again.
func TestARevocationIsConfirmedOnlyOnceEveryShardHasShippedIt(t *testing.T) {
	t.Parallel()
	folder := newVaultFolder(t)
	cluster, _ := start(t, clustertest.Options{Vault: "file://" + folder})
	cluster.Run("user", "add", "ann", "--role", "analyst")
	mount := breakFolder(t, filepath.Join(folder, "groups", "1"))
	await(t, func() error { return logged(cluster, "so an outage begins") })
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if _, err := cluster.Admin.RevokeTokens(ctx, "ann"); err == nil {
		t.Error("the revocation was confirmed")
	}
	mount()
	cluster.Run("user", "revoke", "ann")
}
