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
	for _, load := range []Load{
		{Shards: 40, JobsPerSecond: 5, Duration: time.Minute},
		{Shards: 40, JobsPerSecond: 50, Duration: 20 * time.Second},
		{Shards: 40, JobsPerSecond: 150, Duration: 10 * time.Second},
		{Shards: 1, JobsPerSecond: 5, Duration: time.Minute},
		{Shards: 1, JobsPerSecond: 50, Duration: 20 * time.Second},
	} {
		b.Run(fmt.Sprintf("shards=%d/rate=%v", load.Shards, load.JobsPerSecond), func(b *testing.B) {
			load.Widths, load.Scanning, load.Stall = cohorts, 0.1, 30*time.Millisecond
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
