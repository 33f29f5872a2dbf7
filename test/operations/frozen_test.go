package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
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
	if report := cluster.Run("audit", "verify", export); strings.Contains(report, "absent") {
		t.Errorf("a dataset with no day on the frozen shard gave\n%s", report)
	}
	cluster.Run("audit", "export", "visits", "--out", export, "--partial")
	if report := cluster.Run("audit", "verify", export); !strings.Contains(report, "are absent from the export") {
		t.Errorf("a partial export gave\n%s", report)
	}
}

// spenders ask about random days until they are stopped, and keep every answer.
type spenders struct {
	mutex    sync.Mutex
	answers  []string
	released map[day.Day]privacy.Rho
}

func (s *spenders) ask(ctx context.Context, through *client.Client, days day.Range, cost privacy.Rho) error {
	job, err := through.Query(ctx, client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: json.Number(cost.String()), Reuse: new(false)})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answers = append(s.answers, strings.TrimSpace(string(job.Raw)))
	for d := days.First; d <= days.Last; d++ {
		s.released[d] += cost
	}
	return nil
}

func (s *spenders) awaitMore(t *testing.T) {
	t.Helper()
	answered := func() int {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.answers)
	}
	want := answered() + 20
	clustertest.Await(t, func() error {
		if answered() < want {
			return errors.New("no more jobs are answered")
		}
		return nil
	})
}

func TestADeadShardIsRestartedAndGivesNoBudgetBack(t *testing.T) {
	t.Parallel()
	const shards, dayCap, leastCost = 2, 1000 * privacy.One, privacy.One / 1000
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 7, Shards: shards, Replicas: 3})
	visits := synth.Schema()
	visits.Cap, visits.Unlock = privacy.Cap{Rho: dayCap}, schema.Immediate
	days := cluster.LoadVisits(visits, synth.Spec{From: day.Date(2026, 1, 1), Days: 60, Rows: 600, Seed: 1})
	dead, dir := days.Last.Run().Shard(shards), t.TempDir()
	members := majorityApart(t, cluster.AwaitHealthy(), dead)
	wantRefusal := func(reason string) {
		t.Helper()
		if err := cluster.Through(otherThan(members)).RestartShard(t.Context(), dead); !apitypes.HasCode(err, "not_frozen") {
			t.Fatalf("with %s, a restart gave %v", reason, err)
		}
	}
	wantRefusal("no fault")
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		cluster.Signal(members[0], signal)
		cluster.Signal(members[1], signal)
		if signal == syscall.SIGSTOP {
			wantRefusal("a silent majority")
		}
	}
	cluster.AwaitHealthy()

	spend := &spenders{released: map[day.Day]privacy.Rho{}}
	running, stop := context.WithCancel(t.Context())
	var analysts sync.WaitGroup
	defer analysts.Wait()
	defer stop()
	for range 4 {
		analysts.Go(func() {
			for running.Err() == nil {
				asked := day.Range{First: days.First + day.Day(rand.N(days.Len()))}
				asked.Last = min(days.Last, asked.First+day.Day(rand.N(days.Len())))
				_ = spend.ask(running, cluster.Admin, asked, leastCost) // it fails on the dead shard's days
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	spend.awaitMore(t)
	cluster.Run("audit", "export", "visits", "--out", filepath.Join(dir, "earlier"))
	var restores []func()
	for _, id := range members {
		restores = append(restores, copyMachine(t, cluster, id))
	}
	spend.awaitMore(t)
	freeze(t, cluster, members...)
	clustertest.Await(t, func() error {
		return cluster.Command("cluster", "restart-shard", fmt.Sprint(dead), "--forfeit").Run()
	})
	cluster.AwaitHealthy()
	for _, restore := range restores {
		restore()
		cluster.AwaitHealthy()
	}
	spend.awaitMore(t)
	stop()
	analysts.Wait()

	// The dead shard's newest run goes on, so it has forfeited days and new ones.
	all := day.Range{First: days.First, Last: cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 10, Seed: 1}).Last}
	for _, d := range []day.Day{days.First, days.First + day.RunDays, days.Last, all.Last} {
		before := spend.released[d]
		for cost := dayCap; cost >= privacy.One; cost /= 2 {
			if err := spend.ask(t.Context(), cluster.Admin, day.Range{First: d, Last: d}, cost); err != nil && !apitypes.HasCode(err, "budget_exhausted") {
				t.Fatal(err)
			}
		}
		isForfeit := d.Run().Shard(shards) == dead && d <= days.Last
		if got := spend.released[d]; got > dayCap || isForfeit != (got == before) {
			t.Errorf("%s released %s before the end, and %s in all", d, before, got)
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, "answers"), []byte(strings.Join(spend.answers, "\n")), 0o600))
	cluster.Run("audit", "export", "visits", "--out", filepath.Join(dir, "later"))
	report := cluster.Run("audit", "verify", filepath.Join(dir, "later"), "--earlier", filepath.Join(dir, "earlier"), "--answers", filepath.Join(dir, "answers"))
	if t.Log(report); !strings.Contains(report, fmt.Sprintf("shard %d at change", dead)) {
		t.Error("the audit does not show the restart")
	}
}

// otherThan returns the first node that is not one of some.
func otherThan(ids []int) (id int) {
	for id = 1; slices.Contains(ids, id); id++ {
	}
	return id
}
