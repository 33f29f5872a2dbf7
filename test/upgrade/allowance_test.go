package upgrade

import (
	"path/filepath"
	"testing"

	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
)

func TestTheOldDefaultAllowanceEndsAndItsExportStillAgrees(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	unpack(t, archiveOf("testdata/old-default", "0.4.0"), folder)
	moved := vault.Config{URL: "file://" + filepath.Join(folder, vaultFolder)}
	clustertest.Must(t, node.UpdateVaultConfig(filepath.Join(folder, "config", "node1"), moved))
	cluster := startCopy(t, folder)
	if got := cluster.AwaitHealthy().Vault.Allowance; got != "none" {
		t.Errorf("the cluster is healthy with the allowance %s", got)
	}
	export := filepath.Join(cluster.Dir, "visits")
	cluster.Run("audit", "export", "visits", "--out", export)
	cluster.Run("audit", "verify", export, "--earlier", filepath.Join(cluster.Dir, exportFile))
}
