package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// mostSteps is how far a frame or a match may reach if each of its rows is fetched by a pass of its own.
const mostSteps = 16

// A window is the sorted rows of a Window.
type window struct {
	*compiler
	rows division
	// order is the sort key of the Window's Order, in the relation's slots. Rows that tie on it are peers.
	order circuit.Value
	most  int // rows of a partition
}

func (c *compiler) window(n *cohort.Node, in relation) relation {
	in = c.mergedFor(slices.Concat(n.Values, each(n.Order, func(s cohort.Sort) *cohort.Expr { return s.Value })), in)
	partition, order := c.values(n.Values, in.columns), c.keys(n.Order, in.columns)
	var keys []key
	if slices.ContainsFunc(n.Aggregates, seesTies) {
		keys = slices.Concat(order, plainKeys(in.columns))
	} else if slices.ContainsFunc(n.Aggregates, func(a cohort.Aggregate) bool { return a.Function > cohort.Max || !isWhole(a.Frame) }) {
		keys = order
	}
	w := window{compiler: c, rows: c.divide(in, partition, keys), order: c.sortKey(order), most: in.alike(partition...)}
	out := in
	for _, a := range n.Aggregates {
		x := w.aggregate(a, c.value(a.Value, in.columns))
		if out = out.with([]integer.Int{x}); a.Function == cohort.RowNumber {
			out = out.bounded(append(slices.Clip(partition), x), 1)
		}
	}
	return out
}

func isWhole(f cohort.Frame) bool { return f.From == -cohort.Unbounded && f.To == cohort.Unbounded }

// seesTies reports whether a function's result depends on the order among peers.
func seesTies(a cohort.Aggregate) bool {
	return a.Function <= cohort.RowNumber && (a.Function >= cohort.First || !a.Frame.Peers && !isWhole(a.Frame))
}

// peers marks the first row of each set of peers.
func (w window) peers() circuit.Value {
	return w.b.Or(w.rows.starts, w.rows.changes(w.rows.in(w.order)))
}

// aggregate takes a number in the relation's slots, and returns the result in them.
func (w window) aggregate(a cohort.Aggregate, x integer.Int) integer.Int {
	f, from, to := a.Function, a.Frame.From, a.Frame.To
	switch {
	case f >= cohort.RowNumber:
		return moved(w.rank(f), w.rows.out)
	case w.methods == generalMethods:
	case from > to || !a.Frame.Peers && -mostSteps <= from && to <= mostSteps:
		return moved(w.nearby(f, moved(x, w.rows.in), from, to), w.rows.out)
	case from == -cohort.Unbounded && (to == cohort.Unbounded || to == 0 || !a.Frame.Peers && -mostSteps <= to && to < 0):
		return moved(w.fromStart(f, moved(x, w.rows.in), a.Frame), w.rows.out)
	case to == cohort.Unbounded && (from == 0 || !a.Frame.Peers && 0 < from && from <= mostSteps):
		if f >= cohort.First {
			f = cohort.First + cohort.Last - f
		}
		w.rows = w.rows.mirrored()
		return w.aggregate(cohort.Aggregate{Function: f, Frame: cohort.Frame{From: -to, To: -from, Peers: a.Frame.Peers}}, x)
	}
	return moved(w.everyPair(f, moved(x, w.rows.in), a.Frame), w.rows.out)
}

func (w window) rank(f cohort.Function) integer.Int {
	rows := w.run(w.rows.mask, w.rows.starts, w.most)
	if f == cohort.RowNumber {
		return rows.count()
	}
	peers := w.run(w.peers(), w.rows.starts, w.most)
	if f == cohort.DenseRank {
		return peers.count()
	}
	return moved(rows.count(), peers.last)
}

// stepBack gives each row the term of the row before it in its partition.
func (d division) stepBack(t term) term {
	return term{d.b.AndNot(d.previous(t.mask), d.starts), moved(t.x, d.previous)}
}

// nearby fetches each row of a short frame.
func (w window) nearby(f cohort.Function, x integer.Int, from, to int) integer.Int {
	var terms []term
	for offset, t := 0, (term{circuit.Yes, x}); from <= to && offset >= from; offset, t = offset-1, w.rows.stepBack(t) {
		if offset <= to {
			terms = slices.Insert(terms, 0, t)
		}
	}
	if from <= to && to > 0 {
		mirrored, t := w.rows.mirrored(), term{circuit.Yes, moved(x, circuit.Value.Reversed)}
		for offset := 1; offset <= to; offset++ {
			if t = mirrored.stepBack(t); offset >= from {
				terms = append(terms, term{t.mask.Reversed(), moved(t.x, circuit.Value.Reversed)})
			}
		}
	}
	return w.combine(f, terms...)
}

// fromStart aggregates a frame that starts with its partition, by a running sweep.
func (w window) fromStart(f cohort.Function, x integer.Int, frame cohort.Frame) integer.Int {
	s := w.run(w.rows.mask, w.rows.starts, w.most)
	s.full, s.running = true, !isWhole(frame) || !isFixed(w.rows.starts)
	result := s.aggregate(f, x)
	fromEnds := func(starts circuit.Value) integer.Int {
		ends := w.rows.ends(starts).Reversed()
		return moved(result, func(v circuit.Value) circuit.Value { return w.b.RunningLast(ends, v.Reversed(), circuit.No).Reversed() })
	}
	switch {
	case !s.running:
		return result
	case isWhole(frame):
		return fromEnds(w.rows.starts)
	case frame.Peers:
		return fromEnds(w.peers())
	}
	t := term{circuit.Yes, result}
	for range -frame.To {
		t = w.rows.stepBack(t)
	}
	return w.emptyUnless(t.mask, f, t.x)
}

// everyPair aggregates any frame, by a fold for each row.
func (w window) everyPair(f cohort.Function, x integer.Int, frame cohort.Frame) integer.Int {
	height, steps, most := w.rows.mask.Rows(), w.rows.mask, min(w.most, max(frame.To-frame.From+1, 1))
	if frame.Peers {
		steps, most = w.peers(), w.most
	}
	place := []integer.Int{w.run(steps, circuit.No, height).count(), w.run(w.rows.starts.Broadcast(height), circuit.No, height).count()}
	reach := &cohort.Expr{Kind: cohort.In, Args: []*cohort.Expr{cohort.Apply(cohort.Subtract, cohort.At(0), cohort.At(2))}}
	if frame.From <= frame.To {
		reach.Spans = []cohort.Span{{First: int64(frame.From), Last: int64(frame.To)}}
	}
	inFrame := cohort.Apply(cohort.And, reach, cohort.Apply(cohort.Equal, cohort.At(1), cohort.At(3)))
	return w.forEach(pack(isFixed, place...).Broadcast(height), func(row circuit.Value) []integer.Int {
		mask := w.b.And(w.rows.mask, w.Test(inFrame, slices.Concat(place, unpack(row, isFixed, place...))))
		return []integer.Int{w.fold(mask, most).aggregate(f, x)}
	})[0]
}
