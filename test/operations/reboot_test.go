package operations

import (
	"flag"
	"net/http"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

var absence = flag.Duration("absence", 3*time.Second, "how long the peer that knows of a rollback stays down")

// Nodes 1 and 2 charge a job. Node 2's disks are restored from before that, and it meets node 3, which was away.
func TestARestoredMachineSellsNothingWhileThePeerThatKnowsIsDown(t *testing.T) {
	for name, booted := range map[string]bool{"booted": true, "only its disks": false} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{})
			days := loadVisits(t, cluster)
			cluster.AwaitHealthy()
			cluster.Kill(3)
			restore := copyDisks(t, cluster, 2)
			cluster.Restart(2)
			_, err := count(t.Context(), cluster.Through(1), days)
			must(t, err)
			cluster.Kill(1)
			restore()
			if booted {
				cluster.Reboot(2)
			}
			cluster.Restart(2)
			cluster.Restart(3)
			if booted {
				awaitProblem(t, cluster.Through(3), "node 2 has booted or been upgraded, and does not vote yet")
			} else {
				awaitProblem(t, cluster.Through(3), "shard 0 has no leader")
			}
			askNode3InVain(t, cluster, days)
			cluster.Restart(1)
			cluster.Restart(3)
			wantSpentOnce(t, cluster, days)
		})
	}
}

func TestAClusterThatBootsAsAWholeDoesNotWait(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	for id := 1; id <= 3; id++ {
		cluster.Kill(id)
		cluster.Reboot(id)
	}
	for id := 1; id <= 3; id++ {
		cluster.Restart(id)
	}
	wantSpentOnce(t, cluster, days)
}

func TestABootedMachineThatItsGroupNeedsVotesOnAnOperatorsWord(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(1)
	for range 2 { // a word holds for one boot
		cluster.Kill(2)
		cluster.Reboot(2)
		words := strings.Count(cluster.Log(2), "voting unconfirmed")
		cluster.Restart(2)
		awaitProblem(t, cluster.Through(3), "ration disk vouch --config "+cluster.ConfigDir(2))
		if strings.Count(cluster.Log(2), "voting unconfirmed") != words {
			t.Fatal("the node voted before the word was given")
		}
		cluster.Run("disk", "vouch", "--config", cluster.ConfigDir(2))
		_, err := cluster.Through(3).Budget(t.Context(), "visits", days)
		must(t, err)
	}
	cluster.Restart(1)
	wantSpentOnce(t, cluster, days)
}

func TestAMachineThatIsNeverRolledBackNeedsNoWordAfterABoot(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Configure: func(config *node.Config) { config.NeverRolledBack = true }})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(1)
	cluster.Kill(2)
	cluster.Reboot(2)
	cluster.Restart(2)
	_, err := cluster.Through(3).Budget(t.Context(), "visits", days)
	must(t, err)
	cluster.Restart(1)
	wantSpentOnce(t, cluster, days)
}

// askNode3InVain wants no answer to a job for the whole cap, and then kills the node.
func askNode3InVain(t *testing.T, cluster *clustertest.Cluster, days client.Range) {
	t.Helper()
	impatient, err := client.New(client.Config{URLs: []string{cluster.Node(3).URL}, Token: cluster.AdminToken, RetryFor: *absence})
	must(t, err)
	defer impatient.Close()
	job := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1", Reuse: new(false)}
	if reply, _ := impatient.SubmitRaw(t.Context(), "second", job, time.Second); reply.Status == http.StatusOK {
		t.Fatalf("a shard without the first charge answered %s", reply.Body)
	}
	cluster.Kill(3) // so that the job is not left on its way
}
