package column

import (
	"math"
	"math/bits"
	"slices"

	"ration/internal/day"
)

// Builder makes one total from the blocks of its days.
type Builder struct {
	totals  *Totals
	words   []uint64
	program *Program
	partial Partial // holds the worker, and no cells
}

// building returns the scan that has a total's cells, which may be more than MaxCells.
func (t *Totals) building() *Scan {
	scan := &Scan{Days: t.checked.scan.Days, Measures: t.measures}
	for _, a := range t.axes {
		scan.Keys = append(scan.Keys, Key{Column: a.column, Groups: a.codes})
	}
	return scan
}

// Exposure returns how many times further a patient can move the time of building a
// total than that of the scan. A large total is not in the core's cache.
func (t *Totals) Exposure() float64 {
	return float64(t.building().Shift(t.checked.schema)) / float64(t.checked.scan.Shift(t.checked.schema))
}

// NewBuilder returns a Builder that fills words, of which there must be Words. It calls
// proceed now and then, and if that fails, the words are useless.
func (t *Totals) NewBuilder(words []uint64, proceed func() bool) *Builder {
	for piece := range slices.Chunk(words, wordsPerPause) {
		if proceed() {
			clear(piece) // so that no row is the first to touch a page
		}
	}
	building := &Checked{domains: t.checked.domains, scan: t.building(), reads: t.checked.reads}
	c := building.newCompiler(fastest)
	counter := &totalCounter{table: totals{words: words}, cellWords: t.cellWords}
	var cell number
	for _, a := range t.axes {
		cell = c.addTimes(c.codes(a.column), cell, uint64(a.codes))
	}
	counter.cell = c.outputs(cell.resized(bits.Len(uint(t.Words/t.cellWords-1))), high)
	for _, m := range t.measures {
		value, mask := number{high}, c.filter(m.Where)
		if m.Kind != Count {
			value, mask = c.codes(m.Column), c.and(mask, c.declared(m.Column))
		}
		counter.values = append(counter.values, totalValue{c.outputs(value, high), c.output(mask), m.Kind == SumOfSquares, c.limbs(m)})
	}
	return &Builder{totals: t, words: words, program: c.program([]tally{{measures: noMeasures, counter: counter, cost: t.cellWords * c.costs.scatterMoments}})}
}

// AddWhile adds a day's rows, like Program.AddWhile.
func (b *Builder) AddWhile(d day.Day, block *Block, proceed func() bool) bool {
	return b.program.AddWhile(&b.partial, d, block, proceed)
}

// wordsPerPause takes about 50 µs to add up.
const wordsPerPause = 1 << 16

// Finish adds to each cell those before it, which makes the words a total. It calls proceed
// now and then, and if that fails, the words are useless.
func (b *Builder) Finish(proceed func() bool) {
	b.partial.Settle()
	length, done := len(b.words), 0
	for _, a := range b.totals.axes {
		stride := length / a.codes
		for line := range slices.Chunk(b.words, length) {
			for at := stride; at < length; at += wordsPerPause {
				later := line[at:min(length, at+wordsPerPause)]
				addEntries(later, line[at-stride:])
				done += len(later)
				if done >= wordsPerPause {
					if !proceed() {
						return
					}
					done = 0
				}
			}
		}
		length = stride
	}
}

// totalCounter takes each row straight to its cell of a total.
type totalCounter struct {
	table     totals
	cellWords int
	cell      []operand
	values    []totalValue // by measure
}

type totalValue struct {
	planes  []operand
	mask    operand
	squared bool
	limbs   int
}

func (c *totalCounter) size() counterSize { return counterSize{0, math.MaxInt / 2} }

func (c *totalCounter) add(w *worker, _ *totals) {
	if w.warm {
		w.keepWarm(&c.table)
	}
	w.decodeSteps(c.cell, operandHigh, func(firstRow int, cells []uint32) {
		w.kernels.prefetch(w.takeShare(firstRow))
		words := c.table.words
		for _, value := range c.values {
			codes := w.decodeBeside(value.planes, value.mask, firstRow)
			for limb := range value.limbs {
				addLimbs(words, c.cellWords, cells, codes, value.squared, uint(limb*limbBits))
				words = words[1:]
			}
		}
	})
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

func (c *totalCounter) flush(*totals) {}
