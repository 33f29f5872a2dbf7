package query_test

import (
	"slices"
	"testing"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lab/workload"
	"ration/internal/lanes"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

// BenchmarkPlanningTheCohortMix takes 1,000 jobs from their text to their price, with and without compiling their circuits.
func BenchmarkPlanningTheCohortMix(b *testing.B) {
	const jobs = 1000
	days := day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	dataset := synth.HealthSchema()
	for _, table := range dataset.Tables {
		table.ReservesShapes = true
	}
	layout, classes := slab.NewLayout(dataset.Tables, days), shape.NewLadder(dataset).Classes(days)
	for _, compiles := range []bool{false, true} {
		on := func(tables []*schema.Schema, program *cohort.Program, pause func() error) (int64, error) {
			if !compiles {
				return 1e6, nil
			}
			job, err := lanes.CompilePausing(tables, program, layout, classes, lanes.MostForNewJob, pause)
			if err != nil {
				return 0, err
			}
			return job.Gates, nil
		}
		b.Run(map[bool]string{false: "planned", true: "compiled"}[compiles], func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				_, trace, err := workload.Generate("cohorts", workload.Options{Seed: uint64(1 + len(times)), Rate: jobs, Seconds: 1, Rho: 1e-6})
				if err != nil {
					b.Fatal(err)
				}
				for job := range trace {
					began, asked := time.Now(), day.Range{First: days.First + day.Day(job.First), Last: days.First + day.Day(job.Last)}
					statement, err := query.Parse(job.SQL)
					if err == nil {
						_, err = query.Prepare(statement.On(on), dataset, asked, privacy.Ask{Rho: job.Rho})
					}
					if times = append(times, time.Since(began)); err != nil {
						b.Fatalf("%s: %v", job.SQL, err)
					}
				}
			}
			slices.Sort(times)
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(len(times)), "mean-µs")
			b.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(slices.Max(times).Microseconds()), "max-µs")
		})
	}
}
