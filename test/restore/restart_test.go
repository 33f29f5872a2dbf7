package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

// partShard picks two of the first shard's nodes that the catalog can spare.
func partShard(cluster *clustertest.Cluster) (lost []int, survivor int) {
	status := cluster.AwaitHealthy()
	for _, node := range status.Shards[0].Wanted {
		if len(lost) < 2 && !slices.Contains(status.Catalog.Wanted, node) {
			lost = append(lost, int(node))
		} else {
			survivor = int(node)
		}
	}
	return lost, survivor
}

func TestARestartedShardKeepsTheJobsOfItsSurvivor(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Nodes: 5, Shards: 1, Replicas: 3})
	lost, _ := partShard(cluster)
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

// freezeAfter has a job answered, and then takes two of the shard's disks. The third misses what forgotten does.
func freezeAfter(t *testing.T, forgotten func(*clustertest.Cluster)) (cluster *clustertest.Cluster, w *witness, survivor int) {
	cluster, w = start(t, clustertest.Options{Nodes: 5, Shards: 1, Replicas: 3})
	lost, survivor := partShard(cluster)
	cluster.Kill(lost[0])
	w.mustAnswer(cluster, late, largeCost)
	cluster.Run("jobs", "cancel", "none")
	cluster.Restart(lost[0])
	cluster.AwaitHealthy()
	cluster.Kill(survivor)
	forgotten(cluster)
	each(lost, cluster.Kill)
	each(lost, func(node int) { must(t, os.RemoveAll(cluster.Node(node).Dir+"/replica")) })
	each(append(lost, survivor), cluster.Restart)
	awaitProblem(t, cluster.Admin, "frozen")
	return cluster, w, survivor
}

// restartShard repeats the command until the shard runs.
func restartShard(t *testing.T, cluster *clustertest.Cluster) {
	await(t, func() error {
		_, err := cluster.Admin.RestartShard(t.Context(), 0, false)
		if status, failure := cluster.Admin.Status(t.Context()); failure == nil && status.Shards[0].Leader != 0 {
			return nil
		}
		return err
	})
}

func TestAJobThatARestartForgotGetsNoOtherAnswer(t *testing.T) {
	t.Parallel()
	request := client.JobRequest{SQL: "SELECT sex, COUNT(*) FROM visits GROUP BY sex", From: late.First, To: late.Last, Rho: smallCost, Reuse: new(false)}
	cluster, _, _ := freezeAfter(t, func(cluster *clustertest.Cluster) {
		if reply, err := cluster.Admin.SubmitRaw(t.Context(), "forgotten", request, clustertest.Patience); reply.Status != http.StatusOK {
			t.Fatalf("got %s, %v", reply.Body, err)
		}
	})
	restartShard(t, cluster)
	request.Reuse = nil
	if reply, err := cluster.Admin.SubmitRaw(t.Context(), "forgotten", request, clustertest.Patience); reply.Status != http.StatusUnprocessableEntity {
		t.Errorf("the retry got %s, %v", reply.Body, err)
	}
}

func TestAnInterruptedRestartKeepsTheJobsOfItsSurvivor(t *testing.T) {
	t.Parallel()
	cluster, w, survivor := freezeAfter(t, func(*clustertest.Cluster) {})
	isInCatalog := func() bool {
		paths, _ := filepath.Glob(cluster.Node(survivor).Dir + "/catalog/*") // the pattern is well formed
		return slices.ContainsFunc(paths, func(path string) bool {
			entries, _ := os.ReadFile(path)
			return bytes.Contains(entries, []byte("restore 1 "))
		})
	}
	await(t, func() error {
		_, err := cluster.Through(survivor).RestartShard(t.Context(), 0, true)
		return err
	})
	through := cluster.Through(survivor)
	ctx, end := context.WithCancel(t.Context())
	go func() {
		_, _ = through.RestartShard(ctx, 0, false)
		end()
	}()
	for ctx.Err() == nil && !isInCatalog() { // a late kill interrupts nothing, and the test then passes too
		runtime.Gosched()
	}
	cluster.Kill(survivor)
	end()
	cluster.Restart(survivor)
	restartShard(t, cluster)
	w.checkOldIDs(cluster.Admin)
	w.checkAudit(cluster)
}

// silenceSurvivor freezes the shard, and then stops its survivor, on which it is no longer placed.
func silenceSurvivor(t *testing.T) (*clustertest.Cluster, *witness, int) {
	cluster, w, survivor := freezeAfter(t, func(*clustertest.Cluster) {})
	cluster.Run("cluster", "drain", fmt.Sprint(survivor))
	await(t, func() error { // or the catalog could need that node's vote
		status, err := cluster.Admin.Status(t.Context())
		if said := strings.Join(status.Problems, "; "); strings.Contains(said, "the catalog") || strings.Contains(said, "last changes") {
			return errors.New(said)
		}
		return err
	})
	cluster.Kill(survivor)
	awaitProblem(t, cluster.Admin, "frozen")
	return cluster, w, survivor
}

func TestARestartWaitsForASilentSurvivor(t *testing.T) {
	t.Parallel()
	cluster, w, survivor := silenceSurvivor(t)
	refused(t, cluster, "", "cluster", "restart-shard", "0", "--yes", "--retry-for", "3s")
	cluster.Restart(survivor)
	restartShard(t, cluster)
	w.checkOldIDs(cluster.Admin)
}

func TestARestartDoesWithoutARemovedSurvivor(t *testing.T) {
	t.Parallel()
	cluster, _, survivor := silenceSurvivor(t)
	cluster.Run("cluster", "remove", fmt.Sprint(survivor), "--lose", "answers,replicas", "--wait", "2m")
	restartShard(t, cluster)
}
