package cohort

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"ration/internal/column"
)

// Bucket has all the rows of some patients, in every table.
type Bucket interface {
	// Patients returns a number above that of every patient. A patient has the same number in all tables.
	Patients() int
	// Read calls use with the rows of each of a pass's readings, in the order of their days. It should call it now and then
	// even if no row passes. If use returns false, Read returns at once.
	Read(p *Pass, use func(*Chunk) bool) error
}

// Chunk is some of a reading's rows. Its values are 0 for NULL, and otherwise the code plus 1.
type Chunk = column.Batch

const mostChunkRows = column.BatchRows

// worker is the state of one run of a program on one bucket.
type worker struct {
	*Checked
	memory         // for a chunk, or for a shelf and its batch
	state   memory // for the whole run
	proceed func() bool
	stopped bool

	// wanted is 1 for each patient who may still yield a row, and 0 for the others.
	wanted  []uint8
	seen    [][]uint8 // by reading: 1 for each patient who has a row. It is right only for wanted patients.
	shelves [][]shelf // by reading
	folded  []foldState
	chunk   *Chunk

	firstPatient int                   // of the shelf
	unshelved    []relation            // by reading
	patientRows  [shelfPatients]uint32 // in all of those
	from, to     int                   // the batch's patients on the shelf
	results      []relation            // by step
	done         []bool
}

// spareWorkers keeps arenas, so that a job need not allocate and zero its own.
var spareWorkers = sync.Pool{New: func() any { return new(worker) }}

// Add runs the program on a bucket, on the caller's core, and adds the result to a partial that came from Result.
// It calls proceed between short steps. If that returns false, Add returns column.ErrStopped.
// After any error the partial is useless. No row can cause an error.
func (c *Checked) Add(partial *column.Partial, bucket Bucket, proceed func() bool) error {
	for _, prepare := range c.preparations {
		prepare()
	}
	w := spareWorkers.Get().(*worker)
	defer w.retire()
	w.Checked, w.proceed = c, proceed
	w.wanted = w.state.flags.filled(wholeShelves(bucket.Patients()), 1)
	readings := len(c.readings)
	w.seen, w.shelves, w.unshelved = make([][]uint8, readings), make([][]shelf, readings), make([]relation, readings)
	w.folded, w.results, w.done = make([]foldState, c.folds), make([]relation, c.steps), make([]bool, c.steps)
	if err := w.readAll(bucket); err != nil {
		return err
	}
	tally := c.output.start(&w.state, partial)
	for w.firstPatient = 0; w.firstPatient < len(w.wanted) && !w.stopped; w.firstPatient += shelfPatients {
		w.runShelf(tally)
	}
	if w.stopped {
		return column.ErrStopped
	}
	return nil
}

func wholeShelves(patients int) int {
	return (patients + shelfPatients - 1) / shelfPatients * shelfPatients
}

func (w *worker) retire() {
	keep := func(m memory) memory {
		return memory{m.values.emptied(), m.positions.emptied(), m.flags.emptied()}
	}
	*w = worker{memory: keep(w.memory), state: keep(w.state)}
	spareWorkers.Put(w)
}

// pause lets the caller give way to other work, and reports whether to go on.
func (w *worker) pause() bool {
	w.stopped = w.stopped || !w.proceed()
	return !w.stopped
}

// readAll makes the passes. After each, it stops wanting the patients who lack a row that they need, so that later passes shelve nothing of theirs.
func (w *worker) readAll(bucket Bucket) error {
	needs := slices.Clone(w.needs)
	for _, pass := range w.passes {
		for _, r := range pass.readings {
			w.startReading(r)
		}
		err := bucket.Read(pass, func(chunk *Chunk) bool {
			w.take(pass.readings[chunk.Choice], chunk)
			return w.pause()
		})
		if w.stopped {
			return column.ErrStopped
		} else if err != nil {
			return err
		}
		needs = slices.DeleteFunc(needs, w.meet)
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
	for at := 0; at < len(w.wanted); at += 8 { // eight patients at a time
		var found uint64
		for _, r := range set {
			found |= binary.NativeEndian.Uint64(w.seen[r.index][at:])
		}
		binary.NativeEndian.PutUint64(w.wanted[at:], found&binary.NativeEndian.Uint64(w.wanted[at:]))
	}
	return true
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
	for _, r := range w.shelved {
		w.unshelved[r.index] = w.unshelve(r)
		rows += int64(w.unshelved[r.index].len())
	}
	mark, taken := w.mark(), int64(0)
	w.to = 0
	for full := 1 + rand.Int64N(w.batchRows); w.to < shelfPatients && w.pause(); full += ((taken-full)/w.batchRows + 1) * w.batchRows {
		if w.from = w.to; rows < full {
			w.to = shelfPatients
		}
		for ; w.to < shelfPatients && taken < full; w.to++ {
			taken += int64(w.patientRows[w.to])
		}
		clear(w.done)
		tally(w, w.output.rows.run(w))
		w.release(mark)
	}
	w.release([2]place{})
}
