package restore

import (
	"path/filepath"
	"regexp"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

// restartCatalog also gives the cluster's commands a new token, and returns a client with that.
func restartCatalog(t *testing.T, cluster *clustertest.Cluster) *client.Client {
	await(t, func() error {
		output, err := cluster.Command("cluster", "restart-catalog", "--config", cluster.ConfigDir(1), "--yes").CombinedOutput()
		t.Logf("%s", output)
		return err
	})
	refused(t, cluster, "revoked", "user", "add", "eve", "--role", "operator")
	cluster.AdminToken = regexp.MustCompile(cluster.AdminToken[:4] + `\S{20,}`).FindString(cluster.Run("user", "recover", "--config", cluster.ConfigDir(1)))
	return cluster.Through(1)
}

func TestARestartedCatalogRevokesAndErasesAndTakesNoNewDay(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{})
	cluster.Run("user", "add", "ann", "--role", "analyst")
	w.mustAnswer(cluster, late, largeCost)
	cluster.Run("jobs", "cancel", "none")
	cluster.AwaitHealthy()
	refused(t, cluster, "nothing was changed", "cluster", "restart-catalog", "--config", cluster.ConfigDir(1), "--yes")
	for _, step := range []func(int){cluster.Kill, cluster.Reinstall, cluster.Restart} {
		each(nodes[:2], step)
	}
	refused(t, cluster, "nothing was changed", "cluster", "restart-catalog", "--config", cluster.ConfigDir(3), "--yes")

	cluster.Admin = restartCatalog(t, cluster)
	restartShard(t, cluster)
	w.checkOldIDs(cluster.Admin)
	cluster.Run("user", "revoke", "ann")
	rows := filepath.Join(t.TempDir(), "rows.csv")
	cluster.Run("synth", "--from", "2026-01-01", "--days", "1", "--rows", "50", "--out", rows)
	refused(t, cluster, "takes no new day", "load", "visits", rows, "--from", "2026-01-01", "--to", "2026-01-01")
	cluster.LoadMore("visits", visitsOn(loaded)) // as lost days need
	cluster.Run("erase", "visits", "--patients", rows)
	awaitProblem(t, cluster.Admin, "the catalog was restarted")
	cluster.Run("cluster", "acknowledge")
	cluster.AwaitHealthy()
	w.checkAudit(cluster)
}

// Nodes 2 and 3 revoke a user while node 1 is down. Their disks then seem lost, and come back after the restart.
func TestLateDisksYieldToARestartedCatalogWhichRepeatsTheirRevocation(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, clustertest.Options{})
	cluster.EndsBroken = true
	cluster.Run("user", "add", "ann", "--role", "analyst")
	cluster.AwaitHealthy()
	cluster.Kill(1)
	cluster.Run("user", "revoke", "ann")
	each(nodes[1:], cluster.Kill)
	var putBack []func()
	for _, id := range nodes[1:] {
		putBack = append(putBack, backUp(t, cluster.Node(id).Dir), backUp(t, cluster.ConfigDir(id)), clustertest.CopyMemory(t, cluster.ConfigDir(id)))
		cluster.Reinstall(id)
	}
	each(nodes, cluster.Restart)
	cluster.Admin = restartCatalog(t, cluster)
	restartShard(t, cluster)
	cluster.Run("cluster", "acknowledge")
	cluster.AwaitHealthy()
	each(nodes[1:], cluster.Kill)
	for _, part := range putBack {
		part()
	}
	each(nodes[1:], cluster.Restart) // which takes two disks from the new epoch
	awaitProblem(t, restartCatalog(t, cluster), "revoke_tokens ann")
}
