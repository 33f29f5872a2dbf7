package planes_test

import (
	"flag"
	"math"
	"math/bits"
	"sync"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/segment"
	"ration/internal/segment/segmenttest"
)

var benchmarkBuckets = flag.Uint64("buckets", 5, "buckets that the benchmarks' segments are in")

// bucketPatients is the limit on a bucket's patients. Numbers are cut from hashes, so a few patients share one.
const bucketPatients = 1 << 20

// buckets has a segment for each bucket and run of days. They are far larger than the caches, so memory's speed counts.
var buckets = sync.OnceValue(func() [][]*segment.Segment {
	built := make([][]*segment.Segment, *benchmarkBuckets)
	for _, days := range threeYears.Runs() {
		rows := make([]map[day.Day]segment.Rows, len(built))
		for b := range rows {
			rows[b] = map[day.Day]segment.Rows{}
		}
		for d := days.First; d <= days.Last; d++ {
			for b, part := range dealRows(generator().Day(d)) {
				rows[b][d] = segmenttest.ToSegment(visits, part, bucketPatients)
			}
		}
		for b := range built {
			s := must(segment.Build(visits, segment.Header{Days: days, Patients: bucketPatients}, rows[b]))
			built[b] = append(built[b], must(segment.Open(onHugePages(s.Bytes()))))
		}
	}
	return built
})

func dealRows(rows column.Rows) []column.Rows {
	parts := make([]column.Rows, *benchmarkBuckets)
	for b := range parts {
		parts[b].Codes = make([][]uint32, len(rows.Codes))
	}
	for row, patient := range rows.Patients {
		b, _ := bits.Mul64(patient, *benchmarkBuckets)
		part := &parts[b]
		part.Patients = append(part.Patients, patient)
		for c := range part.Codes {
			part.Codes[c] = append(part.Codes[c], rows.Codes[c][row])
		}
	}
	return parts
}

// job does all that the holders do for a scan.
func job(spec *scan.Scan) *scan.Partial {
	checked := must(scan.Check(visits, spec))
	scanner, partial := segment.NewScanner(checked), checked.NewPartial()
	for _, segments := range buckets() {
		if err := addBucket(scanner, partial, segments); err != nil {
			panic(err)
		}
	}
	return partial
}

// BenchmarkLongSteps reports the processor time between pauses: the longest, and how much of a scan is in steps of over 50 µs.
// Interrupts add to both, so each is the least of all runs. Run it with -cpu 1.
func BenchmarkLongSteps(b *testing.B) {
	for _, shape := range append([]shape{{"most-groups", "SELECT diagnosis, facility, COUNT(*) FROM visits GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"}}, shapes...) {
		b.Run(shape.name, func(b *testing.B) {
			checked, segments := must(scan.Check(visits, plan(shape.sql, threeYears))), buckets()[0]
			leastLongest, leastPart := math.Inf(1), math.Inf(1)
			for scanner := segment.NewScanner(checked); b.Loop(); {
				partial, began := checked.NewPartial(), processorSeconds()
				resumed, longest, inLongSteps := began, 0.0, 0.0
				pause := func() bool {
					step := processorSeconds() - resumed
					if resumed, longest = resumed+step, max(longest, step); step > 50e-6 {
						inLongSteps += step
					}
					return true
				}
				pass := scanner.Start(partial, bucketPatients, pause)
				for _, s := range segments {
					must(0, pass.Add(s))
				}
				must(0, pass.Finish())
				pause()
				leastLongest, leastPart = min(leastLongest, longest), min(leastPart, inLongSteps/(resumed-began))
			}
			b.ReportMetric(leastLongest*1e6, "longest-µs")
			b.ReportMetric(leastPart*100, "long-%")
		})
	}
}

func BenchmarkReader(b *testing.B) {
	for _, c := range []struct {
		name, where string
		columns     []int
	}{
		{"few", "diagnosis LIKE 'J1%'", nil},
		{"few-cost", "diagnosis LIKE 'J1%'", []int{visits.Index("cost")}},
		{"all-cost", "TRUE", []int{visits.Index("cost")}},
	} {
		reader := must(segment.NewReader(visits, threeYears, planes.Choice{Where: plan("SELECT COUNT(*) FROM visits WHERE "+c.where, threeYears).Where, Columns: c.columns, Days: true}))
		all := buckets()
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				for _, segments := range all {
					for _, s := range segments {
						if err := reader.Read(s, func(*segment.Batch) bool { return true }); err != nil {
							b.Fatal(err)
						}
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchmarkRows), "ns/row")
		})
	}
}

// BenchmarkBuildSegment builds a run of days afresh, and again with one day decoded and replaced.
func BenchmarkBuildSegment(b *testing.B) {
	whole, days := buckets()[0][1], map[day.Day]segment.Rows{}
	for d := whole.Days.First; d <= whole.Days.Last; d++ {
		days[d] = must(whole.Rows(d))
	}
	b.Run("afresh", func(b *testing.B) {
		for b.Loop() {
			must(segment.Build(visits, whole.Header, days))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*whole.Len(whole.Days)), "ns/row")
		b.ReportMetric(float64(len(whole.Bytes()))/float64(whole.Len(whole.Days)), "bytes/row")
	})
	b.Run("one-day", func(b *testing.B) {
		for d := whole.Days.Last - 1; b.Loop(); {
			must(segment.Build(visits, whole.Header, map[day.Day]segment.Rows{d: must(whole.Rows(d))}, whole))
		}
	})
}

func BenchmarkMergeBinary(b *testing.B) {
	const groups = 74_000
	checked := must(scan.Check(scantest.TableOf(-groups), &scan.Scan{Days: threeYears, Keys: []scan.Key{{Groups: groups}}, Measures: []scan.Measure{{}}}))
	total := checked.NewPartial()
	for data := must(total.MarshalBinary()); b.Loop(); {
		if err := total.MergeBinary(data); err != nil {
			b.Fatal(err)
		}
	}
}
