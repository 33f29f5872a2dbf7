// Package operations tests what an operator does, on real processes.
package operations

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var must = clustertest.Must

const (
	visitDays = 90
	visitRows = 9000
	countSQL  = "SELECT COUNT(*) FROM visits"
)

// loadVisits loads a dataset whose cap is so large that noise can be drowned.
func loadVisits(t *testing.T, cluster *clustertest.Cluster) day.Range {
	s := synth.Schema()
	s.Cap, s.Unlock = privacy.Cap{Rho: privacy.MaxRho}, schema.Immediate
	return cluster.LoadVisits(s, synth.Spec{From: day.Date(2026, 1, 1), Days: visitDays, Rows: visitRows, Seed: 1})
}

// count runs a job that costs ρ = 1, whose noise has a deviation under 1.
func count(ctx context.Context, through *client.Client, days day.Range) (float64, error) {
	job, err := through.Query(ctx, client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1", Reuse: new(false)})
	if err != nil {
		return 0, err
	}
	var value float64
	_, err = fmt.Sscan(fmt.Sprint(job.Rows[0][0]), &value)
	return value, err
}

// underLoad runs jobs during work. It requires every one to be answered, those
// on all days rightly, and each day to be charged for exactly the jobs on it.
func underLoad(t *testing.T, cluster *clustertest.Cluster, work func()) {
	days := loadVisits(t, cluster)
	_, err := count(t.Context(), cluster.Admin, days) // the first job after a load can wait for as long as the work takes
	must(t, err)
	var charged [visitDays]atomic.Int64
	var done atomic.Bool
	var analysts sync.WaitGroup
	for range 3 {
		analysts.Go(func() {
			for first := true; first || !done.Load(); first = false {
				asked := days
				if !first && rand.N(2) == 0 { // so every day is charged, however soon the work ends
					asked.First += day.Day(rand.N(visitDays - 6))
					asked.Last = asked.First + 6
				}
				value, err := count(t.Context(), cluster.Admin, asked)
				if err != nil || asked == days && math.Abs(value-visitRows) > 10 {
					t.Errorf("a count of %s gave %v and %v", asked, value, err)
					return
				}
				for d := asked.First; d <= asked.Last; d++ {
					charged[d-days.First].Add(1)
				}
			}
		})
	}
	finish := func() {
		done.Store(true)
		analysts.Wait()
	}
	defer finish()
	work()
	finish()

	clustertest.Await(t, func() error {
		budget, err := cluster.Admin.Budget(t.Context(), "visits", days)
		if err != nil || len(budget.Blocks) != visitDays {
			return fmt.Errorf("%d blocks and %v", len(budget.Blocks), err)
		}
		for i, block := range budget.Blocks {
			if want := privacy.Rho(1+charged[i].Load()) * privacy.One; block.Spent != want || block.Held != 0 || charged[i].Load() == 0 {
				return fmt.Errorf("%s has spent %s and holds %s, after jobs worth %s", block.Day, block.Spent, block.Held, want)
			}
		}
		return nil
	})
}
