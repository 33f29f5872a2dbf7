package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

func TestARollingRestartFailsNoJob(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Shards: 3})
	underLoad(t, cluster, func() {
		for id := 1; id <= 3; id++ {
			cluster.Stop(id)
			cluster.Restart(id)
			cluster.Run("status", "--wait", "2m")
		}
	})
}

func TestAddingAndRemovingNodesFailsNoJob(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Shards: 3})
	underLoad(t, cluster, func() {
		for command, want := range map[string]string{"drain": "add a node first", "remove": "is in service"} {
			if output, err := cluster.Command("cluster", command, "1").CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
				t.Fatalf("%s on one of three nodes gave %s", command, output)
			}
		}
		cluster.Run("cluster", "add", "--dir", cluster.Dir)
		cluster.Restart(4)
		awaitShares(t, cluster, "1:3/1 2:3/1 3:3/1 4:3/1")

		cluster.Run("cluster", "drain", "1")
		cluster.Run("cluster", "remove", "1")
		if cluster.Wait(1) != node.ExitRemoved || !strings.Contains(cluster.Log(1), node.ErrRemoved.Error()) {
			t.Error("a removed node did not stop by itself")
		}

		cluster.Kill(2)
		cluster.Run("cluster", "add", "--dir", cluster.Dir, "--replace", "2")
		if output, err := cluster.Command("cluster", "remove", "2", "--wait", "0").CombinedOutput(); err == nil {
			t.Fatalf("a node was removed before its replacement had started: %s", output)
		}
		cluster.Restart(5)
		cluster.Run("cluster", "remove", "2")

		// Two nodes that were not founders are now the majority, and have every block.
		if status := cluster.AwaitHealthy(); len(status.Nodes) != 3 {
			t.Errorf("the nodes are %+v", status.Nodes)
		}
	})
	cluster.Kill(3)
	dataset, err := cluster.Through(5).Budget(t.Context(), "visits", client.AllDays())
	must(t, err)
	value, err := count(t.Context(), cluster.Through(5), client.Range{First: dataset.Blocks[0].Day, Last: dataset.Blocks[visitDays-1].Day})
	if err != nil || value < visitRows-10 || value > visitRows+10 {
		t.Errorf("with no founder left, the count is %v and %v", value, err)
	}
}

// awaitShares waits for each node's ID:REPLICAS/LEADERS in a healthy cluster.
func awaitShares(t *testing.T, cluster *clustertest.Cluster, want string) {
	t.Helper()
	clustertest.Await(t, func() error {
		var got []string
		for _, node := range cluster.AwaitHealthy().Nodes {
			got = append(got, fmt.Sprintf("%d:%d/%d", node.ID, node.Replicas, node.Leaders))
		}
		if strings.Join(got, " ") != want {
			return fmt.Errorf("the shares are %s, want %s", got, want)
		}
		return nil
	})
}

func TestADeadNodeIsReplacedWithoutAnOperator(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Shards: 3, Configure: func(c *node.Config) { c.ReplaceAfter = 3 * time.Second }})
	underLoad(t, cluster, func() {
		dead := int(cluster.AwaitHealthy().Catalog.Leader)
		cluster.Kill(dead)
		if lost := cluster.AwaitHealthy().Nodes[dead-1]; lost.State != "lost" || lost.Replicas != 0 {
			t.Fatalf("the dead node is %+v", lost)
		}
		// Three replicas again, so a second node can die.
		cluster.Kill(dead%4 + 1)
		_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst"}})
		must(t, err)
		cluster.Restart(dead%4 + 1)
		cluster.Restart(dead)
		awaitShares(t, cluster, "1:3/1 2:3/1 3:3/1 4:3/1")
	})
}

func TestAnEmptiedNodeCatchesUpBeforeItAnswers(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	underLoad(t, cluster, func() {
		ada, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst"}})
		must(t, err)
		for id := 1; id <= 3; id++ {
			cluster.Kill(id)
			must(t, os.RemoveAll(cluster.Node(id).Dir))
			cluster.Restart(id)
			// The client retries a 503, and would give up at a 401 or a 404.
			_, err := cluster.Through(id).WithToken(ada.Token).Dataset(t.Context(), "visits")
			must(t, err)
			cluster.AwaitHealthy()
		}
	})
}

func TestAddingANodeAgainKeepsItsKeysAndHeedsReplace(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{TLS: true})
	host := fmt.Sprint("127.0.0.1:", clustertest.FreePort(t, 1))
	readKey := func() string {
		key, err := os.ReadFile(filepath.Join(cluster.ConfigDir(4), "tls-key.pem"))
		must(t, err)
		return string(key)
	}
	cluster.Run("cluster", "add", "--dir", cluster.Dir, host)
	key := readKey()
	cluster.Run("cluster", "add", "--dir", cluster.Dir, host, "--replace", "2")
	if readKey() != key {
		t.Error("node 4 has another key")
	}
	clustertest.Await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		if err == nil && (len(status.Nodes) != 4 || status.Nodes[1].State != "draining") {
			err = fmt.Errorf("the nodes are %+v", status.Nodes)
		}
		return err
	})
}

func TestANewNodeNeverGetsTheIDOfOneThatMovedAway(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	before := cluster.AwaitHealthy().Nodes[0]
	cluster.Stop(1)
	manifest, _ := up(t, cluster.Dir, "--port", fmt.Sprint(clustertest.FreePort(t, 1)))
	added, err := connect(t, manifest).AddNode(t.Context(), client.NewNode{URL: before.URL, PeerAddress: before.PeerAddress})
	if err == nil || !strings.Contains(err.Error(), "node 1 has moved") {
		t.Errorf("got %+v, %v", added, err)
	}
}
