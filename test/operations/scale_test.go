package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// BenchmarkTwoHundredNodes runs the full-size cluster on this machine, which
// takes about 10 GB of memory. Run it with -benchtime 1x.
func BenchmarkTwoHundredNodes(b *testing.B) {
	const nodes, users, loads = 200, 10_000, 1100
	clustertest.Binary(b)
	began := time.Now()
	cluster := clustertest.Start(b, clustertest.Options{Nodes: nodes, Shards: 40, Replicas: 5})
	b.ReportMetric(time.Since(began).Seconds(), "start-s")
	reportMemory(b, cluster, nodes, "fresh")
	admin := cluster.Through(100)

	timeEach(b, "user", users, func(i int) error {
		_, err := admin.AddUser(b.Context(), client.NewUser{Name: fmt.Sprint("analyst", i), Roles: []string{"analyst"}})
		return err
	})

	first, path := day.Date(2024, 1, 1), filepath.Join(b.TempDir(), "visits.csv")
	generator, err := synth.New(synth.Spec{From: first, Days: loads, Rows: 10 * loads})
	must(b, err)
	must(b, generator.WriteFile(path, nil))
	_, err = admin.CreateDataset(b.Context(), schema.Of(synth.Schema()))
	must(b, err)
	timeEach(b, "load", loads, func(i int) error {
		_, err := load.File(b.Context(), admin, "visits", path, load.Options{From: first + day.Day(i), To: first + day.Day(i)})
		return err
	})

	days := generator.Days()
	timeEach(b, "three-year-job", 100, func(int) error {
		_, err := admin.Query(b.Context(), client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1e-6", Reuse: new(false)})
		return err
	})
	reportMemory(b, cluster, nodes, "used")
	b.ReportMetric(killCoordinator(b, cluster, days).Seconds(), "abandoned-holds-s")

	cluster.Kill(nodes)
	must(b, os.RemoveAll(cluster.Node(nodes).Dir))
	timeEach(b, "emptied-node", 1, func(int) error {
		cluster.Restart(nodes)
		cluster.AwaitServing(nodes)
		return nil
	})
}

func TestACoordinatorKilledHalfwayThroughFortyShardsLeaksNothing(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 9, Shards: 40, Replicas: 3})
	days := cluster.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2024, 1, 1), Days: 1100, Rows: 2000})
	t.Logf("the holds ended %v after the kill", killCoordinator(t, cluster, days))
}

// killCoordinator kills the home of a job on all days while some shards hold it and one, which is
// paused, has yet to. It requires that the job is charged once on every day, and returns how long the holds lasted.
func killCoordinator(t testing.TB, cluster *clustertest.Cluster, days day.Range) time.Duration {
	ctx, ids, before := t.Context(), []string{}, balances(t, cluster.Admin, days)
	job := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1e-6", Reuse: new(false)}
	var home int
	var killed time.Time
	clustertest.Await(t, func() error {
		shards := cluster.AwaitHealthy().Shards
		shardOf := func(of day.Day) client.GroupStatus { return shards[int(of)/28%len(shards)] }
		home = int(shardOf(days.Last).Leader)
		slow, holding := days.First, days.First
		for slices.Contains(shardOf(slow).Wanted, uint32(home)) {
			slow += 28
		}
		paused := shardOf(slow).Wanted
		for slices.Contains(paused, shardOf(holding).Leader) || int(shardOf(holding).Leader) == home ||
			countShared(shardOf(holding).Wanted, paused) > len(paused)/2 {
			holding += 28
		}
		for _, node := range paused {
			cluster.Signal(int(node), syscall.SIGSTOP)
			defer cluster.Signal(int(node), syscall.SIGCONT)
		}
		id, through := client.NewID(), cluster.Through(home)
		ids = append(ids, id)
		trying, stop := context.WithTimeout(ctx, 5*time.Second)
		var submitting sync.WaitGroup
		defer submitting.Wait()
		defer stop()
		submitting.Go(func() { _, _ = through.SubmitRaw(trying, id, job, 0) })
		for trying.Err() == nil {
			budget, err := through.Budget(trying, "visits", day.Range{First: holding, Last: holding})
			if err == nil && budget.Blocks[0].Held > 0 {
				cluster.Kill(home)
				killed = time.Now()
				return nil
			}
		}
		return errors.New("no hold was seen")
	})

	survivor := cluster.Through(1 + home%2)
	clustertest.Await(t, func() error {
		if slices.ContainsFunc(balances(t, survivor, days), func(block client.Block) bool { return block.Held > 0 }) {
			return errors.New("holds remain")
		}
		return nil
	})
	lasted := time.Since(killed)
	cluster.Restart(home)

	var charged client.Rho
	for _, id := range ids {
		clustertest.Await(t, func() error {
			answer, err := survivor.Run(ctx, id, job, nil)
			if err == nil {
				charged += answer.Charged
			}
			return err
		})
	}
	clustertest.Await(t, func() error {
		for i, block := range balances(t, survivor, days) {
			if block.Held != 0 || block.Spent != before[i].Spent+charged {
				return fmt.Errorf("%s has %s held and %s spent, after %s and answers for %s", block.Day, block.Held, block.Spent, before[i].Spent, charged)
			}
		}
		return nil
	})
	return lasted
}

func countShared(some, others []uint32) int {
	return len(slices.DeleteFunc(slices.Clone(some), func(node uint32) bool { return !slices.Contains(others, node) }))
}

func balances(t testing.TB, through *client.Client, days day.Range) []client.Block {
	var budget client.Budget
	clustertest.Await(t, func() (err error) {
		budget, err = through.Budget(t.Context(), "visits", days)
		return err
	})
	return budget.Blocks
}

func timeEach(b *testing.B, name string, count int, operation func(i int) error) {
	times := make([]time.Duration, count)
	for i := range times {
		began := time.Now()
		must(b, operation(i))
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	b.ReportMetric(times[count/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(times[count*99/100].Seconds()*1e3, name+"-p99-ms")
}

// reportMemory reports the resident memory of the median node and of the largest.
func reportMemory(b *testing.B, cluster *clustertest.Cluster, nodes int, when string) {
	sizes := make([]float64, nodes)
	for i := range sizes {
		_, metrics := get(b, cluster.Node(i+1).URL+"/metrics", cluster.AdminToken)
		_, value, _ := strings.Cut(metrics, "\nprocess_resident_memory_bytes ")
		_, err := fmt.Sscan(value, &sizes[i])
		must(b, err)
	}
	slices.Sort(sizes)
	b.ReportMetric(sizes[nodes/2]/1e6, when+"-median-MB")
	b.ReportMetric(sizes[nodes-1]/1e6, when+"-largest-MB")
}
