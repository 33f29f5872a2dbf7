// Command lanes times the cohort mix in the lanes engine, with no node around it. It plans each job from its SQL, and
// compares each exact result with the other executor's. Plain scans stay on segments, without their delay.
//
//	go run ./bench/lanes [-patients 240000] [-jobs 1000] [-seconds 10] [-kernels avx2] [-only then] [-profile FILE]
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/engine"
	"ration/internal/lab/bench"
	"ration/internal/lab/synth"
	"ration/internal/lab/workload"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/scan"
)

var (
	patients = flag.Int("patients", 240_000, "each with about 250 rows")
	count    = flag.Float64("jobs", 1000, "about how many different ones")
	seconds  = flag.Float64("seconds", 10, "for each of three runs at the peak rate")
	kernels  = flag.String("kernels", string(circuit.Available()[0]), fmt.Sprint("one of ", circuit.Available()))
	only     = flag.String("only", "", "a part of the spellings' names")
	profile  = flag.String("profile", "", "a file for the processor's profile at the peak rate")

	health   = synth.HealthSchema()
	tenYears = day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	b, jobs := load(), plan()
	compare(b, jobs)
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	for range 3 {
		peak(b, jobs)
	}
}

// A bucket has all rows twice.
type bucket struct {
	segments cohort.Segments
	layout   *slab.Layout
	classes  [][]int
	shape    shape.Shape
	slabs    []slab.Slab
}

type source struct{ *bench.HealthRows }

func (s source) Patients() int { return s.Numbers }

func (s source) Owners(table int, use func([]uint32)) error {
	return s.Batches(table, func(b slab.Batch) error {
		use(b.Patients)
		return nil
	})
}

func (s source) Batches(table int, use func(slab.Batch) error) error {
	for i, rows := range s.ByDay[table*s.Days.Len():][:s.Days.Len()] {
		if err := use(slab.Batch{Day: s.Days.First + day.Day(i), Patients: rows.Patients, Values: rows.Values}); err != nil {
			return err
		}
	}
	return nil
}

func load() *bucket {
	rows := must(bench.NewHealthRows(synth.HealthSpec{Days: tenYears, Patients: *patients, Seed: 1, WithinLimits: true}))
	ladder, layout := shape.NewLadder(health), slab.NewLayout(health.Tables, tenYears)
	counts, stored := must(slab.Count(layout, source{rows})), 0
	var census shape.Census
	for patient := range counts.Patients() {
		census[ladder.ClassOf(counts.Of(patient))]++
		for _, count := range counts.Of(patient) {
			stored += count
		}
	}
	b := &bucket{layout: layout, classes: ladder.Classes(tenYears), shape: shape.Start([]byte("bench"), nil, 0, census).Shape(ladder, tenYears)}
	b.slabs, b.segments = must(slab.Build(layout, source{rows}, counts, b.shape, [32]byte{})), must(rows.Segments())
	fmt.Printf("%d rows in %d slabs of %d tiers, with %.2f slots a row\n", stored, len(b.slabs), len(b.shape), float64(b.shape.Slots())/float64(stored))
	runtime.GC()
	return b
}

// A job has a program unless it is a plain scan.
type job struct {
	sql, spelling string
	plan          *query.Plan
	program       *cohort.Program
}

func plan() (jobs []job) {
	_, trace, err := workload.Generate("cohorts", workload.Options{Seed: 7, Rate: *count, Seconds: 1})
	for asked := range must(trace, err) {
		j := job{sql: asked.SQL, spelling: workload.CohortSpelling(asked.SQL)}
		if !strings.Contains(j.spelling, *only) {
			continue
		}
		days := day.Range{First: tenYears.First + day.Day(asked.First), Last: tenYears.First + day.Day(asked.Last)}
		j.plan = must(query.Prepare(must(query.Parse(j.sql)), health, days, privacy.Ask{Rho: asked.Rho}))
		if j.program = j.plan.Program; j.program == nil && slices.ContainsFunc(j.plan.Scan.Measures, func(m scan.Measure) bool { return m.Kind == scan.Distinct }) {
			j.program = must(engine.ProgramOf(health.Tables[j.plan.Reads()[0].Table], j.plan.Scan))
		}
		jobs = append(jobs, j)
	}
	return jobs
}

// cost is that of one job or several. Times are those of the processor, which other programs disturb less than the clock's.
type cost struct {
	jobs              int
	compile, run, old time.Duration
	lanes.Quote
}

func timeOn(clock int32) time.Duration {
	var used unix.Timespec
	must(0, unix.ClockGettime(clock, &used))
	return time.Duration(used.Nano())
}

func threadTime() time.Duration  { return timeOn(unix.CLOCK_THREAD_CPUTIME_ID) }
func processTime() time.Duration { return timeOn(unix.CLOCK_PROCESS_CPUTIME_ID) }

func (b *bucket) onSegments(j job) *scan.Partial {
	return must(must(bench.NewHealthScan(health, j.plan)).Of(b.segments))
}

func (b *bucket) answer(m *circuit.Machine, j job) (*scan.Partial, cost) {
	start := threadTime()
	if j.program == nil {
		partial := b.onSegments(j)
		return partial, cost{run: threadTime() - start}
	}
	compiled := must(lanes.Compile(health.Tables, j.program, b.layout, b.classes, lanes.Quote{Gates: math.MaxInt64, ScratchBytes: 1 << 30}))
	ready := threadTime()
	var totals circuit.Totals
	must(0, compiled.Run(m, b.slabs, &totals))
	partial := compiled.Result().NewPartial()
	must(0, compiled.Finish(m, &totals, partial))
	return partial, cost{compile: ready - start, run: threadTime() - ready, Quote: lanes.Quote{Gates: compiled.GatesOn(b.shape), ScratchBytes: compiled.ScratchBytes}}
}

// onEveryCore gives each core whole jobs, by their numbers from 0 on, until it returns false.
func onEveryCore(work func(m *circuit.Machine, number int) bool) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for m := circuit.NewMachine(circuit.Kernels(*kernels)); work(m, int(next.Add(1))-1); {
			}
		})
	}
	group.Wait()
}

func compare(b *bucket, jobs []job) {
	costs := make([]cost, len(jobs))
	onEveryCore(func(m *circuit.Machine, i int) bool {
		if i >= len(jobs) {
			return false
		}
		b.onSegments(jobs[i]) // which prepares the segments' columns
		start, want := threadTime(), b.onSegments(jobs[i])
		old := threadTime() - start
		got, c := b.answer(m, jobs[i])
		for measure := range jobs[i].plan.Scan.Measures {
			if !slices.Equal(got.Cells(measure), want.Cells(measure)) {
				log.Fatalf("the executors differ on %s", jobs[i].sql)
			}
		}
		costs[i], costs[i].old = c, old
		return true
	})
	sums := map[string]cost{}
	for i, c := range costs {
		for _, name := range []string{jobs[i].spelling, "~ the mix"} {
			s := sums[name]
			sums[name] = cost{s.jobs + 1, s.compile + c.compile, s.run + c.run, s.old + c.old, lanes.Quote{Gates: s.Gates + c.Gates, ScratchBytes: max(s.ScratchBytes, c.ScratchBytes)}}
		}
	}
	fmt.Printf("%-18s %5s %11s %8s %9s %11s %15s\n", "spelling", "jobs", "compile ms", "run ms", "M gates", "scratch MB", "on segments ms")
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		s := sums[name]
		mean := func(sum int64) float64 { return float64(sum) / float64(s.jobs) / 1e6 }
		fmt.Printf("%-18s %5d %11.2f %8.2f %9.1f %11.1f %15.2f\n", name, s.jobs, mean(int64(s.compile)), mean(int64(s.run)), mean(s.Gates), float64(s.ScratchBytes)/1e6, mean(int64(s.old)))
	}
	fmt.Printf("All %d results are equal.\n", len(jobs))
}

func peak(b *bucket, jobs []job) {
	var done atomic.Int64
	start, used := time.Now(), processTime()
	onEveryCore(func(m *circuit.Machine, i int) bool {
		b.answer(m, jobs[i%len(jobs)])
		done.Add(1)
		return time.Since(start).Seconds() < *seconds
	})
	fmt.Printf("%d cores: %.0f jobs/s, and %.1f ms of processor time a job, with compiling and collecting\n",
		runtime.GOMAXPROCS(0), float64(done.Load())/time.Since(start).Seconds(), 1e3*(processTime()-used).Seconds()/float64(done.Load()))
}
