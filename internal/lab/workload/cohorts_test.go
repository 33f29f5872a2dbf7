package workload_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/bench"
	"ration/internal/lab/synth"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

var (
	patients = flag.Int("patients", 240_000, "of BenchmarkCohorts, each with about 250 rows")
	buckets  = flag.Int("buckets", 5, "of BenchmarkCohorts")

	healthDays = day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
)

// cohortPlans plans about so many jobs of a shape, under the health schema's real cap.
func cohortPlans(t testing.TB, health *schema.Dataset, shape string, count float64) (plans []*query.Plan) {
	_, jobs, err := workload.Generate("cohorts", workload.Options{Seed: 1, Shape: shape, Rate: count, Seconds: 1})
	if err != nil {
		t.Fatal(err)
	}
	for job := range jobs {
		statement, err := query.Parse(job.SQL)
		if err != nil {
			t.Fatalf("%s: %v", job.SQL, err)
		}
		days := day.Range{First: healthDays.First + day.Day(job.First), Last: healthDays.First + day.Day(job.Last)}
		plan, err := query.Prepare(statement, health, days, privacy.Ask{Rho: job.Rho})
		if err != nil {
			t.Fatalf("%s: %v", job.SQL, err)
		}
		plans = append(plans, plan)
	}
	return plans
}

func meanDelay(plan *query.Plan) time.Duration { return 4 * plan.Scan.Jitter }

func TestTheCohortMixIsPlannedWithDelaysUnderASecondButForThreeShapes(t *testing.T) {
	health := synth.HealthSchema()
	slower := map[string]time.Duration{"then": 3 * time.Second, "readmission": 1500 * time.Millisecond, "new-use": 1500 * time.Millisecond}
	for _, shape := range workload.CohortShapes() {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			for _, plan := range cohortPlans(t, health, shape, 16) {
				if meanDelay(plan) > max(time.Second, slower[shape]) {
					t.Errorf("a job of %d days has a mean delay of %v", plan.Days.Len(), meanDelay(plan))
				}
			}
		})
	}
}

// scanAll does the work of a plan on one core, without its delay.
func scanAll(b *testing.B, health *schema.Dataset, plan *query.Plan, all []cohort.Segments) {
	scan, err := bench.NewHealthScan(health, plan)
	for i := 0; i < len(all) && err == nil; i++ {
		_, err = scan.Of(all[i])
	}
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkCohorts reports one core's time for a job of each shape, and the delays that a real cap would add.
func BenchmarkCohorts(b *testing.B) {
	health, all := synth.HealthSchema(), make([]cohort.Segments, *buckets)
	var group errgroup.Group
	for part := range all {
		group.Go(func() (err error) {
			all[part], err = bench.HealthBucket(synth.HealthSpec{Days: healthDays, Patients: *patients, Seed: 1, Part: part, Parts: *buckets})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	for _, shape := range workload.CohortShapes() {
		b.Run(shape, func(b *testing.B) {
			plans, delays := cohortPlans(b, health, shape, 100), []time.Duration(nil)
			for b.Loop() {
				for _, plan := range plans {
					scanAll(b, health, plan, all)
					delays = append(delays, meanDelay(plan))
				}
			}
			slices.Sort(delays)
			b.ReportMetric(1000*b.Elapsed().Seconds()/float64(len(delays)), "ms/job")
			b.ReportMetric(1000*delays[len(delays)/2].Seconds(), "ms/median-delay")
			b.ReportMetric(1000*delays[len(delays)-1].Seconds(), "ms/longest-delay")
		})
	}
}
