package restore

import (
	"testing"
	"time"

	"ration/internal/testing/clustertest"
)

// Nodes 1 and 2 sell a cap. An hour later node 2 is put back with its memory and the right uptime, and meets node 3, which was away.
func TestAnOldSnapshotWhoseClockIsSetForwardSellsNoCapAgain(t *testing.T) {
	t.Parallel()
	clustertest.NeedTimeNamespaces(t)
	cluster, w := start(t, clustertest.Options{})
	cluster.AwaitHealthy()
	each([]int{3, 2}, cluster.Kill)
	putBack := []func(){backUp(t, cluster.Node(2).Dir), backUp(t, cluster.ConfigDir(2)), clustertest.CopyMemory(t, cluster.ConfigDir(2))}
	cluster.Restart(2)
	w.mustAnswer(cluster, loaded, "1")
	each([]int{1, 2}, cluster.Kill)
	for _, part := range putBack {
		part()
	}
	each(nodes, func(id int) { cluster.LoseTime(id, -time.Hour) })
	each([]int{2, 3}, cluster.Restart)
	if w.try(cluster, loaded, "1") {
		t.Fatal("the cap was sold again")
	}
	awaitProblem(t, cluster.Through(3), "does not vote yet")
	cluster.Restart(1)
	for _, id := range []int{1, 3} { // they too have been away for an hour, and node 2 has set its data aside
		await(t, func() error { return cluster.Command("disk", "vouch", "--config", cluster.ConfigDir(id)).Run() })
	}
	w.checkOldIDs(cluster.Admin)
	w.checkCaps(cluster, 1)
}
