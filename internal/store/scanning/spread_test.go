package scanning

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/admission"
)

func TestEveryCoreEndsWithADelayThatGivesWayAndCanBeCancelled(t *testing.T) {
	const count = 2
	cores, rested := admission.NewCores(count), make(chan struct{}, count)
	work := Spread[int]{
		Progress: new(Progress),
		Cores:    cores, Pieces: count, Typical: 10 * time.Hour, Jitter: time.Hour, MostTotals: count,
		NewTotal: func() int { return 0 }, Rest: func(int) { rested <- struct{}{} }, Do: func(int, int, func() bool) {},
	}
	ctx, cancel := context.WithCancel(admission.For(t.Context(), 1))
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := work.Run(ctx)
		ended <- err
	}()
	for range count {
		<-rested
	}
	for range 20 {
		if err := cores.Compute(admission.For(t.Context(), 2), admission.Quantum, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	if usage := cores.Usage(); usage.Used != count {
		t.Errorf("a core fell idle as soon as its rows were done: %+v", usage)
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) || cores.Usage().Used != 0 {
		t.Errorf("the delays ended with %v and %+v", err, cores.Usage())
	}
}

func TestWorkThatKeepsItsCoreLetsNobodyPassAndCanBeCancelled(t *testing.T) {
	cores, passed := admission.NewCores(1), make(chan error, 1)
	ctx, cancel := context.WithCancel(admission.For(t.Context(), 1))
	defer cancel()
	work := Spread[int]{
		Progress: new(Progress), Cores: cores, Pieces: 1, Typical: time.Hour, Jitter: time.Hour, MostTotals: 1, KeepsCore: true,
		NewTotal: func() int { return 0 }, Rest: func(int) { cancel() },
		Do: func(_, _ int, proceed func() bool) {
			go func() { passed <- cores.Compute(admission.For(t.Context(), 2), admission.Quantum, func() {}) }()
			for !cores.Contended() {
				time.Sleep(admission.Quantum)
			}
			for range 10 {
				if time.Sleep(3 * admission.Quantum); !proceed() || !cores.Contended() {
					t.Error("the work stopped or gave way")
				}
			}
		},
	}
	if _, err := work.Run(ctx); !errors.Is(err, context.Canceled) || <-passed != nil {
		t.Errorf("the work ended with %v", err)
	}
}

func TestAScanAloneIsPreparedOnceBeforeAnyCoreReadsARow(t *testing.T) {
	const count = 4
	preparations := 0
	work := Spread[int]{
		Progress: new(Progress), Cores: admission.NewCores(count), Pieces: count, Typical: time.Second, MostTotals: count,
		NewTotal: func() int { return 0 }, Rest: func(int) {}, Prepare: func(int, func() bool) bool { preparations++; return true },
		Do: func(int, int, func() bool) {
			if preparations != 1 {
				t.Errorf("a piece came after %d preparations", preparations)
			}
		},
	}
	if _, err := work.Run(t.Context()); err != nil || preparations != 1 {
		t.Errorf("the work was prepared %d times, and ended with %v", preparations, err)
	}
}

func TestAScanThatIsNotReadyReadsNoRow(t *testing.T) {
	cores, progress := admission.NewCores(2), new(Progress)
	for _, convoys := range []*Convoys{nil, NewConvoys(cores, progress)} {
		work := Spread[int]{
			Cores: cores, Progress: progress, Convoys: convoys, Pieces: 2, Jitter: time.Millisecond, MostTotals: 2, NewTotal: func() int { return 0 },
			Prepare: func(int, func() bool) bool { return false }, Do: func(int, int, func() bool) { t.Error("a piece was done") }, Rest: func(int) {},
		}
		if totals, err := work.Run(t.Context()); err != nil || len(totals) != 1 {
			t.Errorf("the work ended with %d totals and %v", len(totals), err)
		}
	}
}

func TestADelayAmongTheRowsIsAsLongAsTheLast(t *testing.T) {
	const jitter, delays = time.Millisecond, 20
	cores, progress := admission.NewCores(1), new(Progress)
	for _, convoys := range []*Convoys{nil, NewConvoys(cores, progress)} {
		var took time.Duration
		work := Spread[int]{
			Cores: cores, Progress: progress, Convoys: convoys, Jitter: jitter, MostTotals: 1, NewTotal: func() int { return 0 }, Rest: func(int) {},
			Begin: func(_ int, delay func()) {
				began := time.Now()
				for range delays {
					delay()
				}
				took = time.Since(began)
			},
		}
		if _, err := work.Run(t.Context()); err != nil || took < 2*delays*jitter { // half of the mean, which 240 draws miss once in 10²¹ runs
			t.Errorf("%d delays took %s, and the scan ended with %v", delays, took, err)
		}
	}
}

func TestOnlyWorkThatMeasuresSpeedMovesANodesSlowness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		progress := new(Progress)
		for _, one := range []struct {
			measuresSpeed bool
			want          float64
		}{{false, 0}, {true, 3}} {
			work := Spread[int]{
				Progress: progress, Cores: admission.NewCores(1), Pieces: 1, Typical: time.Second, MostTotals: 1, MeasuresSpeed: one.measuresSpeed,
				NewTotal: func() int { return 0 }, Rest: func(int) {}, Do: func(int, int, func() bool) { time.Sleep(3 * time.Second) },
			}
			if _, err := work.Run(t.Context()); err != nil || math.Abs(progress.Slowness()-one.want) > 0.01 {
				t.Errorf("the slowness is %v, with %v, and should be %v", progress.Slowness(), err, one.want)
			}
		}
	})
}
