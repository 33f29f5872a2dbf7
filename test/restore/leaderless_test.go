package restore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestARebuildSaysThatADamagedRecordAwaitsItsLeader(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5, Replicas: 3, Vault: "file://" + path})
	status := cluster.AwaitHealthy()
	away := slices.DeleteFunc(status.Shards[0].Wanted, func(id uint32) bool { return slices.Contains(status.Catalog.Wanted, id) })
	for _, id := range away {
		cluster.Kill(int(id))
	}
	clustertest.Await(t, func() error {
		clustertest.Must(t, os.WriteFile(filepath.Join(path, "groups/1/record"), []byte("damaged"), 0o600))
		if said, _ := cluster.Command("vault", "rebuild", "--lost", "--config", cluster.ConfigDir(int(status.Catalog.Wanted[0]))).CombinedOutput(); !bytes.Contains(said, []byte("only a leader")) {
			return fmt.Errorf("the command said %q", said) // its node may not know yet that the leader has gone
		}
		return nil
	})
	for _, id := range away {
		cluster.Restart(int(id))
	}
	cluster.Run("vault", "rebuild", "--lost")
	cluster.AwaitHealthy()
}
