package workload

import (
	"flag"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/cohort"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
	"ration/internal/segment"
)

var (
	patients = flag.Int("patients", 240_000, "of BenchmarkCohorts, each with about 250 rows")
	buckets  = flag.Int("buckets", 5, "of BenchmarkCohorts")

	healthDays = day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
)

func healthOnSegments() *schema.Dataset {
	health := synth.HealthSchema()
	for _, table := range health.Tables {
		table.OnSegments = true
	}
	return health
}

// cohortPlans plans about so many jobs of a shape, under the health schema's real cap.
func cohortPlans(t testing.TB, health *schema.Dataset, shape string, count float64) (plans []*query.Plan) {
	_, jobs, err := Generate("cohorts", Options{Seed: 1, Shape: shape, Rate: count, Seconds: 1})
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

func TestTheCohortMixIsPlannedWithDelaysUnderASecond(t *testing.T) {
	health := healthOnSegments()
	for _, shape := range CohortShapes() {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			for _, plan := range cohortPlans(t, health, shape, 16) {
				if meanDelay(plan) > time.Second {
					t.Errorf("a job of %d days has a mean delay of %v", plan.Days.Len(), meanDelay(plan))
				}
			}
		})
	}
}

// healthBucket stores a part of the health dataset in runs of 28 days. It applies no limits, which would drop few rows.
func healthBucket(health *schema.Dataset, part int) (cohort.Segments, error) {
	generator, err := synth.NewHealth(synth.HealthSpec{Days: healthDays, Patients: *patients, Seed: 1, Part: part, Parts: *buckets})
	if err != nil {
		return nil, err
	}
	free, numbers := rand.Perm(1<<bits.Len(uint(*patients / *buckets))), map[uint64]uint32{}
	byDay := make([]segment.Rows, len(health.Tables)*healthDays.Len())
	for index := range generator.Batches() {
		for table, rows := range generator.Batch(index) {
			for i, patient := range rows.Patients {
				if _, known := numbers[patient]; !known {
					numbers[patient] = uint32(free[len(numbers)])
				}
				to := &byDay[table*healthDays.Len()+int(rows.Days[i]-healthDays.First)]
				to.Patients, to.Sources = append(to.Patients, numbers[patient]), append(to.Sources, 0)
				to.Values = append(to.Values, make([][]uint32, len(rows.Codes)-len(to.Values))...)
				for c, codes := range rows.Codes {
					to.Values[c] = append(to.Values[c], codes[i]+1)
				}
			}
		}
	}
	bucket := make(cohort.Segments, len(health.Tables))
	for position, table := range health.Tables {
		for first := healthDays.First; first <= healthDays.Last; first += 28 {
			period, days := healthDays.Intersect(day.Range{First: first, Last: first + 27}), map[day.Day]segment.Rows{}
			for d := first; d <= period.Last; d++ {
				days[d], byDay = byDay[0], byDay[1:]
			}
			built, err := segment.Build(table, segment.Header{Table: position, Days: period, Patients: uint32(len(free))}, days)
			if err != nil {
				return nil, err
			}
			bucket[position] = append(bucket[position], built)
		}
	}
	return bucket, nil
}

// scanAll does the work of a plan on one core, without its delay.
func scanAll(b *testing.B, health *schema.Dataset, plan *query.Plan, all []cohort.Segments) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	always := func() bool { return true }
	if plan.Program != nil {
		checked, err := cohort.Check(health.Tables, plan.Program)
		must(err)
		partial := checked.Result().NewPartial()
		for _, bucket := range all {
			must(checked.Add(partial, bucket, always))
		}
		return
	}
	table := plan.Reads()[0].Table
	checked, err := column.Check(health.Tables[table], plan.Scan)
	must(err)
	scanner, partial := segment.NewScanner(checked), checked.NewPartial()
	for _, bucket := range all {
		pass := scanner.Start(partial, uint32(bucket.Patients()), always)
		for _, s := range bucket[table] {
			must(pass.Add(s))
		}
		must(pass.Finish())
	}
}

// BenchmarkCohorts reports one core's time for a job of each shape, and the delays that a real cap would add.
func BenchmarkCohorts(b *testing.B) {
	health, all := healthOnSegments(), make([]cohort.Segments, *buckets)
	var group errgroup.Group
	for part := range all {
		group.Go(func() (err error) {
			all[part], err = healthBucket(health, part)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	for _, shape := range CohortShapes() {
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
