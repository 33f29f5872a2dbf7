package cohort_test

import (
	"errors"
	"flag"
	"testing"

	. "ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/scan"
	"ration/internal/schema"
)

var seeds = flag.Uint64("seeds", 4000, "random programs to check against the naive twin")

func always() bool { return true }

// agreesWithNaive reports whether any cell is not 0.
func agreesWithNaive(t *testing.T, tables []*schema.Schema, p *Program, checked *Checked, bucket Memory) (counted bool) {
	t.Helper()
	partial := checked.Result().NewPartial()
	for round, rounds := 0, 1+bucket.Patients()%3; round < rounds; round++ {
		if err := checked.AddRound(partial, bucket, round, rounds, always); err != nil {
			t.Fatal(err)
		}
	}
	counted, err := cohorttest.Compare(tables, p, bucket, partial)
	if err != nil {
		t.Error(err)
	}
	return counted
}

func TestRandomProgramsAgreeWithTheNaiveTwin(t *testing.T) {
	t.Parallel()
	var telling uint64
	for seed := range *seeds {
		m := cohorttest.NewMaker(seed)
		p, bucket := m.Program(), m.Bucket()
		checked, err := Check(m.Tables, p)
		if errors.Is(err, ErrTooLarge) || errors.Is(err, ErrNoDays) {
			continue
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		*checked.BatchRows() = cohorttest.OneOf(m, *checked.BatchRows(), 1, 20)
		if agreesWithNaive(t, m.Tables, p, checked, bucket) {
			telling++
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if telling < *seeds/2 {
		t.Errorf("only %d of %d programs counted anything", telling, *seeds)
	}
}

func TestAddStopsWheneverItIsTold(t *testing.T) {
	t.Parallel()
	m := cohorttest.NewMaker(1)
	rows := &Node{Days: cohorttest.Days, Columns: []int{0}}
	pairs := &Node{Op: Semi, Inputs: []*Node{rows, rows}, Where: Apply(Multiply, At(0), At(1))}
	m.Tables[0].Columns[0].Max = 9
	checked, err := Check(m.Tables, &Program{Root: pairs, Scan: &scan.Scan{Days: cohorttest.Days}})
	if err != nil {
		t.Fatal(err)
	}
	for bucket, allowed := m.Bucket(), 0; ; allowed++ {
		calls := 0
		err := checked.Add(checked.Result().NewPartial(), bucket, func() bool {
			calls++
			return calls <= allowed
		})
		if err == nil && calls <= allowed && allowed >= 3 {
			return
		} else if !errors.Is(err, scan.ErrStopped) || calls != allowed+1 {
			t.Fatalf("told to stop after %d steps, it asked %d times and returned %v", allowed, calls, err)
		}
	}
}
