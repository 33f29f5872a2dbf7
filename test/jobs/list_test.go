package jobs

import (
	"fmt"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/ledger"
	"ration/internal/testing/clustertest"
)

func TestAListThatMayLackJobsSaysSo(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 2, Replicas: 3})
	ann, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ann", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	awaitList := func(want string) {
		t.Helper()
		clustertest.Await(t, func() error {
			command := cluster.Command("jobs")
			command.Env = append(command.Env, "RATION_TOKEN="+ann.Token)
			if said, err := command.CombinedOutput(); err != nil || !strings.Contains(string(said), want) {
				return fmt.Errorf("the command said %s, with %v", said, err)
			}
			return nil
		})
	}
	const annsNumber = 2
	away := cluster.AwaitHealthy().Shards[1-ledger.IndexShard(annsNumber, 2)].Wanted[:2]
	awaitList("You have no jobs.")
	for _, node := range away {
		cluster.Kill(int(node))
	}
	awaitList("may lack jobs")
	for _, node := range away {
		cluster.Restart(int(node))
	}
	awaitList("You have no jobs.")
}
