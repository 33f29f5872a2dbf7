package lanes

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

var (
	seeds     = flag.Uint64("seeds", 1000, "random programs of each kind to check against the naive twin")
	firstSeed = flag.Uint64("first-seed", 0, "of those")
)

var roomy = Quote{Gates: math.MaxInt64, ScratchBytes: 256 << 20}

// runWith runs a program on the tightest slabs that hold some rows.
func runWith(how methods, tables []*schema.Schema, p *cohort.Program, layout *slab.Layout, rows cohort.Memory) (*scan.Partial, error) {
	slabs, err := slab.FromMemory(layout, rows, nil, [32]byte{byte(len(rows[0]))})
	if err != nil {
		return nil, err
	}
	planned, err := newPlan(tables, p, layout, how)
	if err != nil {
		return nil, err
	}
	job, err := planned.compile([][]int{slabs[0].Heights}, roomy, nil)
	if err != nil {
		return nil, err
	}
	return run(job, slabs)
}

func run(job *Job, slabs []slab.Slab) (*scan.Partial, error) {
	var totals circuit.Totals
	machine, partial := circuit.NewMachine(circuit.Available()[0]), job.Result().NewPartial()
	if err := job.Run(machine, slabs, &totals); err != nil {
		return nil, err
	}
	return partial, job.Finish(machine, &totals, partial)
}

// agreeWithTheTwin runs programs that cohort.Check accepts, with each choice of methods.
func agreeWithTheTwin(t *testing.T, draw func(m *cohorttest.Maker) *cohort.Program) {
	t.Parallel()
	var telling, refused uint64
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		m := cohorttest.NewMaker(seed)
		p, rows := draw(m), m.Bucket()
		if _, err := cohort.Check(m.Tables, p); err != nil {
			continue
		}
		layout := slab.NewLayout(m.Tables, day.Range{First: cohorttest.Days.First - day.Day(m.IntN(3)), Last: cohorttest.Days.Last + day.Day(m.IntN(12)*m.IntN(2))})
		for _, how := range []methods{cheapestMethods, generalMethods, specialMethods} {
			var counted bool
			result, err := func() (_ *scan.Partial, err error) {
				defer func() {
					if cause := recover(); cause != nil {
						panic(fmt.Sprintf("seed %d, methods %d: %v", seed, how, cause))
					}
				}()
				return runWith(how, m.Tables, p, layout, rows)
			}()
			if errors.Is(err, cohort.ErrTooLarge) {
				refused++
				t.Logf("seed %d, methods %d: %v", seed, how, err)
				continue
			} else if err == nil {
				counted, err = cohorttest.Compare(m.Tables, p, rows, result)
			}
			if err != nil {
				t.Fatalf("seed %d, methods %d: %v", seed, how, err)
			} else if counted && how == cheapestMethods {
				telling++
			}
		}
	}
	if telling < *seeds/10 || refused > *seeds/50 {
		t.Errorf("of %d programs, %d counted anything, and there were %d refusals", *seeds, telling, refused)
	}
}

func TestRandomProgramsAgreeWithTheNaiveTwin(t *testing.T) {
	agreeWithTheTwin(t, (*cohorttest.Maker).Program)
}

func TestCriteriaAndCountsOfPatientsAgreeWithTheNaiveTwin(t *testing.T) {
	agreeWithTheTwin(t, func(m *cohorttest.Maker) *cohort.Program {
		p := m.Program()
		if p.Root = m.WithCriteria(p.Root); m.IntN(2) == 0 {
			p.Scan.Measures = []scan.Measure{{Kind: scan.Distinct}}
		}
		return p
	})
}

func TestProgramsOnDaysAgreeWithTheNaiveTwin(t *testing.T) {
	agreeWithTheTwin(t, (*cohorttest.Maker).ProgramOnDays)
}

func TestStudiesAgreeWithTheNaiveTwin(t *testing.T) {
	agreeWithTheTwin(t, (*cohorttest.Maker).Study)
}
