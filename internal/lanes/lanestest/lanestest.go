// Package lanestest runs programs in lanes on a few plain rows, for the tests of other packages.
package lanestest

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Agree returns an error unless a program has the same totals in lanes as with cohort.Run, or would need over
// a gigabyte there, as a few random joins of joins do. The slabs hold a year more on each side than the rows need.
func Agree(dataset *schema.Dataset, p *cohort.Program, rows cohort.Memory) error {
	want, err := cohort.Run(dataset.Tables, p, rows)
	if err != nil {
		return err
	}
	days := p.Scan.Days
	for table, stored := range rows {
		for i := 0; i < len(stored) && !dataset.Tables[table].IsUndated(); i++ {
			days = day.Range{First: min(days.First, stored[i].Day), Last: max(days.Last, stored[i].Day)}
		}
	}
	got, err := run(dataset, p, slab.NewLayout(dataset.Tables, day.Range{First: days.First - 365, Last: days.Last + 365}), rows)
	if errors.Is(err, cohort.ErrTooLarge) && !errors.Is(err, cohort.ErrOverflow) {
		return nil
	} else if err != nil {
		return fmt.Errorf("in lanes: %w", err)
	}
	for measure := range p.Scan.Measures {
		if !slices.Equal(got.Cells(measure), want.Cells(measure)) {
			return fmt.Errorf("in lanes, measure %d has other totals", measure)
		}
	}
	return nil
}

func run(dataset *schema.Dataset, p *cohort.Program, layout *slab.Layout, rows cohort.Memory) (*scan.Partial, error) {
	slabs, err := slab.FromMemory(layout, rows, nil, [32]byte{})
	if err != nil {
		return nil, err
	}
	job, err := lanes.Compile(dataset.Tables, p, layout, [][]int{slabs[0].Heights}, lanes.Quote{Gates: math.MaxInt64, ScratchBytes: 1 << 30})
	if err != nil {
		return nil, err
	}
	var totals circuit.Totals
	machine, partial := circuit.NewMachine(circuit.Available()[0]), job.Result().NewPartial()
	if err := job.Run(machine, slabs, &totals); err != nil {
		return nil, err
	}
	return partial, job.Finish(machine, &totals, partial)
}
