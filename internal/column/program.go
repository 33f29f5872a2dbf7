package column

import (
	"errors"
	"fmt"
	"slices"

	"ration/internal/schema"
)

// Program is a scan made ready to run. It is safe for concurrent use.
//
// It works on a tile of rows at a time. A machine first computes filters and
// groups from the planes, as vectors of bits, and tallies then add those up.
// Every choice of method is made here, from the scan and the schema: a block
// decides only how many rows there are.
type Program struct {
	domains
	scan    *Scan
	groups  int
	order   int // that the blocks are read in
	kernels *kernels
	machine machine
	tallies []tally
}

// Compile checks a scan, which must not change afterwards.
func Compile(s *schema.Schema, scan *Scan) (*Program, error) { return compile(s, scan, fastest) }

// Instructions returns how many the filters and keys take for each tile, at
// about 10 ns each however few rows the tile has.
func (p *Program) Instructions() int { return len(p.machine.code) }

type compiler struct {
	assembler
	domains
	costs   costs
	sorting order
	planes  []number // by column, from DayColumn on
	filters map[*Filter]wire
}

func compile(s *schema.Schema, scan *Scan, k *kernels) (*Program, error) {
	d := domains{s, scan.Days.Len()}
	checked := checker{d, map[*Filter]int{}, make([]bool, len(s.Columns))}
	if err := checked.scan(scan); err != nil {
		return nil, fmt.Errorf("compile scan: %w", err)
	}
	all := orders(s)
	chosen := orderFor(all, scan, checked.reads)
	c := &compiler{
		assembler: assembler{circuit: newCircuit(), machine: machine{operands: int(constantOperands)}},
		domains:   d,
		costs:     k.costs,
		sorting:   all[chosen],
		planes:    make([]number, 1+len(s.Columns)),
		filters:   map[*Filter]wire{},
	}
	p := &Program{domains: d, scan: scan, groups: scan.Groups(), order: chosen, kernels: k, tallies: c.tallies(scan)}
	if c.tooLarge {
		return nil, errors.New("compile scan: its filters and keys are too intricate; use fewer values")
	}
	p.machine = c.assemble()
	return p, nil
}

// tally computes, in one pass, measures that share their rows and their cells:
// at most one count, and the sum and the squares of at most one column.
type tally struct {
	measures [SumOfSquares + 1]int // by kind, or noMeasure; a histogram or distinct patients take Count's place
	distinct bool
	buckets  *Key
	column   int
	mask     wire
	days     []digit // these are the same for a whole block, so they only move the cells
	counter  counter
}

const noMeasure = -1

func (t *tally) has(kind Kind) bool { return t.measures[kind] != noMeasure }

// counter is a way to add up a tally. It keeps running totals in words that
// start as zeros, so that it need not touch the cells for each tile.
type counter interface {
	size() counterSize
	// add counts the worker's tile.
	add(w *worker, t *totals)
	// flush adds the running totals to the cells.
	flush(t *totals)
}

type counterSize struct {
	words int
	rows  int // that the words can count without overflow; at least tileRows
}

func (c *compiler) tallies(scan *Scan) []tally {
	where := c.and(c.filter(scan.Where), c.input(input{kind: inputPresent}))
	var tallies []tally
	share, set := scan.Share, uint32(0)
	for index, m := range scan.Measures {
		if m.Kind == Distinct {
			if set++; share.Set != 0 && share.Set != set {
				continue
			}
		} else if share.Index > 0 || share.Set > 1 {
			continue
		}
		next := tally{measures: [...]int{noMeasure, noMeasure, noMeasure}, column: noColumn}
		place, own := Count, c.filter(m.Where)
		switch m.Kind {
		case Sum, SumOfSquares:
			place, next.column, own = m.Kind, m.Column, c.and(own, c.declared(m.Column))
		case Histogram:
			next.buckets = m.Buckets
		case Distinct:
			next.distinct = true
		}
		next.mask = c.and(where, own)
		at := slices.IndexFunc(tallies, func(t tally) bool {
			return t.mask == next.mask && !t.has(place) && t.plain() && next.plain() &&
				(t.column == next.column || t.column == noColumn || next.column == noColumn)
		})
		if at < 0 {
			at, tallies = len(tallies), append(tallies, next)
		}
		tallies[at].measures[place] = index
		tallies[at].column = max(tallies[at].column, next.column)
	}
	for i := range tallies {
		tallies[i].counter = c.counter(&tallies[i], scan.Keys)
	}
	return tallies
}

func (t *tally) plain() bool { return !t.distinct && t.buckets == nil }

// counter picks the cheapest way to add up a tally.
func (c *compiler) counter(t *tally, keys []Key) counter {
	var sorted, unsorted []digit
	stride := 1
	place := func(k *Key) {
		d := digit{k, stride}
		stride *= k.Groups
		switch {
		case d.reads(DayColumn):
			t.days = append(t.days, d)
		case c.sorting.sorts(k):
			sorted = slices.Insert(sorted, 0, d)
		default:
			unsorted = slices.Insert(unsorted, 0, d)
		}
	}
	if t.buckets != nil {
		place(t.buckets)
	}
	for i := range slices.Backward(keys) {
		place(&keys[i])
	}

	// Sorted keys go first, which keeps the slots of neighbouring rows close together.
	s := c.slots(slices.Concat(sorted, unsorted))
	s.mask = c.and(t.mask, s.mask)
	if t.distinct {
		return c.newDirect(t, s)
	}
	best := cheaper(c.planScatter(t, s, sorted), c.planPairs(t, s))
	if sorted != nil {
		others := c.slots(unsorted)
		others.mask = c.and(t.mask, others.mask)
		best = cheaper(best, c.planRuns(t, sorted, others))
	}
	return best.build()
}

// plan is a counter that has been priced but not built. The zero plan is impossible.
type plan struct {
	cost  int
	build func() counter
}

func cheaper(possible, other plan) plan {
	if other.build != nil && other.cost < possible.cost {
		return other
	}
	return possible
}

// target is the cell that a count of rows goes to, times 2^shift.
type target struct {
	cell  int32
	kind  Kind
	shift uint8
}
