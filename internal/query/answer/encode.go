package answer

import (
	"math"
	"slices"
	"strconv"

	"ration/internal/canonical"
	"ration/internal/query/expr"
)

// cellWriter says how to write one output.
type cellWriter struct {
	heading *Heading
	*Column
	total  *estimator // if it is a plain count or sum
	places int        // of total, or −1 if its units are not decimal

	// A date is slow to print, and often repeats from row to row.
	date     expr.Value
	dateText []byte
}

func (r *result) cellWriters() []cellWriter {
	writers := make([]cellWriter, len(r.Columns))
	for i := range writers {
		w := &writers[i]
		w.heading, w.Column = &r.Heading, &r.Columns[i]
		if index, ok := r.PlainTotal(*w.Column); ok {
			if w.total, w.places = &r.estimators[index], r.Aggregates[index].Places(); expr.PowerOfTen(w.places) != w.total.Scale {
				w.places = -1
			}
		}
	}
	return writers
}

// rowWriter appends the cells of a row and their intervals, and says whether the row is partial.
type rowWriter func(values, intervals []byte, row int) (_, _ []byte, partial bool)

// encode writes the rows and their intervals side by side. In both, each
// element of a list is followed by a comma until closeList.
func (h *Heading) encode(count int, notes []string, write rowWriter) []byte {
	rows := append(make([]byte, 0, 512), `{"columns":[`...)
	for _, o := range h.Columns {
		rows = append(canonical.AppendString(rows, o.Name), ',')
	}
	rows = append(closeList(rows), `,"rows":[`...)
	intervals := append(make([]byte, 0, 256), `,"intervals":[`...)

	var partial []byte
	headingBytes := len(rows)
	for row := range count {
		if sampled := 4; row == sampled { // enough to guess the whole answer's size
			times := 1.15 * float64(count) / float64(sampled)
			rows = slices.Grow(rows, 256+int(times*float64(len(rows)-headingBytes+len(intervals))))
			intervals = slices.Grow(intervals, int(times*float64(len(intervals))))
		}
		values, rowIntervals, isPartial := write(append(rows, '['), append(intervals, '['), row)
		if rows, intervals = append(closeList(values), ','), append(closeList(rowIntervals), ','); isPartial {
			partial = append(strconv.AppendInt(partial, int64(row), 10), ',')
		}
	}

	text := closeList(append(closeList(rows), intervals...))
	if partial != nil {
		text = closeList(append(append(text, `,"partial":[`...), partial...))
	}
	if count == 0 && h.Rules.Has(expr.Sampler030) {
		text = h.appendNoisyColumns(text)
	}
	text = canonical.AppendString(append(text, `,"unit":`...), h.unit())
	if len(notes) > 0 {
		text = append(text, `,"notes":[`...)
		for _, note := range notes {
			text = append(canonical.AppendString(text, note), ',')
		}
		text = closeList(text)
	}
	return append(text, '}')
}

// appendNoisyColumns says which columns have intervals, in an answer with no row to show it.
func (h *Heading) appendNoisyColumns(text []byte) []byte {
	var noisy []byte
	for i, o := range h.Columns {
		if h.hasInterval(o) {
			noisy = append(strconv.AppendInt(noisy, int64(i), 10), ',')
		}
	}
	if noisy == nil {
		return text
	}
	return closeList(append(append(text, `,"noisy":[`...), noisy...))
}

func (h *Heading) unit() string {
	if !h.Rules.Has(expr.Sampler030) {
		return "patient-day: the rows of one " + h.Unit.Column + " on one day"
	}
	if h.UnitText != "" {
		return h.UnitText
	}
	return h.Unit.String()
}

func (r *result) appendRow(rows, intervals []byte, writers []cellWriter, group int) ([]byte, []byte) {
	r.loadKeys(group)
	estimated := false
	for i := range writers {
		switch w := &writers[i]; {
		case w.total != nil:
			rows, intervals = w.appendTotal(rows, intervals, group)
		case w.Noisy:
			if !estimated {
				r.loadAggregates(group)
				estimated = true
			}
			rows, intervals = r.appendDerived(rows, intervals, *w.Column)
		default:
			rows, intervals = w.appendKey(rows, w.Value.Eval(r.values)), append(intervals, "null"...)
		}
		rows, intervals = append(rows, ','), append(intervals, ',')
	}
	return rows, intervals
}

func (w *cellWriter) appendKey(rows []byte, v expr.Value) []byte {
	if w.Value.Type != expr.Date {
		return w.heading.appendValue(rows, v, w.Value.Type)
	}
	if v != w.date || w.dateText == nil {
		w.date, w.dateText = v, w.heading.appendValue(w.dateText[:0], v, expr.Date)
	}
	return append(rows, w.dateText...)
}

func (w *cellWriter) appendTotal(rows, intervals []byte, group int) ([]byte, []byte) {
	total := w.total.units(group)
	if w.places < 0 || math.Abs(total.Float64())+w.total.halfWidth >= expr.ShortDigits {
		estimate := w.total.total(group, w.total.halfWidth)
		return w.heading.appendNumber(rows, estimate.value), w.heading.appendEnds(intervals, estimate.interval)
	}
	units, halfWidth := int64(total.Low), int64(w.total.halfWidth)
	return expr.AppendDecimal(rows, units, w.places), appendDecimalEnds(intervals, units-halfWidth, units+halfWidth, w.places)
}

// appendDerived gives n the interval of the values that it takes while each
// aggregate stays within its own. In arithmetic their errors partly cancel, and for
// anything else widenJointIntervals has made them hold together.
func (r *result) appendDerived(rows, intervals []byte, c Column) ([]byte, []byte) {
	n := c.Value
	value, isExact := r.exactly(n)
	if !isExact {
		value = n.Eval(r.values)
	}
	switch rows = r.appendValue(rows, value, n.Type); {
	case !r.hasInterval(c):
		return rows, append(intervals, "null"...)
	case n.Op == expr.Variable:
		return rows, r.appendInterval(intervals, r.ranges[n.Reads], n.Type)
	case isExact:
		return rows, r.appendInterval(intervals, expr.Only(value), n.Type)
	}
	r.loadRangesOfKeys()
	// A float end and an exact value can round to different sides of a tie.
	return rows, r.appendInterval(intervals, n.Bound(r.ranges).Union(expr.Only(value)), n.Type)
}

// appendInterval writes the ends of a date or a text as its cells are written.
func (h *Heading) appendInterval(text []byte, interval expr.Range, t expr.Type) []byte {
	if t.IsNumber() {
		return h.appendRoundedEnds(text, interval)
	}
	text = append(h.appendValue(append(text, '['), interval.Low, t), ',')
	return append(h.appendValue(text, interval.High, t), ']')
}

// appendRoundedEnds rounds an interval outwards, by at most a thousandth of its
// width at each end. More digits would say nothing, and cost time and space.
func (h *Heading) appendRoundedEnds(text []byte, interval expr.Range) []byte {
	const steps, mostPlaces = 1000, 12
	low, high := interval.Low.Float(), interval.High.Float()
	places, scale := 0, 1.0
	for ; (high-low)*scale < steps && places <= mostPlaces; places++ {
		scale *= 10
	}
	if !(max(-low, high)*scale < expr.ShortDigits/2) || places > mostPlaces { // also if an end is open
		return h.appendEnds(text, interval)
	}
	first, last := math.Round(low*scale), math.Round(high*scale)
	if first/scale > low {
		first--
	}
	if last/scale < high {
		last++
	}
	return appendDecimalEnds(text, int64(first), int64(last), places)
}

func (h *Heading) appendEnds(text []byte, interval expr.Range) []byte {
	outwards := func(end expr.Value, direction float64) expr.Value {
		switch {
		case !isTiny(end) || !h.Rules.Has(expr.Sampler030):
			return end
		case end.Float()*direction < 0:
			return expr.Whole(0)
		}
		return expr.Real(direction * leastNumber)
	}
	text = append(h.appendValue(append(text, '['), outwards(interval.Low, -1), expr.Numeric), ',')
	return append(h.appendValue(text, outwards(interval.High, 1), expr.Numeric), ']')
}

func appendDecimalEnds(text []byte, low, high int64, places int) []byte {
	text = append(expr.AppendDecimal(append(text, '['), low, places), ',')
	return append(expr.AppendDecimal(text, high, places), ']')
}

func closeList(text []byte) []byte {
	if last := len(text) - 1; text[last] == ',' {
		text = text[:last]
	}
	return append(text, ']')
}

func (h *Heading) appendValue(text []byte, v expr.Value, t expr.Type) []byte {
	switch {
	case v.IsNull():
		return append(text, "null"...)
	case t.IsNumber():
		return h.appendNumber(text, v)
	case t == expr.Boolean:
		return strconv.AppendBool(text, v.IsTrue())
	case t == expr.Date && h.Rules.Has(expr.Sampler060):
		return canonical.AppendString(text, v.DateText())
	case t == expr.Date:
		return canonical.AppendString(text, v.Day().String())
	}
	return canonical.AppendString(text, v.Text())
}

// leastNumber is the smallest whose digits all fit in numberBytes.
const leastNumber = 1e-44

func isTiny(v expr.Value) bool { return v.Float() != 0 && math.Abs(v.Float()) < leastNumber }

// appendNumber keeps plain decimals short: only arithmetic on a result can leave
// these sizes, and it is treated as an overflow or an underflow.
func (h *Heading) appendNumber(text []byte, v expr.Value) []byte {
	switch size := math.Abs(v.Float()); {
	case size < 1e-30 && !h.Rules.Has(expr.Sampler030):
		return append(text, '0')
	case size >= 1e60 || isTiny(v):
		return append(text, "null"...)
	}
	return expr.AppendNumber(text, v)
}
