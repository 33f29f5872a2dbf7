package simulation

import (
	"flag"
	"io"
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
	firstSeed        = flag.Uint64("first", 1, "the first seed")
	seedCount        = flag.Uint64("seeds", 300, "how many seeds to run")
	vaultSeedCount   = flag.Uint64("vault-seeds", 60, "how many seeds to run with a vault")
	storesSeedCount  = flag.Uint64("stores-seeds", 16, "how many seeds to run with a vault of three stores")
	slicedSeedCount  = flag.Uint64("sliced-seeds", 60, "how many seeds to run with slices")
	wideSeedCount    = flag.Uint64("wide-seeds", 24, "how many seeds to run with wide charges")
	sharedSeedCount  = flag.Uint64("shared-seeds", 30, "how many seeds to run with shared tables")
	siteSeedCount    = flag.Uint64("site-seeds", 12, "how many seeds to run with a lost site")
	aimedSeedCount   = flag.Uint64("aimed-seeds", 12, "how many seeds to run that aim at rare moments")
	checkedSeedCount = flag.Uint64("checked-seeds", 40, "how many seeds to run with connections, and with waiting jobs that need checks")
	paymentSeedCount = flag.Uint64("payment-seeds", 30, "how many seeds to run in which the dataset pays for shapes")
	projectSeedCount = flag.Uint64("project-seeds", 24, "how many seeds to run with projects")
	resizeSeedCount  = flag.Uint64("resize-seeds", 12, "how many seeds to run in which the number of replicas changes")
	upkeepSeedCount  = flag.Uint64("upkeep-seeds", 16, "how many seeds to run with erasures, and with answers that outlive them")
	vetoSeedCount    = flag.Uint64("veto-seeds", 24, "how many seeds to run in which a home stays silent, and holds end through the vault")
	failures         = flag.Int("failures", 1, "how many seeds may fail before the run stops")
	traced           = flag.Bool("events", false, "print what happens; for one seed") // go test keeps -trace for itself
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

func TestSeeds(t *testing.T) { runSeeds(t, Run, *seedCount) }

func TestVaultSeeds(t *testing.T) { runSeeds(t, RunWithVault, *vaultSeedCount) }

func TestThreeStoreSeeds(t *testing.T) { runSeeds(t, RunWithThreeStores, *storesSeedCount) }

func TestSlicedSeeds(t *testing.T) { runSeeds(t, RunWithSlices, *slicedSeedCount) }

func TestWideSeeds(t *testing.T) { runSeeds(t, RunWithWideCharges, *wideSeedCount) }

func TestSharedSeeds(t *testing.T) { runSeeds(t, RunWithSharedTables, *sharedSeedCount) }

func TestLostSiteSeeds(t *testing.T) { runSeeds(t, RunWithLostSite, *siteSeedCount) }

func TestAimedSeeds(t *testing.T) { runSeeds(t, RunAimed, *aimedSeedCount) }

func TestCheckedSeeds(t *testing.T) { runSeeds(t, RunWithChecks, *checkedSeedCount) }

func TestUpkeepSeeds(t *testing.T) { runSeeds(t, RunWithUpkeep, *upkeepSeedCount) }

func TestPaymentSeeds(t *testing.T) { runSeeds(t, RunWithPayment, *paymentSeedCount) }

func TestProjectSeeds(t *testing.T) { runSeeds(t, RunWithProjects, *projectSeedCount) }

func TestResizeSeeds(t *testing.T) { runSeeds(t, RunWithResizes, *resizeSeedCount) }

func TestVetoSeeds(t *testing.T) { runSeeds(t, RunWithVetoes, *vetoSeedCount) }

func runSeeds(t *testing.T, run func(uint64, io.Writer) Report, count uint64) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	sum := &total{Report: Report{Counts: map[string]int{}}}
	var started atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := started.Add(1); n <= count; n = started.Add(1) {
				seed := *firstSeed + n - 1
				var report Report
				if *traced {
					report = run(seed, os.Stdout)
				} else {
					report = run(seed, nil)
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
	for seed := range uint64(11) {
		run := Run
		if seed >= 8 {
			run = RunWithVault
		}
		if seed == 10 {
			run = RunWithLostSite
		}
		var first, second strings.Builder
		a, b := run(seed, &first), run(seed, &second)
		if !reflect.DeepEqual(a, b) || first.String() != second.String() {
			t.Errorf("seed %d gave %+v and then %+v", seed, a, b)
		}
	}
}
