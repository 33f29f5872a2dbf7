package query

import (
	"math"
	"slices"
	"strconv"

	"ration/internal/canonical"
	"ration/internal/column"
	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// Release adds fresh noise to the result of the plan's Scan, and returns the
// answer as a canonical JSON object: columns, rows, intervals, partial (the
// indexes of the rows that cover part of a period, if any), unit and any notes.
//
// Each call is a separate release: only one may be shown for each charge.
func (p *Plan) Release(exact *column.Partial) []byte { return p.release(exact, p.Notes) }

func (p *Plan) release(exact *column.Partial, notes []string) []byte {
	r := p.addNoise(exact)
	return r.encode(r.selectGroups(), notes)
}

// result is an answer in the making. It holds nothing exact.
type result struct {
	*Plan
	groups     int
	estimators []estimator

	// The variables of the group that was loaded last.
	values  []expr.Value
	ranges  []expr.Range
	digits  []int // its group in each dimension
	partial bool
}

// addNoise is the only reader of exact numbers. What it draws, and how much,
// follows from the plan alone.
func (p *Plan) addNoise(exact *column.Partial) *result {
	r := &result{
		Plan: p, groups: p.Scan.Groups(), estimators: make([]estimator, len(p.aggregates)),
		values: make([]expr.Value, p.firstSlot()+p.slots), ranges: make([]expr.Range, p.firstSlot()+p.slots),
		digits: slices.Repeat([]int{-1}, len(p.dimensions)),
	}
	noisy := make([][]privacy.Int128, len(p.statistics))
	for i := range p.statistics {
		if s := &p.statistics[i]; s.terms != nil {
			noisy[i] = s.exact(exact, r.groups)
			p.Noises[i].Add(noisy[i])
		}
	}
	for i := range p.aggregates {
		r.estimators[i] = newEstimator(&p.aggregates[i], p.Noises, noisy)
	}
	for i := range p.trees {
		t := &p.trees[i]
		t.release(exact.Cells(t.measure), r.groups, p.Noises, r.estimators)
	}
	return r
}

func (r *result) load(group int) {
	first := r.firstSlot()
	for i := range r.estimators {
		e := r.estimators[i].estimate(group)
		r.values[first+i], r.ranges[first+i] = e.value, e.interval
	}
	r.partial = false
	for i := len(r.dimensions) - 1; i >= 0; i-- {
		d := &r.dimensions[i]
		digit := group % d.key.Groups
		if group /= d.key.Groups; digit != r.digits[i] {
			r.digits[i] = digit
			d.load(r.Plan, r.values, digit)
		}
		r.partial = r.partial || slices.Contains(d.partial, uint32(digit))
	}
}

// selectGroups applies HAVING, ORDER BY, OFFSET and LIMIT.
func (r *result) selectGroups() []int32 {
	groups := make([]int32, 0, r.groups)
	sortKeys := make([]expr.Value, r.groups*len(r.order))
	for group := range r.groups {
		if r.having != nil || r.order != nil {
			r.load(group)
		}
		if r.having == nil || r.having.Eval(r.values).IsTrue() {
			groups = append(groups, int32(group))
			for i, o := range r.order {
				sortKeys[group*len(r.order)+i] = o.value.Eval(r.values)
			}
		}
	}
	if r.order != nil {
		slices.SortFunc(groups, func(a, b int32) int {
			for i, o := range r.order {
				if order := o.compare(sortKeys[int(a)*len(r.order)+i], sortKeys[int(b)*len(r.order)+i]); order != 0 {
					return order
				}
			}
			return int(a - b)
		})
	}
	groups = groups[min(r.skip, len(groups)):]
	return groups[:min(r.limit, len(groups))]
}

func (o ordering) compare(a, b expr.Value) int {
	reversed := o.descending
	if a.IsNull() || b.IsNull() {
		reversed = o.nullsFirst
	}
	if reversed {
		return expr.Compare(b, a)
	}
	return expr.Compare(a, b)
}

func (r *result) encode(groups []int32, notes []string) []byte {
	const bytesPerCell = 12
	cells := len(groups) * len(r.outputs)
	text := append(make([]byte, 0, 256+2*bytesPerCell*cells), `{"columns":[`...)
	for _, o := range r.outputs {
		text = append(canonical.AppendString(text, o.name), ',')
	}
	text = append(closeList(text), `,"rows":[`...)
	intervals := append(make([]byte, 0, 16+bytesPerCell*cells), `,"intervals":[`...)
	var partial []byte
	for row, group := range groups {
		r.load(int(group))
		text, intervals = append(text, '['), append(intervals, '[')
		for i := range r.outputs {
			o := &r.outputs[i]
			text = append(appendValue(text, o.value.Eval(r.values), o.value.Type), ',')
			if o.noisy && o.value.Type.IsNumber() {
				interval := r.interval(o.value)
				intervals = append(appendValue(append(intervals, '['), interval.Low, expr.Numeric), ',')
				intervals = append(appendValue(intervals, interval.High, expr.Numeric), ']', ',')
			} else {
				intervals = append(intervals, "null,"...)
			}
		}
		text, intervals = append(closeList(text), ','), append(closeList(intervals), ',')
		if r.partial {
			partial = append(strconv.AppendInt(partial, int64(row), 10), ',')
		}
	}
	text = closeList(append(closeList(text), intervals...))

	if partial != nil {
		text = closeList(append(append(text, `,"partial":[`...), partial...))
	}
	text = canonical.AppendString(append(text, `,"unit":`...), "patient-day: the rows of one "+r.table.Unit.Column+" on one day")
	if len(notes) > 0 {
		text = append(text, `,"notes":[`...)
		for _, note := range notes {
			text = append(canonical.AppendString(text, note), ',')
		}
		text = closeList(text)
	}
	return append(text, '}')
}

// interval returns the values that n takes while each aggregate stays within
// its own interval. The errors of several aggregates partly cancel, so this
// covers more than 95%.
func (r *result) interval(n *expr.Node) expr.Range {
	if n.Op != expr.Variable {
		for slot := r.keySlot(0); slot < len(r.values); slot++ {
			r.ranges[slot] = expr.Only(r.values[slot])
		}
	}
	return n.Bound(r.ranges)
}

// closeList ends a JSON array, each of whose elements is followed by a comma.
func closeList(text []byte) []byte {
	if last := len(text) - 1; text[last] == ',' {
		text = text[:last]
	}
	return append(text, ']')
}

func appendValue(text []byte, v expr.Value, t expr.Type) []byte {
	switch {
	case v.IsNull():
		return append(text, "null"...)
	case t.IsNumber():
		return appendNumber(text, v)
	case t == expr.Boolean:
		return strconv.AppendBool(text, v.IsTrue())
	case t == expr.Date:
		return append(v.Day().Time().AppendFormat(append(text, '"'), "2006-01-02"), '"')
	}
	return canonical.AppendString(text, v.Text())
}

// appendNumber keeps plain decimals short: only arithmetic on a result can leave
// these sizes, and it is treated as an overflow or an underflow.
func appendNumber(text []byte, v expr.Value) []byte {
	if _, _, exact := v.Exact(); !exact && math.Abs(v.Float()) >= 1e60 {
		return append(text, "null"...)
	} else if !exact && math.Abs(v.Float()) < 1e-30 {
		return append(text, '0')
	}
	return expr.AppendNumber(text, v)
}
