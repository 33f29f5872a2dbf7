package cohort

import (
	"errors"
	"math"
	"runtime"
	"testing"

	"ration/internal/scan"
)

// pauseCounter is a Bucket that counts the pauses after its last read.
type pauseCounter struct {
	Segments
	pauses int64
}

func (c *pauseCounter) Read(p *Pass, use func(*Chunk) bool) error {
	defer func() { c.pauses = 0 }()
	return c.Segments.Read(p, use)
}

func TestOnePatientsWorkPausesAsOftenAsADelay(t *testing.T) {
	t.Parallel()
	tables, programs := append(eventTables(2), eventTables(1)...), methodPrograms()
	delete(programs, "fold") // which does its work while it reads
	segments, _ := busyPatients(t, tables[0], 1)
	for name, p := range programs {
		checked, counter := mustCheck(t, tables, p), &pauseCounter{Segments: segments}
		err := checked.Add(checked.Result().NewPartial(), counter, func() bool { counter.pauses++; return true })
		// The price also covers reading the rows, and more pairs than this patient has.
		if err != nil || counter.pauses < checked.nanoseconds.total/(6*pauseTime) {
			t.Errorf("%s paused %d times in %d ns of work: %v", name, counter.pauses, checked.nanoseconds.total, err)
		}
	}
}

func TestNoPatientMakesABatchGetFreshMemory(t *testing.T) {
	tables := eventTables(16)
	with, plain := busyPatients(t, tables[0], 1)
	without, _ := busyPatients(t, tables[0], 0)
	p := methodPrograms()["read"]
	for i := range int64(40) {
		p.Columns[0].Value = Apply(Add, p.Columns[0].Value, Number(i))
	}
	checked := mustCheck(t, tables, p)
	allocated := func(bucket Bucket) int {
		var before, after runtime.MemStats
		runtime.GC() // two collections leave no spare worker
		runtime.GC()
		runtime.ReadMemStats(&before)
		mustAdd(t, checked, bucket)
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	const rowBytes, chanceBytes = 64, 2 * 4 * slabItems
	if more := allocated(with) - allocated(without); more > rowBytes*len(plain[0])+chanceBytes {
		t.Errorf("the patient took %d more bytes", more)
	}
}

func TestTheShiftPaysForAFirstRowWhateverDaysThePatientHas(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ n, perDay, total int }{{1, 200, 200}, {20, 200, 4000}, {1000, 200, 200_000}, {1000, 90_000, 270_000}, {20, 90_000, 100_000}} {
		p, n := price{nanoseconds: amount{int64(c.perDay), int64(c.total)}, vectors: 50, coldReads: 30}, c.n
		for k := 1; k <= n; k++ {
			takes := firstRunTime + 50*firstLoopTime + 30*coldTime + min(c.perDay*k, c.total)
			if paid := math.Sqrt(float64(n*k)) * float64(p.shift(n)); paid < float64(takes) {
				t.Fatalf("%d of %d days take %d ns, and pay for %.0f", k, n, takes, paid)
			}
		}
	}
}

func TestTooManyTotalsForEachPatientAreRefused(t *testing.T) {
	t.Parallel()
	p := methodPrograms()["fold"]
	for i := range int64(50) {
		p.Root.Aggregates = append(p.Root.Aggregates, Aggregate{Function: Max, Value: Apply(Add, At(1), Number(i))})
	}
	if _, err := Check(eventTables(2), p); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

func TestAStoppedRunLeavesNothingForTheNext(t *testing.T) {
	tables := eventTables(2)
	segments, plain := busyPatients(t, tables[0], 1)
	checked := mustCheck(t, tables, methodPrograms()["walk"])
	if err := checked.Add(checked.Result().NewPartial(), segments, func() bool { return false }); !errors.Is(err, scan.ErrStopped) {
		t.Fatal(err)
	}
	if got, want := mustAdd(t, checked, segments).Cells(0)[0], mustAdd(t, checked, plain).Cells(0)[0]; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
