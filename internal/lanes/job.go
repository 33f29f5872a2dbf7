package lanes

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A Quote is what a program costs on some slabs.
type Quote struct {
	// Gates is the work on all of them together, in operations on one circuit.Vector.
	Gates int64
	// ScratchBytes is the memory of each Machine that runs any of them.
	ScratchBytes int64
}

// Checked is a program that has a meaning and is within the limits. It is safe for concurrent use.
type Checked struct {
	// Quote is for one slab of the tallest class. It follows from public facts alone.
	Quote
	plan    *plan
	tallest compiledTier
}

// A Job is a program that is compiled for one bucket's shape. It is safe for concurrent use.
type Job struct {
	// Quote is for all slabs of the shape. It tells of that shape, so no refusal or price before the charge may use it.
	Quote
	plan  *plan
	tiers []compiledTier
}

type compiledTier struct {
	heights []int
	circuit *circuit.Circuit
}

// Check checks a program for a revision of a dataset's tables, and for slabs whose layout may be of another revision.
// It returns cohort.ErrTooLarge if one slab of the tallest class would cost more than most. Those heights are public,
// so a refusal tells nothing of any bucket. Check reads no row, and the program may change afterwards.
func Check(tables []*schema.Schema, p *cohort.Program, layout *slab.Layout, tallest []int, most Quote) (*Checked, error) {
	planned, err := newPlan(tables, p, layout, cheapestMethods)
	if err != nil {
		return nil, err
	}
	return planned.check(tallest, most)
}

var errTooManySlots = fmt.Errorf("%w: its joins could give one patient too many rows; use EXISTS, or limit the days between the joined rows", cohort.ErrTooLarge)

func (p *plan) check(tallest []int, most Quote) (*Checked, error) {
	compiled, err := p.circuit(tallest, most.ScratchBytes)
	switch {
	case err != nil:
		return nil, err
	case compiled.ScratchBytes > most.ScratchBytes:
		return nil, fmt.Errorf("%w: it needs %d MB on each core, and may take %d MB", cohort.ErrTooLarge, compiled.ScratchBytes>>20+1, most.ScratchBytes>>20)
	case compiled.Gates > most.Gates:
		return nil, fmt.Errorf("%w: the patients with the most rows need %d gates, and may take %d", cohort.ErrTooLarge, compiled.Gates, most.Gates)
	}
	return &Checked{Quote{compiled.Gates, compiled.ScratchBytes}, p, compiledTier{slices.Clone(tallest), compiled}}, nil
}

// Result returns the scan whose partials hold the program's results, as cohort.Checked.Result does.
func (c *Checked) Result() *scan.Checked { return c.plan.result }

// Compile makes a circuit for each tier of a shape, none of which may be taller than the heights that were checked.
func (c *Checked) Compile(tiers shape.Shape) (*Job, error) {
	j := &Job{plan: c.plan, tiers: []compiledTier{c.tallest}}
	for _, tier := range tiers {
		compiled := j.circuitFor(tier.Heights)
		if compiled == nil {
			var err error
			if compiled, err = c.plan.circuit(tier.Heights, math.MaxInt64); err != nil {
				return nil, fmt.Errorf("compile a checked program for the heights %v: %s", tier.Heights, err)
			}
			j.tiers = append(j.tiers, compiledTier{slices.Clone(tier.Heights), compiled})
		}
		j.Gates, j.ScratchBytes = j.Gates+compiled.Gates*int64(tier.Slabs), max(j.ScratchBytes, compiled.ScratchBytes)
	}
	return j, nil
}

// circuitFor returns nil if there is none yet. Heights of tables that the program does not read make no difference.
func (j *Job) circuitFor(heights []int) *circuit.Circuit {
	for _, tier := range j.tiers {
		if !slices.ContainsFunc(j.plan.storedTables, func(table int) bool { return tier.heights[table] != heights[table] }) {
			return tier.circuit
		}
	}
	return nil
}

// Run adds the patients of some slabs to some totals. Each must have the job's layout, and the heights of one of its tiers.
// Cores may share a job's slabs, each with a Machine and Totals of its own.
func (j *Job) Run(m *circuit.Machine, slabs []slab.Slab, totals *circuit.Totals) error {
	for i, s := range slabs {
		compiled := j.circuitFor(s.Heights)
		if compiled == nil {
			return errors.New("run program: a slab is not of the shape that the job was compiled for")
		}
		if i+1 < len(slabs) {
			m.Expect(slabs[i+1].Planes)
		}
		if err := m.Run(compiled, s.Planes, totals); err != nil {
			return err
		}
	}
	return nil
}

// Finish adds the totals of some runs to a partial that came from Checked.Result.
func (j *Job) Finish(totals *circuit.Totals, partial *scan.Partial) {
	j.plan.total.Finish(totals, partial)
}
