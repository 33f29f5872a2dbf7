package planes_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

var (
	benchmarkRows = flag.Int("rows", 60_000_000, "rows in the benchmarks' three years")
	benchmarkSeed = flag.Uint64("seed", 1, "seed of the benchmarks' rows")
	withDuckDB    = flag.Bool("duckdb", false, "also time the duckdb on PATH, on one thread and the same rows")
)

// everyFew spells a long IN list: about a quarter of a category's values, in no pattern.
func everyFew(name string) string {
	values := slices.Clone(visits.Columns[visits.Index(name)].Values)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return fmt.Sprintf("%s IN ('%s')", name, strings.Join(values[:len(values)/4], "', '"))
}

func someCosts(count int) string {
	random, costs := rand.New(rand.NewPCG(2, 2)), make([]string, count)
	for i := range costs {
		costs[i] = fmt.Sprintf("%d.%02d", random.IntN(50_000), random.IntN(100))
	}
	return strings.Join(costs, ", ")
}

type shape struct{ name, sql string }

var shapes = []shape{
	{"mix-count", "SELECT COUNT(*) FROM visits WHERE age >= 41 AND visit_type = 'emergency'"},
	{"mix-region", "SELECT region, COUNT(*) FROM visits WHERE age BETWEEN 19 AND 64 GROUP BY 1"},
	{"mix-average", "SELECT visit_type, payer, AVG(cost) FROM visits WHERE age >= 41 AND wait_minutes < 91 GROUP BY 1, 2"},
	{"mix-diagnosis", "SELECT diagnosis, COUNT(*) FROM visits GROUP BY 1"},
	{"like", "SELECT COUNT(*) FROM visits WHERE diagnosis LIKE 'J1%'"},
	{"five-terms", "SELECT COUNT(*) FROM visits WHERE " + everyFew("facility") + " AND " + everyFew("diagnosis") + " AND age >= 19 AND cost > 100 AND wait_minutes < 91"},
	{"thousand-costs", "SELECT COUNT(*) FROM visits WHERE cost IN (" + someCosts(1000) + ")"},
	{"sum", "SELECT SUM(cost) FROM visits"},
	{"variance", "SELECT VARIANCE(cost) FROM visits"},
	{"count-facility", "SELECT facility, COUNT(*) FROM visits GROUP BY 1"},
	{"count-age", "SELECT age, COUNT(*) FROM visits GROUP BY 1"},
	{"count-region-sex-age", "SELECT region, sex, age, COUNT(*) FROM visits GROUP BY 1, 2, 3"},
	{"count-facility-sex-age", "SELECT facility, sex, age, COUNT(*) FROM visits GROUP BY 1, 2, 3"},
	{"count-diagnosis-sex-region", "SELECT diagnosis, sex, region, COUNT(*) FROM visits GROUP BY 1, 2, 3"},
	{"average-facility", "SELECT facility, AVG(cost) FROM visits GROUP BY 1"},
	{"average-age", "SELECT age, AVG(wait_minutes) FROM visits GROUP BY 1"},
	{"average-diagnosis", "SELECT diagnosis, AVG(cost) FROM visits GROUP BY 1"},
	{"variance-type", "SELECT visit_type, VARIANCE(cost) FROM visits GROUP BY 1"},
	{"variance-facility", "SELECT facility, VARIANCE(cost) FROM visits GROUP BY 1"},
	{"variance-diagnosis", "SELECT diagnosis, VARIANCE(cost) FROM visits GROUP BY 1"},
	{"median-wait-region", "SELECT region, MEDIAN(wait_minutes) FROM visits GROUP BY 1"},
	{"median-cost-payer", "SELECT payer, MEDIAN(cost) FROM visits GROUP BY 1"},
	{"four-measures", "SELECT region, payer, COUNT(*), AVG(cost), STDDEV(wait_minutes), SUM(length_of_stay) FROM visits WHERE age >= 19 GROUP BY 1, 2"},
	{"bands", "SELECT FLOOR(age / 10), FLOOR(cost / 1000), COUNT(*) FROM visits GROUP BY 1, 2"},
	{"count-week-region", "SELECT date_trunc('week', visit_date), region, COUNT(*) FROM visits GROUP BY 1, 2"},
	{"average-day-payer", "SELECT date_trunc('day', visit_date), payer, AVG(cost) FROM visits GROUP BY 1, 2"},
	{"distinct", "SELECT COUNT(DISTINCT patient_id) FROM visits"},
	{"distinct-region", "SELECT region, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
	{"distinct-diagnosis", "SELECT diagnosis, COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"},
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	visits     = synth.Schema()
	threeYears = day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1) + 1094}

	generator = sync.OnceValue(func() *synth.Generator {
		return must(synth.New(synth.Spec{From: threeYears.First, Days: threeYears.Len(), Rows: *benchmarkRows, Seed: *benchmarkSeed}))
	})
)

var hugePages struct {
	sync.Mutex
	free []byte
}

// onHugePages copies a segment to memory like that in which a node keeps it.
func onHugePages(data []byte) []byte {
	hugePages.Lock()
	defer hugePages.Unlock()
	size := (len(data) + 4095) &^ 4095
	if len(hugePages.free) < size {
		hugePages.free = must(unix.Mmap(-1, 0, max(size, 256<<20), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
		const linuxAdviceHugePage = 14
		_ = unix.Madvise(hugePages.free, linuxAdviceHugePage)
	}
	pages := hugePages.free[:0:size]
	hugePages.free = hugePages.free[size:]
	return append(pages, data...)
}

func plan(sql string, days day.Range) *scan.Scan {
	return must(query.Prepare(must(query.Parse(sql)), schema.Of(visits), days, privacy.Ask{Rho: "0.001"})).Scan
}

// processorSeconds doesn't count the time that a busy machine gives to others.
func processorSeconds() float64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return float64(now.Nano()) / 1e9
}

// BenchmarkThreeYears reports each shape's least processor time.
func BenchmarkThreeYears(b *testing.B) {
	buckets()
	var peerSeconds []float64
	if *withDuckDB {
		peerSeconds = timeDuckDB(b)
	}
	for i, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			spec := plan(shape.sql, threeYears)
			seconds := math.Inf(1)
			for b.Loop() {
				began := processorSeconds()
				job(spec)
				seconds = min(seconds, processorSeconds()-began)
			}
			b.ReportMetric(seconds*1e3, "best-ms")
			b.ReportMetric(seconds*1e9/float64(*benchmarkRows), "ns/row")
			if *withDuckDB {
				b.ReportMetric(peerSeconds[i]*1e3, "duckdb-ms")
				b.ReportMetric(peerSeconds[i]/seconds, "times-duckdb")
			}
		})
	}
}

// timeDuckDB returns each shape's least processor time in three runs on a table in memory,
// whose categories are enums and whose patients are integers.
func timeDuckDB(b *testing.B) []float64 {
	const runs = 3
	file := filepath.Join(b.TempDir(), "visits.parquet")
	if err := generator().WriteFile(file, nil); err != nil {
		b.Fatal(err)
	}
	columns := []string{"hash(patient_id) AS patient_id", "visit_date::DATE AS visit_date", "age::UTINYINT AS age",
		"length_of_stay::UTINYINT AS length_of_stay", "wait_minutes::SMALLINT AS wait_minutes", "cost::DECIMAL(7,2) AS cost", "readmitted"}
	for _, c := range visits.Columns {
		if c.Values != nil {
			columns = append(columns, fmt.Sprintf("%s::ENUM('%s') AS %[1]s", c.Name, strings.Join(c.Values, "','")))
		}
	}
	script := fmt.Sprintf("CREATE TABLE visits AS SELECT %s FROM '%s';\nSET threads = 1;\n.mode trash\n.timer on\n", strings.Join(columns, ", "), file)
	for _, shape := range shapes {
		script += strings.Repeat(shape.sql+";\n", runs)
	}
	duckDB := exec.CommandContext(b.Context(), "duckdb", "-bail")
	duckDB.Stdin = strings.NewReader(script)
	output, err := duckDB.CombinedOutput()
	times := regexp.MustCompile(`user ([0-9.]+) sys ([0-9.]+)`).FindAllSubmatch(output, -1)
	if err != nil || len(times) != runs*len(shapes) {
		b.Fatalf("duckdb: %v\n%s", err, output)
	}
	best := make([]float64, len(shapes))
	for i := range best {
		best[i] = math.Inf(1)
		for _, match := range times[runs*i:][:runs] {
			best[i] = min(best[i], must(strconv.ParseFloat(string(match[1]), 64))+must(strconv.ParseFloat(string(match[2]), 64)))
		}
	}
	return best
}

var workloads = []string{"mix", "filters", "cells", "shapes", "varied"}

func scansOf(kind string) (scans []*scan.Scan) {
	_, jobs, err := workload.Generate(kind, workload.Options{Seed: *benchmarkSeed, Blocks: threeYears.Len(), Analysts: 100, Rate: 1000, Seconds: 4, Rho: 1e-6})
	if err != nil {
		panic(err)
	}
	for j := range jobs {
		scans = append(scans, plan(j.SQL, day.Range{First: threeYears.First + day.Day(j.First), Last: threeYears.First + day.Day(j.Last)}))
	}
	return scans
}

// BenchmarkWorkloads runs the scans of traces, on as many cores as -cpu says.
func BenchmarkWorkloads(b *testing.B) {
	buckets()
	for _, kind := range workloads {
		scans := scansOf(kind)
		b.Run(kind, func(b *testing.B) {
			var done, days atomic.Int64
			began := processorSeconds()
			b.RunParallel(func(runs *testing.PB) {
				for runs.Next() {
					spec := scans[done.Add(1)%int64(len(scans))]
					job(spec)
					days.Add(int64(spec.Days.Len()))
				}
			})
			rows := float64(days.Load()) * float64(*benchmarkRows) / float64(threeYears.Len())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
			b.ReportMetric((processorSeconds()-began)*1e9/rows, "core-ns/row")
		})
	}
}

// BenchmarkSelectivity compares filters of one form that match no row, one row,
// and nearly half of them. They take turns, so that drift hits all alike, and
// the figures are medians of each turn's time relative to matching no row.
func BenchmarkSelectivity(b *testing.B) {
	const days = 30
	month := day.Range{First: threeYears.Last - days + 1, Last: threeYears.Last}
	stay := visits.Index("length_of_stay")
	// The query stays the same and the rows differ, as in neighbouring data sets.
	// They differ in a column that only the filter reads. The last variant is a control.
	var variants [4]*segment.Table
	for v := range variants {
		byDay := make([]column.Rows, days)
		for i := range byDay {
			byDay[i] = generator().Day(month.First + day.Day(i))
			for row := range byDay[i].Patients {
				if byDay[i].Codes[stay][row] = 0; v == 1 && i+row == 0 || v == 2 && row%2 == 0 {
					byDay[i].Codes[stay][row] = 60
				}
			}
		}
		variants[v] = segment.NewTable(visits)
		must(0, variants[v].Put(month.First, byDay...))
	}
	for _, name := range []string{"mix-count", "mix-average", "mix-diagnosis", "count-region-sex-age", "variance-facility", "median-cost-payer", "distinct", "distinct-diagnosis"} {
		spec := plan(shapes[slices.IndexFunc(shapes, func(s shape) bool { return s.name == name })].sql, month)
		spec.Where = scan.In(stay, scan.Span{First: 60, Last: 60})
		b.Run(name, func(b *testing.B) {
			var ratios [len(variants)][]float64
			for b.Loop() {
				var took [len(variants)]float64
				for _, v := range rand.Perm(len(variants)) {
					began := time.Now()
					must(must(variants[v].Scan(spec)).MarshalBinary())
					took[v] = float64(time.Since(began))
				}
				for v := range variants {
					ratios[v] = append(ratios[v], took[v]/took[0])
				}
			}
			for v, unit := range []string{"one/none", "half/none", "none/none"} {
				slices.Sort(ratios[v+1])
				b.ReportMetric(ratios[v+1][b.N/2], unit)
			}
		})
	}
}

// BenchmarkOneWeek shows the fixed costs, on rows that are in the cache.
func BenchmarkOneWeek(b *testing.B) {
	buckets()
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			spec := plan(shape.sql, day.Range{First: threeYears.Last - 6, Last: threeYears.Last})
			for b.Loop() {
				job(spec)
			}
			b.ReportMetric(float64(len(must(job(spec).MarshalBinary()))), "partial-bytes")
		})
	}
}

func BenchmarkCompile(b *testing.B) {
	one := must(segment.Build(visits, segment.Header{Days: threeYears.Last.Run().Days(), Patients: bucketPatients}, nil))
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			spec := plan(shape.sql, threeYears)
			b.ReportAllocs()
			for b.Loop() {
				must(0, segment.NewScanner(must(scan.Check(visits, spec))).Prepare(one))
			}
		})
	}
}
