package scanning

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/privacy"
)

func TestScansInConvoysGetTheirWholeTotalsBesideOthersThatAreCancelledOrPanic(t *testing.T) {
	const pieces = 10
	cores, progress := admission.NewCores(2), new(Progress)
	convoys := NewConvoys(cores, progress)
	var scans sync.WaitGroup
	for scan := range 4 * privacy.MostSharingScans {
		scans.Go(func() {
			ctx, cancel := context.WithCancel(admission.For(t.Context(), uint32(scan%5)))
			defer cancel()
			isCancelled, hasBug := scan%3 == 0, scan%9 == 1
			work := Spread[*int]{
				Cores: cores, Progress: progress, Convoys: convoys, Pieces: pieces, Jitter: 2 * privacy.BriefJitter, MostTotals: 1,
				NewTotal: func() *int { return new(int) }, Rest: func(*int) {},
				Do: func(total *int, _ int, _ func() bool) {
					if *total += scan; isCancelled {
						cancel()
					} else if hasBug {
						panic("a bug")
					}
				},
			}
			totals, err := work.Run(ctx)
			if errors.Is(err, context.Canceled) != isCancelled || bug.In(err) != hasBug || !isCancelled && !hasBug && *totals[0] != pieces*scan {
				t.Errorf("scan %d has a wrong total, or ended with %v", scan, err)
			}
		})
	}
	if scans.Wait(); cores.Usage().Used != 0 {
		t.Errorf("the cores are left with %+v", cores.Usage())
	}
}

func TestEveryScanOfAConvoyIsReadyBeforeAnyReadsARow(t *testing.T) {
	cores, progress := admission.NewCores(1), new(Progress)
	var steps []string
	var passengers []passenger
	for range 2 {
		note := func(step string) int { steps = append(steps, step); return 0 }
		work := Spread[int]{
			Pieces: 1, NewTotal: func() int { return note("total") }, Prepare: func(int, func() bool) bool { note("prepare"); return true },
			Do: func(int, int, func() bool) { note("rows") }, Rest: func(int) {},
		}
		passengers = append(passengers, work.passenger(0, new(int), new(error)))
	}
	turn := cores.Turn(t.Context())
	defer turn.End()
	drive(progress, turn, passengers)
	if !slices.Equal(steps, []string{"total", "prepare", "total", "prepare", "rows", "rows"}) {
		t.Errorf("the steps were %v", steps)
	}
}

func TestAConvoyEndsWithADelayThatGivesWay(t *testing.T) {
	cores, progress, rested := admission.NewCores(1), new(Progress), make(chan struct{}, 2)
	convoys, ended := NewConvoys(cores, progress), make(chan error, 2)
	ctx, cancel := context.WithCancel(admission.For(t.Context(), 1))
	defer cancel()
	scan := func() {
		work := Spread[int]{
			Cores: cores, Progress: progress, Convoys: convoys, Jitter: time.Hour, MostTotals: 1,
			NewTotal: func() int { return 0 }, Rest: func(int) { rested <- struct{}{} },
		}
		_, err := work.Run(ctx)
		ended <- err
	}
	go scan()
	<-rested
	go scan()
	for range 100 {
		if err := cores.Compute(admission.For(t.Context(), 2), admission.Quantum, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	if usage := cores.Usage(); usage.Used != 1 || len(ended)+len(rested) > 0 {
		t.Errorf("during the delay %d scans ended and %d more read their rows, and the cores have %+v", len(ended), len(rested), usage)
	}
	cancel()
	if first, second := <-ended, <-ended; !errors.Is(first, context.Canceled) || !errors.Is(second, context.Canceled) || cores.Usage().Used != 0 {
		t.Errorf("the scans were not cancelled, or left %+v", cores.Usage())
	}
}

func TestAPanicOnAnyCoreFailsItsScanAndFreesEveryCore(t *testing.T) {
	for _, step := range []string{"total", "prepare", "do", "rest"} {
		for culprit := range int32(3) {
			var calls atomic.Int32
			plant := func(at string) {
				if at == step && calls.Add(1) > culprit {
					panic("a bug")
				}
			}
			cores := admission.NewCores(4)
			work := Spread[int]{
				Cores: cores, Progress: new(Progress), Pieces: 100, Typical: time.Second, MostTotals: 4,
				NewTotal: func() int { plant("total"); return 0 }, Rest: func(int) { plant("rest") }, Do: func(int, int, func() bool) { plant("do") },
				Prepare: func(int, func() bool) bool { plant("prepare"); return true },
			}
			if _, err := work.Run(t.Context()); bug.In(err) != (calls.Load() > culprit) || cores.Usage().Used != 0 {
				t.Errorf("with a panic in %s, the scan ended with %v, and left the cores with %+v", step, err, cores.Usage())
			}
		}
	}
}

func TestAScanOfAConvoyHearsOfTheDelaysOfLaterOnes(t *testing.T) {
	var heard [3]int
	var passengers []passenger
	for scan := range heard {
		work := Spread[int]{
			NewTotal: func() int { return scan }, Rest: func(int) {},
			Begin: func(_ int, delay func()) { delay() }, Overtaken: func(scan int) { heard[scan]++ },
		}
		passengers = append(passengers, work.passenger(0, new(int), new(error)))
	}
	turn := admission.NewCores(1).Turn(t.Context())
	defer turn.End()
	if drive(new(Progress), turn, passengers); heard != [3]int{2, 1, 0} {
		t.Errorf("they heard of %d", heard)
	}
}
