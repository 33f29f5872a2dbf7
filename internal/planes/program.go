// Package planes is the engine that computes a scan from rows which are stored as planes of bits. It also lays those
// planes out for package segment, and selects rows for package cohort. It has no clock, disk or network.
package planes

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"ration/internal/scan"
	"ration/internal/schema"
)

// A task is a checked scan, with what follows from it for all periods.
type task struct {
	*scan.Checked
	readsPatients bool
	narrowing     *scan.Narrowing // nil unless an index may serve
}

func newTask(checked *scan.Checked) *task {
	distinct := slices.ContainsFunc(checked.Scan.Measures, func(m scan.Measure) bool { return m.Kind == scan.Distinct })
	return &task{checked, distinct, checked.Scan.Narrowing(checked.Table)}
}

// Program is a scan made ready to run. It is safe for concurrent use.
//
// It works on a tile of rows at a time. A machine first computes filters and
// groups from the planes, as vectors of bits, and tallies then add those up.
// Every choice of method is made here, from the scan and the schema: a period
// decides only how many rows there are.
type Program struct {
	*task
	fetchPlan
	order     int // that the rows are read in
	kernels   *kernels
	machine   machine
	tallies   []tally
	computed  []input             // those that are not stored planes
	warm      bool                // whether the tallies' tables are kept in the core's cache
	dither    func(limit int) int // draws a number below limit
	lastRun   uint32              // of each day
	readsRuns bool                // whether it needs to know where runs start
	bytes     int64               // that it took to make
	keptBytes int64               // of those, about how many it still has
}

// nodeBytes is what a gate or an input takes while it is compiled, and slotBytes a slot.
const nodeBytes, slotBytes = 256, 12

var errTooLarge = errors.New("compile scan: its filters and keys are too intricate; use fewer values")

// Bytes returns the memory of compiling the program and running it on one core, apart from the Partial.
func (p *Program) Bytes() int64 { return p.bytes + p.WorkerBytes() }

// Weigh compiles the scan for a program of at most so many bytes, and sets ProgramBytes and Instructions.
// Prices and refusals rest on those, so it compiles as for the plainest processor, whichever it runs on.
func Weigh(table *schema.Schema, s *scan.Scan, mostBytes int64) error {
	checked, err := scan.Check(table, s)
	if err != nil {
		return err
	}
	weighed := newTask(checked)
	program, err := weighed.compileFor(weighed.dearestLayout(), &portable, mostBytes)
	if err != nil {
		return err
	}
	const instructionsPerInput = 50 // for a page or a set of runs
	s.ProgramBytes, s.Instructions = program.Bytes(), program.Instructions()+instructionsPerInput*len(program.computed)
	return nil
}

// Instructions returns how many the filters and keys take for each tile, at
// about 10 ns each however few rows the tile has.
func (p *Program) Instructions() int { return len(p.machine.code) }

type compiler struct {
	*assembler
	*task
	*kernels
	layout
	measures int // of the scan
	order    int // the position of sorting among the orders
	sorting  Order
	present  wire     // the rows that exist
	planes   []number // by column, from DayColumn on
	filters  map[placedFilter]wire
	grouped  map[*scan.Key]grouping
	// These count the memory of the bitmaps for lookups, and of the lists of slots.
	lookupBytes, slotCount int

	patientNumber number
	meetsNewer    bool   // whether any column may hold values that the plan lacks
	unknowns      []wire // by column: the rows that do
	spelled       map[bitRange]wire
	dayTests      int
}

// compileFor stops adding gates at its limit. Bitmaps and slots have limits of their own, and a
// worker's memory is only counted here.
func (c *task) compileFor(l layout, k *kernels, mostBytes int64) (*Program, error) {
	compiler := c.newCompiler(l, k)
	compiler.mostNodes = int(maxNodes * min(mostBytes, scan.MaxProgramBytes) / scan.MaxProgramBytes)
	tallies := compiler.tallies(c.Scan)
	if compiler.tooLarge {
		return nil, errTooLarge
	}
	program := compiler.program(tallies)
	if c.Groups > scan.MaxCells/2 {
		mostBytes += int64(c.Groups) * slotBytes
	}
	if program.Bytes() > mostBytes {
		return nil, errTooLarge
	}
	return program, nil
}

func (c *task) newCompiler(l layout, k *kernels) *compiler {
	chosen := c.orderFor(l.orders)
	return &compiler{
		assembler:  newAssembler(),
		task:       c,
		kernels:    k,
		measures:   len(c.Scan.Measures),
		order:      chosen,
		sorting:    l.orders[chosen],
		layout:     l,
		meetsNewer: slices.ContainsFunc(l.codings, func(c coding) bool { return c.newer }),
		unknowns:   make([]wire, len(l.codings)),
		planes:     make([]number, 1+len(c.Table.Columns)),
		filters:    map[placedFilter]wire{},
		grouped:    map[*scan.Key]grouping{},
	}
}

// program ends the use of the compiler.
func (c *compiler) program(tallies []tally) *Program {
	m := c.assemble()
	p := &Program{
		task: c.task, fetchPlan: c.planFetches(m, tallies), order: c.order, kernels: c.kernels, machine: m, tallies: tallies,
		warm: c.isSteady || c.KeepsWarm(c.Scan), dither: rand.IntN, bytes: int64(len(c.nodes)*nodeBytes + c.lookupBytes + c.slotCount*slotBytes),
	}
	p.computed = slices.Clone(slices.DeleteFunc(c.needed, func(in input) bool { return in.kind == inputPlane && in.column != scan.DayColumn }))
	p.readsRuns = slices.ContainsFunc(p.computed, func(in input) bool { return in.kind == inputRuns || in.kind == inputRunBit }) ||
		slices.ContainsFunc(tallies, func(t tally) bool { _, byRuns := t.counter.(*runCounter); return byRuns })
	const keptNodeBytes, keptInputBytes, keptSlotBytes = 24, 96, 4
	p.keptBytes = int64(len(c.nodes)*keptNodeBytes + len(p.computed)*keptInputBytes + c.lookupBytes + c.slotCount*keptSlotBytes)
	p.lastRun = uint32(c.sorting.Runs() - 1)
	c.recycle()
	return p
}

// tally computes, in one pass, measures that share their rows and their cells:
// at most one count, and the sum and the squares of at most one column.
type tally struct {
	measures [scan.SumOfSquares + 1]int // by kind, or noMeasure; a histogram or distinct patients take Count's place
	distinct bool
	bins     *scan.Key
	column   int
	mask     wire
	days     []scan.Digit // these are the same for a whole day, so they only move the cells
	counter  counter
	// The counter's cost for a tile, and that of the one that it would have if the scan were not even.
	cost, usualCost int
}

const noMeasure = -1

var noMeasures = [...]int{noMeasure, noMeasure, noMeasure}

func (t *tally) has(kind scan.Kind) bool { return t.measures[kind] != noMeasure }

// counter is a way to add up a tally. It keeps running totals in words that
// start as zeros, so that it need not touch the cells for each tile.
type counter interface {
	size() counterSize
	// add counts the worker's tile.
	add(w *worker, t *totals)
	// flush adds the running totals to the cells.
	flush(t *totals)
}

// noTotals is part of a counter that keeps no running totals.
type noTotals struct{}

func (noTotals) size() counterSize { return counterSize{0, math.MaxInt / 2} }

func (noTotals) flush(*totals) {}

type counterSize struct {
	words int
	rows  int // that the words can count without overflow; at least tileRows
}

func (c *compiler) tallies(spec *scan.Scan) []tally {
	c.present = c.input(input{kind: inputPresent})
	where := c.and(c.filter(spec.Where), c.present)
	var tallies []tally
	for index, m := range spec.Measures {
		next := tally{measures: noMeasures, column: noColumn, bins: m.Bins}
		place, own := scan.Count, c.filter(m.Where)
		switch m.Kind {
		case scan.Sum, scan.SumOfSquares:
			place, next.column, own = m.Kind, m.Column, c.and(own, c.declared(m.Column))
		case scan.Distinct:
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
		tallies[i].counter = c.counter(&tallies[i], spec.Keys)
	}
	return tallies
}

func (t *tally) plain() bool { return !t.distinct && t.bins == nil }

// counter picks the cheapest way to add up a tally.
func (c *compiler) counter(t *tally, keys []scan.Key) counter {
	var sorted, unsorted []scan.Digit
	stride := 1
	place := func(k *scan.Key) {
		d := scan.Digit{Key: k, Stride: stride}
		stride *= k.Groups
		switch {
		case d.Reads(scan.DayColumn):
			t.days = append(t.days, d)
		case c.sorting.sorts(k):
			sorted = slices.Insert(sorted, 0, d)
		default:
			unsorted = slices.Insert(unsorted, 0, d)
		}
	}
	if t.bins != nil {
		place(t.bins)
	}
	for i := range slices.Backward(keys) {
		place(&keys[i])
	}

	if t.distinct {
		if marks := c.newMarkCounter(t, slices.Concat(sorted, unsorted)); marks != nil {
			t.cost = c.costs.scatterSums
			return marks
		}
	}
	// Sorted keys go first, which keeps the slots of neighbouring rows close together.
	s := c.slots(slices.Concat(sorted, unsorted))
	s.mask = c.and(t.mask, s.mask)
	if t.distinct {
		t.cost = directCostFactor * c.costs.scatterSums
		return c.newDistinct(t, s)
	}
	best, runs := c.planScatter(t, s, sorted), plan{}
	best = c.cheaper(best, c.planPairs(t, s, best))
	if !c.isSteady {
		best = c.cheaper(best, c.planCodes(t, s, sorted))
	}
	if !c.isSteady && (sorted != nil || t.has(scan.SumOfSquares)) {
		runs = c.planRuns(t, sorted, unsorted)
		best = c.cheaper(best, runs)
	}
	if t.usualCost = best.cost; c.isEven && !best.isEven {
		best = c.planEvenly(t, s, best, runs)
	}
	t.cost = best.cost
	return best.build()
}

// plan is a counter that has been priced but not built. The zero plan is impossible.
type plan struct {
	cost    int
	vectors int // that it needs, beyond what any plan does
	build   func() counter
	isEven  bool // see even.go
}

func (c *compiler) cheaper(possible, other plan) plan {
	if other.build != nil && other.vectors <= vectorsPerMeasure(c.measures) && other.cost < possible.cost {
		return other
	}
	return possible
}

// vectorsPerMeasure bounds the working memory of a measure that has no table. A table's
// slots and values take up to 64 vectors too.
func vectorsPerMeasure(measures int) int { return max(64, 512/measures) }

// target is the cell that a count of rows goes to, times 2^shift.
type target struct {
	cell  int32
	kind  scan.Kind
	shift uint8
}
