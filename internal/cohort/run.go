package cohort

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"unsafe"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Bucket has all the rows of some patients, in every table.
type Bucket interface {
	// Patients returns a number above that of every patient. A patient has the same number in all tables.
	Patients() int
	// Read calls use with the rows of each of a pass's readings, in the order of their days. It should call it now and then
	// even if no row passes. If use returns false, Read returns at once.
	Read(p *Pass, use func(*Chunk) bool) error
	// ByPatient returns a column of a table of patients, as segment.Segment.ByPatient does.
	ByPatient(table *schema.Schema, position int, proceed func() bool) ([]uint32, error)
}

// Chunk is some of a reading's rows. Its values are 0 for NULL, and otherwise the code plus 1.
type Chunk = planes.Batch

const mostChunkRows = planes.BatchRows

// worker is the state of one run of a program on one bucket.
type worker struct {
	*Checked
	memory        // for a chunk or a batch
	state  memory // for the whole run
	home   *sync.Pool

	// wanted is 1 for each patient who may still yield a row, and 0 for the others.
	wanted   []uint8
	seen     [][]uint8 // by reading: 1 for each patient who has a row. It is right only for wanted patients.
	shelves  [][]shelf // by reading
	folded   []foldState
	chunk    *Chunk
	narrowed bool                    // whether any patient may be unwanted
	kept     Chunk                   // the wanted patients' rows of the chunk
	days     *[mostChunkRows]day.Day // for kept

	firstPatient int                   // of the shelf
	unshelved    []relation            // by reading
	rooms        []relation            // for those of the shelved readings, in their order
	patientRows  [shelfPatients]uint32 // in all readings
	from, to     int                   // the batch's patients on the shelf
	results      []relation            // by step
	done         []bool
}

// Add runs the program on a bucket, on the caller's core, and adds the result to a partial that came from Result.
// It calls proceed between short steps. If that returns false, Add returns scan.ErrStopped.
// After any error the partial is useless. No row can cause an error.
func (c *Checked) Add(partial *scan.Partial, bucket Bucket, proceed func() bool) error {
	return c.AddRound(partial, bucket, 0, 1, proceed)
}

// AddRound is Add for the patients whose numbers leave round when they are divided by rounds.
// Each round reads the whole bucket, and holds only its own patients' rows.
func (c *Checked) AddRound(partial *scan.Partial, bucket Bucket, round, rounds int, proceed func() bool) error {
	w := newWorker(c.roomBits(), proceed)
	defer w.retire()
	if !c.buildTables(w.Pause) {
		return scan.ErrStopped
	}
	w.Checked, w.narrowed = c, rounds > 1
	w.wanted = w.state.flags.filled(wholeShelves(bucket.Patients()), uint8(truth(rounds == 1)))
	for patient := round; rounds > 1 && patient < len(w.wanted); patient += rounds {
		w.wanted[patient] = 1
		w.Worked(loopTime)
	}
	readings := len(c.readings)
	w.seen, w.shelves, w.unshelved = make([][]uint8, readings), make([][]shelf, readings), make([]relation, readings)
	w.folded, w.results, w.done = make([]foldState, c.folds), make([]relation, c.steps), make([]bool, c.steps)
	w.state.positions.take(rand.IntN(slabItems)) // so that no one row is sure to need a further slab for the shelves
	if err := w.readAll(bucket); err != nil {
		return err
	}
	w.makeRoomToUnshelve()
	tally := c.output.start(&w.state, partial)
	for w.firstPatient = 0; w.firstPatient < len(w.wanted) && !w.Stopped(); w.firstPatient += shelfPatients {
		w.runShelf(tally)
	}
	if w.Stopped() {
		return scan.ErrStopped
	}
	return nil
}

// buildTables builds the program's tables, unless proceed stops it. They are built once, and from no row.
func (c *Checked) buildTables(proceed func() bool) bool {
	for _, prepare := range c.preparations {
		if prepare(); !proceed() {
			return false
		}
	}
	return true
}

func wholeShelves(patients int) int {
	return (patients + shelfPatients - 1) / shelfPatients * shelfPatients
}

// Getting fresh memory takes long, and may start a collection. So a worker has room for the largest
// batch before it reads a row. Only a program that is too slow for any real cap needs more than 1<<mostRoomBits words.
const leastRoomBits, mostRoomBits = 16, 23

// spareWorkers keeps workers by the size of that room, so that a job need not make its own.
var spareWorkers [mostRoomBits + 1]sync.Pool

func newWorker(bits int64, proceed func() bool) *worker {
	if w, found := spareWorkers[bits].Get().(*worker); found {
		w.Restart(proceed)
		return w
	}
	p := new(pacer)
	p.Restart(proceed)
	w := &worker{memory: newMemory(p), state: newMemory(p), days: new([mostChunkRows]day.Day), home: &spareWorkers[bits]}
	clear(w.days[:])
	w.values.zeros(1 << bits)
	w.positions.zeros(1 << bits)
	w.release([2]place{})
	return w
}

func (w *worker) retire() {
	*w.pacer = pacer{}
	w.release([2]place{})
	w.values.slabs, w.positions.slabs = [][]int64{w.values.slabs[0]}, [][]uint32{w.positions.slabs[0]}
	state := memory{w.pacer, w.state.values.emptied(), w.state.positions.emptied(), w.state.flags.emptied()}
	*w = worker{memory: w.memory, state: state, days: w.days, home: w.home}
	w.home.Put(w)
}

// readAll makes the passes. After each, it stops wanting the patients who lack a row that they need or have one that excludes them, so that later passes shelve nothing of theirs.
func (w *worker) readAll(bucket Bucket) error {
	needs := slices.Clone(w.needs)
	for _, pass := range w.passes {
		for _, r := range pass.readings {
			w.startReading(r)
		}
		var err error
		if hasDays(pass.readings[0].Table) {
			err = bucket.Read(pass, func(chunk *Chunk) bool {
				w.take(pass.readings[chunk.Choice], chunk)
				return w.Pause()
			})
		} else {
			for _, r := range pass.readings {
				err = cmp.Or(err, w.lookUp(r, bucket))
			}
		}
		if w.Stopped() {
			return scan.ErrStopped
		} else if err != nil {
			return err
		}
		if w.onlyShelves() {
			break
		}
		needs, w.narrowed = slices.DeleteFunc(needs, w.meet), true
		for _, r := range pass.readings {
			if slices.Contains(w.excluded, r) {
				w.keepWanted(asWords(w.seen[r.index]), math.MaxUint64)
			}
		}
	}
	return nil
}

func (w *worker) take(r *Reading, chunk *Chunk) {
	if w.chunk = chunk; r.shelved {
		w.shelve(r, chunk)
	} else {
		markSeen(w.seen[r.index], chunk.Patients)
	}
	for _, f := range r.folds {
		f.add(w)
	}
	w.release([2]place{})
}

// meet stops wanting the patients who have no row in a set of readings. It reports false if some of those are still to be made.
func (w *worker) meet(set []*Reading) bool {
	if slices.ContainsFunc(set, func(r *Reading) bool { return w.seen[r.index] == nil }) {
		return false
	}
	found := asWords(w.seen[set[0].index])
	if len(set) > 1 {
		found = asWords(w.state.flags.zeros(len(w.wanted)))
		for _, r := range set {
			for at, word := range paced(w.pacer, asWords(w.seen[r.index]), loopTime) {
				found[at] |= word
			}
		}
	}
	w.keepWanted(found, 0)
	return true
}

// keepWanted stops wanting the patients whose flag, once flipped, is 0.
func (w *worker) keepWanted(flags []uint64, flip uint64) {
	for from, to := range w.Parts(len(flags), loopTime) {
		wanted := asWords(w.wanted)[from:to]
		for at, word := range flags[from:to] {
			wanted[at] &= word ^ flip
		}
	}
}

// asWords returns whole shelves of flags, eight patients at a time.
func asWords(flags []uint8) []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(unsafe.SliceData(flags))), len(flags)/8)
}

// startReading writes a reading's state just before its rows come, which leaves that state in the cache.
func (w *worker) startReading(r *Reading) {
	w.seen[r.index] = w.state.flags.zeros(len(w.wanted))
	for _, f := range r.folds {
		f.start(w)
	}
	if r.shelved {
		w.shelves[r.index] = make([]shelf, len(w.wanted)/shelfPatients)
		for i := range w.shelves[r.index] {
			w.turnPage(&w.shelves[r.index][i], 1+len(r.Columns))
		}
	}
}

// runShelf runs the steps on one shelf, in batches. A batch ends with the patient who brings it to batchRows shelved rows.
// The first ends at a random number of rows, so that no one row is sure to cause a further batch.
func (w *worker) runShelf(tally func(*worker, relation)) {
	var rows int64
	clear(w.patientRows[:])
	for i, r := range w.shelved {
		w.unshelved[r.index] = w.unshelve(r, w.rooms[i])
		rows += int64(w.unshelved[r.index].len())
	}
	taken := int64(0)
	w.to = 0
	for full := 1 + rand.Int64N(w.batchRows); w.to < shelfPatients && w.Pause(); full += ((taken-full)/w.batchRows + 1) * w.batchRows {
		if w.from = w.to; rows < full {
			w.to = shelfPatients
		}
		for ; w.to < shelfPatients && taken < full; w.to++ {
			taken += int64(w.patientRows[w.to])
		}
		clear(w.done)
		tally(w, w.output.rows.run(w))
		w.release([2]place{})
	}
}
