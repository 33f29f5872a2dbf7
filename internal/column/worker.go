package column

import (
	"math/bits"
	"sync"

	"ration/internal/day"
)

// worker holds what a Partial needs only while blocks are being added.
type worker struct {
	*Program
	memory   *[]uint64
	operands []*vector
	fillers  []runFiller // by input
	totals   []totals    // by tally
	lanes    []uint32    // two steps' worth
	lists    [2][]*vector
	lastRows []uint32 // scratch for a runCounter
	weights  []uint64

	block      *view
	tile, rows int     // rows of the tile
	lastTile   *vector // scratch for present

	stored   []input   // the planes of a block that the inputs are, or look up
	upcoming []*vector // those planes of the next tile
	ahead    []*vector // the last of them, which nobody has been asked to fetch
}

// totals are a tally's running totals, and the cells that they are bound for.
type totals struct {
	words    []uint64
	rows     int // counted since the last flush
	mostRows int
	offset   int                      // what the day adds to a cell's position
	cells    [SumOfSquares + 1][]Cell // by kind; nil if it isn't asked for
	patients *patientSet
}

func (t *totals) credit(to target, count uint64) {
	t.cells[to.kind][t.offset+int(to.cell)].add(Cell{count >> (64 - to.shift), count << to.shift})
}

func (t *totals) creditAll(cell int32, count, sum, squares uint64) {
	at := t.offset + int(cell)
	if cells := t.cells[Count]; cells != nil {
		cells[at].Low += count
	}
	if cells := t.cells[Sum]; cells != nil {
		cells[at].add(Cell{Low: sum})
	}
	if cells := t.cells[SumOfSquares]; cells != nil {
		cells[at].add(Cell{Low: squares})
	}
}

// workerMemory spares each job from allocating and zeroing its vectors.
var workerMemory = sync.Pool{New: func() any { return new([]uint64) }}

// leastWorkerWords is enough for most scans, and so large that the allocator aligns it.
const leastWorkerWords = 32 << 10

func newWorker(partial *Partial) *worker {
	p := partial.program
	w := &worker{
		Program:  p,
		memory:   workerMemory.Get().(*[]uint64),
		operands: make([]*vector, p.machine.operands),
		fillers:  make([]runFiller, len(p.machine.inputs)),
		totals:   make([]totals, len(p.tallies)),
	}
	words := stepRows + (1+len(w.operands))*tileWords
	for i := range p.tallies {
		words += p.tallies[i].counter.size().words + pairWords
	}
	if len(*w.memory) < words {
		*w.memory = make([]uint64, max(words, leastWorkerWords))
	}
	free := *w.memory
	take := func(words int) (taken []uint64) {
		taken, free = free[:words:words], free[ceilingDivide(words, pairWords)*pairWords:]
		return taken
	}

	w.lanes, w.lastTile = halfWords(take(stepRows)), (*vector)(take(tileWords))
	for i := range w.operands {
		if w.operands[i] = (*vector)(take(tileWords)); i < len(constants) {
			*w.operands[i] = constants[i]
		}
	}
	for i, in := range p.machine.inputs {
		switch {
		case in.kind == inputRuns || in.kind == inputRunBit:
			w.fillers[i] = newRunFiller(in, p.null(in.column))
		case in.kind == inputPlane && in.column != DayColumn:
			w.stored = append(w.stored, in)
		case in.kind == inputLookup:
			for bit := range bits.Len32(p.null(in.column)) {
				w.stored = append(w.stored, input{kind: inputLookup, column: in.column, bit: bit})
			}
		}
	}
	w.upcoming = make([]*vector, len(w.stored))
	for i := range p.tallies {
		tally, t, size := &p.tallies[i], &w.totals[i], p.tallies[i].counter.size()
		t.words, t.mostRows = take(size.words), size.rows
		clear(t.words)
		for kind, measure := range tally.measures {
			if measure != noMeasure {
				t.cells[kind], t.patients = partial.cells[measure], partial.patients[measure]
			}
		}
	}
	return w
}

// Add adds the rows of a day's block to a partial result of p. Days outside
// the scan's range add nothing. The block is not read once Add has returned.
func (p *Program) Add(partial *Partial, d day.Day, block *Block) {
	p.AddWhile(partial, d, block, func() bool { return true })
}

// A step is one tally of one tile, or instructionsPerStep. Few take over 20 µs.
const stepsPerPause, instructionsPerStep = 16, 2048

// AddWhile is Add, but calls proceed between steps of a long block, at places that
// depend only on the number of rows. If that fails, the partial result is useless.
func (p *Program) AddWhile(partial *Partial, d day.Day, block *Block, proceed func() bool) {
	if !p.scan.Days.Contains(d) || block.rows == 0 {
		return
	}
	if partial.worker == nil {
		partial.worker = newWorker(partial)
	}
	w, dayCode := partial.worker, uint32(d-p.scan.Days.First)
	for i := range w.totals {
		if offset := sumOffsets(w.tallies[i].days, dayCode); offset != w.totals[i].offset {
			w.flush(i)
			w.totals[i].offset = offset
		}
	}
	w.block = &block.views[p.order]
	w.lookAhead(0)
	steps := 0
	for w.tile = 0; w.tile < block.tiles(); w.tile++ {
		w.kernels.prefetch(w.ahead)
		w.rows = block.rowsIn(w.tile)
		w.provideInputs(dayCode)
		w.kernels.execute(w.machine.code, w.operands)
		w.lookAhead(w.tile + 1)
		steps += len(w.machine.code) / instructionsPerStep
		for i := range w.totals {
			t := &w.totals[i]
			if t.offset == noCell {
				continue
			}
			if t.rows > t.mostRows-w.rows {
				w.flush(i)
			}
			t.rows += w.rows
			w.tallies[i].counter.add(w, t)
			steps++
			if steps >= stepsPerPause {
				if !proceed() {
					return
				}
				steps = 0
			}
		}
	}
}

func (w *worker) provideInputs(dayCode uint32) {
	for i := range w.machine.inputs {
		switch in := &w.machine.inputs[i]; {
		case in.kind == inputPresent:
			w.operands[in.operand] = w.present()
		case in.kind == inputLookup:
			w.lookUp(w.operands[in.operand], in.column, in.members)
		case in.kind != inputPlane:
			w.fillers[i].fill(w.operands[in.operand], w.block, w.tile)
		case in.column == DayColumn:
			w.operands[in.operand] = w.operands[dayCode>>in.bit&1]
		}
	}
	for i := range w.stored {
		if in := &w.stored[i]; in.kind == inputPlane {
			w.operands[in.operand] = w.upcoming[i]
		}
	}
}

// present returns the rows that the tile has.
func (w *worker) present() *vector {
	if w.rows == tileRows {
		return w.operands[operandHigh]
	}
	clear(w.lastTile[copy(w.lastTile[:w.rows/64], constants[operandHigh][:]):])
	w.lastTile[w.rows/64] = 1<<(w.rows%64) - 1
	return w.lastTile
}

// lookAhead finds the planes of the next tile to be counted, if the block has one.
func (w *worker) lookAhead(tile int) {
	if w.ahead = nil; tile == w.block.tiles() {
		return
	}
	for i := range w.stored {
		w.upcoming[i] = w.block.plane(w.stored[i].column, w.stored[i].bit, tile)
	}
	w.ahead = w.upcoming
}

// takeAhead returns planes for the caller to fetch.
func (w *worker) takeAhead(most int) (planes []*vector) {
	most = min(most, len(w.ahead))
	planes, w.ahead = w.ahead[:most], w.ahead[most:]
	return planes
}

// vectors looks operands up, into one of two lists that later calls reuse.
func (w *worker) vectors(list int, operands []operand) []*vector {
	w.lists[list] = w.lists[list][:0]
	for _, operand := range operands {
		w.lists[list] = append(w.lists[list], w.operands[operand])
	}
	return w.lists[list]
}

// decodeSteps decodes two numbers for each row of the tile, a step at a time.
// With no operands for the values, they are the slots.
func (w *worker) decodeSteps(slots, values []operand, use func(firstRow int, slots, values []uint32)) {
	slotPlanes, valuePlanes := w.vectors(0, slots), w.vectors(1, values)
	slotLanes, valueLanes := w.lanes, w.lanes
	for first := 0; first < w.rows; first += stepRows {
		rows := min(stepRows, w.rows-first)
		padded := ceilingDivide(rows, chunkRows) * chunkRows
		w.kernels.decode(slotPlanes, first/chunkRows, slotLanes[:padded])
		if values != nil {
			valueLanes = w.lanes[stepRows:]
			w.kernels.decode(valuePlanes, first/chunkRows, valueLanes[:padded])
		}
		use(first, slotLanes[:rows], valueLanes[:rows])
	}
}

func (w *worker) flush(tally int) {
	if t := &w.totals[tally]; t.rows > 0 {
		w.tallies[tally].counter.flush(t)
		clear(t.words)
		t.rows = 0
	}
}

// settle brings the cells up to date, and gives the worker's memory back.
func (p *Partial) settle() {
	if w := p.worker; w != nil {
		for tally := range w.totals {
			w.flush(tally)
		}
		workerMemory.Put(w.memory)
		p.worker = nil
	}
}
