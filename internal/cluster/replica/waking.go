package replica

import (
	"context"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"
)

// longestNap bounds the sleeps by which a node finds its pauses. Their lengths are random,
// since a processor quota has a fixed period, with which a ticker could stay in step.
const longestNap = 100 * time.Millisecond

// On a machine of one core, the network has taken up to systemPerOwnWork times as long as a busy
// node itself. That explains at most longestSystemWork of one wait, so a slow disk still shows.
const systemPerOwnWork, longestSystemWork = 2, 20 * time.Millisecond

// timeWakings sleeps again and again until ctx ends, and gives each of notes the pause that each sleep met.
func timeWakings(ctx context.Context, notes ...func(late time.Duration)) {
	for {
		watch, nap := startStopwatch(), 1+rand.N(longestNap)
		select {
		case <-time.After(nap):
			late := watch.lostBeyond(nap)
			for _, note := range notes {
				note(late)
			}
		case <-ctx.Done():
			return
		}
	}
}

// stopwatch measures how long the process was held up by something other than its own work.
type stopwatch struct {
	began time.Time
	used  time.Duration // of processor time by then
}

func startStopwatch() stopwatch { return stopwatch{time.Now(), processorTime()} }

func (w stopwatch) lostBeyond(planned time.Duration) time.Duration {
	cores := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return pauseIn(planned, time.Since(w.began), (processorTime()-w.used)/time.Duration(cores))
}

// pauseIn returns how late a wait ended, less the part that the process's own work explains.
// A process that kept all its cores busy is late through load, which would follow a leader anywhere.
// So would the system's work on its packets, which the process's own time leaves out.
func pauseIn(planned, elapsed, usedPerCore time.Duration) time.Duration {
	if elapsed <= planned || elapsed <= usedPerCore {
		return 0
	}
	late := elapsed - planned
	own := time.Duration(float64(late) * float64(usedPerCore) / float64(elapsed))
	return max(0, late-own-min(systemPerOwnWork*own, longestSystemWork))
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
