package operations

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// awaitStates waits for the states of the nodes that are not removed, as in "1:active 2:lost".
func awaitStates(t *testing.T, cluster *clustertest.Cluster, want string) (status client.Status) {
	t.Helper()
	clustertest.Await(t, func() error {
		status = cluster.AwaitHealthy()
		var got []string
		for _, node := range status.Nodes {
			got = append(got, fmt.Sprintf("%d:%s", node.ID, node.State))
		}
		if strings.Join(got, " ") != want {
			return fmt.Errorf("the nodes are %s, want %s", got, want)
		}
		return nil
	})
	return status
}

func wantMargin(t *testing.T, status client.Status, survives, heals int) {
	t.Helper()
	if status.Survives.Nodes != survives || status.Heals != heals {
		t.Errorf("the cluster survives %d nodes and heals %d, want %d and %d", status.Survives.Nodes, status.Heals, survives, heals)
	}
}

// replace runs that command, and starts the nodes that it adds.
func replace(t *testing.T, cluster *clustertest.Cluster, added []int, args ...string) {
	t.Helper()
	var output bytes.Buffer
	command := cluster.Command(append([]string{"cluster", "replace", "--dir", cluster.Dir, "--wait", "2m", "--retry-for", "2m"}, args...)...)
	command.Stdout, command.Stderr = &output, &output
	must(t, command.Start())
	for _, id := range added {
		clustertest.Await(t, func() error { _, err := node.ReadConfig(cluster.ConfigDir(id)); return err })
	}
	for _, id := range added {
		cluster.Restart(id)
	}
	if err := command.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
}

func TestASpareTakesADeadNodesPlaceUntilItReturnsOrIsRemoved(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{
		TLS: true, Nodes: 4, Spares: 1, Shards: 2, Vault: "file://" + t.TempDir(), Configure: func(c *node.Config) { c.ReplaceAfter = 3 * time.Second },
	})
	underLoad(t, cluster, func() {
		status := awaitStates(t, cluster, "1:active 2:active 3:active 4:spare")
		if wantMargin(t, status, 1, 1); status.Nodes[3].Replicas != 0 {
			t.Errorf("the spare is %+v", status.Nodes[3])
		}
		cluster.Kill(2)
		wantMargin(t, awaitStates(t, cluster, "1:active 2:lost 3:active 4:active"), 1, 0)
		cluster.Restart(2)
		wantMargin(t, awaitStates(t, cluster, "1:active 2:active 3:active 4:spare"), 1, 1)

		cluster.Kill(1)
		awaitStates(t, cluster, "1:lost 2:active 3:active 4:active")
		cluster.Run("cluster", "remove", "1")
		if last := awaitStates(t, cluster, "2:active 3:active 4:active").Nodes[2]; last.StandsIn {
			t.Errorf("the spare is still one: %+v", last)
		}
		cluster.Kill(3) // so the spare's vote and copies are needed
	})
}

func TestTwoDeadNodesOfFiveAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5, Shards: 2, Vault: "file://" + t.TempDir()})
	underLoad(t, cluster, func() {
		wantMargin(t, cluster.AwaitHealthy(), 2, 0)
		cluster.Kill(1)
		cluster.Kill(4)
		status, err := cluster.Admin.Status(t.Context())
		must(t, err)
		if wantMargin(t, status, 0, 0); status.WhenHealthy.Nodes != 2 || status.Details[0].Code != "node_down" || status.Details[0].Node != 1 {
			t.Errorf("the status is %+v", status)
		}
		if said := cluster.Run("status"); !strings.Contains(said, "Now the cluster can spare: no node") || !strings.Contains(said, "Remedy: start it") {
			t.Errorf("the status says:\n%s", said)
		}
		// The steps for one node work while the other is still dead.
		cluster.Run("cluster", "add", "--dir", cluster.Dir, "--replace", "1")
		if output, err := cluster.Command("cluster", "remove", "1", "--wait", "0").CombinedOutput(); err == nil {
			t.Fatalf("a node was removed while it was a voter: %s", output)
		}
		cluster.Restart(6)
		cluster.Run("cluster", "remove", "1", "--wait", "1m")

		replace(t, cluster, []int{7, 8}, "2", "4") // one that runs, and one that is dead
		wantMargin(t, awaitStates(t, cluster, "3:active 5:active 6:active 7:active 8:active"), 2, 0)
		replace(t, cluster, nil, "2", "4")
		cluster.Kill(3) // the clients know no new node, so they need node 5
		cluster.Kill(6)
	})
}

func TestOneCommandReplacesEveryMachine(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true})
	days, port := loadVisits(t, cluster), clustertest.FreePort(t, 3)
	first, err := cluster.Admin.Query(t.Context(), client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1"})
	must(t, err)
	var args []string
	for i := range 3 {
		args = append(args, fmt.Sprintf("%d=127.0.0.1:%d@zone%[1]d", i+1, port+2*i))
	}
	for want, wrong := range map[string]string{"no node 9": "9=127.0.0.1:1", "named twice": "1=127.0.0.1:1", "name the new node's machine": "2"} {
		if output, err := cluster.Command("cluster", "replace", "--dir", cluster.Dir, args[0], wrong).CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
			t.Errorf("replacing %s gave %s", wrong, output)
		}
	}
	awaitStates(t, cluster, "1:active 2:active 3:active")
	cluster.Kill(2)
	if output, err := cluster.Command(append([]string{"cluster", "replace", "--dir", cluster.Dir, "--wait", "0"}, args...)...).CombinedOutput(); err == nil {
		t.Fatalf("nodes were replaced by some that had not started: %s", output)
	}
	for id := 4; id <= 6; id++ {
		cluster.KeepDataInFolder(id)
	}
	replace(t, cluster, []int{4, 5, 6}, args...)
	again, err := cluster.Through(5).Job(t.Context(), first.ID, 0)
	if err != nil || fmt.Sprint(again.Rows) != fmt.Sprint(first.Rows) {
		t.Errorf("the answer was %v, and is now %v and %v", first.Rows, again.Rows, err)
	}
	if value, err := count(t.Context(), cluster.Through(6), days); err != nil || value < visitRows-10 || value > visitRows+10 {
		t.Errorf("with no founder left, the count is %v and %v", value, err)
	}
}

func TestFiveNodesOfWhichTwoAreDeadBecomeThree(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5, Shards: 2})
	underLoad(t, cluster, func() {
		cluster.Run("cluster", "replicas", "3")
		wantMargin(t, awaitStates(t, cluster, "1:active 2:active 3:active 4:active 5:active"), 1, 2)
		cluster.Run("cluster", "replicas", "5")
		wantMargin(t, cluster.AwaitHealthy(), 2, 0)

		cluster.Kill(2)
		cluster.Kill(3)
		cluster.Run("cluster", "replicas", "3")
		wantMargin(t, awaitStates(t, cluster, "1:active 2:lost 3:lost 4:active 5:active"), 1, 0)
		cluster.Run("cluster", "remove", "2", "3")
		cluster.Kill(1)
	})
}

func TestOneCommandVouchesForASiteAfterAPowerCut(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	if said := cluster.Run("disk", "vouch", "--all", "--config", cluster.ConfigDir(1)); !strings.Contains(said, "none has taken it") {
		t.Errorf("a word that no node needs gives: %s", said)
	}
	for id := 1; id <= 5; id++ {
		cluster.Kill(id)
		cluster.Reboot(id)
	}
	for id := 1; id <= 3; id++ {
		cluster.Restart(id)
	}
	clustertest.Await(t, func() error {
		status, err := node.LocalStatus(t.Context(), cluster.ConfigDir(2))
		if waiting := strings.Count(fmt.Sprint(status.Details), "node_awaits_peers"); waiting != 3 {
			return fmt.Errorf("%d nodes wait, and %v", waiting, err)
		}
		return nil
	})
	said := cluster.Run("disk", "vouch", "--all", "--config", cluster.ConfigDir(2))
	if strings.Count(said, "has taken your word") != 3 || strings.Count(said, "was not asked") != 2 {
		t.Errorf("the command says: %s", said)
	}
	_, err := cluster.Through(3).Budget(t.Context(), "visits", days)
	must(t, err)
	cluster.Restart(4)
	cluster.Restart(5)
	wantSpentOnce(t, cluster, days)
}
