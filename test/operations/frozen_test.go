package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

// freeze empties the disks of most of a shard's members.
func freeze(t *testing.T, cluster *clustertest.Cluster, ids ...int) {
	for _, id := range ids {
		cluster.Kill(id)
		must(t, os.RemoveAll(cluster.Node(id).Dir))
	}
	for _, id := range ids {
		cluster.Restart(id)
	}
	awaitProblem(t, cluster.Admin, "is frozen")
}

// majorityApart returns two members of a shard that leave every other group its majority.
func majorityApart(t *testing.T, status client.Status, shard int) []int {
	members := status.Shards[shard].Wanted
	for i := range members {
		pair := slices.Delete(slices.Clone(members), i, i+1)
		shared := 0
		for _, group := range append(slices.Clone(status.Shards), status.Catalog) {
			if slices.Contains(group.Wanted, pair[0]) && slices.Contains(group.Wanted, pair[1]) {
				shared++
			}
		}
		if shared == 1 {
			return []int{int(pair[0]), int(pair[1])}
		}
	}
	t.Fatalf("every pair of %v is the majority of another group too", members)
	return nil
}

func TestAFrozenShardEndsNeitherRevocationsNorExportsOfOtherDays(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 7, Shards: 2, Replicas: 3})
	days := spendOnce(t, cluster)
	oneDay := synth.Schema()
	oneDay.Name = "elsewhere"
	cluster.LoadVisits(oneDay, synth.Spec{From: days.First, Days: 1, Rows: 10, Seed: 1})
	cluster.Run("user", "add", "ada", "--role", "analyst")
	freeze(t, cluster, majorityApart(t, cluster.AwaitHealthy(), (days.First+day.RunDays).Run().Shard(2))...)

	// It fails until the emptied nodes are ready.
	clustertest.Await(t, func() error { return cluster.Command("user", "revoke", "ada").Run() })
	export := filepath.Join(t.TempDir(), "export")
	cluster.Run("audit", "export", "elsewhere", "--out", export)
	if report := cluster.VerifyAlone(export); strings.Contains(report, "absent") {
		t.Errorf("a dataset with no day on the frozen shard gave\n%s", report)
	}
	cluster.Run("cluster", "rotate-key")
	for _, args := range [][]string{{"audit", "receipts", "visits", "--partial"}, {"audit", "export", "visits", "--out", export, "--partial"}} {
		if said, err := cluster.Command(args...).CombinedOutput(); err != nil || !strings.Contains(string(said), "is left out, with all of its jobs") {
			t.Errorf("%s gave %v: %s", args, err, said)
		}
	}
	if report := cluster.VerifyAlone(export); !strings.Contains(report, "are absent from the export") {
		t.Errorf("a partial export gave\n%s", report)
	}
}

func TestAnExportCallsNoSilentShardEmptyByAnOldCatalog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 2, Replicas: 3})
	status := cluster.AwaitHealthy()
	behind, ahead := status.Shards[0].Wanted, status.Shards[1].Wanted
	if countShared(behind, ahead) != 0 || countShared(behind, status.Catalog.Wanted) > 1 {
		t.Fatalf("shard 0 on %v is not apart from shard 1 on %v and the catalog on %v", behind, ahead, status.Catalog.Wanted)
	}
	first := day.Date(2026, 1, 1)
	if first.Run().Shard(2) != 0 {
		first += day.RunDays
	}
	cluster.LoadVisits(synth.Schema(), synth.Spec{From: first, Days: 1, Rows: 10})
	cluster.AwaitHealthy()
	for _, id := range behind {
		cluster.Kill(int(id))
	}
	cluster.LoadMore("visits", synth.Spec{From: first + day.RunDays, Days: 1, Rows: 10})
	for _, id := range ahead {
		cluster.Kill(int(id))
	}
	for _, id := range behind {
		cluster.Restart(int(id))
	}
	export := filepath.Join(t.TempDir(), "export")
	clustertest.Await(t, func() error { return cluster.Command("audit", "export", "visits", "--out", export, "--partial").Run() })
	if report := cluster.VerifyAlone(export); !strings.Contains(report, "are absent from the export") {
		t.Errorf("an export without the shard of the newest day gave\n%s", report)
	}
}
