package operations

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/privacy"
	"ration/internal/testing/clustertest"
)

// Nodes 1 and 2 charge a job. Node 2 is put back to before that, with its memory, and meets node 3, which was away.
func TestAMachineThatIsRestoredWithItsMemoryWaitsForThePeerThatKnows(t *testing.T) {
	for name, whole := range map[string]bool{"by a hypervisor": true, "by copying files": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			copyMemory := clustertest.CopyMemoryFiles
			if whole {
				clustertest.NeedTimeNamespaces(t)
				copyMemory = clustertest.CopyMemory
			}
			cluster := clustertest.Start(t, clustertest.Options{})
			days := loadVisits(t, cluster)
			cluster.AwaitHealthy()
			cluster.Kill(3)
			restoreDisks := copyDisks(t, cluster, 2)
			restoreMemory, copied := copyMemory(t, cluster.ConfigDir(2)), time.Now()
			cluster.Restart(2)
			_, err := count(t.Context(), cluster.Through(1), days)
			must(t, err)
			cluster.Kill(1)
			time.Sleep(2*time.Second - time.Since(copied))
			restoreDisks()
			restoreMemory()
			if whole {
				cluster.LoseTime(2, time.Since(copied))
			}
			cluster.Restart(2)
			cluster.Restart(3)
			for range 2 { // a restart does not make it forget
				awaitProblem(t, cluster.Through(3), "does not vote yet")
				cluster.Kill(2)
				cluster.Restart(2)
			}
			askNode3InVain(t, cluster, days)
			cluster.Restart(1)
			cluster.Restart(3)
			if whole {
				acknowledgeThatNode2Ran(t, cluster)
			}
			wantSpentOnce(t, cluster, days)
		})
	}
}

// Only a peer's clock shows a machine that it has lost time. If it ran alone until then, it reports that. Nothing else may be reported.
func acknowledgeThatNode2Ran(t *testing.T, cluster *clustertest.Cluster) {
	clustertest.Await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		if clustertest.IsSound(status) {
			return nil
		}
		acknowledged, _ := cluster.Admin.AcknowledgeRollbacks(t.Context()) // which fails if there is no report
		for _, loss := range acknowledged.Losses {
			if !strings.HasPrefix(loss, "node 2 ran after its machine was rolled back") {
				t.Fatal(loss)
			}
		}
		return fmt.Errorf("the problems are %q, %w", status.Problems, err)
	})
}

// Node 2 hides its rollback, and its disk is erased before node 1 can expose it. So only node 1's log shows the loss.
func TestAChargeThatARollbackLostIsPutBackThoughItsHoldersDiedAtTheReply(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	_, err := count(t.Context(), cluster.Through(1), days)
	cluster.Kill(1)
	must(t, err)
	restore()
	cluster.Restart(3)
	_, err = count(t.Context(), cluster.Through(3), days)
	must(t, err)
	cluster.Kill(2)
	must(t, os.RemoveAll(cluster.Node(2).Dir))
	cluster.Restart(1)
	cluster.Restart(2)
	clustertest.Await(t, func() error {
		budget, err := cluster.Through(3).Budget(t.Context(), "visits", days)
		if err == nil && budget.Blocks[0].Spent != 2*privacy.One {
			err = fmt.Errorf("two jobs paid 1 each, and %s is spent", budget.Blocks[0].Spent)
		}
		return err
	})
	awaitProblem(t, cluster.Through(3), "shard 0 lost committed entries")
}

func TestAPausedOrRestartedProcessNeedsNoWordThoughAPeerIsDead(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(1)
	cluster.Signal(2, syscall.SIGSTOP)
	cluster.Kill(3)
	cluster.Restart(3) // so its greetings wait for node 2
	time.Sleep(2 * time.Second)
	cluster.Signal(2, syscall.SIGCONT)
	_, err := cluster.Through(3).Budget(t.Context(), "visits", days)
	must(t, err)
	if strings.Contains(cluster.Log(2)+cluster.Log(3), "counts as a boot") {
		t.Error("a node took that for a restore")
	}
}
