package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// runUp returns once "ration up" says that the cluster serves. Stopping it returns its standard error.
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
