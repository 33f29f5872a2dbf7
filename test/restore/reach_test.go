package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ration/client"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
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

func TestUpSaysThatItServesOnlyOnceANewVaultHasEverything(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 1})
	w.mustAnswer(cluster, loaded, smallCost)
	cluster.Kill(1)
	manifest := filepath.Join(cluster.Dir, deploy.ManifestFile)
	must(t, os.RemoveAll(manifest))
	command := cluster.Command("up", "--dir", cluster.Dir, "--vault", "file://"+t.TempDir())
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	await(t, func() error {
		_, err := os.Stat(manifest)
		return err
	})
	if status, err := cluster.Admin.Status(t.Context()); err != nil || status.Vault.Backfilling {
		t.Fatalf("the vault is %+v, %v", status.Vault, err)
	}
	cluster.Run("vault", "drill", "--config", cluster.ConfigDir(1))
}
