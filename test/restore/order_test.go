package restore

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ration/internal/catalog"
	"ration/internal/server/node"
	restores "ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/testing/clustertest"
)

func TestARestoreOfTheCatalogLeavesALateDiskAlone(t *testing.T) {
	t.Parallel()
	lasting := func(config *node.Config) { config.Disks = node.LastingDisks }
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir(), Configure: lasting})
	w.mustAnswer(cluster, loaded, largeCost)
	cluster.Kill(3)
	disk := cluster.Node(3).Dir
	must(t, os.Rename(disk, disk+".unmounted"))
	must(t, os.Mkdir(disk, 0o700))
	cluster.Restart(3)
	awaitProblem(t, cluster.Through(1), "its data_dir is empty")
	refused(t, cluster, "waits for its disk", "restore", "--config", cluster.ConfigDir(3), "--catalog", "--yes")
	restore(cluster, "--catalog")
	cluster.Kill(3)
	must(t, os.Remove(disk)) // which fails unless it is still empty
	must(t, os.Rename(disk+".unmounted", disk))
	cluster.Restart(3)
	cluster.AwaitHealthy()
	w.checkOldIDs(cluster.Admin)
}

func TestUpRestoresWithoutANodeThatWasRemoved(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 4, Vault: "file://" + t.TempDir()})
	w.mustAnswer(cluster, loaded, largeCost)
	cluster.Kill(1)
	cluster.Run("cluster", "drain", "1")
	cluster.Run("cluster", "remove", "1", "--wait", clustertest.Patience.String())
	cluster.AwaitHealthy()
	each([]int{2, 3, 4}, cluster.Kill)
	each([]int{1, 2, 3, 4}, func(id int) { must(t, os.RemoveAll(cluster.Node(id).Dir)) })
	defer runUp(t, cluster, "--restore")()
	w.checkOldIDs(cluster.Admin)
}

func TestARestoreOfTheCatalogWaitsForTheNodesOfTheShards(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 2, Replicas: 1, Vault: "file://" + t.TempDir()})
	w.mustAnswer(cluster, loaded, largeCost)
	status := cluster.AwaitHealthy()
	lost, kept := int(status.Catalog.Leader), int(status.Shards[0].Leader)
	if !slices.Equal(slices.Sorted(slices.Values([]int{lost, kept})), []int{1, 2}) {
		t.Fatal("one node has both groups")
	}
	cluster.Kill(kept)
	loseDisks(t, cluster, lost)
	order := []string{"restore", "--config", cluster.ConfigDir(lost), "--catalog", "--yes", "--wait"}
	refused(t, cluster, "no node has finished it", append(order, "15s")...)
	cluster.Restart(kept)
	cluster.Run(append(order, clustertest.Patience.String())...)
	w.checkOldIDs(cluster.Through(lost))
}

func TestADamagedShardAndASilentNodeDoNotBarTheRestoreOfTheRest(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	cluster, _ := start(t, clustertest.Options{Shards: 2, Vault: "file://" + folder})
	cluster.EndsBroken = true
	each(nodes, cluster.Kill)
	spoil(t, filepath.Join(folder, "groups", "2"), func(path string) error {
		if filepath.Base(path) == "record" {
			return nil
		}
		return damage(path)
	})
	for _, id := range []int{1, 2} {
		must(t, os.RemoveAll(cluster.Node(id).Dir))
		cluster.Restart(id)
	}
	refused(t, cluster, "shard 1 cannot be restored", "restore", "--config", cluster.ConfigDir(2), "--all", "--yes")
	restore(cluster, "--catalog", "--shard", "0")
}

func TestARestoreOutlivesARestartOfItsNode(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + t.TempDir()})
	w.mustAnswer(cluster, loaded, largeCost)
	cluster.Kill(1)

	// The vault is left like this by a node that dies just after its claim.
	restorer, err := node.OpenRestorer(cluster.ConfigDir(1))
	must(t, err)
	orders, err := restorer.Order(t.Context(), restorer.Groups())
	must(t, err)
	record, err := restorer.Read(t.Context(), catalog.Group)
	must(t, err)
	_, err = shipping.Claim(restores.Files(t.Context(), restorer.Store), record, 1)
	must(t, err)

	must(t, os.RemoveAll(cluster.Node(1).Dir))
	cluster.Restart(1)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	must(t, restorer.Await(ctx, orders))
	w.checkOldIDs(cluster.Admin)
	w.spendAll(cluster)
	w.checkCaps(cluster, 0.99)
}
