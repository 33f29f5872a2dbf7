package planes

import (
	"errors"

	"ration/internal/day"
	"ration/internal/scan"
)

// A Grid has a cell of words for every combination of codes in some columns, with the first column the most significant.
type Grid struct {
	Axes []int
	// Measures have no bins and count no patients. Each takes as many words of a cell as its entry of Limbs says.
	Measures []scan.Measure
	Limbs    []int
	Words    []uint64
}

// LimbBits is how many bits of each row's value one word of a Grid adds up. A measure's first word has the lowest.
const LimbBits = 24

// StartGrid begins a pass that adds the rows of some days to a grid. The grid may read only columns that the checked scan does.
func StartGrid(checked *scan.Checked, days day.Range, grid Grid, proceed func() bool) *Pass {
	scanner := NewScanner(&scan.Checked{Domains: checked.Domains, Scan: &scan.Scan{Days: days}, Reads: checked.Reads})
	scanner.compile = func(l layout) (*Program, error) {
		l.orders = l.orders[:sideOrder]
		c := scanner.checked.newCompiler(l, scanner.kernels)
		if c.meetsNewer {
			return nil, errors.New("a total has no cells for the values of a later revision")
		}
		counter := c.newGridCounter(grid)
		return c.program([]tally{{measures: noMeasures, counter: counter, cost: counter.cellWords * c.costs.scatterMoments}}), nil
	}
	return scanner.Start(scanner.checked.NewPartial(), 0, proceed)
}

// gridCounter takes each row straight to its cell of a grid. A masked row adds 0 to the first.
type gridCounter struct {
	noTotals
	cellWords int
	radixes   []uint32 // by axis
	words     []uint64
	codes     [][]operand // likewise
	values    []gridValue // by measure
}

type gridValue struct {
	planes  []operand
	mask    operand
	squared bool
	limbs   int
}

func (c *compiler) newGridCounter(grid Grid) *gridCounter {
	c.present = c.input(input{kind: inputPresent})
	counter := &gridCounter{words: grid.Words}
	for _, column := range grid.Axes {
		counter.radixes, counter.codes = append(counter.radixes, c.Null(column)+1), append(counter.codes, c.outputs(c.codes(column), high))
	}
	for i, m := range grid.Measures {
		value, mask := number{high}, c.and(c.filter(m.Where), c.present)
		if m.Kind != scan.Count {
			value, mask = c.codes(m.Column), c.and(mask, c.declared(m.Column))
		}
		counter.values = append(counter.values, gridValue{c.outputs(value, high), c.output(mask), m.Kind == scan.SumOfSquares, grid.Limbs[i]})
		counter.cellWords += grid.Limbs[i]
	}
	return counter
}

func (c *gridCounter) add(w *worker, _ *totals) {
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		w.kernels.prefetch(w.takeShare(first))
		cells := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		clear(cells)
		for i, radix := range c.radixes {
			for row, code := range w.decodeBeside(c.codes[i], w.present, first)[:len(cells)] {
				cells[row] = cells[row]*radix + min(code, radix-1)
			}
		}
		words := c.words
		for _, value := range c.values {
			codes := w.decodeBeside(value.planes, w.operands[value.mask], first)
			for limb := range value.limbs {
				addLimbs(words, c.cellWords, cells, codes, value.squared, uint(limb*LimbBits))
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
		words[int(cell)*cellWords] += value >> (shift & 63) & (1<<LimbBits - 1)
	}
}
