package operations

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// spendOnce loads visits, and charges every day ρ = 1.
func spendOnce(t *testing.T, cluster *clustertest.Cluster) day.Range {
	days := loadVisits(t, cluster)
	_, err := count(t.Context(), cluster.Admin, days)
	must(t, err)
	return days
}

// wantSpentOnce requires every node to know what spendOnce did.
func wantSpentOnce(t *testing.T, cluster *clustertest.Cluster, days day.Range) {
	t.Helper()
	for _, node := range cluster.AwaitHealthy().Nodes {
		budget, err := cluster.Through(int(node.ID)).Budget(t.Context(), "visits", days)
		must(t, err)
		unspent := slices.ContainsFunc(budget.Blocks, func(b client.Block) bool { return b.Spent != privacy.One })
		if unspent || len(budget.Blocks) != visitDays {
			t.Fatalf("node %d has the balances %+v", node.ID, budget.Blocks)
		}
	}
}

func reinstallTogether(cluster *clustertest.Cluster, ids ...int) {
	for _, id := range ids {
		cluster.Kill(id)
		cluster.Reinstall(id)
	}
	for _, id := range ids {
		cluster.Restart(id)
	}
}

func awaitProblem(t *testing.T, through *client.Client, want string) {
	t.Helper()
	clustertest.Await(t, func() error {
		status, err := through.Status(t.Context())
		if err != nil || status.Healthy || !strings.Contains(strings.Join(status.Problems, "\n"), want) {
			return fmt.Errorf("the problems are %q, %v; want %q", status.Problems, err, want)
		}
		return nil
	})
}

// The catalog begins on nodes 1 to 3, and the shard on 4 to 6.
func TestReinstallingAGroupsFirstNodesFoundsNothing(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 6, Replicas: 3})
	days := spendOnce(t, cluster)
	for _, ids := range [][]int{{4, 5, 6}, {1, 2, 3}} {
		for _, id := range ids {
			cluster.Run("cluster", "drain", strconv.Itoa(id))
			cluster.AwaitHealthy()
		}
		reinstallTogether(cluster, ids...)
		wantSpentOnce(t, cluster, days)
		for _, id := range ids {
			cluster.Run("cluster", "resume", strconv.Itoa(id))
		}
		cluster.AwaitHealthy()
	}
	for id := 1; id <= 6; id++ {
		cluster.Kill(id)
	}
	for id := 1; id <= 6; id++ {
		cluster.Restart(id)
	}
	wantSpentOnce(t, cluster, days)
}

func TestNodesThatWereReplacedAutomaticallyFoundNothing(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{
		Nodes: 6, Replicas: 3, Configure: func(c *node.Config) { c.ReplaceAfter = 2 * time.Second },
	})
	days := spendOnce(t, cluster)
	for id := 4; id <= 6; id++ {
		cluster.AwaitHealthy()
		cluster.Kill(id)
	}
	cluster.AwaitHealthy()
	reinstallTogether(cluster, 4, 5, 6)
	wantSpentOnce(t, cluster, days)
}

func TestFirstNodesFoundNothingOnceOthersWereAdded(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	days := spendOnce(t, cluster)
	cluster.Run("cluster", "add", "--dir", cluster.Dir, "--replace", "1")
	cluster.Restart(2)
	cluster.AwaitHealthy()
	cluster.Kill(2)
	reinstallTogether(cluster, 1)
	clustertest.Await(t, func() error {
		if strings.Count(cluster.Log(1), `"started"`) < 2 {
			return fmt.Errorf("node 1 has not started again")
		}
		return nil
	})
	time.Sleep(time.Second) // twenty times what a founding takes
	cluster.Restart(2)
	wantSpentOnce(t, cluster, days)
	if foundings := strings.Count(cluster.Log(1), "founding the cluster"); foundings != 1 {
		t.Errorf("the cluster was founded %d times", foundings)
	}
}

func TestReinstallingEveryNodeFoundsNothingWithoutAnOrder(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 2, Configure: lastingDisks})
	spendOnce(t, cluster)
	order := func(id int, flags ...string) *exec.Cmd {
		return cluster.Command(append([]string{"disk", "new", "--config", cluster.ConfigDir(id)}, flags...)...)
	}
	cluster.Kill(1)
	must(t, os.RemoveAll(cluster.Node(1).Dir))
	if said, err := order(1, "--found").CombinedOutput(); err == nil || !strings.Contains(string(said), "A second founding") {
		t.Fatalf("a node that has joined took an order to found: %s", said)
	}

	reinstallTogether(cluster, 1, 2)
	for id := 1; id <= 2; id++ {
		awaitWaiting(t, cluster, id, "its data_dir is empty")
		must(t, order(id).Run())
	}
	awaitWaiting(t, cluster, 1, "--found")
	must(t, order(1, "--found").Run())
	awaitWaiting(t, cluster, 2, "--found")
	wantOneFounding(t, cluster)
	must(t, order(2, "--found").Run())
	cluster.AwaitHealthy()
}

func TestTemporaryDisksAreNoOrderToFound(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	reinstallTogether(cluster, 1)
	awaitWaiting(t, cluster, 1, "--found")
	wantOneFounding(t, cluster)
}

func wantOneFounding(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	time.Sleep(time.Second) // twenty times what a founding takes
	if foundings := strings.Count(cluster.Log(1), "founding the cluster"); foundings != 1 {
		t.Errorf("the cluster was founded %d times", foundings)
	}
}

func TestAShardThatLosesAllItsMachinesStaysFrozen(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 6, Replicas: 3})
	spendOnce(t, cluster)
	reinstallTogether(cluster, 4, 5, 6)
	for id := 4; id <= 6; id++ {
		awaitProblem(t, cluster.Through(id), "shard 0 has no leader, and is frozen")
	}
}
