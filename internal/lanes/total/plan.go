package total

import (
	"math/bits"
	"slices"
	"sync"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/scan"
)

// A Plan is a program's aggregate, for all the circuits of one job. It numbers their totals, so they must have no others.
// It is safe for concurrent use.
type Plan struct {
	program *cohort.Program
	result  *scan.Checked

	mu      sync.Mutex
	tallies []tally // by the number of the total; only ever appended to
}

// A tally says what the counts of one total mean. It has them for some neighbouring cells of some measures, cell
// by cell, within a cell measure by measure, and within a measure from the lowest bit of the amounts on.
type tally struct {
	firstCell, cells int
	parts            []part
	marked           bool // whether Count makes it, and not Histogram
}

type part struct{ measure, width int }

// New plans the aggregate of a valid program, which must not change afterwards.
func New(p *cohort.Program) (*Plan, error) {
	result, err := p.Result()
	if err != nil {
		return nil, err
	}
	return &Plan{program: p, result: result}, nil
}

// Result returns the scan whose partials hold the program's results.
func (p *Plan) Result() *scan.Checked { return p.result }

// number returns the number of a tally's total. Circuits that count alike share one.
func (p *Plan) number(t tally) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.IndexFunc(p.tallies, func(old tally) bool {
		return old.firstCell == t.firstCell && old.cells == t.cells && old.marked == t.marked && slices.Equal(old.parts, t.parts)
	})
	if at < 0 {
		at, p.tallies = len(p.tallies), append(p.tallies, t)
	}
	return at
}

func (p *Plan) allTallies() []tally {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tallies
}

// Finish adds a machine's totals, from any of the plan's circuits, to a partial of the Result.
func (p *Plan) Finish(totals *circuit.Totals, partial *scan.Partial) {
	for number, t := range p.allTallies() {
		counts := totals.Counts(number)
		if len(counts) == 0 { // this machine ran no circuit that has the total
			continue
		}
		for cell := t.firstCell; cell < t.firstCell+t.cells; cell++ {
			for _, part := range t.parts {
				weigh(&partial.Cells(part.measure)[cell], counts[:part.width])
				counts = counts[part.width:]
			}
		}
	}
}

// weigh adds counts of each bit, from the lowest on, to a cell.
func weigh(cell *scan.Cell, counts []uint64) {
	var sum scan.Cell
	for _, count := range slices.Backward(counts) {
		low, carry := bits.Add64(sum.Low<<1, count, 0)
		sum = scan.Cell{High: (sum.High<<1 | sum.Low>>63) + carry, Low: low}
	}
	cell.Add(sum)
}
