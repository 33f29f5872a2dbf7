package simulation

import (
	"flag"
	"maps"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 300, "how many seeds to run")
	failures  = flag.Int("failures", 1, "how many seeds may fail before the run stops")
	traced    = flag.Bool("trace", false, "print what happens; for one seed")
)

// total sums the reports of many seeds.
type total struct {
	mutex sync.Mutex
	Report
	seeds, failed int
}

func (t *total) add(report Report) (failed int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, count := range report.Counts {
		t.Counts[name] += count
	}
	t.seeds++
	t.Events += report.Events
	t.Elapsed += report.Elapsed
	t.LongestHold = max(t.LongestHold, report.LongestHold)
	t.LongestOverdue = max(t.LongestOverdue, report.LongestOverdue)
	t.LongestFitting = max(t.LongestFitting, report.LongestFitting)
	if report.Violation != "" {
		t.failed++
	}
	return t.failed
}

func TestSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	sum := &total{Report: Report{Counts: map[string]int{}}}
	var started atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := started.Add(1); n <= *seedCount; n = started.Add(1) {
				seed := *firstSeed + n - 1
				var report Report
				if *traced {
					report = Run(seed, os.Stdout)
				} else {
					report = Run(seed, nil)
				}
				if report.Violation != "" {
					t.Errorf("seed %d: %s", seed, report.Violation)
				}
				if sum.add(report) >= *failures {
					return
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d failed, %d events in %v of virtual time",
		sum.seeds, sum.failed, sum.Events, sum.Elapsed.Round(time.Second))
	t.Logf("longest hold %v; once it was owed %v; longest wait of a job that fitted %v",
		sum.LongestHold, sum.LongestOverdue, sum.LongestFitting)
	for _, name := range slices.Sorted(maps.Keys(sum.Counts)) {
		t.Logf("%10d %s", sum.Counts[name], name)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(8) {
		var first, second strings.Builder
		a, b := Run(seed, &first), Run(seed, &second)
		if !reflect.DeepEqual(a, b) || first.String() != second.String() {
			t.Errorf("seed %d gave %+v and then %+v", seed, a, b)
		}
	}
}
