package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/lab/synth"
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
	_, err = admin.CreateDataset(b.Context(), synth.Schema())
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

	cluster.Kill(nodes)
	must(b, os.RemoveAll(cluster.Node(nodes).Dir))
	timeEach(b, "emptied-node", 1, func(int) error {
		cluster.Restart(nodes)
		cluster.AwaitServing(nodes)
		return nil
	})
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
