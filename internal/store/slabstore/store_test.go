package slabstore

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/admission"
	"ration/internal/admission/admissiontest"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/bench"
	"ration/internal/lab/synth"
	"ration/internal/lab/workload"
	"ration/internal/lanes"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/store/scanning"
)

var (
	health   = synth.HealthSchema()
	twoYears = day.Range{First: day.Date(2025, 1, 1), Last: day.Date(2026, 12, 31)}
	segments = sync.OnceValue(func() cohort.Segments {
		return must(bench.HealthBucket(synth.HealthSpec{Days: twoYears, Patients: 5000, Seed: 1, WithinLimits: true}))
	})
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func newStore(t *testing.T, memoryBytes int64) *Store {
	s := New(Config{
		Disk: vfs.Default, Dir: t.TempDir(), CheckRoom: func(int) error { return nil }, Patience: time.Minute, Admission: admissiontest.New(3),
		Memory: scanning.NewMemory(memoryBytes), Progress: new(scanning.Progress), Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(s.Close)
	return s
}

// healthOrder is for a state whose layout has some days.
func healthOrder(state State, days day.Range) Order {
	return Order{state, func(context.Context) (*Rows, func(), error) {
		layout, ladder := slab.NewLayout(health.Tables, days), shape.NewLadder(health)
		counts := must(slab.Count(layout, slab.Segments(segments())))
		var census shape.Census
		for patient := range counts.Patients() {
			census[ladder.ClassOf(counts.Of(patient))]++
		}
		rows := &Rows{Layout: layout, Shape: shape.Start([]byte("seed"), nil, 0, census).Shape(ladder, days), Patients: counts.Patients()}
		for _, table := range segments() {
			var list []Segment
			for _, one := range slices.SortedFunc(slices.Values(table), func(a, b *segment.Segment) int { return int(a.Days.First - b.Days.First) }) {
				list = append(list, Segment{Days: one.Days, Open: one.Decoder})
			}
			rows.Segments, rows.Lost = append(rows.Segments, list), append(rows.Lost, nil)
		}
		return rows, func() {}, nil
	}}
}

func acquire(t *testing.T, s *Store, order Order) (*Set, error) {
	need := Need{Bucket: order.Bucket, Agrees: func(state State) bool { return state == order.State }}
	return s.Acquire(t.Context(), need, func() (Order, error) { return order, nil })
}

// mix returns a program of each spelling in the cohort mix.
var mix = sync.OnceValue(func() map[string]*cohort.Program {
	programs := map[string]*cohort.Program{}
	_, trace, err := workload.Generate("cohorts", workload.Options{Seed: 7, Rate: 200, Seconds: 1})
	for asked := range must(trace, err) {
		if spelling := workload.CohortSpelling(asked.SQL); programs[spelling] == nil {
			days := day.Range{First: twoYears.Last - 364, Last: twoYears.Last}
			if plan, err := query.Prepare(must(query.Parse(asked.SQL)), health, days, privacy.Ask{Rho: asked.Rho}); err == nil && plan.Program != nil {
				plan.Program.Scan.Gates, plan.Program.Scan.Jitter = 1, 0
				programs[spelling] = plan.Program
			}
		}
	}
	return programs
})

func jobOf(program *cohort.Program) Job {
	return Job{Tables: health.Tables, Program: program, Compile: lanes.CompilePausing}
}

func runOn(t *testing.T, s *Store, program *cohort.Program, sets ...*Set) (*scan.Partial, error) {
	result := must(program.Result()).NewPartial()
	_, err := s.Run(t.Context(), jobOf(program), sets, result)
	return result, err
}

// checkMix runs all of the mix at once. Each set must have all rows.
func checkMix(t *testing.T, s *Store, sets ...*Set) {
	if len(mix()) < 8 {
		t.Fatalf("the mix has only %d programs", len(mix()))
	}
	var jobs sync.WaitGroup
	for spelling, program := range mix() {
		jobs.Go(func() {
			want := must(program.Result()).NewPartial()
			for range sets {
				want.Merge(must(cohort.Run(health.Tables, program, segments())))
			}
			got, err := runOn(t, s, program, sets...)
			for measure := range program.Scan.Measures {
				if err != nil || !slices.Equal(got.Cells(measure), want.Cells(measure)) {
					t.Errorf("%s has other totals in measure %d: %v", spelling, measure, err)
				}
			}
		})
	}
	jobs.Wait()
}

func TestBothEnginesAgreeWhereverSlabsAreKept(t *testing.T) {
	for name, c := range map[string]struct {
		memoryBytes        int64
		hasFile, hasMemory bool
	}{"in memory": {1 << 30, false, true}, "in a file": {0, true, false}, "in both": {12 << 20, true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStore(t, c.memoryBytes)
			set := must(acquire(t, s, healthOrder(State{}, twoYears)))
			if got := s.Status(); got.MemoryBytes > 0 != c.hasMemory {
				t.Errorf("before any job, the status is %+v", got)
			}
			checkMix(t, s, set)
			s.background.Wait()
			checkMix(t, s, set)
			if got := s.Status(); got.FileBytes > 0 != c.hasFile || got.MemoryBytes > 0 != c.hasMemory || got.MemoryBytes > eighths(s.config.Memory, columnEighths) {
				t.Errorf("the status is %+v", got)
			}
			s.Release(set)
			s.Close()
			if got := s.Status(); got.FileBytes != 0 || got.MemoryBytes != 0 || got.Sets != 0 {
				t.Errorf("after closing, the status is %+v", got)
			}
		})
	}
}

func weightMakingMarks(job *lanes.Job, heights []int) int64 {
	var all []int
	for position := range job.Marks() {
		all = append(all, position)
	}
	return job.WeightWith(heights, must(job.Marker(heights, all)), kernels)
}

// On a short range, the tall tiers are equally dear.
func TestTheJitterCoversOneLaneOfEveryTier(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	set := must(acquire(t, s, healthOrder(State{}, twoYears)))
	defer s.Release(set)
	const sql = "SELECT COUNT(*) FROM (SELECT MAX(visit_date) - MIN(visit_date) AS span FROM visits GROUP BY patient_id) t WHERE span > 1"
	plan := must(query.Prepare(must(query.Parse(sql)), health, day.Range{First: twoYears.Last - 2, Last: twoYears.Last}, privacy.Ask{Rho: "0.001"}))
	r := &run{store: s, job: must(s.compile(t.Context(), jobOf(plan.Program), []*Set{set})), result: must(plan.Program.Result()).NewPartial()}
	var hidden, moved int64
	must(r.run(t.Context(), []*Set{set}, func(gates int64) time.Duration {
		hidden = 3 * gates
		return 0
	}))
	for _, tier := range set.shape {
		moved += weightMakingMarks(r.job, tier.Heights)
	}
	if moved += 3 * r.job.FinishingGates(); hidden < moved || hidden > moved+2 {
		t.Errorf("the jitter hides one lane of %d gates, and a patient can change one of %d", hidden, moved)
	}
}

func TestAJobIsHeldOnlyUntilTheBuildAheadOfItNearsTheEndOfItsAllowance(t *testing.T) {
	t.Parallel()
	s, order := newStore(t, 1<<30), healthOrder(State{}, twoYears)
	rows, end, err := order.Open(t.Context())
	mayOpen, mayRead, first := make(chan struct{}), make(chan struct{}), rows.Segments[0][0]
	defer close(mayRead)
	rows.Segments[0][0].Open = func(withColumns bool) (*segment.Decoder, error) {
		<-mayRead
		return first.Open(withColumns)
	}
	order.Open = func(context.Context) (*Rows, func(), error) {
		<-mayOpen
		return rows, end, err
	}
	later := Need{Agrees: func(state State) bool { return state.Version > 0 }}
	if s.Prepare(order); !s.IsBehind(later) {
		t.Error("a job would begin a second build before the first has its rows")
	}
	close(mayOpen)
	if s.AwaitBuild(t.Context(), later); s.IsBehind(later) || s.Status().Building != 1 {
		t.Errorf("after its wait the job is behind: %t, with %d builds under way", s.IsBehind(later), s.Status().Building)
	}
}

func TestABuildReadsOnlyTheSegmentsThatAnEarlierSetLacks(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	var opened atomic.Int32
	// Each state but the last lacks some segments at the end of each table.
	for version, lacking := range []int{3, 1, 0} {
		order := healthOrder(State{Version: uint64(version)}, twoYears)
		rows, end, err := order.Open(t.Context())
		all := 0
		for table, segments := range rows.Segments {
			if health.Tables[table].HasEvents() {
				segments = segments[:len(segments)-lacking]
			}
			for i, one := range segments {
				segments[i].Name[0], segments[i].Open = 1, func(withColumns bool) (*segment.Decoder, error) {
					opened.Add(1)
					return one.Open(withColumns)
				}
			}
			rows.Segments[table], all = segments, all+len(segments)
		}
		order.Open = func(context.Context) (*Rows, func(), error) { return rows, end, err }
		opened.Store(0)
		set := must(acquire(t, s, order))
		if version > 0 && int(opened.Load()) > all/2 {
			t.Errorf("a build opened %d files for %d segments", opened.Load(), all)
		}
		if lacking == 0 {
			checkMix(t, s, set)
		}
		s.Release(set)
	}
	if !s.Purge(0, 2) && len(s.leaving) > 0 {
		t.Error("a build still holds the set that it was derived from")
	}
}

func TestOneJobAddsUpSetsOfDifferentLayouts(t *testing.T) {
	t.Parallel()
	s, longer := newStore(t, 1<<30), day.Range{First: twoYears.First - 400, Last: twoYears.Last + 1}
	checkMix(t, s, must(acquire(t, s, healthOrder(State{}, twoYears))), must(acquire(t, s, healthOrder(State{Bucket: Bucket{0, 1}}, longer))))
}

func TestAFileHasNoNameAndNoPlainBitAndItsDamageIsNoticed(t *testing.T) {
	t.Parallel()
	s := newStore(t, 0)
	set := must(acquire(t, s, healthOrder(State{}, twoYears)))
	if names := must(vfs.Default.List(s.config.Dir)); len(names) > 0 {
		t.Errorf("the folder has %v", names)
	}
	stored := make([]byte, set.sizeBytes())
	must(set.file.opened.ReadAt(stored, 0))
	if bytes.Contains(stored, make([]byte, 16)) { // as most of the tallest slab's real plane is
		t.Error("the file is not encrypted")
	}
	for i := 0; i < len(stored); i += 64 {
		stored[i] ^= 1
	}
	must(set.file.opened.WriteAt(stored, 0))
	for spelling, program := range mix() {
		if _, err := runOn(t, s, program, set); !errors.Is(err, ErrUnusable) {
			t.Errorf("%s on a damaged file gives %v", spelling, err)
		}
	}
	if s.Has(Need{Agrees: func(State) bool { return true }}) {
		t.Error("the damaged set is still offered")
	}
}

func TestJobsCannotHaveAFailedBuildRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	s := newStore(t, 0)
	s.config.CheckRoom = func(int) error { return syscall.ENOSPC }
	if _, err := acquire(t, s, healthOrder(State{}, twoYears)); !errors.Is(err, ErrUnusable) || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a full disk gives %v", err)
	}
	s.builds[State{}].endedAt = time.Now().Add(time.Hour) // however slow the test is
	if _, err := acquire(t, s, healthOrder(State{}, twoYears)); err == nil || s.Status().Builds != 1 {
		t.Errorf("a second job gives %v after %d builds", err, s.Status().Builds)
	}
	s.builds[State{}].endedAt = time.Now().Add(-retryPause)
	if s.Prepare(healthOrder(State{}, twoYears)) || s.Status().Building > 0 || s.Status().Builds != 1 {
		t.Errorf("with no job, a failed build is soon repeated: %+v", s.Status())
	}
}

func TestAPurgeWaitsUntilEveryMachineIsWiped(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	set := must(acquire(t, s, healthOrder(State{Version: 1}, twoYears)))
	checkMix(t, s, set)
	s.Release(set)
	busy := s.machines.take()
	if busy.Bytes() == 0 {
		t.Fatal("no machine was kept")
	}
	if s.Purge(0, 2) || s.Status().MemoryBytes > 0 {
		t.Errorf("a purge is complete while a machine is in use, or has left %+v", s.Status())
	}
	for s.machines.giveBack(busy); !s.Purge(0, 2); {
		time.Sleep(time.Millisecond)
	}
	if len(s.machines.idle) > 0 {
		t.Error("a machine from before the purge is kept")
	}
}

func TestACancelledJobGivesEverythingBack(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	set := must(acquire(t, s, healthOrder(State{}, twoYears)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, program := range mix() {
		if _, err := s.Run(ctx, jobOf(program), []*Set{set}, must(program.Result()).NewPartial()); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled job gives %v", err)
		}
	}
	shared := s.config.Admission
	if shared.Cores.Usage().Used+shared.Patients.Usage().Used > 0 || slices.ContainsFunc(set.columns, func(c *column) bool { return c.users > 0 }) {
		t.Error("a core, some memory or a column is still held")
	}
}

func TestTheSecondJobKeepsItsMarksUnlessItFailsAndTheyGoWithTheirSet(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	set, program := must(acquire(t, s, healthOrder(State{}, twoYears))), mix()["criteria"]
	want := must(cohort.Run(health.Tables, program, segments())).Cells(0)
	check := func(when string, isKept bool) {
		if got := must(runOn(t, s, program, set)).Cells(0); !slices.Equal(got, want) || len(s.marks.kept) > 0 != isKept {
			t.Errorf("%s gives %v for %v, and leaves %d marks", when, got, want, len(s.marks.kept))
		}
	}
	check("the first job", false)
	compiled := must(s.compile(t.Context(), jobOf(program), []*Set{set}))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := (&run{store: s, job: compiled}).run(cancelled, []*Set{set}, program.Scan.JitterFor); err == nil || len(s.marks.kept) > 0 {
		t.Errorf("a cancelled job gives %v, and leaves %d marks", err, len(s.marks.kept))
	}
	check("the second job", true)
	for _, c := range set.columns {
		clear(c.vectors)
	}
	check("a job that must read only marks", true)
	s.Release(set)
	if s.Purge(0, 1); len(s.marks.kept)+len(s.marks.requests) > 0 || s.marks.sizeBytes != 0 {
		t.Error("a mark outlasts its set")
	}
}

func TestAJobsJitterIsForAllOfItsGatesUnlessItFindsMarks(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	sets, program := []*Set{must(acquire(t, s, healthOrder(State{}, twoYears)))}, mix()["criteria"]
	compiled, gates := must(s.compile(t.Context(), jobOf(program), sets)), []int64(nil)
	for range 3 {
		must((&run{store: s, job: compiled, result: compiled.Result().NewPartial()}).run(t.Context(), sets, func(moved int64) time.Duration {
			gates = append(gates, moved)
			return 0
		}))
	}
	var making, finding int64
	for _, tier := range sets[0].shape {
		making, finding = making+weightMakingMarks(compiled, tier.Heights), finding+compiled.WeightWith(tier.Heights, lanes.Marker{}, kernels)
	}
	all, withMarks := privacy.MovedGates(making, compiled.FinishingGates()), privacy.MovedGates(finding, compiled.FinishingGates())
	if want := []int64{all, all, withMarks}; !slices.Equal(gates, want) || withMarks >= all {
		t.Errorf("three jobs have the jitters of %v gates, want %v", gates, want)
	}
}

func TestAPrivateJobsFiltersSpeedNoOtherUserUp(t *testing.T) {
	t.Parallel()
	s := newStore(t, 1<<30)
	set, job := must(acquire(t, s, healthOrder(State{}, twoYears))), jobOf(mix()["criteria"])
	job.IsPrivate = true
	run := func(user uint32) []scan.Cell {
		result := must(job.Program.Result()).NewPartial()
		must(s.Run(admission.For(t.Context(), user), job, []*Set{set}, result))
		return result.Cells(0)
	}
	want := run(1)
	run(1)
	for _, c := range set.columns {
		clear(c.vectors)
	}
	if own, others := run(1), run(2); !slices.Equal(own, want) || slices.Equal(others, want) {
		t.Errorf("from marks alone, their user gets %v and another %v, where the rows give %v", own, others, want)
	}
}

func TestMarksStayWithinTheirRoomAndOnlyAnIdleOneMakesWayForAMorePopular(t *testing.T) {
	set := newSet(State{}, slab.NewLayout(health.Tables, twoYears), shape.Shape{{Heights: slices.Repeat([]int{64}, len(health.Tables)), Slabs: 1}})
	m := newMarks(scanning.NewMemory(2 * 8 / markEighths * set.realColumn(0).sizeBytes()))
	take := func(last day.Day, times int) (k *keptMark) {
		for range times {
			k, _ = m.take(markKey{set: set, Mark: lanes.Mark{Days: day.Range{Last: last}}})
		}
		return k
	}
	first, other := take(1, 2), take(2, 2)
	if take(1, 1) != nil || take(3, 9) != nil {
		t.Error("a job got a mark that another is making, or one for which there is no room")
	}
	m.giveBack(other, true)
	if take(4, 3) != nil {
		t.Error("a mark has made way for one that is hardly more popular")
	}
	if take(3, 1) == nil || len(m.kept) != 2 || m.kept[first.markKey] != first {
		t.Errorf("an idle mark has not made way, or one in use has: %d are kept", len(m.kept))
	}
	if take(1, 2*requestsPerAge); len(m.requests) > 2 {
		t.Errorf("old requests for %d marks are remembered", len(m.requests))
	}
}

func TestACompilationThatHasWaitedForTheCoreKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Admission: admissiontest.New(1), Memory: scanning.NewMemory(0), Progress: new(scanning.Progress)})
		defer s.Close()
		work := func(length time.Duration) {
			turn := s.config.Admission.Cores.Turn(t.Context())
			defer turn.End()
			_ = turn.Yield(length) // the context outlasts the test
			time.Sleep(length)
		}
		var others sync.WaitGroup
		defer others.Wait()
		began := time.Now()
		for range 10 {
			others.Go(func() {
				for time.Since(began) < time.Minute {
					work(50 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second + time.Millisecond) // just after another has taken the core
		job := Job{Compile: func(_ []*schema.Schema, _ *cohort.Program, _ *slab.Layout, _ [][]int, _ lanes.Quote, pause func() error) (_ *lanes.Job, err error) {
			for i := 0; i < 100 && err == nil; i++ {
				err = pause()
				time.Sleep(admission.Quantum)
			}
			return nil, err
		}}
		if _, err := s.compile(t.Context(), job, []*Set{{}}); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("25 ms of compiling ended after %v, with %v", time.Since(began)-time.Second, err)
		}
	})
}
