package cohort

import (
	"slices"

	"ration/internal/column"
)

// fold aggregates each patient's rows while they are being read, in arrays with a place for each patient. The rows are never
// stored or sorted. Most criteria of a cohort need no more: "has any such row", "first such day", "how many".
type fold struct {
	index    int
	reading  *Reading
	rows     *step // yields the rows of the worker's chunk, in no order
	filtered bool  // whether those may be fewer than the reading's
	parts    []foldPart
}

type foldPart struct {
	facts
	function Function
	arg      value // the zero value, if the count of the rows is all that the function needs
}

// foldState has a place for each patient of the bucket.
type foldState struct {
	seen   []uint8  // 1 if the patient has a row
	counts []uint32 // of their rows; nil unless a part needs it
	parts  []vector
}

// canFold reports whether a node is a Read under any Filters and Projects, and the aggregates can take one row at a time.
func canFold(n *Node, list []Aggregate) bool {
	for n.Op == Filter || n.Op == Project {
		n = n.Inputs[0]
	}
	return n.Op == Read && !slices.ContainsFunc(list, func(a Aggregate) bool { return a.Function == CountDistinct })
}

func (c *compiler) fold(n *Node, list []Aggregate, neverEmpty bool) *fold {
	f, words := &fold{index: c.folds}, c.words
	f.rows = c.chunkStep(f, n)
	for _, a := range list {
		part, arg := foldPart{function: a.Function}, factsOf(1)
		if a.Function == Count && a.Value != nil && a.Value.Kind == Constant && a.Value.Value != Null { // as in COUNT(1)
			a.Value = nil
		}
		if a.Value != nil || a.Function > Count {
			part.arg = c.value(a.Value, f.rows.shape)
			arg = part.arg.facts
			c.time(f.reading.days(), c.stateTime(1))
			c.time(f.rows.rows, 2*loopTime)
		}
		if a.Function == Count && a.Value == nil {
			c.time(f.reading.days(), c.stateTime(1))
			c.time(f.rows.rows, 2*loopTime)
		}
		part.facts = c.aggregateFacts(a.Function, arg, layout{longest: f.rows.rows.total, neverEmpty: neverEmpty})
		f.parts = append(f.parts, part)
	}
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
			v, size := w.values.take(r.len()), out.columns[i].most
			if r.columns[i] = v; place == column.DayColumn {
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
	state := foldState{seen: w.seen[f.reading.index], parts: make([]vector, len(f.parts))}
	if f.filtered {
		state.seen = w.state.flags.zeros(len(w.wanted))
	}
	for i, part := range f.parts {
		if part.arg.of != nil {
			state.parts[i] = w.state.values.filled(len(w.wanted), choose(part.function <= Count, 0, Null))
		} else if part.function == Count && state.counts == nil {
			state.counts = w.state.positions.zeros(len(w.wanted))
		}
	}
	w.folded[f.index] = state
}

func markSeen(seen []uint8, patients []uint32) {
	for _, patient := range patients {
		seen[patient] = 1
	}
}

func countRows(counts, patients []uint32) {
	for _, patient := range patients {
		counts[patient]++
	}
}

// add takes in the worker's chunk.
func (f *fold) add(w *worker) {
	r, state := f.rows.run(w), w.folded[f.index]
	if f.filtered {
		markSeen(state.seen, r.patients)
	}
	if state.counts != nil {
		countRows(state.counts, r.patients)
	}
	for i, part := range f.parts {
		if part.arg.of != nil {
			accumulate(part.function, state.parts[i], r.patients, part.arg.of(&w.memory, r))
		}
	}
}

func accumulate(function Function, totals vector, patients []uint32, v vector) {
	v = v[:len(patients)]
	switch function {
	case Min:
		for i, patient := range patients {
			totals[patient] = -max(-totals[patient], -v[i])
		}
	case Max:
		for i, patient := range patients {
			totals[patient] = max(totals[patient], v[i])
		}
	case Sum:
		for i, patient := range patients {
			x, y := totals[patient], v[i]
			totals[patient] = choose(min(x, y) == Null, max(x, y), x+y)
		}
	default:
		for i, patient := range patients {
			totals[patient] += truth(v[i] != Null)
		}
	}
}

// results returns the aggregates of some of the shelf's patients.
func (f *fold) results(w *worker, patients []uint32) []vector {
	state, results := w.folded[f.index], make([]vector, len(f.parts))
	for i, part := range f.parts {
		switch results[i] = w.values.take(len(patients)); {
		case part.arg.of != nil:
			fetch(results[i], state.parts[i][w.firstPatient:], patients, part.most)
		case part.function == Count:
			fetch(results[i], state.counts[w.firstPatient:], patients, part.most)
		default:
			fetch(results[i], state.seen[w.firstPatient:], patients, part.most)
		}
	}
	return results
}

func fetch[State uint8 | uint32 | int64](out vector, states []State, patients []uint32, most int64) {
	for row, patient := range patients {
		out[row] = min(int64(states[patient]), most)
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
		patients, count := w.positions.take(w.to-w.from), uint32(0)
		seen, wanted := w.folded[f.index].seen[w.firstPatient:], w.wanted[w.firstPatient:]
		for patient := w.from; patient < w.to; patient++ {
			patients[count] = uint32(patient)
			count += uint32(seen[patient] & wanted[patient])
		}
		return relation{patients[:count], f.results(w, patients[:count])}
	}}
}

func (c *compiler) foldedAttach(left *step, right *Node, list []Aggregate) (*step, [][]*Reading) {
	f := c.fold(right, list, false)
	return &step{shape{left.rows, slices.Concat(left.columns, c.priceResults(f, left.rows))}, left.needs, func(w *worker) relation {
		r := left.run(w)
		return r.with(f.results(w, r.patients)...)
	}}, f.rows.needs
}
