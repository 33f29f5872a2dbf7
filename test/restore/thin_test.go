package restore

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestNodesCatchUpAndAreRestoredFromAThinCatalog(t *testing.T) {
	t.Parallel()
	const loads, rowsPerLoad, usersPastTheRecentEntries = 12, 6000, 1030
	cluster := clustertest.Start(t, clustertest.Options{Vault: "file://" + t.TempDir(), Allowance: "none"})
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: 100 * privacy.One}, schema.Immediate
	all := cluster.LoadVisits(visits, visitsOn(loaded))
	count := func(through *client.Client) (rows float64) {
		t.Helper()
		job, err := through.Query(t.Context(), client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: all.First, To: all.Last, Rho: "1", Reuse: new(false)})
		must(t, err)
		_, err = fmt.Sscan(fmt.Sprint(job.Rows[0][0]), &rows)
		must(t, err)
		return rows
	}
	copyOf := func(id int) string { return filepath.Join(cluster.Node(id).Dir, "catalog", "entries.2") }
	w := &witness{t: t, answers: map[string]answer{}}
	w.mustAnswer(cluster, loaded, smallCost)

	cluster.Kill(3) // it will be far behind
	for range loads {
		all.Last = cluster.LoadMore("visits", synth.Spec{From: all.Last + 1, Days: 300, Rows: rowsPerLoad, Seed: uint64(all.Last)}).Last
	}
	each([]int{1, 2}, func(id int) { cluster.AwaitMerged(id) })
	want := count(cluster.Admin)
	checkAll := func() {
		t.Helper()
		cluster.AwaitHealthy()
		for _, id := range nodes {
			if got := count(cluster.Through(id)); math.Abs(got-want) > 100 || got < loads*rowsPerLoad*0.99 {
				t.Fatalf("node %d counts %v rows, want %v", id, got, want)
			}
		}
		w.checkOldIDs(cluster.Admin)
	}

	whole, err := os.Open(copyOf(1)) // which keeps its inode from being used again
	must(t, err)
	defer whole.Close()
	var adding errgroup.Group
	adding.SetLimit(32)
	for i := range usersPastTheRecentEntries {
		adding.Go(func() error {
			_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: fmt.Sprint("m", i), Roles: []string{"monitor"}})
			return err
		})
	}
	must(t, adding.Wait())
	await(t, func() error {
		before, _ := whole.Stat()
		if now, err := os.Stat(copyOf(1)); err != nil || os.SameFile(before, now) {
			return fmt.Errorf("node 1 has not thinned its %d bytes: %v", before.Size(), err)
		}
		return nil
	})
	cluster.Restart(3)
	checkAll()

	// Node 1 starts with a copy that ends among the thin entries, and so names only absent files.
	cluster.Kill(1)
	must(t, os.Truncate(copyOf(1), 30_000))
	cluster.Restart(1)
	checkAll()
	loseDisks(t, cluster, 2)
	checkAll()

	each(nodes, cluster.Kill)
	each(nodes, cluster.Reinstall)
	each(nodes, cluster.Restart)
	restore(cluster, "--all")
	checkAll()
	all.Last = cluster.LoadMore("visits", visitsOn(day.Range{First: all.Last + 1, Last: all.Last + 1})).Last
	want += 50
	checkAll()
	w.checkAudit(cluster)
}
