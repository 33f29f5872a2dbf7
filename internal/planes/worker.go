package planes

import (
	"sync"

	"ration/internal/scan"
)

// worker holds what a pass needs only while periods are being added.
type worker struct {
	*Program
	*Pacer
	memory   *[]uint64
	operands []*vector
	fillers  []runFiller // by computed input
	warmers  []warmer    // likewise
	totals   []totals    // by tally
	lanes    []uint32    // two steps' worth, and two queues'
	lists    [2][]*vector
	dealt    [2]maskedPlanes // a scatter's slots and values
	lastRows []uint32        // scratch for a runCounter
	weights  []uint64

	distinct  []distinctState // by measure, in a Pass
	gathering *gathering      // in a Selection

	window
	tile, rows int     // rows of the tile
	chunks     int     // of the tile that are worked on, which may be more than its rows fill
	present    *vector // the rows that the tile has
	lastTile   *vector // scratch for present

	upcoming []*vector // the stored planes of the next tile
	ahead    []*vector // the last of them, which nobody has been asked to fetch
}

// totals are a tally's running totals, and the cells that they are bound for.
type totals struct {
	*Pacer
	stepTime int // half a step's cost, which keeps the quickest scatters from pausing for each tile
	words    []uint64
	used     bool // whether the words hold anything
	// The words are flushed whenever rows reaches flushRows. It starts at a random number.
	rows, flushRows int
	stretch         int                                // for a runCounter: the first that has not ended in the window
	stretchEnds     []uint32                           // and the row after each stretch of each day
	warmer                                             // for a scatterCounter
	queued          int                                // likewise: its rows that wait for their batch
	offset          int                                // what the day adds to a cell's position
	cells           [scan.SumOfSquares + 1][]scan.Cell // by kind; nil if it isn't asked for
}

func (t *totals) credit(to target, count uint64) {
	t.cells[to.kind][t.offset+int(to.cell)].Add(scan.Cell{High: count >> (64 - to.shift), Low: count << to.shift})
}

func (t *totals) creditAll(cell int32, count, sum, squares uint64) {
	at := t.offset + int(cell)
	if cells := t.cells[scan.Count]; cells != nil {
		cells[at].Low += count
	}
	if cells := t.cells[scan.Sum]; cells != nil {
		cells[at].Add(scan.Cell{Low: sum})
	}
	if cells := t.cells[scan.SumOfSquares]; cells != nil {
		cells[at].Add(scan.Cell{Low: squares})
	}
}

// workerMemory spares each job from allocating and zeroing its vectors.
var workerMemory = sync.Pool{New: func() any { return new([]uint64) }}

// mostKeptWords keeps a large scan's memory from passing to small ones, which have not reserved it.
const mostKeptWords = 4 * scan.LeastWorkerWords

func (p *Program) workerWords() int {
	words := queueRows + stepRows + (1+p.machine.operands)*tileWords
	for i := range p.tallies {
		words += p.tallies[i].counter.size().words + pairWords
	}
	return words
}

// WorkerBytes returns the memory that a pass has beside its result's cells.
func (p *Program) WorkerBytes() int64 { return 8 * int64(max(p.workerWords(), scan.LeastWorkerWords)) }

func (p *Program) newWorker(partial *scan.Partial, pacer *Pacer) *worker {
	w := &worker{
		Program:  p,
		Pacer:    pacer,
		memory:   workerMemory.Get().(*[]uint64),
		operands: make([]*vector, p.machine.operands, p.machine.operands+1),
		fillers:  make([]runFiller, len(p.computed)),
		warmers:  make([]warmer, len(p.computed)),
		totals:   make([]totals, len(p.tallies)),
	}
	words := p.workerWords()
	if len(*w.memory) < words {
		*w.memory = Uncleared[uint64](max(words, scan.LeastWorkerWords))
	}
	free := Stale((*w.memory)[:words])
	take := func(words int) (taken []uint64) {
		taken, free = free[:words:words], free[ceilingDivide(words, pairWords)*pairWords:]
		return taken
	}

	w.lanes, w.lastTile = halfWords(take(queueRows+stepRows)), (*vector)(take(tileWords))
	for i := range w.operands {
		if w.operands[i] = (*vector)(take(tileWords)); i < len(constants) {
			*w.operands[i] = constants[i]
		}
	}
	if len(p.machine.parts) > 1 {
		w.operands = append(w.operands, new(vector)) // see cut
	}
	for i, in := range p.computed {
		if in.kind == inputRuns || in.kind == inputRunBit {
			w.fillers[i] = newRunFiller(in, p.lastRun)
		}
	}
	w.upcoming = make([]*vector, len(p.stored))
	for i := range p.tallies {
		tally, t, size := &p.tallies[i], &w.totals[i], p.tallies[i].counter.size()
		t.Pacer, t.words, t.flushRows = pacer, Cleared(pacer, take(size.words)), size.rows-tileRows
		t.rows, t.stepTime = p.dither(t.flushRows), tally.cost/(2*tileRows/stepRows)
		for kind, measure := range tally.measures {
			if measure != noMeasure {
				t.cells[kind] = partial.Cells(measure)
			}
		}
	}
	return w
}

// vectorTime is the nanoseconds to fetch or to fill a vector.
const vectorTime = 32

// workedStep counts a step's rows, each of which has reached a place in a table of so many bytes.
func (t *totals) workedStep(tableBytes int) {
	const uncachedBytes = 16 << 20
	t.Worked(t.stepTime + tableBytes/(uncachedBytes/PauseTime))
}

// addTiles adds the window's rows, and reports whether to go on.
func (w *worker) addTiles(tiles int) bool {
	w.find(w.upcoming, &w.window, 0)
	w.kernels.prefetch(w.upcoming)
	for w.tile = 0; w.tile < tiles && !w.stopped; w.tile++ {
		if w.kernels.isEven {
			w.enterEvenTile(tiles)
		} else {
			w.enterTile()
		}
		w.takeUpcoming(tiles)
		w.computeInputs()
		for _, code := range w.machine.parts {
			w.kernels.execute(code, w.operands, w.takeAhead(min(w.inMachine, len(code)/2)))
			w.Worked(len(code) * w.kernels.costs.gate)
		}
		for i := range w.totals {
			w.count(i)
		}
		w.kernels.prefetch(w.takeAhead(len(w.ahead)))
		w.Worked((1 + len(w.stored)) * vectorTime)
	}
	return !w.stopped
}

// count adds the tile to a tally.
func (w *worker) count(tally int) {
	t := &w.totals[tally]
	if t.offset == scan.NoCell {
		return
	}
	w.tallies[tally].counter.add(w, t)
	t.used, t.rows = true, t.rows+w.rows
	if t.rows >= t.flushRows {
		w.flush(tally)
		t.rows -= t.flushRows
	}
}

// takeUpcoming makes the upcoming planes the tile's own, and finds those to fetch meanwhile. It never
// looks into the next period, as the time to hide that fetch would come and go with the 8,192nd row.
func (w *worker) takeUpcoming(tiles int) {
	for i, plane := range w.stored {
		if plane.operand != operandLow {
			w.operands[plane.operand] = w.upcoming[i]
		}
	}
	if w.tile+1 < tiles {
		w.find(w.upcoming, &w.window, w.tile+1)
		w.ahead = w.upcoming
	}
}

func (w *worker) computeInputs() {
	for i := range w.computed {
		switch in := &w.computed[i]; in.kind {
		case inputPresent:
			w.operands[in.operand] = w.present
		case inputLookup:
			if len(in.members) <= 1<<scan.MostWarmLookupBits/64 {
				w.warmers[i].keepWarm(in.members)
			}
			w.lookUp(w.operands[in.operand], in.column, in.bit, in.members)
			w.Worked(w.kernels.costs.scatterCounts)
		case inputPage:
			w.lookUpPage(in)
			w.Worked(w.kernels.costs.page)
		case inputRuns, inputRunBit, inputDays, inputDayBit:
			if w.tile == 0 {
				w.fillers[i].enter(in, &w.window)
				w.Worked(len(w.fillers[i].rows))
			}
			w.fillers[i].fill(w.operands[in.operand], w.tile)
			w.Worked(vectorTime)
		case inputPlane: // of the day
			w.operands[in.operand] = w.operands[w.firstDay>>in.bit&1]
		}
	}
}

// vectors looks operands up, into one of two lists that later calls reuse.
func (w *worker) vectors(list int, operands []operand) []*vector {
	w.lists[list] = w.lists[list][:0]
	for _, operand := range operands {
		w.lists[list] = append(w.lists[list], w.operands[operand])
	}
	return w.lists[list]
}

// decodeSteps decodes a number for each row of the tile, a step at a time. It is 0 outside
// the mask, and past the last row.
func (w *worker) decodeSteps(planes []operand, mask *vector, use func(firstRow int, lanes []uint32)) {
	vectors := w.vectors(0, planes)
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		use(first, w.decodeStep(vectors, mask, first, w.lanes))
	}
}

// decodeBeside decodes a second number for the step that decodeSteps is at.
func (w *worker) decodeBeside(planes []operand, mask *vector, firstRow int) []uint32 {
	return w.decodeStep(w.vectors(1, planes), mask, firstRow, w.lanes[stepRows:])
}

func (w *worker) decodeStep(planes []*vector, mask *vector, first int, lanes []uint32) []uint32 {
	lanes = lanes[:min(stepRows, w.chunks*chunkRows-first)]
	w.kernels.decode(planes, mask, first/chunkRows, lanes)
	clear(lanes[w.rowsOf(first, lanes):])
	return lanes
}

// rowsOf returns how many of a step's lanes are rows.
func (w *worker) rowsOf(first int, lanes []uint32) int { return min(len(lanes), max(0, w.rows-first)) }

func (w *worker) flush(tally int) {
	if t := &w.totals[tally]; t.used {
		w.tallies[tally].counter.flush(t)
		Cleared(w.Pacer, t.words)
		t.used = false
	}
}

func (w *worker) release() {
	if len(*w.memory) <= mostKeptWords {
		workerMemory.Put(w.memory)
	}
}
