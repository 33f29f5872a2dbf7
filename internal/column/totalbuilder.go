package column

import (
	"errors"
	"math"
	"slices"
	"time"

	"ration/internal/day"
)

// BuildJitter returns the jitter that hides a patient in the time of building a total as well as
// the scan's own does in the scan. Each cache line of a cell may have to come from memory.
func (t *Totals) BuildJitter() time.Duration {
	scan, table := t.checked.scan, t.checked.schema
	row := periodRowShift + time.Duration(t.planes()/planesPerNanosecond)
	lines := 1 + ceilingDivide(t.cellWords-1, chunkBytes/8)
	row += time.Duration(len(t.axes))*warmShift + time.Duration(t.cellWords)*strayShift + time.Duration(lines)*loneShift
	shift := time.Duration(table.Unit.RowsPerDay)*row + patientDayShift
	return time.Duration(math.Ceil(float64(scan.Jitter) * max(1, float64(shift)/float64(scan.Shift(table)))))
}

// wordsPerPause takes a few microseconds to clear or add up.
const wordsPerPause = 2 * PauseTime

// StartBuilding returns a pass that adds the rows of some days to words, of which there must be Words.
// Once it has finished, Accumulate makes them a total. If proceed ever fails, they are useless.
func (t *Totals) StartBuilding(days day.Range, words []uint64, proceed func() bool) *Pass {
	for piece := range slices.Chunk(words, wordsPerPause) {
		if proceed() {
			clear(piece) // so that no row is the first to touch a page
		}
	}
	building := &Checked{domains: t.checked.domains, scan: &Scan{Days: days}, reads: t.checked.reads}
	scanner := NewScanner(building)
	scanner.compile = func(l layout) (*Program, error) {
		l.orders = l.orders[:sideOrder]
		c := building.newCompiler(l, scanner.kernels)
		if c.meetsNewer {
			return nil, errors.New("a total has no cells for the values of a later revision")
		}
		counter := t.newCounter(c, words)
		return c.program([]tally{{measures: noMeasures, counter: counter, cost: t.cellWords * c.costs.scatterMoments}}), nil
	}
	return scanner.Start(building.NewPartial(), 0, proceed)
}

// Accumulate adds to each cell those before it. It returns ErrStopped if proceed fails, which must then go on failing.
func (t *Totals) Accumulate(words []uint64, proceed func() bool) error {
	length, done := len(words), 0
	for _, a := range t.axes {
		stride := length / a.codes
		for line := range slices.Chunk(words, length) {
			for at := stride; at < length; at += wordsPerPause {
				later := line[at:min(length, at+wordsPerPause)]
				addEntries(later, line[at-stride:])
				if done += len(later); done >= wordsPerPause {
					if !proceed() {
						return ErrStopped
					}
					done = 0
				}
			}
		}
		length = stride
	}
	if !proceed() {
		return ErrStopped
	}
	return nil
}

// totalCounter takes each row straight to its cell of a total. A masked row adds 0 to the first.
type totalCounter struct {
	noTotals
	*Totals
	words  []uint64
	codes  [][]operand  // by axis
	values []totalValue // by measure
}

type totalValue struct {
	planes  []operand
	mask    operand
	squared bool
	limbs   int
}

func (t *Totals) newCounter(c *compiler, words []uint64) *totalCounter {
	c.present = c.input(input{kind: inputPresent})
	counter := &totalCounter{Totals: t, words: words}
	for _, a := range t.axes {
		counter.codes = append(counter.codes, c.outputs(c.codes(a.column), high))
	}
	for _, m := range t.measures {
		value, mask := number{high}, c.and(c.filter(m.Where), c.present)
		if m.Kind != Count {
			value, mask = c.codes(m.Column), c.and(mask, c.declared(m.Column))
		}
		counter.values = append(counter.values, totalValue{c.outputs(value, high), c.output(mask), m.Kind == SumOfSquares, c.limbs(m)})
	}
	return counter
}

func (c *totalCounter) add(w *worker, _ *totals) {
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		w.kernels.prefetch(w.takeShare(first))
		cells := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		clear(cells)
		for i, a := range c.axes {
			radix := uint32(a.codes)
			for row, code := range w.decodeBeside(c.codes[i], w.present, first)[:len(cells)] {
				cells[row] = cells[row]*radix + min(code, radix-1)
			}
		}
		words := c.words
		for _, value := range c.values {
			codes := w.decodeBeside(value.planes, w.operands[value.mask], first)
			for limb := range value.limbs {
				addLimbs(words, c.cellWords, cells, codes, value.squared, uint(limb*limbBits))
				words = words[1:]
				w.Worked(stepRows)
			}
		}
	}
}

func addLimbs(words []uint64, cellWords int, cells, codes []uint32, squared bool, shift uint) {
	for i, cell := range cells[:len(codes)] {
		value := uint64(codes[i])
		if squared {
			value *= value
		}
		words[int(cell)*cellWords] += value >> (shift & 63) & (1<<limbBits - 1)
	}
}
