package restore

import (
	"errors"
	"fmt"
	"testing"

	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
)

func TestAShardWhoseNodesAllLoseTheVaultKeepsNoHoldsAndShipsThroughOthers(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	cluster, w := start(t, clustertest.Options{Nodes: 5, Shards: 2, Replicas: 3, Vault: url})
	home := cluster.AwaitHealthy().Shards[1].Wanted
	mount := func(url string) {
		for _, id := range home {
			must(t, node.UpdateVaultConfig(cluster.ConfigDir(int(id)), vault.Config{URL: url}))
		}
	}
	stop := w.load(cluster)
	mount("file://" + t.TempDir())
	awaitProblem(t, cluster.Admin, "have not reached the vault")
	await(t, func() error {
		if status, _ := cluster.Admin.Status(t.Context()); status.Vault == nil || len(status.Vault.OutOfReach) < len(home) || !w.try(cluster, loaded, largeCost) {
			return errors.New("jobs wait for the vault")
		}
		return nil
	})
	stop()
	await(t, func() error {
		budget, err := cluster.Admin.Budget(t.Context(), "visits", early)
		if err == nil && budget.Blocks[0].Held != 0 {
			err = fmt.Errorf("the other shard has %+v", budget.Blocks[0])
		}
		return err
	})

	all := []int{1, 2, 3, 4, 5}
	loseDisks(t, cluster, all...)
	each(all, cluster.Kill)
	mount(url)
	each(all, cluster.Restart)
	restore(cluster, "--all")
	w.checkOldIDs(cluster.Admin)
	w.checkCaps(cluster, 0)
}
