package cohort

import (
	"encoding/json"
	"errors"
	"flag"
	"testing"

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
	for measure, cells := range naiveRun(tables, p, bucket) {
		for i, got := range partial.Cells(measure) {
			if counted = counted || got.Low != 0; got.Big().Cmp(&cells[i]) != 0 {
				text, _ := json.Marshal(p)
				t.Errorf("cell %d of measure %d is %v, and should be %v, in %s", i, measure, got.Big(), &cells[i], text)
				return counted
			}
		}
	}
	return counted
}

func TestRandomProgramsAgreeWithTheNaiveTwin(t *testing.T) {
	t.Parallel()
	var telling uint64
	for seed := range *seeds {
		m := newMaker(seed)
		p, bucket := m.program(), m.bucket()
		checked, err := Check(m.tables, p)
		if errors.Is(err, ErrTooLarge) || errors.Is(err, errNoDays) {
			continue
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		checked.batchRows = oneOf(m, checked.batchRows, 1, 20)
		if agreesWithNaive(t, m.tables, p, checked, bucket) {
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
	m := newMaker(1)
	rows := &Node{Days: testDays, Columns: []int{0}}
	pairs := &Node{Op: Semi, Inputs: []*Node{rows, rows}, Where: Apply(Multiply, At(0), At(1))}
	m.tables[0].Columns[0].Max = 9
	checked, err := Check(m.tables, &Program{Root: pairs, Scan: &scan.Scan{Days: testDays}})
	if err != nil {
		t.Fatal(err)
	}
	for bucket, allowed := m.bucket(), 0; ; allowed++ {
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
