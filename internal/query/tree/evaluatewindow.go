package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// windowed is a call of a window function over public or noisy rows.
type windowed struct {
	*syntax.Window
	name   string
	sorted sorter

	aggregator *aggregator // nil unless it is an aggregate
	values     []formula   // of LAG and its like: the value, and the default
	amount     int         // the distance of LAG or LEAD, or the tiles of NTILE
	// doubtful says that noise decides which rows it reads, so that its result has no interval.
	doubtful bool
}

func (cc *stepCompiler) windowStep(r *Relation, s, input *step) {
	var calls []*windowed
	var noises []noise
	for _, call := range r.definitions() {
		w := cc.newWindowed(&s.layout, call)
		own, frame := exact, 1
		if a := w.aggregator; a != nil {
			// A frame that starts at the first row only grows, so one tally serves all rows.
			if w.From != -syntax.Unbounded || a.keepsValues() && (w.Rows || w.Order != nil) {
				if frame = s.rows; w.Rows {
					frame = min(frame, w.To-w.From+1)
				}
			}
			own, frame = a.noise, frame*a.steps()
		} else if isNoisy(w.values...) {
			own = derived
		}
		if w.doubtful {
			own = derived
		}
		calls, noises, s.work = append(calls, w), append(noises, own), s.work+s.rows*(w.sorted.steps()+stepsOf(w.values...)+frame+len(s.columns)+len(calls))
	}
	s.noises = append(s.noises, noises...)
	s.run = func(results Results) []Row {
		rows := input.run(results)
		for _, w := range calls {
			var longer []Row
			for partition := range w.sorted.split(rows) {
				longer = w.extend(longer, partition)
			}
			rows = longer
		}
		return rows
	}
}

func (cc *stepCompiler) newWindowed(l *layout, call *Expr) *windowed {
	w := &windowed{Window: call.Over, name: call.Text, sorted: cc.newSorter(l, call.Over.Partition, call.Over.Order), amount: 1}
	w.doubtful = l.doubtful || isNoisy(w.sorted.keys...)
	isDistance := func(distance int) bool { return distance != 0 && max(distance, -distance) != syntax.Unbounded }
	if !w.Rows && (isDistance(w.From) || isDistance(w.To)) {
		syntax.Refuse(syntax.Unsupported, call.Offset, "over a noisy result, which has a row for every group, give the frame in ROWS rather than as a RANGE")
	}
	amount := func(e *Expr, least int64) {
		n := expr.Coerce(cc.typeOf(e), expr.Integer)
		if w.amount = int(n.Value.Int()); n.Op != expr.Constant || n.Value.IsNull() || n.Value.Int() < least {
			syntax.Refuse(syntax.WrongType, e.Offset, "%s needs a constant here: write a whole number from %d on", w.name, least)
		}
	}
	switch {
	case !signatures[w.name].needsWindow:
		w.aggregator = cc.newAggregator(l, call)
	case w.name == "ntile":
		amount(call.Args[0], 1)
	case len(call.Args) > 0:
		fallback := append(slices.Clone(call.Args), null(call.Offset), null(call.Offset))[2]
		if w.values = cc.compile(l, cc.unified(call.Args[0], fallback)...); len(call.Args) > 1 {
			amount(call.Args[1], 0)
		}
	}
	return w
}

// extend appends the rows of a partition, each with one more value.
func (w *windowed) extend(rows []Row, partition []*keyedRow) []Row {
	running, tallied, latest := tally{aggregator: w.aggregator}, -1, Row{}
	at := partitionRow{size: len(partition)}
	for ties := range runs(partition, func(a, b *keyedRow) bool { return w.sorted.compare(a.keys, b.keys) == 0 }) {
		at.firstTie, at.afterTies, at.denseRank = at.row, at.row+len(ties), at.denseRank+1
		for ; at.row < at.afterTies; at.row++ {
			switch start, end := w.frame(at); {
			case w.values != nil:
				latest = w.otherRow(partition, at.row, start, end)
			case w.aggregator == nil:
				latest = Row{Values: []expr.Value{w.rank(at)}}
			case w.From != -syntax.Unbounded:
				latest = w.aggregator.of(partition[start:end])
			case end > tallied:
				for _, row := range partition[max(0, tallied):end] {
					running.add(row.Row)
				}
				latest, tallied = running.row(), end
			}
			if w.doubtful {
				latest.Ranges = []expr.Range{unknown}
			}
			rows = append(rows, partition[at.row].beside(latest))
		}
	}
	return rows
}

// partitionRow is that of a row in its sorted partition. All but denseRank count from 0.
type partitionRow struct{ row, firstTie, afterTies, denseRank, size int }

// frame returns the first row of a frame, and the one after its last.
func (w *windowed) frame(at partitionRow) (start, end int) {
	if start, end = at.firstTie, at.afterTies; w.Rows {
		start, end = at.row, at.row+1
	}
	return min(max(start+w.From, 0), at.size), min(max(end+w.To, 0), at.size)
}

func (w *windowed) otherRow(partition []*keyedRow, row, start, end int) Row {
	other := start
	switch w.name {
	case "lag":
		other, start, end = row-w.amount, 0, len(partition)
	case "lead":
		other, start, end = row+w.amount, 0, len(partition)
	case "last_value":
		other = end - 1
	}
	if other < start || other >= end {
		return evaluate(w.values[1:], partition[row].Row)
	}
	return evaluate(w.values[:1], partition[other].Row)
}

func (w *windowed) rank(at partitionRow) expr.Value {
	switch w.name {
	case "row_number":
		return expr.Whole(int64(at.row + 1))
	case "rank":
		return expr.Whole(int64(at.firstTie + 1))
	case "dense_rank":
		return expr.Whole(int64(at.denseRank))
	case "percent_rank":
		return expr.Real(float64(at.firstTie) / float64(max(1, at.size-1)))
	case "cume_dist":
		return expr.Real(float64(at.afterTies) / float64(at.size))
	}
	// NTILE gives the first tiles one row more, if the rows do not divide evenly.
	small, larger := at.size/w.amount, at.size%w.amount
	if at.row < larger*(small+1) {
		return expr.Whole(int64(at.row/(small+1) + 1))
	}
	return expr.Whole(int64((at.row-larger)/small + 1))
}
