package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// copyMachine copies a node's data, configuration and machine's memory while it is stopped. It returns a
// function that puts the copies back, after which only peers can tell that it was rolled back.
func copyMachine(t *testing.T, cluster *clustertest.Cluster, id int) (restore func()) {
	putBack := copyStopped(t, cluster, id)
	cluster.Restart(id)
	cluster.AwaitServing(id)
	return func() {
		putBack()
		cluster.Restart(id)
	}
}

// copyStopped is copyMachine, but leaves the node stopped both times.
func copyStopped(t *testing.T, cluster *clustertest.Cluster, id int) (restore func()) {
	restoreDisks := copyDisks(t, cluster, id)
	restoreMemory := clustertest.CopyMemory(t, cluster.ConfigDir(id))
	return func() {
		restoreDisks()
		restoreMemory()
	}
}

// copyDisks is copyStopped without the memory.
func copyDisks(t *testing.T, cluster *clustertest.Cluster, id int) (restore func()) {
	cluster.Kill(id)
	copies := map[string]string{}
	for _, dir := range []string{cluster.Node(id).Dir, filepath.Join(cluster.Dir, "config", "node"+strconv.Itoa(id))} {
		copies[dir] = t.TempDir()
		must(t, os.CopyFS(copies[dir], os.DirFS(dir)))
	}
	return func() {
		cluster.Kill(id)
		for dir, saved := range copies {
			must(t, os.RemoveAll(dir))
			must(t, os.CopyFS(dir, os.DirFS(saved)))
		}
	}
}

func TestRestoringOldMachinesInTurnLosesNothing(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	restores := []func(){copyMachine(t, cluster, 2), copyMachine(t, cluster, 3)}
	days := spendOnce(t, cluster)
	for _, id := range []int{2, 3, 1} {
		cluster.Kill(id)
		must(t, os.RemoveAll(cluster.Node(id).Dir))
		cluster.Restart(id)
		cluster.AwaitHealthy()
	}
	for _, restore := range restores {
		restore()
		cluster.AwaitHealthy()
	}
	wantSpentOnce(t, cluster, days)
}

// wantLostJobPutBack requires two jobs of 1 to count, and the one named "lost" to keep its bytes.
func wantLostJobPutBack(t *testing.T, cluster *clustertest.Cluster, days day.Range, request client.JobRequest, released []byte) {
	t.Helper()
	budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
	must(t, err)
	for _, block := range budget.Blocks {
		if block.Spent != 2*privacy.One {
			t.Fatalf("%s has spent %s, after two jobs of 1", block.Day, block.Spent)
		}
	}
	retried, err := cluster.Admin.SubmitRaw(t.Context(), "lost", request, time.Minute)
	if err != nil || string(retried.Body) != string(released) {
		t.Errorf("the job gave %s\nand its retry %s, %v", released, retried.Body, err)
	}
}

// The leader and the follower that have a charge are killed as soon as it is answered, so
// neither disk need show it as committed. Then the follower is rolled back.
func TestAChargeReleasedJustBeforeACrashSurvivesARollback(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1", Reuse: new(false)}
	released, err := cluster.Through(1).SubmitRaw(t.Context(), "lost", request, time.Minute)
	cluster.Kill(1)
	cluster.Kill(2)
	if err != nil || released.Status != http.StatusOK {
		t.Fatalf("the job got %d, %v", released.Status, err)
	}
	restore()
	cluster.Restart(3)
	cluster.AwaitServing(2)
	cluster.AwaitServing(3)
	_, err = count(t.Context(), cluster.Through(3), days)
	must(t, err)

	cluster.Restart(1)
	awaitProblem(t, cluster.Through(3), "has put their charges back")
	wantLostJobPutBack(t, cluster, days, request, released.Body)
	acknowledgeUntilHealthy(t, cluster)
}

// Node 1 meets the new history while node 2 is down, and so may drop a last charge like any unfinished entry.
func TestAMachineThatRanAfterARollbackIsReportedWhenItIsExposed(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	for range 2 { // node 1 saves the mark that it has heard with its next write
		_, err := count(t.Context(), cluster.Through(1), days)
		must(t, err)
	}
	cluster.Kill(1)
	restore()
	cluster.Restart(3)
	cluster.AwaitServing(3)
	_, err := count(t.Context(), cluster.Through(3), days)
	must(t, err)
	cluster.Kill(2)
	cluster.Restart(1)
	cluster.AwaitServing(1)
	cluster.Restart(2)
	awaitProblem(t, cluster.Through(3), "node 2 ran after its machine was rolled back")
	acknowledgeUntilHealthy(t, cluster)
}

// Node 1 starts before its disk, while the others serve. That disk then exposes node 2.
func TestALateDiskThatExposesARollbackFreezesNothing(t *testing.T) {
	for _, lostJobs := range []int{2, 60} { // so that either history is the longer
		t.Run(fmt.Sprint(lostJobs), func(t *testing.T) { mountAfterARollback(t, lostJobs) })
	}
}

func mountAfterARollback(t *testing.T, lostJobs int) {
	cluster := clustertest.Start(t, clustertest.Options{Configure: lastingDisks})
	days := loadVisits(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	for job := range lostJobs {
		request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.001", Reuse: new(false)}
		_, err := cluster.Through(1).SubmitRaw(t.Context(), fmt.Sprint("lost", job), request, time.Minute)
		must(t, err)
	}
	cluster.Kill(1)
	restore()
	cluster.Restart(3)
	cluster.AwaitServing(3)
	mount := unmount(t, cluster.Node(1).Dir)
	cluster.Restart(1)
	awaitProblem(t, cluster.Through(3), "its data_dir is empty")
	mount()

	awaitProblem(t, cluster.Through(3), "has put their charges back")
	acknowledgeUntilHealthy(t, cluster)
	budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
	must(t, err)
	if spent := budget.Blocks[0].Spent; spent != privacy.Rho(lostJobs)*privacy.One/1000 {
		t.Errorf("after %d jobs, the spend is %s", lostJobs, spent)
	}
}

func TestTheBalanceShowsACapThatWasSpentTwice(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	s := synth.Schema()
	s.Cap, s.Unlock, s.Unit.DaysPerYear = privacy.Cap{Rho: privacy.One}, schema.Immediate, 0
	days := cluster.LoadVisits(s, synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100, Seed: 1})
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	_, err := count(t.Context(), cluster.Through(1), days)
	must(t, err)
	cluster.Kill(2)
	cluster.Stop(1)
	restore()
	cluster.Restart(3)
	cluster.AwaitServing(3)
	_, err = count(t.Context(), cluster.Through(3), days)
	must(t, err)

	cluster.Restart(1)
	awaitProblem(t, cluster.Through(3), "has put their charges back")
	budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
	must(t, err)
	if block := budget.Blocks[0]; block.Spent != 2*privacy.One || block.Mine != 2*privacy.One || block.Available != 0 {
		t.Errorf("after two jobs of 1, the balance is %+v", block)
	}
}

// Nodes 1 and 2 revoke a token and charge a job. Then node 2 is rolled back and meets
// node 3, which was away, while node 1 is down.
func TestWhatARollbackLostIsNotForgotten(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	ada, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst"}})
	must(t, err)
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1", Reuse: new(false)}
	released, err := cluster.Admin.SubmitRaw(t.Context(), "lost", request, time.Minute)
	if err != nil || released.Status != http.StatusOK {
		t.Fatalf("the job got %d, %v", released.Status, err)
	}
	cluster.Run("user", "revoke", "ada")
	cluster.Kill(2)
	cluster.Stop(1)
	restore()
	cluster.Restart(3)
	cluster.AwaitServing(2)
	cluster.AwaitServing(3)
	_, err = count(t.Context(), cluster.Through(3), days)
	must(t, err)

	cluster.Restart(1)
	awaitProblem(t, cluster.Through(3), "has put their charges back")
	cluster.Stop(1) // the report outlasts its node and a restart, and nothing is charged twice
	awaitProblem(t, cluster.Through(3), "has put their charges back")
	cluster.Restart(1)
	awaitProblem(t, cluster.Through(3), "has put their charges back")
	wantLostJobPutBack(t, cluster, days, request, released.Body)
	acknowledgeUntilHealthy(t, cluster)
	for id := 1; id <= 3; id++ {
		clustertest.Await(t, func() error {
			reply, err := cluster.Through(id).WithToken(ada.Token).SubmitRaw(t.Context(), "revoked", client.JobRequest{}, 0)
			if reply.Status != http.StatusUnauthorized {
				return fmt.Errorf("node %d gave a revoked token %d, %w", id, reply.Status, err)
			}
			return nil
		})
	}
	// The catalog has taken the revocation back, so a further change forks no copy.
	_, err = cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "grace", Roles: []string{"analyst"}})
	must(t, err)
	for id := 1; id <= 3; id++ {
		cluster.AwaitServing(id)
	}
}

// Two nodes add a user and revoke another. One is rolled back, and adds a third user with the
// node that was away. The other, the catalog's preferred leader, then returns with a forked copy.
func TestAForkedCatalogHealsAndReportsWhatItLost(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	addAnalyst := func(through int, name string) string {
		credential, err := cluster.Through(through).AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		must(t, err)
		return credential.Token
	}
	leaver := addAnalyst(1, "leaver")
	returning := int(cluster.AwaitHealthy().Catalog.Wanted[0])
	rolledBack, away := returning%3+1, (returning+1)%3+1
	cluster.Kill(away)
	restore := copyMachine(t, cluster, rolledBack)
	addAnalyst(returning, "ada")
	cluster.Run("user", "revoke", "leaver")
	cluster.Stop(returning)
	restore()
	cluster.Restart(away)
	cluster.AwaitServing(away)
	grace := addAnalyst(away, "grace")

	cluster.Restart(returning)
	awaitProblem(t, cluster.Through(away), "add_user ada")
	acknowledgeUntilHealthy(t, cluster)
	for id := 1; id <= 3; id++ {
		_, err := cluster.Through(id).WithToken(grace).Me(t.Context())
		must(t, err)
		if _, err := cluster.Through(id).WithToken(leaver).Me(t.Context()); err == nil {
			t.Errorf("node %d accepts the revoked token", id)
		}
	}
}

// With wrong clocks the returning node's history can win, and two copies are then forked.
// Here that history is made last, and so has the later terms.
func TestAForkedMajorityOfCopiesHealsToo(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.AwaitHealthy()
	addAnalyst := func(name string, ids ...int) {
		for _, id := range ids {
			cluster.Restart(id)
		}
		_, err := cluster.Through(ids[0]).AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		must(t, err)
		for _, id := range ids {
			cluster.Stop(id)
		}
	}
	cluster.Kill(2)
	cluster.Kill(3)
	rollBack := copyStopped(t, cluster, 1)
	addAnalyst("grace", 1, 3)
	rollForward := copyStopped(t, cluster, 1)
	rollBack()
	addAnalyst("ada", 1, 2)
	rollForward()
	for id := 1; id <= 3; id++ {
		cluster.Restart(id)
	}
	awaitProblem(t, cluster.Admin, "the catalog lost changes")
	acknowledgeUntilHealthy(t, cluster)
}

func acknowledgeUntilHealthy(t *testing.T, cluster *clustertest.Cluster) {
	clustertest.Await(t, func() error {
		_, _ = cluster.Admin.AcknowledgeRollbacks(t.Context()) // which fails when nothing is left
		status, err := cluster.Admin.Status(t.Context())
		if !clustertest.IsSound(status) {
			return fmt.Errorf("the problems are %q, %w", status.Problems, err)
		}
		return nil
	})
}
