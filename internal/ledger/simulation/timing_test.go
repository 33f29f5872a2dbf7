package simulation

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkCharge reports virtual times, so one round is enough: -bench Charge -benchtime 1x.
func BenchmarkCharge(b *testing.B) {
	const year = 365
	// The cohort mix's widths, about as often as it has them.
	cohorts := []int32{7, 30, 90, year, year, year, 2 * year, 2 * year, 3 * year, 3 * year, 3 * year, 5 * year, 5 * year, 5 * year, timedDays, timedDays}
	small := []int32{1, 1, 7, 7, 7, 7, 30, 30, 30, 30, 90, 90, 90, year, year, 3 * year}
	for _, load := range []Load{
		{Shards: 40, JobsPerSecond: 5, Duration: time.Minute, Widths: cohorts},
		{Shards: 40, JobsPerSecond: 50, Duration: 20 * time.Second, Widths: cohorts},
		{Shards: 40, JobsPerSecond: 150, Duration: 10 * time.Second, Widths: cohorts},
		{Shards: 40, JobsPerSecond: 2000, Duration: 3 * time.Second, Widths: small},
		{Shards: 1, JobsPerSecond: 5, Duration: time.Minute, Widths: cohorts},
		{Shards: 1, JobsPerSecond: 50, Duration: 20 * time.Second, Widths: cohorts},
	} {
		b.Run(fmt.Sprintf("shards=%d/rate=%v", load.Shards, load.JobsPerSecond), func(b *testing.B) {
			load.Scanning, load.Stall = 0.1, 30*time.Millisecond
			waits, work, report := RunTimed(1, load)
			if report.Violation != "" {
				b.Fatal(report.Violation)
			}
			jobs := float64(len(waits))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(1000*waits[len(waits)/2].Seconds(), "p50-ms")
			b.ReportMetric(1000*waits[len(waits)*99/100].Seconds(), "p99-ms")
			b.ReportMetric(1000*work.Seconds()/jobs, "core-ms/job")
			for _, name := range []string{"messages", "syncs", "writes", "written-bytes"} {
				b.ReportMetric(float64(report.Counts[name])/jobs, name+"/job")
			}
		})
	}
}
