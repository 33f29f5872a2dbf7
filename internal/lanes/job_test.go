package lanes

import (
	"errors"
	"math"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
)

// The classes take different methods, and two machines share the slabs.
func TestSlabsOfSeveralClassesAddUp(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		m := cohorttest.NewMaker(seed)
		p, layout := m.ProgramOnDays(), slab.NewLayout(m.Tables, cohorttest.Days)
		var slabs []slab.Slab
		var classes [][]int
		all := make(cohort.Memory, len(m.Tables))
		for i, rows := range []cohort.Memory{m.Bucket(), m.Bucket(), m.FullPatient(1)} {
			heights := [][]int{{40, 33}, {27, 27}, {3, 3}}[i]
			slabs = append(slabs, must(slab.FromMemory(layout, rows, heights, [32]byte{}))...)
			classes = append(classes, slabs[i].Heights)
			for table := range rows {
				for _, row := range rows[table] {
					row.Patient += uint32(i) << 16
					all[table] = append(all[table], row)
				}
			}
		}
		job, err := Compile(m.Tables, p, layout, classes, Quote{Gates: 20e6, ScratchBytes: 64 << 20})
		if errors.Is(err, cohort.ErrTooLarge) {
			continue
		}
		partial := must(job, err).Result().NewPartial()
		for _, some := range [][]slab.Slab{slabs[:1], slabs[1:]} {
			var totals circuit.Totals
			machine := circuit.NewMachine(cohorttest.OneOf(m, circuit.Available()...))
			must(0, job.Run(machine, some, &totals))
			must(0, job.Finish(machine, &totals, partial))
		}
		if _, err := cohorttest.Compare(m.Tables, p, all, partial); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestWhatIsTooLargeIsRefusedByItsQuote(t *testing.T) {
	t.Parallel()
	tables := cohorttest.NewMaker(1).Tables
	tables[0].Unit.RowsPerDay = 1000
	layout, rows := slab.NewLayout(tables, cohorttest.Days), &cohort.Node{Days: cohorttest.Days, Columns: []int{0}}
	pairs := func(left *cohort.Node) *cohort.Node {
		return &cohort.Node{Op: cohort.Join, Inputs: []*cohort.Node{left, rows}}
	}
	check := func(root *cohort.Node, height int, most Quote) (*Job, error) {
		root = &cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{root}, Values: fields(root.Widths()[root])}
		p := &cohort.Program{Root: root, Scan: &scan.Scan{Days: cohorttest.Days, Measures: []scan.Measure{{}}}}
		return Compile(tables, p, layout, [][]int{{height, 1, 1}}, most)
	}
	endless := Quote{math.MaxInt64, math.MaxInt64}
	quote := must(check(pairs(rows), 30, endless)).Quote
	if _, err := check(pairs(rows), 30, quote); err != nil {
		t.Errorf("a program was refused within its own quote: %v", err)
	}
	for _, less := range []Quote{{quote.Gates - 1, quote.ScratchBytes}, {quote.Gates, quote.ScratchBytes - 1}} {
		if _, err := check(pairs(rows), 30, less); !errors.Is(err, cohort.ErrTooLarge) {
			t.Errorf("a quote of %+v within %+v gave %v", quote, less, err)
		}
	}
	// Such a circuit could not even be recorded.
	if _, err := check(pairs(pairs(pairs(pairs(rows)))), 20_000, endless); !errors.Is(err, cohort.ErrTooLarge) {
		t.Errorf("five tables of pairs gave %v", err)
	}
}
