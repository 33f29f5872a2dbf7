package restore

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func TestARestartedShardKeepsTheJobsOfItsSurvivor(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 5, Shards: 1, Replicas: 3})
	status := cluster.AwaitHealthy()
	var lost []int
	for _, node := range status.Shards[0].Wanted {
		if len(lost) < 2 && !slices.Contains(status.Catalog.Wanted, node) {
			lost = append(lost, int(node))
		}
	}
	cluster.Kill(lost[0]) // so the survivor takes part in every commit
	w.mustAnswer(cluster, late, largeCost)
	cluster.Run("jobs", "cancel", "none") // the last entry, which the survivor may not know to be committed
	cluster.Kill(lost[1])
	each(lost, func(node int) {
		must(t, os.RemoveAll(cluster.Node(node).Dir+"/replica"))
		cluster.Restart(node)
	})
	awaitProblem(t, cluster.Admin, "frozen")
	await(t, func() error {
		_, err := cluster.Admin.RestartShard(t.Context(), 0, false)
		return err
	})

	w.checkOldIDs(cluster.Admin)
	if status := w.insist(cluster, late, smallCost).Status; status != http.StatusUnprocessableEntity {
		t.Errorf("a job on a forfeited day got %d", status)
	}
	newDay := day.Range{First: late.Last + 1, Last: late.Last + 1}
	cluster.LoadMore("visits", visitsOn(newDay))
	w.mustAnswer(cluster, newDay, largeCost)
	w.checkCaps(cluster, 0)
	w.checkAudit(cluster)
}
