package cohort

import (
	"math/bits"
	"slices"
	"unsafe"

	"ration/internal/scan"
)

// fold aggregates each patient's rows while they are being read, in arrays with a place for each patient. The rows are never
// stored or sorted. Most criteria of a cohort need no more: "has any such row", "first such day", "how many".
type fold struct {
	index    int
	reading  *Reading
	rows     *step // yields the rows of the worker's chunk, in no order
	filtered bool  // whether those may be fewer than the reading's
	parts    []foldPart
	stride   int   // the words of a patient's totals
	coldTime int64 // that a chunk adds if it finds nothing in the caches
}

type foldPart struct {
	facts
	function Function
	arg      value // the zero value, if the count of the rows is all that the function needs
	word     int   // of its total, among a patient's
}

// hasTotal is false if the part needs only to know whether the patient has a row.
func (part *foldPart) hasTotal() bool { return part.arg.of != nil || part.function == Count }

// foldState has a place for each patient of the bucket.
type foldState struct {
	seen   []uint8 // 1 if the patient has a row
	totals []uint32
}

// canFold reports whether a node is a Read under any Filters and Projects, and the aggregates can take one row at a time.
func canFold(n *Node, list []Aggregate) bool {
	for n.Op == Filter || n.Op == Project {
		n = n.Inputs[0]
	}
	return n.Op == Read && !slices.ContainsFunc(list, func(a Aggregate) bool { return a.Function == CountDistinct })
}

func (c *compiler) fold(n *Node, list []Aggregate, neverEmpty bool) *fold {
	f, words, coldBefore := &fold{index: c.folds}, c.words, c.coldLoopsTime()
	f.rows = c.chunkStep(f, n)
	for _, a := range list {
		part, arg := foldPart{function: a.Function}, factsOf(1)
		if a.Function == Count && a.Value != nil && a.Value.Kind == Constant && a.Value.Value != Null { // as in COUNT(1)
			a.Value = nil
		}
		if a.Value != nil || a.Function > Count {
			part.arg = c.value(a.Value, f.rows.shape)
			arg = part.arg.facts
		}
		if part.hasTotal() {
			c.time(f.reading.days(), ownCacheTime)
			c.time(f.rows.rows, 2*loopTime)
		}
		part.facts = c.aggregateFacts(a.Function, arg, layout{longest: f.rows.rows.total, neverEmpty: neverEmpty})
		f.parts = append(f.parts, part)
	}
	f.stride = layOut(f.parts)
	lines := int64((f.stride + lineWords - 1) / lineWords)
	c.time(f.reading.days(), c.stateTime(lines)-lines*ownCacheTime)
	f.coldTime = c.coldLoopsTime() - coldBefore
	if f.filtered {
		c.time(f.reading.days(), c.stateTime(1))
		c.time(f.rows.rows, 2*loopTime)
	}
	c.words = words.plus(amount{0, (c.words.perDay - words.perDay) / f.rows.rows.perDay * mostChunkRows})
	c.folds++
	f.reading.folds = append(f.reading.folds, f)
	return f
}

// chunkStep compiles a node that canFold accepts, to run on a chunk and not on a batch.
func (c *compiler) chunkStep(f *fold, n *Node) *step {
	if n.Op != Read {
		in := c.chunkStep(f, n.Inputs[0])
		out := c.rowByRow(n, in)
		f.filtered = f.filtered || n.Op == Filter && out != in
		return out
	}
	var places []int
	f.reading, places = c.reading(n)
	out := f.reading.shape(places)
	c.loops(out.rows, len(places))
	return &step{out, [][]*Reading{{f.reading}}, func(w *worker) relation {
		r := relation{w.chunk.Patients, make([]vector, len(places))}
		for i, place := range places {
			w.Worked(r.len() * loopTime)
			v, size := w.values.take(r.len()), out.columns[i].most
			if r.columns[i] = v; place == scan.DayColumn {
				for row, d := range w.chunk.Days {
					v[row] = int64(d)
				}
				continue
			}
			for row, number := range w.chunk.Values[place] {
				v[row] = codeOf(number, size)
			}
		}
		return r
	}}
}

func (f *fold) start(w *worker) {
	state := foldState{seen: w.seen[f.reading.index], totals: w.state.positions.zeros(f.stride*len(w.wanted) + lineWords)}
	state.totals = state.totals[-uintptr(unsafe.Pointer(&state.totals[0]))/4%lineWords:] // so that they start with a line
	if f.filtered {
		state.seen = w.state.flags.zeros(len(w.wanted))
	}
	w.folded[f.index] = state
}

func markSeen(seen []uint8, patients []uint32) {
	for _, patient := range patients {
		seen[patient] = 1
	}
}

// add takes in the worker's chunk.
func (f *fold) add(w *worker) {
	r, state := f.rows.run(w), w.folded[f.index]
	if f.filtered {
		markSeen(state.seen, r.patients)
	}
	for i := range f.parts {
		part, values := &f.parts[i], vector(nil)
		if part.arg.of != nil {
			values = part.arg.of(&w.memory, r)
		}
		switch words := state.totals[part.word:]; {
		case !part.hasTotal():
		case part.isWide():
			accumulate(part, places[int64]{words, uint(f.stride)}, r.patients, values)
		default:
			accumulate(part, places[int32]{words, uint(f.stride)}, r.patients, values)
		}
		w.Worked(r.len() * loopTime)
	}
}

// results returns the aggregates of some of the shelf's patients.
func (f *fold) results(w *worker, patients []uint32) []vector {
	results := make([]vector, len(f.parts))
	for i := range f.parts {
		results[i] = w.values.take(len(patients))
		for from, to := range w.Parts(len(patients), loopTime) {
			f.result(w, results[i][from:to], &f.parts[i], patients[from:to])
		}
	}
	return results
}

func (f *fold) result(w *worker, out vector, part *foldPart, patients []uint32) {
	state := &w.folded[f.index]
	switch words := state.totals[w.firstPatient*f.stride+part.word:]; {
	case !part.hasTotal():
		seen := state.seen[w.firstPatient:]
		for row, patient := range patients {
			out[row] = int64(seen[patient])
		}
	case part.isWide():
		fetch(out, part, places[int64]{words, uint(f.stride)}, patients)
	default:
		fetch(out, part, places[int32]{words, uint(f.stride)}, patients)
	}
}

func (c *compiler) priceResults(f *fold, rows amount) []facts {
	c.loops(rows, len(f.parts))
	return each(f.parts, func(part foldPart) facts { return part.facts })
}

func (c *compiler) foldedGroup(n *Node) *step {
	f := c.fold(n.Inputs[0], n.Aggregates, true)
	c.loops(once, 1)
	return &step{shape{once, c.priceResults(f, once)}, f.rows.needs, func(w *worker) relation {
		patients := w.wantedAmong(w.folded[f.index].seen)
		return relation{patients, f.results(w, patients)}
	}}
}

// flagPositions lists the positions of each byte's set bits, two in a word.
var flagPositions = func() (table [256][4]uint64) {
	for flags := range table {
		for rest, at := uint8(flags), 0; rest != 0; rest, at = rest&(rest-1), at+1 {
			table[flags][at/2] |= uint64(bits.TrailingZeros8(rest)) << (at % 2 * 32)
		}
	}
	return table
}()

// wantedAmong lists the batch's patients who are wanted and have a flag. It takes eight at a time, with no branch.
func (w *worker) wantedAmong(flags []uint8) []uint32 {
	const gatherFlags, eightMore = 0x0102040810204080, 8<<32 | 8
	first, end := w.from/8, (w.to+7)/8
	patients, count, base := w.positions.take(8*(end-first)), 0, uint64(first)*eightMore
	wanted := asWords(w.wanted[w.firstPatient:])[first:end]
	for at, word := range asWords(flags[w.firstPatient:])[first:end] {
		found := word & wanted[at] * gatherFlags >> 56
		out, positions := (*[4]uint64)(unsafe.Pointer((*[8]uint32)(patients[count:]))), &flagPositions[found]
		out[0], out[1], out[2], out[3] = base+positions[0], base+positions[1], base+positions[2], base+positions[3]
		count, base = count+bits.OnesCount64(found), base+eightMore
	}
	from, _ := slices.BinarySearch(patients[:count], uint32(w.from))
	to, _ := slices.BinarySearch(patients[:count], uint32(w.to))
	return patients[from:to]
}

func (c *compiler) foldedAttach(left *step, right *Node, list []Aggregate) (*step, [][]*Reading) {
	f := c.fold(right, list, false)
	return &step{shape{left.rows, slices.Concat(left.columns, c.priceResults(f, left.rows))}, left.needs, func(w *worker) relation {
		r := left.run(w)
		return r.with(f.results(w, r.patients)...)
	}}, f.rows.needs
}
