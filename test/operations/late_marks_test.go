package operations

import (
	"os"
	"path/filepath"
	"testing"

	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

func TestANodeWaitsForTheDiskOfItsMarkFile(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Configure: func(config *node.Config) { config.MarkFile = "marks/mark" }})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	before, err := cluster.Admin.Budget(t.Context(), "visits", days)
	must(t, err)
	marks := func(id int) string { return filepath.Join(cluster.ConfigDir(id), "marks") }
	for id := 1; id <= 2; id++ {
		cluster.Kill(id)
		for _, dir := range []string{cluster.Node(id).Dir, marks(id)} {
			must(t, os.Rename(dir, dir+".unmounted"))
			must(t, os.Mkdir(dir, 0o700))
		}
		cluster.Restart(id)
	}
	for id, problem := range map[int]string{1: "node 1 is not ready", 2: "node 2 is not ready"} {
		awaitProblem(t, cluster.Through(3), problem+": this node's replicas have stopped: its mark_file is missing")
		for _, dir := range []string{cluster.Node(id).Dir, marks(id)} {
			must(t, os.Remove(dir)) // which fails if it has written there
			must(t, os.Rename(dir+".unmounted", dir))
		}
	}
	cluster.AwaitHealthy()

	// That disk is lost, with the data.
	cluster.Kill(3)
	must(t, os.RemoveAll(cluster.Node(3).Dir))
	must(t, os.RemoveAll(marks(3)))
	cluster.Restart(3)
	awaitProblem(t, cluster.Through(1), "create the file empty")
	must(t, os.Mkdir(marks(3), 0o700))
	must(t, os.WriteFile(filepath.Join(marks(3), "mark"), nil, 0o600))
	cluster.AwaitHealthy()
	after, err := cluster.Through(3).Budget(t.Context(), "visits", days)
	must(t, err)
	if spent := after.Blocks[0].Spent; spent == 0 || spent != before.Blocks[0].Spent {
		t.Errorf("the spend is %s, and was %s", spent, before.Blocks[0].Spent)
	}
}
